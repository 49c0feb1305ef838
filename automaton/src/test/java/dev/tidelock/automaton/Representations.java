package dev.tidelock.automaton;

import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rivals of the search, for measurement. All are flattered: they ignore data, fairness and reasons, and keep of a
 * transition only its ends.
 */
final class Representations {
    private static final int MOST_TRANSITIONS = 100_000;

    private Representations() {}

    public static void main(String[] arguments) {
        Map<String, BiFunction<List<Fragment>, Ends, Automaton>> makers = new java.util.LinkedHashMap<>();
        makers.put("product", Product::new);
        makers.put("lazy", Lazy::new);
        makers.put("cache", Cached::new);
        makers.put("search", Automaton::of);
        for (int width : new int[] {3, 3, 12, 25, 1000}) {
            makers.forEach((name, maker) -> {
                attempt(name + " funnel " + width, Shapes.funnel(width), 1, maker);
                attempt(name + " bays " + width, Shapes.bays(width), (width + 1) / 2, maker);
                attempt(name + " broadcast " + width, Shapes.broadcast(width), (width + 1) / 2, maker);
            });
        }
    }

    private static void attempt(String name, Rig shape, int takes, BiFunction<List<Fragment>, Ends, Automaton> maker) {
        try {
            StepBenchmark.measure(name, shape, takes, maker);
        } catch (IllegalStateException e) {
            System.out.printf("%-26s %s%n", name, e.getMessage());
        }
    }

    private abstract static class Base implements Automaton {
        final Circuit circuit;
        final Ends ends;
        final BitSet ready = new BitSet();
        private final IntSet woken;

        Base(List<Fragment> fragments, Ends ends) {
            this.ends = ends;
            circuit = new Circuit(fragments);
            woken = new IntSet(circuit.ends);
            for (int end = 0; end < circuit.ends; end++) {
                woken.add(end);
            }
        }

        abstract int @Nullable [] choose();

        @Override
        public void wake(int end) {
            woken.add(end);
        }

        @Override
        public boolean next(Step step) {
            for (int i = 0; i < woken.size(); i++) {
                ready.set(woken.get(i), ends.ready(woken.get(i)));
            }
            woken.clear();
            step.clear();
            int[] transition = choose();
            for (int i = 0; transition != null && i < transition.length; i++) {
                step.use(transition[i], 0, Value.NULL);
                wake(transition[i]);
            }
            return step.uses() > 0;
        }

        @Override
        public List<Obstacle> explain(int end) {
            throw new UnsupportedOperationException();
        }

        /** The widest come first, so that the first enabled one loses nothing needlessly. */
        List<int[]> transitions(IntPredicate usable) {
            View view = new View() {
                @Override
                public boolean usable(int terminal) {
                    return usable.test(terminal);
                }

                @Override
                public @Nullable Value item(int terminal, int choice) {
                    return choice == 0 ? Value.NULL : null;
                }

                @Override
                public @Nullable Value cell(int end) {
                    return null;
                }
            };
            Search search = new Search(
                    circuit,
                    view,
                    new Decision.Preferences(new Ages(circuit, ends), null, new int[circuit.atoms]),
                    true);
            Set<BitSet> found = new LinkedHashSet<>();
            Effects effects = new Effects(circuit);
            Step step = new Step();
            for (int end = 0; end < circuit.ends; end++) {
                if (circuit.originates(end) && usable.test(end)) {
                    search.reset();
                    search.seed(end);
                    for (; search.solve(); search.reject()) {
                        effects.describe(search.flow, step);
                        BitSet used = new BitSet();
                        for (int use = 0; use < step.uses(); use++) {
                            used.set(step.end(use));
                        }
                        found.add(used);
                        if (found.size() > MOST_TRANSITIONS || search.gaveUp()) {
                            throw new IllegalStateException("over " + MOST_TRANSITIONS + " transitions");
                        }
                    }
                    if (search.gaveUp()) {
                        throw new IllegalStateException("too many transitions");
                    }
                }
            }
            List<int[]> transitions = new ArrayList<>();
            found.forEach(used -> transitions.add(used.stream().toArray()));
            transitions.sort(Comparator.comparingInt(transition -> -transition.length));
            return transitions;
        }
    }

    private static final class Product extends Base {
        private final List<int[]> all;

        Product(List<Fragment> fragments, Ends ends) {
            super(fragments, ends);
            all = transitions(_ -> true);
        }

        @Override
        int @Nullable [] choose() {
            for (int[] transition : all) {
                int enabled = 0;
                while (enabled < transition.length && ready.get(transition[enabled])) {
                    enabled++;
                }
                if (enabled == transition.length) {
                    return transition;
                }
            }
            return null;
        }
    }

    private static final class Lazy extends Base {
        private final Map<BitSet, List<int[]>> states = new HashMap<>();
        private long stored;

        Lazy(List<Fragment> fragments, Ends ends) {
            super(fragments, ends);
        }

        @Override
        int @Nullable [] choose() {
            List<int[]> enabled = states.get(ready);
            if (enabled == null) {
                enabled = transitions(ready::get);
                stored += enabled.size();
                if (stored > 10 * MOST_TRANSITIONS) {
                    states.clear();
                    stored = 0;
                }
                states.put((BitSet) ready.clone(), enabled);
            }
            return enabled.isEmpty() ? null : enabled.getFirst();
        }
    }

    private static final class Cached extends Base {
        private final Map<BitSet, int[]> steps = new HashMap<>();
        private final Automaton search;
        private final Step found = new Step();

        Cached(List<Fragment> fragments, Ends ends) {
            super(fragments, ends);
            search = Automaton.of(fragments, ends);
        }

        @Override
        public void wake(int end) {
            super.wake(end);
            search.wake(end);
        }

        @Override
        int[] choose() {
            int[] transition = steps.get(ready);
            if (transition == null) {
                transition = new int[search.next(found) ? found.uses() : 0];
                Arrays.setAll(transition, found::end);
                if (steps.size() == 4096) {
                    steps.clear();
                }
                steps.put((BitSet) ready.clone(), transition);
            }
            return transition;
        }
    }
}
