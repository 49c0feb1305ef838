package dev.tidelock.cluster;

/**
 * Whether a server should be given work.
 *
 * @param ready it has joined its cluster, and every shard of which it holds a copy has a leader. If it holds none, it
 *     hears from some leader.
 * @param detail what it waits for, or "ready"
 */
public record Health(boolean ready, String detail) {}
