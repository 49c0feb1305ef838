/** Finds and calls the leaders of shards. */
package dev.tidelock.cluster.shard.route;
