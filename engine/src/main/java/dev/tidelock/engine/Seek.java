package dev.tidelock.engine;

/**
 * Where a subscriber of a log is to go on.
 *
 * @param number an offset, or a time of day in milliseconds
 * @param where a valid CEL expression over {@code value}, or empty
 * @param acknowledges whether its kept outcomes go, as if it had said {@code done}
 */
public record Seek(Target to, long number, String where, boolean acknowledges) {
    public enum Target {
        OLDEST,
        NEWEST,
        OFFSET,
        TIME
    }
}
