package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a log has beside its {@link KeyedStore}: a cursor for each subscriber, by name, and two times.
 * Its items lie in the queue of its input, where their numbers are their offsets.
 */
public final class LogStore {
    public static final long NEVER = -1;

    /** A cursor's objects here and on the leader. */
    private static final int SUBSCRIBER_BYTES = 320;
    /** Its latest verdicts and its last failure. */
    private static final int FILTER_BYTES = 1024;

    private static final int PARTITIONS_BYTES = 256;

    private final Map<String, Effect.Subscribe> cursors = new LinkedHashMap<>();
    private final Map<String, ByteString> partitions = new LinkedHashMap<>(0);
    private final Items items;
    private final LongSupplier timeOfDay;
    private long droppedMillis = NEVER;
    private long newestMillis = NEVER;
    private long heapBytes;

    /** @param timeOfDay as the part has last logged it */
    LogStore(Items items, LongSupplier timeOfDay) {
        this.items = items;
        this.timeOfDay = timeOfDay;
    }

    public Collection<Effect.Subscribe> cursors() {
        return cursors.values();
    }

    public Effect.Subscribe cursor(String client) {
        return requireNonNull(cursors.get(client));
    }

    /** Whether any subscriber holds items, and none that does has any left. */
    public boolean isAllTaken() {
        OptionalLong first = cursors().stream()
                .filter(Effect.Subscribe::holds)
                .mapToLong(Effect.Subscribe::offset)
                .min();
        return first.isPresent() && first.getAsLong() >= items.end();
    }

    /** See {@link Effect.SubscribedAt}. */
    public BitSet partitionsOf(String client) {
        return BitSet.valueOf(partitions.getOrDefault(client, ByteString.EMPTY).toByteArray());
    }

    /** See {@link Effect.LogTimes}. */
    public long droppedMillis() {
        return droppedMillis;
    }

    public long newestMillis() {
        return newestMillis;
    }

    /** Of the cursors. */
    public long heapBytes() {
        return heapBytes;
    }

    /** A step brings the item. Returns it as it is stored. */
    Value admit(Value item) {
        newestMillis = Math.max(newestMillis, timeOfDay.getAsLong());
        return LogItems.wrap(items.end(), newestMillis, item);
    }

    void apply(Effect.OnLog effect) {
        switch (effect) {
            case Effect.Subscribe cursor -> heapBytes += weight(cursor) - weight(cursors.put(cursor.client(), cursor));
            case Effect.Advance(int face, String client, long offset) ->
                cursors.put(client, cursor(client).at(face, offset));
            case Effect.SubscribedAt known ->
                heapBytes += partitions.put(known.client(), known.partitions()) == null ? PARTITIONS_BYTES : 0;
            case Effect.Unsubscribe gone -> {
                heapBytes -= weight(cursors.remove(gone.client()));
                heapBytes -= partitions.remove(gone.client()) == null ? 0 : PARTITIONS_BYTES;
            }
            case Effect.LogTimes times -> {
                droppedMillis = times.droppedMillis();
                newestMillis = times.newestMillis();
            }
        }
    }

    void describe(int face, Consumer<Effect> out) {
        out.accept(new Effect.LogTimes(face, droppedMillis, newestMillis));
        cursors().forEach(cursor -> out.accept(cursor.at(face, cursor.offset())));
        partitions.forEach((client, bits) -> out.accept(new Effect.SubscribedAt(face, client, bits)));
    }

    private static long weight(Effect.@Nullable Subscribe cursor) {
        return cursor == null
                ? 0
                : SUBSCRIBER_BYTES
                        + (cursor.where().isEmpty() ? 0 : FILTER_BYTES)
                        + 2L * (cursor.client().length() + cursor.where().length());
    }
}
