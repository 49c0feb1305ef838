/** Chooses servers for copies. It has no effect. */
package dev.tidelock.cluster.control.place;
