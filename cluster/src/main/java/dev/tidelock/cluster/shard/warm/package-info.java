/** Drills that have a server load and compile its code before clients wait for it. */
package dev.tidelock.cluster.shard.warm;
