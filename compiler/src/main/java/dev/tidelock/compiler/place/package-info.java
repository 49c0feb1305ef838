/** Cuts a connector into fragments and places them on shards. Start at {@link Planner}. */
package dev.tidelock.compiler.place;
