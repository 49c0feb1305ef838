package dev.tidelock.automaton.deadlock;

import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** A whole connector as the deadlock analysis sees it: regions, the stores that join them, and a budget for work. */
final class Network {
    /** A fifo, a delay, a cell, or one end of a join or jobs. */
    static final class Store {
        final String name;
        final int capacity;
        final List<Value> initial;
        final boolean cell;
        /** The regions with its writing and its reading end. */
        int writer = Circuit.NONE;

        int reader = Circuit.NONE;

        /** At a join or jobs, the stores of all its ends. No state of those is followed. */
        List<Integer> siblings = List.of();

        /** As at the {@code remove} of a pool. */
        boolean alwaysHasRoom;

        private Store(String name, int capacity, List<Value> initial, boolean cell) {
            this.name = name;
            this.capacity = capacity;
            this.initial = initial;
            this.cell = cell;
        }
    }

    final List<Region> regions = new ArrayList<>();
    final List<Store> stores = new ArrayList<>();
    /** Items for puts, chosen to make the connector's filters and guards come out in different ways. */
    final List<Value> samples;

    /** By the name of a join or jobs. */
    private final Map<String, List<Integer>> siblings = new HashMap<>();

    private final Set<String> removals = new HashSet<>();
    private long workLeft;

    Network(List<Part> parts) {
        Map<String, Integer> buffers = new HashMap<>();
        Map<Integer, List<Fragment>> fragments = new TreeMap<>();
        for (Part part : parts) {
            for (Buffer buffer : part.buffers()) {
                if (buffer.keyed() != null && !(buffer.keyed() instanceof Primitive.Delay)) {
                    siblings.put(buffer.name(), new ArrayList<>());
                    if (buffer.keyed() instanceof Primitive.Pool) {
                        removals.add(buffer.endNames().get(Primitive.Pool.REMOVE));
                    }
                    continue;
                }
                buffers.computeIfAbsent(
                        buffer.name(), name -> add(new Store(name, buffer.capacity(), buffer.initial(), false)));
            }
            part.fragments()
                    .forEach(fragment -> fragments
                            .computeIfAbsent(fragment.region(), _ -> new ArrayList<>())
                            .add(fragment));
        }
        for (List<Fragment> region : fragments.values()) {
            Circuit circuit = new Circuit(region);
            int[] storeOf = new int[circuit.ends];
            for (int end = 0; end < circuit.ends; end++) {
                storeOf[end] = attach(circuit.end(end), buffers);
            }
            regions.add(new Region(this, circuit, storeOf));
        }
        samples = Samples.of(regions.stream().map(region -> region.circuit).toList());
    }

    /** Whether {@link Contents} can stand for its states. */
    boolean hasPlainStates() {
        return siblings.isEmpty();
    }

    boolean hasCells() {
        return stores.stream().anyMatch(store -> store.cell);
    }

    /** Begins a stage of the analysis, with its own budget. */
    void allow(long work) {
        workLeft = work;
    }

    /** Returns whether there is budget left. */
    boolean spend(long work) {
        workLeft -= work;
        return !spent();
    }

    boolean spent() {
        return workLeft < 0;
    }

    private int attach(End end, Map<String, Integer> buffers) {
        if (end.kind().port()) {
            return Circuit.NONE;
        }
        if (end.kind() == End.Kind.CELL) {
            return add(new Store(end.name(), 1, end.initial() == null ? List.of() : List.of(end.initial()), true));
        }
        List<Integer> family = siblings.get(Buffer.nameAt(end.name()));
        int store = family == null
                ? Objects.requireNonNull(buffers.get(end.name()), end.name())
                : add(new Store(end.name(), 1, List.of(), false));
        if (family != null) {
            family.add(store);
            stores.get(store).siblings = family;
            stores.get(store).alwaysHasRoom = removals.contains(end.name());
        }
        if (end.kind().source()) {
            stores.get(store).reader = regions.size();
        } else {
            stores.get(store).writer = regions.size();
        }
        return store;
    }

    private int add(Store store) {
        stores.add(store);
        return stores.size() - 1;
    }
}
