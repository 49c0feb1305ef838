/** Ends that stand for many ports, so that a fragment's inside stays hidden from those above it. Start at {@link Folding}. */
package dev.tidelock.engine.fold;
