package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks where the load is. Rates are over the last few seconds.
 *
 * @param match only the connectors whose names match this pattern
 * @param skip leaves out so many of the busiest
 */
public record Top(
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String match,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int skip) {
    public Top() {
        this(null, 0);
    }

    /** What is not known comes last. */
    public static <T, F extends Comparable<F>> Comparator<T> greatestFirst(Function<T, @Nullable F> figure) {
        return Comparator.comparing(figure, Comparator.nullsLast(Comparator.reverseOrder()));
    }

    /**
     * The load, busiest first.
     *
     * @param balancing whether the balancer is on
     * @param moves the balancer's latest, newest first; a new leader of the catalog starts the list afresh
     * @param rest null unless there are more connectors than a {@linkplain Pages#SIZE page} holds
     */
    public record Reply(
            List<ConnectorLoad> connectors,
            List<ServerLoad> servers,
            boolean balancing,
            List<Move> moves,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Rest rest) {}

    /** The connectors that are no busier than the last one listed. */
    public record Rest(int connectors, double putsPerSecond) {}

    /**
     * One connector. Buffers that hold only its own tokens are left out. The figures are null if none of its servers
     * answered.
     *
     * @param deadLetters these count in no other figure
     * @param fill how full its fullest buffer is, by places or by bytes, from 0 to 1
     * @param servers those that run it
     * @param complete false if a server that runs part of it did not answer, or has yet to measure its rates
     */
    public record ConnectorLoad(
            String name,
            @Nullable Double putsPerSecond,
            @Nullable Double takesPerSecond,
            @Nullable Double stepsPerSecond,
            @Nullable Long bufferedItems,
            @Nullable Long bufferedBytes,
            @Nullable Long deadLetters,
            @Nullable Double fill,
            List<BufferBacklog> backlogs,
            List<String> servers,
            boolean complete) {
        public @Nullable Double busierRate() {
            return putsPerSecond == null || takesPerSecond == null ? null : Math.max(putsPerSecond, takesPerSecond);
        }
    }

    /**
     * One server. What it runs and holds is null if it did not answer.
     *
     * @param cpu the cores that its process uses; null if it did not answer, or holds no copy and was not asked
     * @param load the cores that the balancer reckons its machine's work to take, as a leader and as a follower
     * @param speed its machine's, as the balancer sees it: 1, or less if it is short of processor time
     */
    public record ServerLoad(
            String id,
            String site,
            @Nullable Double stepsPerSecond,
            @Nullable Double cpu,
            @Nullable Double load,
            @Nullable Double speed,
            @Nullable Long bufferedItems,
            @Nullable Long bufferedBytes) {}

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
