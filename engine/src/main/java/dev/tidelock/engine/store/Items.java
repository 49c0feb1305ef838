package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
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
    private static final int PLACE_BYTES = 8;

    /** What an item takes of the heap beyond its size. */
    static final long OVERHEAD_BYTES = heapBytesOf(Value.NULL) - Value.NULL.size();

    private final Ring<Value> tail = new Ring<>(0);
    private final Sharing sharing;

    /** Null in place of empty. None of them is empty, and the last is of a chunk. */
    private @Nullable Deque<Segment> segments;

    /** Null in place of empty. */
    private @Nullable Stamps stamps;

    private long looseBytes;
    private long chunkBytes;
    private long tailHeapBytes;
    private long segmentHeapBytes;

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
                    return segment.start();
                }
            }
        }
        return tail.end();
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

    public Segment lastSegment() {
        return requireNonNull(segments).getLast();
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

    /** When the first item came, if it has been stamped. */
    public OptionalLong oldestEpochMillis() {
        return stamps == null ? OptionalLong.empty() : OptionalLong.of(stamps.oldestMillis());
    }

    /** What the loose and the loaded items take of the heap, if none is shared. */
    public long heapBytes() {
        return tailHeapBytes + segmentHeapBytes;
    }

    public long tailHeapBytes() {
        return tailHeapBytes;
    }

    public long heapBytesAt(long index) {
        return heapBytesOf(at(index));
    }

    /** An item below {@link #loadedEnd}, or in the tail. */
    public Value at(long index) {
        if (segments != null && index < tail.start()) {
            for (Segment segment : segments) {
                if (index < segment.end) {
                    return segment.values.at(index);
                }
            }
        }
        return tail.at(index);
    }

    public List<Value> copyOfTail(long from, long to) {
        return copy(tail, from, to);
    }

    /** Takes what is left of the segment from all the items of its chunk. */
    public void load(Segment segment, List<Value> items) {
        checkArgument(items.size() == segment.chunk().count(), "%s items are not %s", items.size(), segment.chunk());
        while (!segment.isLoaded()) {
            addTo(segment, items.get(Math.toIntExact(segment.values.end() - segment.origin)));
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
                runs.add(appends(end, copy(segment.values, first, stop)));
            } else if (first < stop) {
                runs.add(List.of(new Effect.AppendChunk(
                        end, segment.chunk(), (int) (first - segment.origin), (int) (stop - first))));
            }
        }
        runs.add(appends(end, copy(tail, Math.max(from, tail.start()), to)));
        runs.add(stamps == null ? List.of() : stamps.describe(end, from, to));
        return Iterables.concat(runs);
    }

    void forEachLoose(Consumer<Value> work) {
        for (Segment segment : segments()) {
            if (segment.isLoose()) {
                forEach(segment.values, segment.start(), segment.end, work);
            }
        }
        forEach(tail, tail.start(), tail.end(), work);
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
        checkArgument(tail.start() <= first && first < stop && stop <= end(), "the tail lacks %s to %s", first, stop);
        addSegment(new Segment(first, stop, first, chunk));
        dropFromTail(stop);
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
            forEach(tail, tail.start(), loose.end, value -> addTo(loose, value));
            tailHeapBytes -= loose.loadedBytes;
            tail.dropBefore(loose.end);
            all.add(loose);
        }
        all.add(sealed);
        segments = all;
        chunkBytes += sealed.chunk().itemBytes();
    }

    private void addTo(Segment segment, Value value) {
        segment.values.add(value);
        segment.loadedBytes += heapBytesOf(value);
        segmentHeapBytes += heapBytesOf(value);
    }

    private void dropFrom(Segment segment, long stop) {
        for (long index = segment.start(); index < Math.min(stop, segment.values.end()); index++) {
            Value value = segment.values.at(index);
            segment.loadedBytes -= heapBytesOf(value);
            segmentHeapBytes -= heapBytesOf(value);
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

    private static List<Value> copy(Ring<Value> ring, long from, long to) {
        List<Value> values = new ArrayList<>((int) Math.max(0, to - from));
        forEach(ring, from, to, values::add);
        return values;
    }

    private static void forEach(Ring<Value> ring, long from, long to, Consumer<Value> work) {
        for (long index = from; index < to; index++) {
            work.accept(ring.at(index));
        }
    }
}
