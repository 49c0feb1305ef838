/** The copies that a server keeps unused, since they may hold what their shards lack. */
package dev.tidelock.cluster.shard.aside;
