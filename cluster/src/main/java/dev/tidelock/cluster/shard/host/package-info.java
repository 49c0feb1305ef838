/** Runs a leader's engine for one term. Start at {@link EngineHost}. */
package dev.tidelock.cluster.shard.host;
