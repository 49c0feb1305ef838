package dev.tidelock.automaton.deadlock;

import com.google.common.primitives.Ints;
import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Colouring;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.automaton.search.RuleTable;
import dev.tidelock.automaton.search.View;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Visits a set of states that includes every reachable one: puts carry unknown items, any candidate may fire, and the
 * buffers that {@link Drainage} has settled are not followed. So what holds in all of them is proven.
 */
final class AllStates {
    /** After this many different items, a store's further ones count as unknown, so that counters end. */
    private static final int MAX_ITEMS_A_STORE = 64;

    private final Network network;
    private final Drainage drainage;
    private final List<Region> stateful;
    private final Set<Contents> seen = new HashSet<>();
    private final Deque<Contents> open = new ArrayDeque<>();
    private final Map<Integer, Set<Value>> itemsByStore = new HashMap<>();
    private final Set<String> unused = new LinkedHashSet<>();
    private boolean allFire = true;

    /** The followed stores as in {@code contents}, and the settled ones as in {@code rest}. */
    private record Mixed(Contents contents, Drainage drainage, Region.Stores rest) implements Region.Stores {
        @Override
        public boolean hasRoom(int store) {
            return (drainage.settled(store) ? rest : contents).hasRoom(store);
        }

        @Override
        public @Nullable Value first(int store) {
            return (drainage.settled(store) ? rest : contents).first(store);
        }
    }

    AllStates(Network network, Drainage drainage) {
        this.network = network;
        this.drainage = drainage;
        stateful = network.regions.stream()
                .filter(region -> IntStream.of(region.storeOf).anyMatch(this::followed))
                .toList();
        for (Region region : stateful) {
            IntStream.range(0, region.circuit.ends)
                    .filter(end -> region.storeOf[end] == Circuit.NONE)
                    .forEach(end -> unused.add(region.circuit.end(end).name()));
        }
        unused.remove(Connector.DEAD_LETTER);
    }

    /** Returns whether it reached them all. */
    boolean explore() {
        reach(Contents.initial(network));
        while (!open.isEmpty()) {
            Contents contents = open.removeFirst();
            for (Region region : stateful) {
                region.suppose(new Mixed(contents, drainage, Region.Stores.FREE), Region.ANY_ITEM);
                region.any(candidate -> follow(contents, region, candidate));
                if (region.cutShort() || network.spent()) {
                    return false;
                }
            }
            Region.Stores inDeadlock = new Mixed(contents, drainage, drainage);
            allFire = allFire
                    && stateful.stream().anyMatch(region -> Certainty.fires(network, region, inDeadlock, Circuit.NONE));
        }
        return true;
    }

    boolean allFire() {
        return allFire;
    }

    List<String> unusedPorts() {
        return new ArrayList<>(unused);
    }

    private boolean followed(int store) {
        return store != Circuit.NONE && !drainage.settled(store);
    }

    private boolean follow(Contents contents, Region region, Colouring candidate) {
        if (!region.refusesPut(candidate)) {
            reach(contents.after(region, candidate, this::stored));
        }
        Circuit circuit = region.circuit;
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom == Circuit.NONE) {
                continue;
            }
            if (circuit.kind[atom] == Kind.RULES) {
                RuleTable rules = circuit.rules(atom);
                for (int cell : rules.rows[candidate.mode[atom]].cells) {
                    int index = Ints.indexOf(rules.cells, cell);
                    followFailure(contents, region, candidate, cell, rules.holdsItems(index));
                }
            } else if (atom < circuit.ends && region.storeOf[atom] == Circuit.NONE) {
                unused.remove(circuit.end(atom).name());
            } else if (circuit.kind[atom] == Kind.SOURCE) {
                followFailure(contents, region, candidate, atom, true);
            }
        }
        return false;
    }

    /** An expression may fail on an unknown item, which then leaves its store for the dead letters. */
    private void followFailure(Contents contents, Region region, Colouring candidate, int end, boolean holdsItems) {
        if (candidate.inspected[end]
                && hasExpressions(region.circuit)
                && followed(region.storeOf[end])
                && testsUnknown(contents, region, candidate, end, holdsItems)) {
            reach(contents.without(region.storeOf[end]));
        }
    }

    /** Listing candidates marks their items as inspected too, so that mark alone does not show an expression. */
    private static boolean hasExpressions(Circuit circuit) {
        return circuit.has(Kind.FILTER) || circuit.has(Kind.TRANSFORMER) || circuit.has(Kind.RULES);
    }

    private static boolean testsUnknown(
            Contents contents, Region region, Colouring candidate, int end, boolean holdsItems) {
        if (View.unknown(contents.first(region.storeOf[end]))) {
            return true;
        }
        // A known item can be blamed for a rule's expression that also reads an unknown one. An atom's own state
        // cannot.
        return holdsItems
                && region.circuit.has(Kind.RULES)
                && IntStream.range(0, candidate.nodes.size())
                        .anyMatch(index -> View.unknown(candidate.value(candidate.nodes.get(index))));
    }

    private @Nullable Value stored(int store, Value item) {
        if (!followed(store)) {
            return null;
        }
        Set<Value> items = itemsByStore.computeIfAbsent(store, _ -> new HashSet<>());
        if (items.size() < MAX_ITEMS_A_STORE) {
            items.add(item);
        }
        return items.contains(item) ? item : View.UNKNOWN;
    }

    private void reach(Contents contents) {
        if (seen.add(contents)) {
            open.add(contents);
        }
    }
}
