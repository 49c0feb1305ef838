package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The items of a buffer, numbered in the order in which they entered. Items that it had when it was deployed have
 * negative numbers, so that both halves of a split buffer call the first item that crosses 0.
 *
 * <p>A short buffer is only a tail, in the heap. A long one has {@link Segment}s before that: usually a loose head, and then
 * chunks. No effect needs a chunk's items, so applying a record never reads the disk.
 */
public final class Items {
    /** A reference, in a ring that may be half empty. */
    static final int PLACE_BYTES = 8;

    /** What an item takes of the heap beyond its size. */
    static final long OVERHEAD_BYTES = heapBytesOf(Value.NULL) - Value.NULL.size();

    private final ValueRing tail = new ValueRing(0);
    private final Sharing sharing;

    /** Null in place of empty. None of them is empty, and the last is of a chunk. */
    private @Nullable Deque<Segment> segments;

    /** Null in place of empty. */
    private @Nullable Stamps stamps;

    private long looseBytes;
    private long chunkBytes;
    private long tailHeapBytes;
    private long segmentHeapBytes;

    /** The part of {@link #segmentHeapBytes} that is of chunks. */
    private long loadedHeapBytes;

    Items(Sharing sharing) {
        this.sharing = sharing;
    }

    public long start() {
        return segments == null ? tail.start() : segments.element().start();
    }

    /** The items from the start up to this index are in the heap. */
    public long loadedEnd() {
        if (segments != null) {
            for (Segment segment : segments) {
                if (!segment.isLoaded()) {
                    return segment.loadedEnd();
                }
            }
        }
        return tail.end();
    }

    /** The items up to {@link #loadedEnd}. */
    public Stream<Value> loaded() {
        return LongStream.range(start(), loadedEnd()).mapToObj(this::at);
    }

    public long tailStart() {
        return tail.start();
    }

    public long end() {
        return tail.end();
    }

    public long size() {
        return end() - start();
    }

    public boolean hasChunks() {
        return segments != null;
    }

    public Iterable<Segment> segments() {
        return segments == null ? List.of() : segments;
    }

    /** Of an item before the tail. */
    public Segment segmentAt(long index) {
        return requireNonNull(Iterables.find(segments(), segment -> index < segment.end));
    }

    /** The last so many segments, the newest first, as far as they are of chunks that the reader has not reached. */
    public List<Segment> lastUnloaded(int most) {
        long loadedEnd = loadedEnd();
        return segments == null
                ? List.of()
                : segments.reversed().stream()
                        .limit(most)
                        .takeWhile(segment -> !segment.isLoose() && segment.start() > loadedEnd)
                        .toList();
    }

    /** The segment of an item that is not in the heap. Null if it is, so that {@link #at} gives it. */
    public @Nullable Segment unloadedAt(long index) {
        Segment segment = index < tail.start() ? segmentAt(index) : null;
        return segment == null || index < segment.loadedEnd() ? null : segment;
    }

    public int segmentCount() {
        return segments == null ? 0 : segments.size();
    }

    /** The first loose item at or after the index, or else the end. */
    public long firstLooseFrom(long index) {
        if (index < tail.start() && segmentHeapBytes > loadedHeapBytes) {
            for (Segment segment : segments()) {
                if (segment.isLoose() && index < segment.end) {
                    return Math.max(index, segment.start());
                }
            }
        }
        return Math.max(index, tail.start());
    }

    /** One chunk can have the loose items from the index up to the result. */
    public long looseEnd(long index) {
        return ringAt(index).end();
    }

    /** The items from the start up to the result are in the heap, and take at most so much of it. */
    public long endWithin(long heapBytes) {
        long index = start();
        long left = heapBytes;
        for (long stop = loadedEnd(); index < stop && (left -= heapBytesAt(index)) >= 0; ) {
            index++;
        }
        return index;
    }

    /** A chunk counts in full until its last item has left, since only a leader knows its items' sizes. */
    public long bytes() {
        return looseBytes + chunkBytes;
    }

    /** Of the items that are in no chunk. */
    public long looseBytes() {
        return looseBytes;
    }

    /** Of the chunks, each in full. */
    public long diskBytes() {
        return chunkBytes;
    }

    /** The items from the start up to this index have an {@link Effect.Stamp}. */
    public long stampedEnd() {
        return stamps == null ? start() : stamps.end();
    }

    /** About when that item came, if it has been stamped. */
    public OptionalLong epochMillisAt(long index) {
        return stamps == null ? OptionalLong.empty() : stamps.millisAt(index);
    }

    /** When the first item came, if it has been stamped. */
    public OptionalLong oldestEpochMillis() {
        return stamps == null ? OptionalLong.empty() : OptionalLong.of(stamps.oldestMillis());
    }

    /** What the loose and the loaded items take of the heap, if none is shared. */
    public long heapBytes() {
        return tailHeapBytes + segmentHeapBytes;
    }

    public long looseHeapBytes() {
        return heapBytes() - loadedHeapBytes;
    }

    /** What an item takes of the heap on average, when it is there. */
    public long meanHeapBytes() {
        return OVERHEAD_BYTES + bytes() / Math.max(1, size());
    }

    public long tailHeapBytes() {
        return tailHeapBytes;
    }

    public long heapBytesAt(long index) {
        return heapBytesOf(at(index));
    }

    /** An item below {@link #loadedEnd}, or a loose one. */
    public Value at(long index) {
        return ringAt(index).at(index);
    }

    /** Null unless the first item lies in a chunk. */
    public @Nullable InChunk firstInChunk() {
        return inChunk(start());
    }

    /** Null unless that item lies in a chunk. */
    public @Nullable InChunk inChunk(long index) {
        Segment segment = index < tail.start() ? segmentAt(index) : null;
        return segment == null || segment.isLoose()
                ? null
                : new InChunk(segment.chunk(), (int) (index - segment.origin));
    }

    /** The items from the index up to the result lie in the same chunk, or are all loose. */
    public long stretchEnd(long index) {
        return index < tail.start() ? segmentAt(index).end : end();
    }

    /** The number that the chunk's first item has, or would have. Empty unless some of the items lie in it. */
    public OptionalLong originOf(Chunk chunk) {
        return Streams.stream(segments())
                .filter(segment -> !segment.isLoose() && segment.chunk().equals(chunk))
                .mapToLong(Segment::origin)
                .findFirst();
    }

    public record InChunk(Chunk chunk, int index) {}

    /** How many of the first items lie in the same chunk, or are all loose. */
    public long firstStretch() {
        return segments == null ? size() : segments.element().end - start();
    }

    /** See {@link #looseEnd}. */
    public List<Value> copyOfLoose(long from, long to) {
        return ringAt(from).range(from, to);
    }

    /** Takes the segment's next items from all those of its chunk: the fewest that take so much of the heap, or else all. */
    public void load(Segment segment, List<Value> items, long heapBytes) {
        checkArgument(items.size() == segment.chunk().count(), "%s items are not %s", items.size(), segment.chunk());
        long before = segment.loadedBytes;
        while (!segment.isLoaded() && segment.loadedBytes - before < heapBytes) {
            addTo(segment, items.get(Math.toIntExact(segment.values.end() - segment.origin)));
        }
    }

    /** Lets go of the chunks' items from that index on. */
    public void unloadFrom(long index) {
        long keptBytes = 0;
        for (Segment segment : segments()) {
            if (keptBytes == loadedHeapBytes) {
                return;
            }
            if (!segment.isLoose()) {
                segment.values.forEach(
                        Math.max(index, segment.start()),
                        segment.values.end(),
                        value -> count(segment, -heapBytesOf(value)));
                segment.values.dropFrom(index);
                segment.values.shrink();
                keptBytes += segment.loadedBytes;
            }
        }
    }

    /**
     * The effects that add this range to the buffer at {@code end}. Later changes here do not touch them. There may be millions,
     * so they are made only as they are asked for.
     */
    public Iterable<Effect> describe(int end, long from, long to) {
        List<List<Effect>> runs = new ArrayList<>();
        for (Segment segment : segments()) {
            long first = Math.max(from, segment.start());
            long stop = Math.min(to, segment.end);
            if (segment.isLoose()) {
                runs.add(appends(end, segment.values.range(first, stop)));
            } else if (first < stop) {
                runs.add(List.of(new Effect.AppendChunk(
                        end, segment.chunk(), (int) (first - segment.origin), (int) (stop - first))));
            }
        }
        runs.add(appends(end, tail.range(Math.max(from, tail.start()), to)));
        runs.add(stamps == null ? List.of() : stamps.describe(end, from, to));
        return Iterables.concat(runs);
    }

    /** Has the same result as applying all that {@link #describe} gives. */
    void copyTo(int end, StoreCopy copy) {
        Items target = copy.target().end(end).items();
        for (Segment segment : segments()) {
            if (segment.isLoose()) {
                target.addAll(segment.values);
            } else {
                target.add(segment.chunk(), (int) (segment.start() - segment.origin), (int)
                        (segment.end - segment.start()));
            }
        }
        target.addAll(tail);
        if (stamps != null) {
            stamps.describe(end, start(), end()).forEach(copy);
        }
    }

    /** Leaves out those on {@linkplain Shelf shelves}. */
    void forEachLoose(Consumer<Value> work) {
        looseRings().forEach(values -> values.forEachUnshelved(work));
    }

    List<ValueRing> looseRings() {
        List<ValueRing> rings = new ArrayList<>();
        for (Segment segment : segments()) {
            if (segment.isLoose()) {
                rings.add(segment.values);
            }
        }
        rings.add(tail);
        return rings;
    }

    void forEachChunk(Consumer<Chunk> work) {
        for (Segment segment : segments()) {
            if (!segment.isLoose()) {
                work.accept(segment.chunk());
            }
        }
    }

    void add(Value value) {
        tail.add(value);
        countInTail(value);
    }

    private void addAll(ValueRing values) {
        tail.addAll(values, values.start(), values.end());
        values.forEach(values.start(), values.end(), this::countInTail);
    }

    private void countInTail(Value value) {
        looseBytes += value.size();
        tailHeapBytes += heapBytesOf(value);
        sharing.added(value);
    }

    void add(Chunk chunk, int skip, int count) {
        checkArgument(skip >= 0 && count > 0 && count <= chunk.count() - skip, "%s lacks that range", chunk);
        long first = end();
        addSegment(new Segment(first, first + count, first - skip, chunk));
        tail.restart(first + count);
    }

    void seal(long first, Chunk chunk) {
        long stop = first + chunk.count();
        checkArgument(
                firstLooseFrom(first) == first && first < stop && stop <= looseEnd(first),
                "%s to %s are not loose",
                first,
                stop);
        Segment sealed = new Segment(first, stop, first, chunk);
        if (first < tail.start()) {
            split(segmentAt(first), sealed);
        } else {
            addSegment(sealed);
            dropFromTail(stop);
            tail.shrink();
        }
    }

    /** The items must be all those of some segments of chunks. */
    void unseal(long first, List<Value> items) {
        Segment loose = new Segment(first, first + items.size(), first, null);
        Deque<Segment> kept = new ArrayDeque<>(segmentCount());
        long next = first;
        for (Segment segment : segments()) {
            if (segment.start() != next || segment.end > loose.end || segment.isLoose()) {
                kept.add(segment);
                continue;
            }
            next = segment.end;
            // A read of it that is under way then loads nothing.
            dropFrom(segment, segment.end);
            chunkBytes -= segment.chunk().itemBytes();
            if (next == loose.end) {
                kept.add(loose);
            }
        }
        checkArgument(next == loose.end, "%s to %s are not whole chunks", first, loose.end);
        segments = kept;
        for (Value item : items) {
            addTo(loose, item);
            looseBytes += item.size();
        }
    }

    void stamp(long newer, long epochMillis) {
        if (end() - newer > stampedEnd()) {
            stamps = stamps == null ? new Stamps() : stamps;
            stamps.add(end() - newer, epochMillis);
        }
    }

    void dropBefore(long index) {
        while (segments != null && segments.element().start() < index) {
            Segment first = segments.element();
            dropFrom(first, Math.min(index, first.end));
            if (first.end <= index) {
                chunkBytes -= first.isLoose() ? 0 : first.chunk().itemBytes();
                segments.remove();
                segments = segments.isEmpty() ? null : segments;
            }
        }
        dropFromTail(index);
        if (stamps != null) {
            stamps.dropBefore(index);
            stamps = stamps.isEmpty() ? null : stamps;
        }
    }

    void restart(long index) {
        dropBefore(end());
        tail.restart(index);
    }

    /** What the tail has before it becomes a loose segment. */
    private void addSegment(Segment sealed) {
        Deque<Segment> all = segments == null ? new ArrayDeque<>() : segments;
        if (tail.start() < sealed.start()) {
            Segment loose = new Segment(tail.start(), sealed.start(), tail.start(), null);
            fill(loose, tail);
            tailHeapBytes -= loose.loadedBytes;
            tail.dropBefore(loose.end);
            all.add(loose);
        }
        all.add(sealed);
        segments = all;
        chunkBytes += sealed.chunk().itemBytes();
    }

    /** Puts the sealed segment in the place of the loose one's items of that range. */
    private void split(Segment loose, Segment sealed) {
        Segment before = new Segment(loose.start(), sealed.start(), loose.start(), null);
        Segment after = new Segment(sealed.end, loose.end, sealed.end, null);
        fill(before, loose.values);
        loose.values.forEach(sealed.start(), sealed.end, this::releaseLoose);
        fill(after, loose.values);
        count(loose, -loose.loadedBytes);
        chunkBytes += sealed.chunk().itemBytes();
        segments = requireNonNull(segments).stream()
                .flatMap(segment -> segment.equals(loose) ? Stream.of(before, sealed, after) : Stream.of(segment))
                .filter(segment -> segment.start() < segment.end)
                .collect(toCollection(ArrayDeque::new));
    }

    private ValueRing ringAt(long index) {
        if (segments != null && index < tail.start()) {
            for (Segment segment : segments) {
                if (index < segment.end) {
                    return segment.values;
                }
            }
        }
        return tail;
    }

    private void fill(Segment loose, ValueRing source) {
        loose.values.addAll(source, loose.start(), loose.end);
        source.forEach(loose.start(), loose.end, value -> count(loose, heapBytesOf(value)));
    }

    private void addTo(Segment segment, Value value) {
        segment.values.add(value);
        count(segment, heapBytesOf(value));
    }

    private void count(Segment segment, long moreHeapBytes) {
        segment.loadedBytes += moreHeapBytes;
        segmentHeapBytes += moreHeapBytes;
        loadedHeapBytes += segment.isLoose() ? 0 : moreHeapBytes;
    }

    private void dropFrom(Segment segment, long stop) {
        for (long index = segment.start(); index < Math.min(stop, segment.values.end()); index++) {
            Value value = segment.values.at(index);
            count(segment, -heapBytesOf(value));
            if (segment.isLoose()) {
                releaseLoose(value);
            }
        }
        segment.values.dropBefore(stop);
    }

    private void dropFromTail(long stop) {
        for (long index = tail.start(); index < stop; index++) {
            Value value = tail.at(index);
            tailHeapBytes -= heapBytesOf(value);
            releaseLoose(value);
        }
        tail.dropBefore(stop);
    }

    private void releaseLoose(Value value) {
        looseBytes -= value.size();
        sharing.dropped(value);
    }

    private static long heapBytesOf(Value value) {
        return (long) PLACE_BYTES + value.heapBytes();
    }

    private static List<Effect> appends(int end, List<Value> values) {
        return Lists.transform(values, value -> new Effect.Append(end, value));
    }
}
