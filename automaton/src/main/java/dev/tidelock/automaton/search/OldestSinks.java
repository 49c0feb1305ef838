package dev.tidelock.automaton.search;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Knows the longest-waiting sink downstream of a node, for those {@link Outlets} that lead to too many to list. Each node notes one
 * sink, so the memory is linear. A note may be too old and is never too young. It is checked as it is read, and then only the nodes
 * that are wrong are visited.
 */
final class OldestSinks {
    /** The age of a sink that is not waiting. A node with no sink at all has {@link Ages#NEVER}. */
    static final long NOT_WAITING = Ages.NEVER - 1;

    private final Circuit circuit;
    private final Ages ages;

    // By node.
    private final int[] sinks;
    private final long[] since;

    /** By sink, the age that it has counted with since an item passed it over. */
    private final long[] floors;

    private final IntSet outdated;
    private final IntList pending = new IntList();

    OldestSinks(Circuit circuit, Ages ages) {
        this.circuit = circuit;
        this.ages = ages;
        sinks = new int[circuit.nodes];
        since = new long[circuit.nodes];
        floors = new long[circuit.terminals];
        outdated = new IntSet(circuit.nodes);
        Arrays.fill(sinks, Circuit.NONE);
        Arrays.fill(since, Long.MIN_VALUE);
        Arrays.fill(floors, Long.MIN_VALUE);
    }

    long since(int node) {
        if (isOutdated(node)) {
            update(node);
        }
        return since[node];
    }

    /** For a node that has sinks. */
    int behind(int node) {
        long _ = since(node);
        return sinks[node];
    }

    /** Takes in a change of an end, and tells of each output wire behind which it is now the oldest. */
    void changed(int end, IntConsumer older) {
        if (circuit.kind[end] == Kind.SINK && circuit.firstWire[end] < circuit.firstWire[end + 1]) {
            int node = circuit.firstNode(end);
            if (offer(node, end, age(end))) {
                spreadUpstream(node, older);
            }
        }
    }

    /** An item has flowed through the node. If it missed the oldest sink, that goes to the back. */
    void served(int node, IntSet usedEnds) {
        int sink = sinks[node];
        if (sink != Circuit.NONE) {
            floors[sink] = usedEnds.contains(sink) ? Long.MIN_VALUE : ages.latest();
        }
    }

    private long age(int sink) {
        return Math.min(NOT_WAITING, Math.max(ages.since(sink), floors[sink]));
    }

    private boolean isOutdated(int node) {
        return since[node] != (sinks[node] == Circuit.NONE ? Ages.NEVER : age(sinks[node]));
    }

    private void update(int start) {
        outdated.clear();
        outdated.add(start);
        for (int i = 0; i < outdated.size(); i++) {
            noteNextSinks(outdated.get(i));
        }
        // With the oldest first, each node changes once at most.
        IntStream.range(0, outdated.size())
                .mapToObj(outdated::get)
                .sorted(Comparator.comparingLong(node -> since[node]))
                .toList()
                .forEach(node -> spreadUpstream(node, _ -> {}));
    }

    /** Notes the oldest among the node's own sinks and the notes of the next nodes. Those that are wrong become outdated. */
    private void noteNextSinks(int node) {
        sinks[node] = Circuit.NONE;
        since[node] = Ages.NEVER;
        for (int reader : circuit.readers[node]) {
            int atom = circuit.atomOf[reader];
            if (circuit.kind[atom] == Kind.SINK) {
                boolean _ = offer(node, atom, age(atom));
            }
            for (int output = circuit.firstOutput[atom]; output < circuit.firstWire[atom + 1]; output++) {
                int next = circuit.nodeOf[output];
                if (isOutdated(next)) {
                    outdated.add(next);
                } else {
                    boolean _ = offer(node, sinks[next], since[next]);
                }
            }
        }
    }

    private void spreadUpstream(int start, IntConsumer older) {
        pending.add(start);
        while (!pending.isEmpty()) {
            for (int writer : circuit.writers[pending.removeLast()]) {
                older.accept(writer);
                int atom = circuit.atomOf[writer];
                for (int input = circuit.firstWire[atom]; input < circuit.firstOutput[atom]; input++) {
                    if (offer(circuit.nodeOf[input], sinks[start], since[start])) {
                        pending.add(circuit.nodeOf[input]);
                    }
                }
            }
        }
    }

    /** Returns whether the sink is older than the node's, and has replaced it. */
    private boolean offer(int node, int sink, long age) {
        boolean isOlder = age < since[node];
        if (isOlder) {
            sinks[node] = sink;
            since[node] = age;
        }
        return isOlder;
    }
}
