package dev.tidelock.engine.store;

import dev.tidelock.model.Value;

/**
 * The items of a buffer, numbered in the order in which they entered. Items that it had when it was deployed have
 * negative numbers, so that both halves of a split buffer call the first item that crosses 0.
 */
public final class Items {
    private final Ring<Value> ring = new Ring<>(0);
    private long bytes;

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

    public Value at(long index) {
        return ring.at(index);
    }

    void add(Value value) {
        ring.add(value);
        bytes += value.size();
    }

    void dropBefore(long index) {
        for (long dropped = start(); dropped < index; dropped++) {
            bytes -= at(dropped).size();
        }
        ring.dropBefore(index);
    }

    void restart(long index) {
        ring.restart(index);
        bytes = 0;
    }
}
