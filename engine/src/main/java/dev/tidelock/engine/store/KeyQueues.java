package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.store.KeyQueue.Entry;
import dev.tidelock.engine.store.KeyQueue.Extent;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KeyedStore}'s queues by key. Their newest items are loose. Older ones lie in {@link Extent}s of the buffer's private queue, so
 * any number of keys share its chunks, and moves, backups and limits need know nothing of keys. No effect reads the disk.
 * See docs/internals/queues-by-key.md.
 */
public final class KeyQueues {
    /** Without its key: its objects, and its places in the maps here and on the leader. */
    private static final int QUEUE_BYTES = 400;

    private static final int EXTENT_BYTES = 120;

    /** With its place in a ring that may be half empty. */
    private static final int ENTRY_BYTES = 32;

    private static final Comparator<KeyQueue> BY_ID = Comparator.comparingLong(queue -> queue.id);

    private final Items privateQueue;
    private final Map<Long, KeyQueue> byId = new LinkedHashMap<>(0);
    private final Map<String, KeyQueue> byKey = new HashMap<>(0);
    private final NavigableMap<Long, Extent> byEnd = new TreeMap<>();

    /** Those that have had loose items longest come first. That order is not saved. */
    private final SequencedSet<KeyQueue> withLoose = new LinkedHashSet<>(0);

    /** Null unless this copy's heap was too small for all. The maps then have only those that have been used since. */
    private @Nullable TableRows shelved;

    private long unusedId;
    private long items;
    private long looseBytes;
    private long looseHeapBytes;
    private long indexBytes;
    private long pagedBytes;

    KeyQueues(Items privateQueue) {
        this.privateQueue = privateQueue;
    }

    public @Nullable KeyQueue of(String key) {
        checkUnshelved();
        return byKey.get(key);
    }

    public KeyQueue get(long id) {
        KeyQueue queue = byId.get(id);
        return queue == null ? takeFromShelf(id) : queue;
    }

    /** In the order in which they were opened. */
    public Collection<KeyQueue> all() {
        checkUnshelved();
        return byId.values();
    }

    public long unusedId() {
        return unusedId;
    }

    public long items() {
        return items;
    }

    /** The sizes of the loose items. */
    public long looseBytes() {
        return looseBytes;
    }

    public long looseHeapBytes() {
        return looseHeapBytes;
    }

    public long heapBytes() {
        return looseHeapBytes + indexBytes;
    }

    /** Of the extents. */
    public long pagedBytes() {
        return pagedBytes;
    }

    public @Nullable KeyQueue longestLoose() {
        return withLoose.isEmpty() ? null : withLoose.getFirst();
    }

    /** In the order of the private queue. */
    public Collection<Extent> extents() {
        checkUnshelved();
        return byEnd.values();
    }

    /** It leaves out shelves. */
    void forEachLoose(Consumer<Value> work) {
        if (shelved != null) {
            shelved.inHeap().forEach(row -> row.heapItems.forEach(work));
        }
        for (KeyQueue queue : withLoose) {
            for (int place = 0; place < queue.looseCount(); place++) {
                work.accept(queue.loose(place).item());
            }
        }
    }

    /** In the order of their ids, which is that in which they were opened. */
    void describe(int face, Consumer<Effect> out) {
        if (shelved == null) {
            byId.values().forEach(queue -> queue.describe(face, out));
            return;
        }
        PeekingIterator<KeyQueue> inHeap =
                Iterators.peekingIterator(byId.values().stream().sorted(BY_ID).iterator());
        shelved.stream().forEachOrdered(row -> {
            while (inHeap.hasNext() && requireNonNull(inHeap.peek()).id < row.id) {
                requireNonNull(inHeap.next()).describe(face, out);
            }
            KeyQueue.describe(row, face, out);
        });
        inHeap.forEachRemaining(queue -> queue.describe(face, out));
    }

    /** As {@link #describe} into an empty one, which shares the shelves. */
    void copyTo(KeyQueues target) {
        byId.values().forEach(queue -> queue.describe(0, effect -> target.apply((Effect.OnQueue) effect)));
        if (shelved != null) {
            target.shelved = shelved.copy();
            target.unusedId = unusedId;
            target.setSums(sums());
        }
    }

    public boolean hasShelves() {
        return shelved != null;
    }

    /** The objects of those that lie on no shelf, as {@link Shelving#weighObjects} counts them. */
    long objectBytes() {
        return shelved == null
                ? Shelving.weighObjects(indexBytes, false)
                : Shelving.weighObjects((long) QUEUE_BYTES * byId.size() + (long) EXTENT_BYTES * byEnd.size(), true);
    }

    /** An effect on a queue brings that one back. */
    void shelve(SpillSpace space) throws IOException {
        if (shelved == null && byId.size() < Shelf.FEWEST) {
            return;
        }
        TableRows rows = shelved == null ? new TableRows() : shelved;
        shelved = rows;
        byId.values().stream().sorted(BY_ID).forEachOrdered(queue -> rows.put(queue.toRow()));
        dropObjects();
        rows.shelve(space);
    }

    /** Brings all back, for a leader that is to run the buffer. */
    void unshelve() {
        if (shelved == null) {
            return;
        }
        KeyQueues stored = new KeyQueues(privateQueue);
        copyTo(stored);
        shelved = null;
        dropObjects();
        setSums(new long[sums().length]);
        stored.describe(0, effect -> apply((Effect.OnQueue) effect));
    }

    private void dropObjects() {
        byId.clear();
        byKey.clear();
        byEnd.clear();
        withLoose.clear();
    }

    /** The sums count it all along. */
    private KeyQueue takeFromShelf(long id) {
        long[] sums = sums();
        KeyQueue.describe(requireNonNull(shelved).remove(id), 0, this::apply);
        setSums(sums);
        return requireNonNull(byId.get(id));
    }

    private long[] sums() {
        return new long[] {items, looseBytes, looseHeapBytes, indexBytes, pagedBytes};
    }

    private void setSums(long[] sums) {
        items = sums[0];
        looseBytes = sums[1];
        looseHeapBytes = sums[2];
        indexBytes = sums[3];
        pagedBytes = sums[4];
    }

    private void checkUnshelved() {
        checkState(shelved == null, "some queues lie on shelves");
    }

    void apply(Effect.OnQueue effect) {
        switch (effect) {
            case Effect.OpenQueue open -> open(new KeyQueue(open.queue(), open.key()));
            case Effect.Enqueue add -> enqueue(get(add.queue()), new Entry(add.tag(), add.item()));
            case Effect.Dequeue drop -> dequeue(get(drop.queue()), drop.count());
            case Effect.PageQueue page -> pageOut(get(page.queue()), page.count());
            case Effect.AddExtent add -> {
                KeyQueue queue = get(add.queue());
                link(new Extent(queue, add.endIndex(), add.count(), add.bytes(), add.tag()), queue.last);
                count(queue, add.count());
            }
            case Effect.JoinExtents join -> join(join);
        }
    }

    private void open(KeyQueue queue) {
        checkArgument(byId.put(queue.id, queue) == null && byKey.put(queue.key, queue) == null, "a queue is open");
        unusedId = Math.max(unusedId, queue.id + 1);
        indexBytes += weight(queue);
    }

    private void enqueue(KeyQueue queue, Entry entry) {
        queue.loose.add(entry);
        withLoose.add(queue);
        weigh(entry, 1);
        count(queue, 1);
    }

    private void dequeue(KeyQueue queue, long count) {
        checkArgument(count <= queue.size, "%s of %s items are to leave", count, queue.size);
        long left = count;
        for (Extent first; left > 0 && (first = queue.first) != null; ) {
            int leaving = (int) Math.min(left, first.count);
            left -= leaving;
            first.count -= leaving;
            if (first.count == 0) {
                unlink(first);
            }
        }
        dropLoose(queue, (int) left);
        count(queue, -count);
        if (queue.size == 0) {
            byId.remove(queue.id);
            byKey.remove(queue.key);
            indexBytes -= weight(queue);
        }
    }

    private void pageOut(KeyQueue queue, int count) {
        int bytes = 0;
        for (int place = 0; place < count; place++) {
            Value packed = queue.loose(place).packed();
            bytes += packed.size();
            privateQueue.add(packed);
        }
        link(new Extent(queue, privateQueue.end(), count, bytes, queue.loose(0).tag()), queue.last);
        dropLoose(queue, count);
    }

    private void join(Effect.JoinExtents effect) {
        KeyQueue queue = get(effect.queue());
        Extent first = requireNonNull(byEnd.get(effect.firstEndIndex()));
        Extent before = first.previous;
        int count = 0;
        Extent old = first;
        for (int left = effect.extents(); left > 0; left--) {
            Extent gone = requireNonNull(old);
            old = gone.next;
            count += gone.count;
            unlink(gone);
        }
        link(new Extent(queue, privateQueue.end(), count, effect.bytes(), first.tag), before);
    }

    private void dropLoose(KeyQueue queue, int count) {
        for (int place = 0; place < count; place++) {
            weigh(queue.loose(place), -1);
        }
        queue.loose.dropBefore(queue.loose.start() + count);
        queue.loose.shrink();
        if (queue.looseCount() == 0) {
            withLoose.remove(queue);
        }
    }

    private void link(Extent extent, @Nullable Extent before) {
        KeyQueue queue = extent.queue;
        Extent after = before == null ? queue.first : before.next;
        connect(queue, before, extent);
        connect(queue, extent, after);
        byEnd.put(extent.end, extent);
        indexBytes += EXTENT_BYTES;
        pagedBytes += extent.bytes;
    }

    private void unlink(Extent extent) {
        connect(extent.queue, extent.previous, extent.next);
        extent.count = 0;
        extent.previous = null;
        extent.next = null;
        byEnd.remove(extent.end);
        indexBytes -= EXTENT_BYTES;
        pagedBytes -= extent.bytes;
    }

    private static void connect(KeyQueue queue, @Nullable Extent one, @Nullable Extent next) {
        if (one == null) {
            queue.first = next;
        } else {
            one.next = next;
        }
        if (next == null) {
            queue.last = one;
        } else {
            next.previous = one;
        }
    }

    private void count(KeyQueue queue, long more) {
        queue.size += more;
        items += more;
    }

    private void weigh(Entry entry, long sign) {
        looseBytes += sign * entry.item().size();
        looseHeapBytes += sign * (ENTRY_BYTES + entry.item().heapBytes());
    }

    private static long weight(KeyQueue queue) {
        return QUEUE_BYTES + 2L * queue.key.length();
    }
}
