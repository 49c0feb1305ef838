package dev.tidelock.engine;

import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an end waits for.
 *
 * @param askShard if not -1, a shard that sees more of the region: ask it the same, and keep {@code causes} only if it
 *     cannot be reached
 * @param fold if not null, other shards know the port only by this name of its fold. They cannot see these causes, which are inside it.
 */
public record Explanation(
        int askShard, List<Cause> causes, @Nullable String fold) {
    /** No port's own name has a space. */
    private static final String AND = " and ";

    public Explanation(int askShard, List<Cause> causes) {
        this(askShard, causes, null);
    }

    /** The name of a fold of so many ports. Asking its own shard about that gives the causes inside it. */
    public static String foldName(String firstPort, int ports) {
        return ports == 1 ? firstPort : firstPort + AND + (ports - 1) + " more";
    }

    /** Empty unless the name may be of a fold of several ports. */
    public static Optional<String> firstPortOf(String name) {
        return name.contains(AND) ? Optional.of(name.substring(0, name.indexOf(AND))) : Optional.empty();
    }

    public Explanation withShards(IntUnaryOperator shard) {
        return new Explanation(
                shard.applyAsInt(askShard),
                causes.stream()
                        .map(cause ->
                                new Cause(cause.kind(), shard.applyAsInt(cause.shard()), cause.name(), cause.inside()))
                        .toList(),
                fold);
    }

    /**
     * One thing that is missing. For a full or empty buffer, asking about its other end leads further.
     *
     * @param shard where the cause lies
     * @param name of the port, buffer or cell; for {@code STRUCTURE}, the cause in words
     * @param inside whether it lies in what a keyed buffer holds, so that no other end leads further
     */
    public record Cause(Kind kind, int shard, String name, boolean inside) {
        public Cause(Kind kind, int shard, String name) {
            this(kind, shard, name, false);
        }
    }

    /** The kinds of cause. */
    public enum Kind {
        NO_PUT,
        NO_TAKE,
        BUFFER_FULL,
        BUFFER_EMPTY,
        /** Its next item has yet to come from the disk. */
        BUFFER_UNREAD,
        /** The end is held by a step that has not been decided. */
        IN_DOUBT,
        /** The end holds as many bytes as it may. */
        OVER_LIMIT,
        UNREACHABLE,
        /** This half of a split buffer does not hear the other. Only its own shard knows. */
        HALF_CUT_OFF,
        STRUCTURE
    }
}
