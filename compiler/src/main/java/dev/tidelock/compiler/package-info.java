/** A connector's {@link Wiring} and {@link Plan}, which the packages that place, compare and draw it share. */
package dev.tidelock.compiler;
