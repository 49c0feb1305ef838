package dev.tidelock.automaton.search;

/**
 * One cause that keeps an end from flowing.
 *
 * @param end for {@link Kind#END}, the end that is not ready; otherwise -1
 * @param shard for {@link Kind#UNSEEN}, the shard behind the cut wire; otherwise -1
 * @param detail for {@link Kind#STRUCTURE}, the cause in words; otherwise empty
 */
public record Obstacle(Kind kind, int end, int shard, String detail) {
    /** Where the cause lies. */
    public enum Kind {
        END,
        UNSEEN,
        STRUCTURE
    }
}
