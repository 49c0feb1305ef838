/** A copy's files beside its log: the chunks of long buffers, their repair, and spilled values. */
package dev.tidelock.cluster.shard.chunk;
