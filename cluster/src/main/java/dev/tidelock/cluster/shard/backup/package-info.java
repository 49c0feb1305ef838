/** A shard leader's side of backups and restores. */
package dev.tidelock.cluster.shard.backup;
