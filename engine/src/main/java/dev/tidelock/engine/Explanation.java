package dev.tidelock.engine;

import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What an end waits for.
 *
 * @param askShard if not -1, a shard that sees more of the region: ask it the same, and keep {@code causes} only if it
 *     cannot be reached
 */
public record Explanation(int askShard, List<Cause> causes) {
    public Explanation withShards(IntUnaryOperator shard) {
        return new Explanation(
                shard.applyAsInt(askShard),
                causes.stream()
                        .map(cause ->
                                new Cause(cause.kind(), shard.applyAsInt(cause.shard()), cause.name(), cause.inside()))
                        .toList());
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
