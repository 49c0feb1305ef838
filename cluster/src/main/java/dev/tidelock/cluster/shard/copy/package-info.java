/** This server's copies, from their start until they are closed. Start at {@link Copy}. */
package dev.tidelock.cluster.shard.copy;
