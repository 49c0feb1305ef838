package dev.tidelock.engine;

import java.util.Map;
import java.util.function.Predicate;

/**
 * One shard's memory, as it concerns one deployment.
 *
 * @param usedBytes what the deployment's items and outcomes take there, with shared values counted once
 * @param roomBytes what its successor may bring there. That is past the shard's budget, so its writers may have to wait.
 * @param shelved for each keyed buffer with a table on shelves, its share of all that this heap can hand over.
 */
public record Space(long usedBytes, long roomBytes, Map<String, Double> shelved) {
    /** Among the {@link #shelved}, the clients of all ports. They are always carried. */
    public static final String CLIENTS = "its clients";

    /** A move or a change brings the rows of the buffers that it carries back into this heap, wherever they go. */
    public boolean canHandOver(Predicate<String> buffers) {
        return shelved.entrySet().stream()
                        .filter(share -> share.getKey().equals(CLIENTS) || buffers.test(share.getKey()))
                        .mapToDouble(Map.Entry::getValue)
                        .sum()
                <= 1;
    }
}
