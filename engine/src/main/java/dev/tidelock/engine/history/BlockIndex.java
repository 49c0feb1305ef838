package dev.tidelock.engine.history;

import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.store.HistoryBlock;
import dev.tidelock.engine.store.Store;
import dev.tidelock.keys.KeyHash;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a block's bounds and its index. That is a sorted array of 32-bit hashes: one for each key in the block, and one for each step
 * whose id another shard gave, since those would make the range of its ids useless.
 */
final class BlockIndex {
    private final List<KeyPath> paths;
    private final int fields;
    private final int shard;
    private int[] hashes = new int[16];
    private int count;
    private long firstTime = Long.MAX_VALUE;
    private long lastTime;
    private long firstMillis = Long.MAX_VALUE;
    private long lastMillis;
    private long leastStep = Long.MAX_VALUE;
    private long mostStep;

    /** @param key as in {@link Recording} */
    BlockIndex(@Nullable String key, int shard) {
        this.paths = Recording.paths(key);
        this.fields = hashOfFields(key);
        this.shard = shard;
    }

    static int hashOfFields(@Nullable String key) {
        return key == null
                ? 0
                : Hashing.murmur3_32_fixed()
                        .hashString(String.join(",", Recording.fields(key)), StandardCharsets.UTF_8)
                        .asInt();
    }

    static int hashOfKey(Object key) {
        return (int) (key instanceof String text ? KeyHash.of(text) : KeyHash.of(((Number) key).doubleValue()));
    }

    static int hashOfStep(long step) {
        return Hashing.murmur3_32_fixed().hashLong(step).asInt();
    }

    static boolean has(Value index, int hash) {
        IntBuffer sorted = ByteBuffer.wrap(index.array()).asIntBuffer();
        int low = 0;
        for (int high = sorted.limit(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (sorted.get(middle) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < sorted.limit() && sorted.get(low) == hash;
    }

    /** For whole pages, with their values. */
    void addAll(List<Value> items) {
        PageReader.read(
                items,
                step -> addStep(
                        step.place().time(), step.epochMillis(), step.place().step()));
        items.forEach(this::addValue);
    }

    void addStep(long time, long epochMillis, long step) {
        firstMillis = Math.min(firstMillis, epochMillis);
        lastMillis = Math.max(lastMillis, epochMillis);
        firstTime = Math.min(firstTime, time);
        lastTime = Math.max(lastTime, time);
        if (step >>> (Store.STEP_NUMBER_BITS + 1) == shard) {
            leastStep = Math.min(leastStep, step);
            mostStep = Math.max(mostStep, step);
        } else {
            add(hashOfStep(step));
        }
    }

    void addValue(Value value) {
        for (int path = 0; path < paths.size() && !value.opaque(); path++) {
            long hash = paths.get(path).hash(value.array());
            if (hash != KeyPath.NO_KEY) {
                add((int) hash);
            }
        }
    }

    HistoryBlock.Bounds bounds() {
        return new HistoryBlock.Bounds(firstTime, lastTime, leastStep, mostStep, fields, firstMillis, lastMillis);
    }

    Value finish() {
        int[] sorted = Arrays.stream(hashes, 0, count).sorted().distinct().toArray();
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * sorted.length);
        bytes.asIntBuffer().put(sorted);
        return Value.copyOf(UnsafeByteOperations.unsafeWrap(bytes.array()), true);
    }

    private void add(int hash) {
        if (count == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * count);
        }
        hashes[count++] = hash;
    }
}
