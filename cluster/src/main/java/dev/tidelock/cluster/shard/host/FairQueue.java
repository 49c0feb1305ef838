package dev.tidelock.cluster.shard.host;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves its sources by equal amounts of bytes, and each source's elements in their order. An element without a source
 * overtakes nothing. One thread uses it, but any may ask what it {@link #has}.
 */
final class FairQueue<T> {
    /** Its start and end count the bytes that each source will have been served by then. */
    private record Place<T>(T element, @Nullable Object source, long start, long end, long number) {}

    private final NavigableSet<Place<T>> places =
            new TreeSet<>(Comparator.<Place<T>>comparingLong(Place::end).thenComparingLong(Place::number));
    private final NavigableSet<Place<T>> byAge = new TreeSet<>(Comparator.comparingLong(Place::number));
    private final Map<Object, Place<T>> lastPlaces = new ConcurrentHashMap<>();
    private volatile @Nullable Object serving;
    private long servedBytes;
    private int mostSources = 1;
    private long lastEnd;
    private long added;

    /** Returns its end. It follows the element whose end is {@code afterEnd}, which is 0 for none. */
    long add(@Nullable Object source, long bytes, T element, long afterEnd) {
        Place<T> before = source == null ? null : lastPlaces.get(source);
        long start = Math.max(before == null ? servedBytes : before.end(), afterEnd - bytes);
        long end = source == null ? lastEnd : start + bytes;
        Place<T> place = new Place<>(element, source, start, end, added++);
        lastEnd = Math.max(lastEnd, end);
        places.add(place);
        byAge.add(place);
        if (source != null) {
            lastPlaces.put(source, place);
            mostSources = Math.max(mostSources, lastPlaces.size());
        }
        return end;
    }

    @Nullable
    T poll() {
        if (places.isEmpty()) {
            return null;
        }
        // The end of an element without a source may be that of one which has been served out of turn.
        Place<T> first = byAge.first().source() == null ? byAge.first() : places.first();
        advance(first);
        return serve(first);
    }

    /** The result polls the element that is the oldest now, out of turn, or gives null if that has had its turn meanwhile. */
    Supplier<@Nullable T> oldest() {
        Place<T> oldest = byAge.isEmpty() ? null : byAge.first();
        return () -> oldest != null && byAge.contains(oldest) ? serve(oldest) : null;
    }

    private T serve(Place<T> place) {
        places.remove(place);
        byAge.remove(place);
        if (places.isEmpty()) {
            servedBytes = Math.max(servedBytes, lastEnd);
            mostSources = 1;
        }
        serving = place.source();
        if (place.source() != null) {
            lastPlaces.computeIfPresent(place.source(), (_, last) -> last.number() == place.number() ? null : last);
        }
        return place.element();
    }

    /**
     * Each source of this backlog is owed its share of what is served. Otherwise those that queue one element at a time would
     * all start at the same count for ever, and always end before a larger element.
     */
    private void advance(Place<T> served) {
        long share = served.source() == null ? 0 : Math.ceilDiv(served.end() - served.start(), mostSources);
        servedBytes = Math.max(servedBytes + share, served.start());
    }

    /** Until this or the next poll, the element that was polled last counts as if it were still here. */
    void finish() {
        serving = null;
    }

    boolean has(Object source) {
        return lastPlaces.containsKey(source) || source.equals(serving);
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    void clear() {
        places.clear();
        byAge.clear();
        lastPlaces.clear();
    }
}
