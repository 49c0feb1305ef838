package dev.tidelock.engine.store;

/**
 * Where every copy of a part has a value in its heap, so that a record need not repeat it.
 *
 * @param number the index of a loose item of that end, or the id of a row or a queue of its table
 * @param item the place among the row's {@link TableRow#heapItems}, or {@link #QUEUED}, or less {@linkplain #inKeyQueue in a queue by key}
 */
public record HeapPlace(int end, long number, int item) {
    public static final int QUEUED = -1;

    /** The loose entry at that place in one of the table's {@link KeyQueues}. */
    public static HeapPlace inKeyQueue(int end, long queue, int place) {
        return new HeapPlace(end, queue, QUEUED - 1 - place);
    }
}
