/** Draws a connector. Start at {@link Drawing}. */
package dev.tidelock.compiler.draw;
