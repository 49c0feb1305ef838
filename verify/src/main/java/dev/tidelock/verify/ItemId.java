package dev.tidelock.verify;

/** The layout of an item's id: its writer, its kind, and its number among that writer's items, from 1. */
final class ItemId {
    static final int KINDS = 64;
    private static final int NUMBER_BITS = 37;

    private ItemId() {}

    static long of(int writer, int kind, long number) {
        return (stream(writer, kind) << NUMBER_BITS) | number;
    }

    /** A number for all items of one writer and kind. */
    static long stream(int writer, int kind) {
        return (long) writer * KINDS + kind;
    }

    static long stream(long id) {
        return id >>> NUMBER_BITS;
    }

    static int kind(long id) {
        return (int) (stream(id) % KINDS);
    }

    static long number(long id) {
        return id & ((1L << NUMBER_BITS) - 1);
    }
}
