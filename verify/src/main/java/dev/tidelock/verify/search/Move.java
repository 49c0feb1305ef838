package dev.tidelock.verify.search;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connected firing in one region, seen by clients or not.
 *
 * @param firing the step of the history that it stands for, or null for a hidden move
 * @param wires those that flow; kept only in regions where a lossy channel, a priority or a rack may rule a move out
 * @param served the operations that it completes, some of which may be uncertain ones
 * @param losses the lossy channels that lose
 * @param lows the priority mergers that take their low input
 * @param timeout if not null, the move is only this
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
        List<Integer> lows,
        KeyedStore.@Nullable Update timeout) {
    static final BitSet NO_WIRES = new BitSet(0);

    /** An operation, and the item that it puts or takes. */
    record Served(Op op, Item item, int cursorBefore) {}

    /**
     * An item that enters or leaves a buffer.
     *
     * @param end the number of the input or the output
     * @param sinceNs it cannot leave before this time
     * @param entry its number in the rack that it leaves
     */
    record Stored(int buffer, int end, Item item, long sinceNs, long entry) {
        Stored(int buffer, int end, Item item, long sinceNs) {
            this(buffer, end, item, sinceNs, 0);
        }
    }

    /** A change of a cell. */
    record Update(
            int channel,
            int cell,
            @Nullable Item before,
            @Nullable Item after) {}

    /** The oldest item of a buffer goes to the dead-letter port. */
    static Move deadLetter(int region, Stored head) {
        return new Move(
                region, null, NO_WIRES, List.of(), List.of(head), List.of(), List.of(), List.of(), List.of(), null);
    }

    /** The content of a cell goes to the dead-letter port, which leaves the cell empty. */
    static Move deadLetter(int region, int channel, int cell, Item content) {
        List<Update> emptied = List.of(new Update(channel, cell, content, null));
        return new Move(region, null, NO_WIRES, List.of(), List.of(), List.of(), emptied, List.of(), List.of(), null);
    }

    static Move timeout(int region, KeyedStore.Update timeout) {
        return new Move(
                region, null, NO_WIRES, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), timeout);
    }

    /** It cannot have happened before its requests were sent and its items were due, whatever else came first. */
    long earliestNs() {
        long earliestNs = Long.MIN_VALUE;
        for (Served one : served) {
            earliestNs = Math.max(earliestNs, one.op().sentNs);
        }
        for (Stored pop : pops) {
            earliestNs = Math.max(earliestNs, pop.sinceNs());
        }
        return earliestNs;
    }

    boolean dependsOnContext() {
        return !losses.isEmpty() || !lows.isEmpty();
    }

    long uncertainOps() {
        return served.stream().filter(one -> one.op().uncertain()).count();
    }
}
