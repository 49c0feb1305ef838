package dev.tidelock.client;

import java.time.Instant;

/**
 * Where a subscriber of a log goes on, for {@link Tidelock#seek}.
 *
 * @param to {@code oldest}, {@code newest}, an offset, or a time of RFC 3339
 * @param where CEL over {@code value}, the item as it was put; empty for all items
 */
public record Seek(String to, String where) {
    public static Seek oldest() {
        return new Seek("oldest", "");
    }

    /** The next item to come. */
    public static Seek newest() {
        return new Seek("newest", "");
    }

    public static Seek offset(long offset) {
        return new Seek(Long.toString(offset), "");
    }

    /** The first item at or after that time. */
    public static Seek time(Instant time) {
        return new Seek(time.toString(), "");
    }

    /** The subscriber gets only the items that pass this test, until its next seek. */
    public Seek where(String test) {
        return new Seek(to, test);
    }

    /**
     * Where a seek has put the subscriber in one partition.
     *
     * @param nextSeq the number of its next take
     */
    public record Position(int partition, long offset, long nextSeq) {}
}
