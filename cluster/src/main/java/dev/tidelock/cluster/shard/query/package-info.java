/** Questions about what this server runs. They change nothing. */
package dev.tidelock.cluster.shard.query;
