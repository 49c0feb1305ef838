package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** A window of a numbered sequence, which grows at its end and shrinks at both. It may have gaps. */
public final class Ring<T> {
    private static final int SMALLEST = 4;
    private static final int WORTH_SHRINKING = 8192;

    private @Nullable Object[] slots = new Object[SMALLEST];
    private long start;
    private long end;

    public Ring(long start) {
        this.start = start;
        this.end = start;
    }

    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    public int size() {
        return (int) (end - start);
    }

    /** How many elements it has made room for. */
    public int capacity() {
        return slots.length;
    }

    /** Null in a gap and outside the window. */
    @SuppressWarnings("unchecked")
    public @Nullable T get(long index) {
        return index < start || index >= end ? null : (T) slots[slot(index)];
    }

    /** An element that must be there. */
    public T at(long index) {
        return requireNonNull(get(index));
    }

    public void add(T element) {
        set(end, element);
    }

    public void set(long index, @Nullable T element) {
        checkArgument(index >= start, "index %s is before %s", index, start);
        if (index - start >= slots.length) {
            resize(Math.toIntExact(index - start));
        }
        slots[slot(index)] = element;
        end = Math.max(end, index + 1);
    }

    public void dropBefore(long index) {
        for (long stop = Math.min(index, end); start < stop; start++) {
            slots[slot(start)] = null;
        }
        start = Math.max(start, index);
        end = Math.max(end, start);
        if (slots.length > WORTH_SHRINKING && size() < slots.length / 16) {
            resize(Math.max(SMALLEST - 1, size()));
        }
    }

    public void dropFrom(long index) {
        while (end > Math.max(index, start)) {
            slots[slot(--end)] = null;
        }
    }

    /** Gives back the room that it does not need now. */
    void shrink() {
        if (slots.length > 4 * Math.max(SMALLEST, size())) {
            resize(Math.max(SMALLEST - 1, size()));
        }
    }

    /** Empties the window and moves it, backwards if need be. */
    public void restart(long index) {
        dropBefore(end);
        start = index;
        end = index;
    }

    private int slot(long index) {
        return (int) index & (slots.length - 1);
    }

    private void resize(int offset) {
        @Nullable Object[] resized = new Object[Integer.highestOneBit(offset) << 1];
        for (long index = start; index < end; index++) {
            resized[(int) index & (resized.length - 1)] = slots[slot(index)];
        }
        slots = resized;
    }
}
