/** Finds that a shard has lost records, and has it go on once an operator says so. Start at {@link Serving}. */
package dev.tidelock.cluster.shard.loss;
