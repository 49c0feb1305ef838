package dev.tidelock.client;

/**
 * What a reader that has ended leaves under its name. The name's next reader gets it, and so does {@code tidelock collect}.
 *
 * @param items those that were taken and not acknowledged
 * @param unknown takes that were sent and never answered, each of which may have got an item
 */
public record Leftovers(int items, int unknown) {
    static final Leftovers NONE = new Leftovers(0, 0);

    public boolean isEmpty() {
        return equals(NONE);
    }

    Leftovers plus(Leftovers other) {
        return new Leftovers(items + other.items, unknown + other.unknown);
    }
}
