package dev.tidelock.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks where the load is. Rates are over the last few seconds. */
public record Top() {
    /**
     * The load, busiest first.
     *
     * @param balancing whether the balancer is on
     * @param moves the balancer's latest, newest first; a new leader of the catalog starts the list afresh
     */
    public record Reply(
            List<ConnectorLoad> connectors, List<ServerLoad> servers, boolean balancing, List<Move> moves) {}

    /**
     * One connector. Buffers that hold only its own tokens are left out.
     *
     * @param fill how full its fullest buffer is, from 0 to 1
     * @param servers those that run it
     * @param complete false if a server that runs part of it did not answer
     */
    public record ConnectorLoad(
            String name,
            double putsPerSecond,
            double takesPerSecond,
            double stepsPerSecond,
            long bufferedItems,
            long bufferedBytes,
            double fill,
            List<String> servers,
            boolean complete) {}

    /**
     * One server.
     *
     * @param cpu the cores that its process uses; null if it did not answer, or holds no copy and was not asked
     * @param load the cores that the balancer reckons its machine's work to take, as a leader and as a follower
     * @param speed its machine's, as the balancer sees it: 1, or less if it is short of processor time
     */
    public record ServerLoad(
            String id,
            String site,
            double stepsPerSecond,
            @Nullable Double cpu,
            @Nullable Double load,
            @Nullable Double speed,
            long bufferedItems,
            long bufferedBytes) {}

    /**
     * One decision of the balancer's.
     *
     * @param connector whose part moves; null if the shard changes its leader
     * @param shard the one that the part leaves, or that changes its leader
     * @param from a server's id, as {@code to} is
     * @param state "moving", "done" or "failed"
     */
    public record Move(
            double secondsAgo,
            @Nullable String connector,
            int shard,
            String from,
            String to,
            String reason,
            String state) {}
}
