package dev.tidelock.automaton.search;

import java.util.Arrays;

/** A growable list of ints that allocates only when it grows. */
public final class IntList {
    static final int[] NONE = {};

    private int[] items = NONE;
    private int size;

    public int size() {
        return size;
    }

    int capacity() {
        return items.length;
    }

    boolean isEmpty() {
        return size == 0;
    }

    public int get(int index) {
        return items[index];
    }

    void set(int index, int item) {
        items[index] = item;
    }

    void add(int item) {
        if (size == items.length) {
            items = Arrays.copyOf(items, Math.max(4, 2 * size));
        }
        items[size++] = item;
    }

    int removeLast() {
        return items[--size];
    }

    void truncate(int newSize) {
        size = newSize;
    }

    void clear() {
        size = 0;
    }

    int[] toArray() {
        return Arrays.copyOf(items, size);
    }
}
