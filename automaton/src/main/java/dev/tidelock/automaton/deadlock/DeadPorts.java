package dev.tidelock.automaton.deadlock;

import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.automaton.search.View;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds ports that are in no candidate, even if each buffer that can ever have an item has one and each that can ever
 * have room has room.
 */
final class DeadPorts implements Region.Stores {
    private final Network network;
    private final BitSet written = new BitSet();
    private final BitSet read = new BitSet();
    private final List<BitSet> liveEnds = new ArrayList<>();
    private final SequencedSet<Integer> open = new LinkedHashSet<>();

    private DeadPorts(Network network) {
        this.network = network;
    }

    /** Empty if the budget runs out. */
    static List<String> of(Network network) {
        return new DeadPorts(network).find();
    }

    private List<String> find() {
        for (int region = 0; region < network.regions.size(); region++) {
            liveEnds.add(new BitSet());
            open.add(region);
        }
        while (!open.isEmpty()) {
            if (!examine(open.removeFirst())) {
                return List.of();
            }
        }
        List<String> ports = new ArrayList<>();
        for (int region = 0; region < network.regions.size(); region++) {
            Circuit circuit = network.regions.get(region).circuit;
            for (int end = 0; end < circuit.ends; end++) {
                if (circuit.end(end).kind().port() && !liveEnds.get(region).get(end)) {
                    ports.add(circuit.end(end).name());
                }
            }
        }
        ports.remove(Connector.DEAD_LETTER);
        return ports;
    }

    private boolean examine(int index) {
        Region region = network.regions.get(index);
        BitSet live = liveEnds.get(index);
        region.suppose(this, Region.ANY_ITEM);
        for (int end = live.nextClearBit(0); end < region.circuit.ends; end = live.nextClearBit(end + 1)) {
            if (region.circuit.end(end).node() != End.NO_NODE) {
                region.anyThrough(end, candidate -> {
                    if (region.refusesPut(candidate)) {
                        return false;
                    }
                    for (int change = 0; change < candidate.changes(); change++) {
                        int atom = candidate.drawnIn(change);
                        if (atom != Circuit.NONE && atom < region.circuit.ends && !live.get(atom)) {
                            live.set(atom);
                            use(region.storeOf[atom], region.circuit.kind[atom] == Kind.SOURCE);
                        }
                    }
                    return true;
                });
            }
        }
        return !region.cutShort();
    }

    private void use(int index, boolean reading) {
        if (index != Circuit.NONE && network.stores.get(index).siblings.isEmpty()) {
            Network.Store store = network.stores.get(index);
            (reading ? read : written).set(index);
            open.add(reading ? store.writer : store.reader);
        }
    }

    @Override
    public boolean hasRoom(int index) {
        Network.Store store = network.stores.get(index);
        return read.get(index) || store.initial.size() < store.capacity;
    }

    @Override
    public @Nullable Value first(int index) {
        Network.Store store = network.stores.get(index);
        return (store.cell || !store.siblings.isEmpty() || written.get(index) || !store.initial.isEmpty())
                ? View.UNKNOWN_CONTENT
                : null;
    }
}
