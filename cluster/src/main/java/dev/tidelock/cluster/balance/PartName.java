package dev.tidelock.cluster.balance;

/** A name that a part keeps when it moves: its deployment, and the shard on which it began. */
public record PartName(long deployment, int origin) {}
