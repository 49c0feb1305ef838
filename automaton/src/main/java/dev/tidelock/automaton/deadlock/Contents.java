package dev.tidelock.automaton.deadlock;

import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Colouring;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One state of a connector under analysis: what each store holds. A run of equal items is kept as one. */
final class Contents implements Region.Stores {
    /** Stands for the memory that a state takes besides its stores, so that the budget bounds the heap. */
    private static final int WORK_OF_A_STATE = 24;

    private record Run(Value item, int count) {}

    private record Queue(List<Run> runs, int size, int hash) {
        static final Queue EMPTY = of(List.of(), 0);

        static Queue of(List<Run> runs, int size) {
            return new Queue(List.copyOf(runs), size, runs.hashCode());
        }

        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Queue queue && hash == queue.hash && runs.equals(queue.runs);
        }
    }

    private final Network network;
    private final Queue[] queues;

    private Contents(Network network, Queue[] queues) {
        this.network = network;
        this.queues = queues;
    }

    static Contents initial(Network network) {
        Contents contents = new Contents(network, new Queue[network.stores.size()]);
        Arrays.fill(contents.queues, Queue.EMPTY);
        for (int store = 0; store < contents.queues.length; store++) {
            for (Value item : network.stores.get(store).initial) {
                contents.push(store, item);
            }
        }
        return contents;
    }

    /**
     * The state after a candidate.
     *
     * @param stored what to keep of an item that enters a store; null to leave that store alone
     */
    Contents after(Region region, Colouring candidate, BiFunction<Integer, Value, @Nullable Value> stored) {
        if (candidate.failure != null) {
            return without(region.storeOf[candidate.failure.origin()]);
        }
        Contents next = copy();
        Circuit circuit = region.circuit;
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom != Circuit.NONE && circuit.kind[atom] == Kind.RULES) {
                for (int cell : circuit.rules(atom).rows[candidate.mode[atom]].cells) {
                    Value content = candidate.nextCell[cell];
                    next.queues[region.storeOf[cell]] = Queue.EMPTY;
                    next.push(
                            region.storeOf[cell], content == null ? null : stored.apply(region.storeOf[cell], content));
                }
            } else if (atom != Circuit.NONE && atom < circuit.ends && region.storeOf[atom] != Circuit.NONE) {
                int store = region.storeOf[atom];
                if (circuit.kind[atom] == Kind.SOURCE) {
                    next.pop(store);
                } else if (hasRoom(store)) {
                    next.push(store, stored.apply(store, candidate.value(circuit.firstNode(atom))));
                }
            }
        }
        return next;
    }

    /** The state after the store's first item has gone to the dead letters. */
    Contents without(int store) {
        Contents next = copy();
        next.pop(store);
        return next;
    }

    int size(int store) {
        return queues[store].size();
    }

    @Override
    public boolean hasRoom(int store) {
        return size(store) < network.stores.get(store).capacity;
    }

    @Override
    public @Nullable Value first(int store) {
        return size(store) == 0 ? null : queues[store].runs().getFirst().item();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Contents contents && Arrays.equals(queues, contents.queues);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(queues);
    }

    private Contents copy() {
        network.spend(WORK_OF_A_STATE + queues.length / 4);
        return new Contents(network, queues.clone());
    }

    private void push(int store, @Nullable Value item) {
        if (item != null) {
            List<Run> runs = new ArrayList<>(queues[store].runs());
            boolean repeats = !runs.isEmpty() && runs.getLast().item().equals(item);
            runs.add(new Run(item, repeats ? runs.removeLast().count() + 1 : 1));
            replace(store, runs, size(store) + 1);
        }
    }

    private void pop(int store) {
        if (size(store) > 0) {
            List<Run> runs = new ArrayList<>(queues[store].runs());
            Run first = runs.removeFirst();
            if (first.count() > 1) {
                runs.addFirst(new Run(first.item(), first.count() - 1));
            }
            replace(store, runs, size(store) - 1);
        }
    }

    private void replace(int store, List<Run> runs, int size) {
        network.spend(runs.size()
                + runs.stream().mapToInt(run -> run.item().size() / 16).sum());
        queues[store] = Queue.of(runs, size);
    }
}
