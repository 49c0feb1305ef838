package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One key's items among the {@link KeyQueues}: first its extents, and then the loose ones. It is never empty between two records, once its part has arrived. */
public final class KeyQueue {
    /** An item, and a number whose meaning its buffer's kind gives. Within a queue, tags never fall. */
    public record Entry(long tag, Value item) {
        /** The inverse of {@link #packed}. */
        public static Entry unpack(Value packed) {
            ByteString bytes = packed.bytes();
            return new Entry(
                    bytes.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong(),
                    Value.copyOf(bytes.substring(Long.BYTES), false));
        }

        /** As it lies in the private queue. The item must be JSON. */
        Value packed() {
            byte[] bytes = new byte[Long.BYTES + item.size()];
            ByteBuffer.wrap(bytes).putLong(tag);
            item.copyTo(bytes, Long.BYTES);
            return Value.toKeep(UnsafeByteOperations.unsafeWrap(bytes), true);
        }
    }

    /** Consecutive entries of one queue, which lie side by side in the buffer's private queue. It shrinks at its front. */
    public static final class Extent {
        public final KeyQueue queue;

        /** The index in the private queue after its last entry. */
        public final long end;

        /** It counts in full until its last entry has left, since only a leader reads their sizes. */
        public final int bytes;

        /** Of the entry with which it began. */
        final long tag;

        int count;

        @Nullable
        Extent previous;

        @Nullable
        Extent next;

        Extent(KeyQueue queue, long end, int count, int bytes, long tag) {
            this.queue = queue;
            this.end = end;
            this.count = count;
            this.bytes = bytes;
            this.tag = tag;
        }

        public long start() {
            return end - count;
        }

        /** It is 0 once its entries have left, or lie elsewhere. */
        public int count() {
            return count;
        }

        public @Nullable Extent previous() {
            return previous;
        }

        public @Nullable Extent next() {
            return next;
        }
    }

    /** Effects name it by this. Another may have it once this one is gone. */
    public final long id;

    public final String key;

    final Ring<Entry> loose = new Ring<>(0);
    long size;

    @Nullable
    Extent first;

    @Nullable
    Extent last;

    /** What this leader has learnt by reading. It is not saved. */
    private long leastTag = Long.MIN_VALUE;

    KeyQueue(long id, String key) {
        this.id = id;
        this.key = key;
    }

    /** For a shelf. Its marks are four numbers for each extent, and then a tag for each loose item. */
    TableRow toRow() {
        LongStream.Builder marks = LongStream.builder();
        for (Extent extent = first; extent != null; extent = extent.next) {
            marks.add(extent.end).add(extent.count).add(extent.bytes).add(extent.tag);
        }
        List<Value> items = new ArrayList<>(looseCount());
        for (int place = 0; place < looseCount(); place++) {
            marks.add(loose(place).tag());
            items.add(loose(place).item());
        }
        return new TableRow(id, key, 0, marks.build().toArray(), items);
    }

    /** Gives the effects that rebuild the queue of which that is the {@linkplain #toRow row}. */
    static void describe(TableRow row, int face, Consumer<? super Effect.OnQueue> out) {
        out.accept(new Effect.OpenQueue(face, row.id, row.key));
        long[] marks = row.numbers;
        int mark = 0;
        for (; mark < marks.length - row.heapItems.size(); mark += 4) {
            out.accept(new Effect.AddExtent(
                    face, row.id, marks[mark], (int) marks[mark + 1], (int) marks[mark + 2], marks[mark + 3]));
        }
        for (Value item : row.heapItems) {
            out.accept(new Effect.Enqueue(face, row.id, marks[mark++], item));
        }
    }

    /** Gives the effects that rebuild it. */
    void describe(int face, Consumer<Effect> out) {
        out.accept(new Effect.OpenQueue(face, id, key));
        for (Extent extent = first; extent != null; extent = extent.next) {
            out.accept(new Effect.AddExtent(face, id, extent.end, extent.count, extent.bytes, extent.tag));
        }
        for (int place = 0; place < looseCount(); place++) {
            out.accept(new Effect.Enqueue(
                    face, id, loose(place).tag(), loose(place).item()));
        }
    }

    public long size() {
        return size;
    }

    public @Nullable Extent firstExtent() {
        return first;
    }

    public @Nullable Extent lastExtent() {
        return last;
    }

    public int looseCount() {
        return loose.size();
    }

    /** The loose entry at that place, counted from the oldest. */
    public Entry loose(int place) {
        return loose.at(loose.start() + place);
    }

    /** No entry has a lower tag. It is the first entry's, unless that lies in an extent that has been begun. */
    public long leastTag() {
        return Math.max(leastTag, first == null ? loose(0).tag() : requireNonNull(first).tag);
    }

    /** The first entry has been read. */
    public void learnFirstTag(long tag) {
        leastTag = tag;
    }
}
