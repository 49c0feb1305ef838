/** What each copy of a shard builds from its log, and the formats of that log. Start at {@link ShardMachine}. */
package dev.tidelock.cluster.shard.state;
