package dev.tidelock.verify.reference;

import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * One firing within one region.
 *
 * @param wires those that flow, as {@link dev.tidelock.verify.meaning.Wiring} numbers them
 * @param values what flows on each of them
 * @param nodes the names of the nodes that flow
 * @param served the requests that complete, each with the item that it put or took; none in a hidden move
 * @param picks by the wire of each bag and pool that gives an item, that item's number; older ones have lower numbers
 * @param parts {@code served}, split into the firings that hang together; each of these gets a step id of its own
 */
public record Step(
        int region,
        BitSet wires,
        Map<Integer, Value> values,
        SortedSet<String> nodes,
        Map<Request, Value> served,
        List<Map<Request, Value>> parts,
        Map<Integer, Long> picks,
        State next) {
    /** Whether this is one firing, and not several unrelated ones at the same instant. */
    public boolean connected() {
        return parts.size() == 1;
    }
}
