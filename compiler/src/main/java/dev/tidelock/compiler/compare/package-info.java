/** Compares two versions of a connector, to say where held items go in a change. Start at {@link Succession}. */
package dev.tidelock.compiler.compare;
