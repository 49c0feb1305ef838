package dev.tidelock.engine;

import com.google.common.hash.HashCode;
import dev.tidelock.model.Value;
import java.util.List;

/**
 * Names an immutable file of items. The file says nothing of its buffer or of its items' numbers, so it stays valid through
 * moves, changes and restores, and several buffers may list it.
 *
 * @param hash the SHA-256 of the file, which is both its name and its checksum
 * @param itemBytes the sum of its items' sizes
 */
public record Chunk(HashCode hash, int count, int itemBytes) {
    public static Chunk of(HashCode hash, List<Value> items) {
        return new Chunk(
                hash, items.size(), items.stream().mapToInt(Value::size).sum());
    }
}
