package dev.tidelock.cluster.control;

import dev.tidelock.cluster.ClusterException;

/** Moves running parts between shards, at the catalog's leader. */
final class Moves {
    /**
     * Returns once the connector's part on shard {@code from} runs on shard {@code to}. Moves of different connectors
     * run side by side.
     *
     * @throws ClusterException {@code REFUSED} if the part stays where it was, and {@code UNAVAILABLE} if the move may
     *     yet happen
     */
    void move(String connector, int from, int to) {
        throw new ClusterException(
                ClusterException.Kind.REFUSED, connector + " cannot move from shard " + from + " to " + to + " yet");
    }
}
