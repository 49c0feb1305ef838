package dev.tidelock.automaton.search;

import org.jspecify.annotations.Nullable;

/**
 * Numbered priority queues of numbered entries, each of which is in at most one queue. The smallest {@code since} comes
 * first, and among equals the smallest {@code serial}.
 */
final class Queues {
    static final int NONE = -1;

    private final @Nullable IntList[] heaps;
    // One more than the entry's queue, so that a new array means "in none".
    private final int[] home;
    private final int[] position;
    private final long[] since;
    private final long[] serial;

    Queues(int queues, int entries) {
        heaps = new IntList[queues];
        home = new int[entries];
        position = new int[entries];
        since = new long[entries];
        serial = new long[entries];
    }

    int size(int queue) {
        IntList heap = heaps[queue];
        return heap == null ? 0 : heap.size();
    }

    /** The queue's entries, in no useful order after the first. */
    int get(int queue, int index) {
        return heap(queue).get(index);
    }

    int first(int queue) {
        return size(queue) == 0 ? NONE : get(queue, 0);
    }

    int queueOf(int entry) {
        return home[entry] - 1;
    }

    long since(int entry) {
        return since[entry];
    }

    long serial(int entry) {
        return serial[entry];
    }

    /** Adds the entry, or moves it from where it was. */
    void put(int queue, int entry, long entrySince, long entrySerial) {
        IntList heap = heap(queue);
        if (queueOf(entry) != queue) {
            remove(entry);
            home[entry] = queue + 1;
            position[entry] = heap.size();
            heap.add(entry);
        }
        since[entry] = entrySince;
        serial[entry] = entrySerial;
        settle(heap, entry, position[entry]);
    }

    void remove(int entry) {
        if (home[entry] == 0) {
            return;
        }
        IntList heap = heap(queueOf(entry));
        home[entry] = 0;
        int last = heap.removeLast();
        if (last != entry) {
            settle(heap, last, position[entry]);
        }
    }

    boolean before(int left, int right) {
        return since[left] != since[right] ? since[left] < since[right] : serial[left] < serial[right];
    }

    private void settle(IntList heap, int entry, int hole) {
        while (hole > 0 && before(entry, heap.get((hole - 1) / 2))) {
            place(heap, heap.get((hole - 1) / 2), hole);
            hole = (hole - 1) / 2;
        }
        for (int child = 2 * hole + 1; child < heap.size(); child = 2 * hole + 1) {
            if (child + 1 < heap.size() && before(heap.get(child + 1), heap.get(child))) {
                child++;
            }
            if (!before(heap.get(child), entry)) {
                break;
            }
            place(heap, heap.get(child), hole);
            hole = child;
        }
        place(heap, entry, hole);
    }

    private void place(IntList heap, int entry, int index) {
        heap.set(index, entry);
        position[entry] = index;
    }

    private IntList heap(int queue) {
        IntList heap = heaps[queue];
        if (heap == null) {
            heap = new IntList();
            heaps[queue] = heap;
        }
        return heap;
    }
}
