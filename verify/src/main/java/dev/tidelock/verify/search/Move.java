package dev.tidelock.verify.search;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connected firing in one region, seen by clients or not.
 *
 * @param firing the step of the history that it stands for, or null for a hidden move
 * @param wires those that flow; kept only in regions where a lossy channel or a priority may rule a move out
 * @param served the operations that it completes, some of which may be uncertain ones
 * @param losses the lossy channels that lose
 * @param lows the priority mergers that take their low input
 */
record Move(
        int region,
        @Nullable Firing firing,
        BitSet wires,
        List<Served> served,
        List<Stored> pops,
        List<Stored> pushes,
        List<Update> updates,
        List<Integer> losses,
        List<Integer> lows) {
    static final BitSet NO_WIRES = new BitSet(0);

    /** An operation, and the item that it puts or takes. */
    record Served(Op op, Item item, int cursorBefore) {}

    /** An item that enters or leaves a buffer. */
    record Stored(int buffer, Item item) {}

    /** A change of a cell. */
    record Update(
            int channel,
            int cell,
            @Nullable Item before,
            @Nullable Item after) {}

    /** The oldest item of a buffer goes to the dead-letter port. */
    static Move deadLetter(int region, Stored head) {
        return new Move(region, null, NO_WIRES, List.of(), List.of(head), List.of(), List.of(), List.of(), List.of());
    }

    /** The content of a cell goes to the dead-letter port, which leaves the cell empty. */
    static Move deadLetter(int region, int channel, int cell, Item content) {
        List<Update> emptied = List.of(new Update(channel, cell, content, null));
        return new Move(region, null, NO_WIRES, List.of(), List.of(), List.of(), emptied, List.of(), List.of());
    }

    boolean dependsOnContext() {
        return !losses.isEmpty() || !lows.isEmpty();
    }

    long uncertainOps() {
        return served.stream().filter(one -> one.op().uncertain()).count();
    }
}
