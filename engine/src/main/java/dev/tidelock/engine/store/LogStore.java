package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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

    /** A shorter filter takes as much of the heap on a shelf. */
    private static final int LEAST_SHELVED_CHARACTERS = 128;

    private record ShelvedFilter(int characters, Supplier<ByteString> text) {}

    /** By subscriber, the filters that did not fit this copy's heap. Their {@link #cursors} have an empty one in its place. */
    private final Map<String, ShelvedFilter> shelved = new HashMap<>(0);

    private final Map<String, Effect.Subscribe> cursors = new LinkedHashMap<>();
    private final Map<String, ByteString> partitions = new LinkedHashMap<>(0);
    private final NavigableMap<Long, Long> restarts = new TreeMap<>();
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

    /** In a part that sleeps, they may lack their filters. */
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

    /** The next offset after that one at which the times {@linkplain Effect.LogGoesBack go back}, and to what. Null if they do not. */
    public Map.@Nullable Entry<Long, Long> restartAfter(long offset) {
        return restarts.higherEntry(offset);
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
            case Effect.Subscribe cursor ->
                heapBytes += weight(cursor) - weightOfGone(cursors.put(cursor.client(), cursor));
            case Effect.Advance(int face, String client, long offset) ->
                cursors.put(client, cursor(client).at(face, offset));
            case Effect.SubscribedAt known ->
                heapBytes += partitions.put(known.client(), known.partitions()) == null ? PARTITIONS_BYTES : 0;
            case Effect.Unsubscribe gone -> {
                heapBytes -= weightOfGone(cursors.remove(gone.client()));
                heapBytes -= partitions.remove(gone.client()) == null ? 0 : PARTITIONS_BYTES;
            }
            case Effect.LogGoesBack back -> {
                restarts.headMap(Math.min(items.start(), back.offset()), true).clear();
                restarts.put(back.offset(), back.epochMillis());
                newestMillis = back.epochMillis();
            }
            case Effect.LogTimes times -> {
                droppedMillis = times.droppedMillis();
                newestMillis = times.newestMillis();
            }
        }
    }

    void describe(int face, Consumer<Effect> out) {
        restarts.tailMap(items.start(), false)
                .forEach((offset, millis) -> out.accept(new Effect.LogGoesBack(face, offset, millis)));
        out.accept(new Effect.LogTimes(face, droppedMillis, newestMillis));
        if (out instanceof StoreCopy copy) {
            cursors().forEach(cursor -> out.accept(cursor.at(face, cursor.offset())));
            LogStore target = requireNonNull(requireNonNull(copy.target().end(face).keyed).log);
            target.shelved.putAll(shelved);
            shelved.values().forEach(filter -> target.heapBytes += filterBytes(filter.characters));
        } else {
            cursors().forEach(cursor -> out.accept(withFilter(cursor).at(face, cursor.offset())));
        }
        partitions.forEach((client, bits) -> out.accept(new Effect.SubscribedAt(face, client, bits)));
    }

    boolean hasShelves() {
        return !shelved.isEmpty();
    }

    /** Of the filters that could go to a shelf. */
    long unshelvedBytes() {
        return cursors().stream()
                .mapToLong(cursor -> cursor.where().length())
                .filter(characters -> characters >= LEAST_SHELVED_CHARACTERS)
                .sum();
    }

    void shelve(SpillSpace space) throws IOException {
        for (Map.Entry<String, Effect.Subscribe> entry : cursors.entrySet()) {
            String where = entry.getValue().where();
            if (where.length() >= LEAST_SHELVED_CHARACTERS) {
                shelved.put(
                        entry.getKey(),
                        new ShelvedFilter(where.length(), Shelf.keep(ByteString.copyFromUtf8(where), space)));
                entry.setValue(entry.getValue().filteredBy(""));
            }
        }
    }

    void unshelve() {
        if (hasShelves()) {
            cursors.replaceAll((_, cursor) -> withFilter(cursor));
            shelved.clear();
        }
    }

    private Effect.Subscribe withFilter(Effect.Subscribe cursor) {
        ShelvedFilter filter = shelved.get(cursor.client());
        return filter == null ? cursor : cursor.filteredBy(filter.text.get().toStringUtf8());
    }

    /** Also drops its filter, if that is on a shelf. */
    private long weightOfGone(Effect.@Nullable Subscribe cursor) {
        if (cursor == null) {
            return 0;
        }
        ShelvedFilter filter = shelved.remove(cursor.client());
        return weight(cursor) + (filter == null ? 0 : filterBytes(filter.characters));
    }

    private static long weight(Effect.Subscribe cursor) {
        return SUBSCRIBER_BYTES
                + 2L * cursor.client().length()
                + filterBytes(cursor.where().length());
    }

    private static long filterBytes(int characters) {
        return characters == 0 ? 0 : FILTER_BYTES + 2L * characters;
    }
}
