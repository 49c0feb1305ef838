/** The thread that keeps this server's copies and leads in line with its view. Start at {@link Reconciler}. */
package dev.tidelock.cluster.shard.steward;
