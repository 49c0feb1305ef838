package dev.tidelock.model;

/**
 * One half of a wire between two fragments of a region. Together the halves act as a sync.
 *
 * @param wire the same in both halves, and unique in the region
 * @param outgoing whether this half reads {@code node}; the other half writes its own
 * @param neighbour the shard that has the other half
 */
public record Cut(int wire, int node, boolean outgoing, int neighbour) {}
