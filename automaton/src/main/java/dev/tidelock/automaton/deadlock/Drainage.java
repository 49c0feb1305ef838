package dev.tidelock.automaton.deadlock;

import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.View;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Argues from structure, with no states. In a deadlock, a buffer whose item could always leave must be empty, and one
 * that could always be written must be full. Each such fact gives more, and if they make a step certain there is no
 * deadlock.
 */
final class Drainage implements Region.Stores {
    private final Network network;
    private final BitSet empty = new BitSet();
    private final BitSet full = new BitSet();
    private int supposedFilled = Circuit.NONE;
    private int supposedRoomy = Circuit.NONE;

    Drainage(Network network) {
        this.network = network;
    }

    boolean rulesOutDeadlock() {
        SequencedSet<Integer> open = new LinkedHashSet<>(
                IntStream.range(0, network.regions.size()).boxed().toList());
        while (!open.isEmpty() && !network.spent()) {
            Region region = network.regions.get(open.removeFirst());
            if (Certainty.fires(network, region, this, Circuit.NONE)) {
                return true;
            }
            for (int end = 0; end < region.circuit.ends; end++) {
                int affected = learn(region, end);
                if (affected != Circuit.NONE) {
                    open.add(affected);
                }
                open.addAll(learnOfInputs(region.storeOf[end]));
            }
        }
        return false;
    }

    /** Whether the store's state in any deadlock is known, as {@link #hasRoom} and {@link #first} tell it. */
    boolean settled(int store) {
        return empty.get(store) || full.get(store);
    }

    /** In time, all that a join or jobs holds comes to an output. So if those stay empty, it is. Returns the regions with news. */
    private List<Integer> learnOfInputs(int store) {
        List<Integer> ends = store == Circuit.NONE ? List.of() : network.stores.get(store).siblings;
        List<Integer> unknown = ends.stream().filter(end -> !empty.get(end)).toList();
        List<Integer> writers =
                unknown.stream().map(end -> network.stores.get(end).writer).toList();
        if (writers.contains(Circuit.NONE)) {
            return List.of();
        }
        unknown.forEach(empty::set);
        return writers;
    }

    /** Returns the region for which there is news, or none. */
    private int learn(Region region, int end) {
        int store = region.storeOf[end];
        End buffer = region.circuit.end(end);
        if (store == Circuit.NONE || buffer.node() == End.NO_NODE || buffer.lossy() || settled(store)) {
            return Circuit.NONE;
        }
        boolean reading = buffer.kind().source();
        supposedFilled = reading ? store : Circuit.NONE;
        supposedRoomy = reading ? Circuit.NONE : store;
        boolean fires = Certainty.fires(network, region, this, end);
        supposedFilled = Circuit.NONE;
        supposedRoomy = Circuit.NONE;
        if (!fires) {
            return Circuit.NONE;
        }
        (reading ? empty : full).set(store);
        return reading ? network.stores.get(store).writer : network.stores.get(store).reader;
    }

    @Override
    public boolean hasRoom(int store) {
        return empty.get(store) || store == supposedRoomy || network.stores.get(store).alwaysHasRoom;
    }

    @Override
    public @Nullable Value first(int store) {
        if (network.stores.get(store).cell) {
            return View.UNKNOWN_CONTENT;
        }
        return (full.get(store) || store == supposedFilled) ? View.UNKNOWN : null;
    }
}
