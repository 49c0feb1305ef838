package dev.tidelock.engine.store;

/**
 * Where every copy of a part has a value in its heap, so that a record need not repeat it.
 *
 * @param number the index of a loose item of that end, or the id of a row of its table
 * @param item the place among the row's {@link TableRow#heapItems}, or {@link #QUEUED}
 */
public record HeapPlace(int end, long number, int item) {
    public static final int QUEUED = -1;
}
