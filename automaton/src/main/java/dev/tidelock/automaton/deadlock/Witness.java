package dev.tidelock.automaton.deadlock;

import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Colouring;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A run of allowed steps, with real items, that ends in a deadlock. The parts are as in {@link Deadlocks.Report}. */
record Witness(List<String> path, boolean shortest, List<String> state) {
    /** Searches the states that are reached when puts carry these items, by breadth or else by depth. */
    static Optional<Witness> seek(Network network, List<Value> items, boolean byBreadth) {
        return new Seeker(network, items, byBreadth).seek();
    }

    private static final class Seeker {
        /** A dive has no use for all the successors of a state. */
        private static final int MAX_SUCCESSORS_IN_A_DIVE = 4;

        private final Network network;
        private final List<Value> items;
        private final boolean byBreadth;
        private final List<Region> stateful;
        private final Map<Contents, @Nullable Contents> parents = new HashMap<>();
        private final Deque<Contents> open = new ArrayDeque<>();

        Seeker(Network network, List<Value> items, boolean byBreadth) {
            this.network = network;
            this.items = items;
            this.byBreadth = byBreadth;
            stateful = network.regions.stream()
                    .filter(region -> IntStream.of(region.storeOf).anyMatch(store -> store != Circuit.NONE))
                    .toList();
        }

        Optional<Witness> seek() {
            open.add(Contents.initial(network));
            parents.put(open.getFirst(), null);
            while (!open.isEmpty() && !network.spent()) {
                Contents contents = byBreadth ? open.removeFirst() : open.removeLast();
                if (stuck(contents)) {
                    return Optional.of(new Witness(path(contents), byBreadth, describe(contents)));
                }
                int limit = byBreadth ? Integer.MAX_VALUE : open.size() + MAX_SUCCESSORS_IN_A_DIVE;
                for (int i = 0; i < stateful.size() && open.size() < limit; i++) {
                    expand(contents, stateful.get(i), limit);
                }
            }
            return Optional.empty();
        }

        private boolean stuck(Contents contents) {
            for (Region region : network.regions) {
                region.suppose(contents, Region.ANY_ITEM);
                if (region.any(candidate -> !region.refusesPut(candidate) && region.hasEffect(candidate))
                        || region.cutShort()) {
                    return false;
                }
            }
            return true;
        }

        private void expand(Contents contents, Region region, int limit) {
            region.suppose(contents, items);
            region.any(candidate -> {
                Contents next = successor(contents, region, candidate);
                if (next != null && !parents.containsKey(next) && allowed(region, candidate)) {
                    parents.put(next, contents);
                    open.add(next);
                }
                return open.size() >= limit;
            });
        }

        private static @Nullable Contents successor(Contents contents, Region region, Colouring candidate) {
            return region.refusesPut(candidate) ? null : contents.after(region, candidate, (_, item) -> item);
        }

        private static boolean allowed(Region region, Colouring candidate) {
            return candidate.failure != null || region.allowed();
        }

        /** Finds each step again, which spares the search from keeping them all. */
        private List<String> path(Contents last) {
            network.allow(Long.MAX_VALUE);
            Deque<String> steps = new ArrayDeque<>();
            Contents after = last;
            for (Contents before = parents.get(after); before != null; before = parents.get(after)) {
                steps.addFirst(stepBetween(before, after));
                after = before;
            }
            List<String> lines = new ArrayList<>();
            while (!steps.isEmpty()) {
                String step = steps.removeFirst();
                int times = 1;
                for (; step.equals(steps.peekFirst()); times++) {
                    steps.removeFirst();
                }
                lines.add(times == 1 ? step : step + " (" + times + " times)");
            }
            return lines;
        }

        private String stepBetween(Contents before, Contents after) {
            List<String> found = new ArrayList<>();
            for (int i = 0; found.isEmpty(); i++) {
                Region region = stateful.get(i);
                region.suppose(before, items);
                region.any(candidate -> after.equals(successor(before, region, candidate))
                        && allowed(region, candidate)
                        && found.add(describe(region, candidate, before)));
            }
            return found.getFirst();
        }

        private String describe(Region region, Colouring candidate, Contents before) {
            Circuit circuit = region.circuit;
            if (candidate.failure != null) {
                return "an expression fails on the item in "
                        + circuit.end(candidate.failure.origin()).name();
            }
            List<String> actions = new ArrayList<>();
            for (int change = 0; change < candidate.changes(); change++) {
                int atom = candidate.drawnIn(change);
                if (atom != Circuit.NONE && atom < circuit.ends) {
                    End end = circuit.end(atom);
                    actions.add(
                            switch (end.kind()) {
                                case PUT -> "put " + candidate.value(circuit.firstNode(atom)) + " at " + end.name();
                                case TAKE -> "take at " + end.name();
                                case POP -> "read " + end.name();
                                case PUSH, CELL ->
                                    (before.hasRoom(region.storeOf[atom]) ? "write " : "lose at ") + end.name();
                            });
                } else if (atom != Circuit.NONE && circuit.kind[atom] == Kind.RULES) {
                    for (int cell : circuit.rules(atom).rows[candidate.mode[atom]].cells) {
                        Value content = candidate.nextCell[cell];
                        if (!Objects.equals(content, before.first(region.storeOf[cell]))) {
                            String name = circuit.end(cell).name();
                            actions.add(content == null ? "empty " + name : "set " + name + " to " + content);
                        }
                    }
                }
            }
            return String.join(", ", actions);
        }

        private List<String> describe(Contents contents) {
            List<String> lines = new ArrayList<>();
            for (int index = 0; index < network.stores.size(); index++) {
                Network.Store store = network.stores.get(index);
                if (contents.size(index) == 0) {
                    lines.add(store.name + " is empty");
                } else if (store.cell) {
                    lines.add(store.name + " holds " + contents.first(index));
                } else if (contents.hasRoom(index)) {
                    lines.add(store.name + " has " + contents.size(index) + " of " + store.capacity + " places filled");
                } else {
                    lines.add(store.name + " is full");
                }
            }
            lines.removeIf(line -> line.endsWith(Connector.DEAD_LETTER + " is empty"));
            return lines;
        }
    }
}
