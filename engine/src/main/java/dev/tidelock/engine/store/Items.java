package dev.tidelock.engine.store;

import dev.tidelock.model.Value;

/**
 * The items of a buffer, numbered in the order in which they entered. Items that it had when it was deployed have
 * negative numbers, so that both halves of a split buffer call the first item that crosses 0.
 */
public final class Items {
    /** A reference, in a ring that may be half empty. */
    private static final int PLACE_BYTES = 8;

    private final Ring<Value> ring = new Ring<>(0);
    private final Sharing sharing;
    private long bytes;
    private long heapBytes;

    Items(Sharing sharing) {
        this.sharing = sharing;
    }

    public long start() {
        return ring.start();
    }

    public long end() {
        return ring.end();
    }

    public int size() {
        return ring.size();
    }

    public long bytes() {
        return bytes;
    }

    /** What the items take of the heap, if none is shared. */
    public long heapBytes() {
        return heapBytes;
    }

    public long heapBytesAt(long index) {
        return (long) PLACE_BYTES + at(index).heapBytes();
    }

    public Value at(long index) {
        return ring.at(index);
    }

    void add(Value value) {
        ring.add(value);
        bytes += value.size();
        heapBytes += heapBytesAt(end() - 1);
        sharing.added(value);
    }

    void dropBefore(long index) {
        for (long dropped = start(); dropped < index; dropped++) {
            Value value = at(dropped);
            bytes -= value.size();
            heapBytes -= heapBytesAt(dropped);
            sharing.dropped(value);
        }
        ring.dropBefore(index);
    }

    void restart(long index) {
        dropBefore(end());
        ring.restart(index);
    }
}
