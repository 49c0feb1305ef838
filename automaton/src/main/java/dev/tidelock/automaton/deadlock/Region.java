package dev.tidelock.automaton.deadlock;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ages;
import dev.tidelock.automaton.search.Causes;
import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Colouring;
import dev.tidelock.automaton.search.Decision;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.IntSet;
import dev.tidelock.automaton.search.Judge;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.automaton.search.Search;
import dev.tidelock.automaton.search.View;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One region under analysis. It lists candidates, with a request at every port and the stores as the caller says. */
final class Region implements View {
    /** What is supposed of the buffers and cells. */
    interface Stores {
        /** Anything goes. */
        Stores FREE = new Stores() {
            @Override
            public boolean hasRoom(int store) {
                return true;
            }

            @Override
            public Value first(int store) {
                return UNKNOWN_CONTENT;
            }
        };

        boolean hasRoom(int store);

        /** A buffer's oldest item or a cell's content; null if it is empty. */
        @Nullable
        Value first(int store);
    }

    /** Asking costs something even when the answer is plain. */
    private static final int WORK_OF_A_SEARCH = 2;

    /** Effort is charged as it is spent, which ends a long search half-way. It includes expressions and backjumps. */
    private static final int EFFORT_PER_WORK = 4;

    static final List<Value> ANY_ITEM = List.of(UNKNOWN);

    final Circuit circuit;
    /** For each end, its store, or none for a port. */
    final int[] storeOf;

    final int[] origins;

    private final Network network;
    private final Effort effort = new Effort();
    private final Requested requested = new Requested();
    private final Decision.Preferences preferences;
    private final Search search;
    private @Nullable Judge judge;
    private @Nullable BitSet fedWithoutEnds;
    private Stores stores = Stores.FREE;
    private List<Value> puts = ANY_ITEM;
    private boolean cutShort;

    Region(Network network, Circuit circuit, int[] storeOf) {
        this.network = network;
        this.circuit = circuit;
        this.storeOf = storeOf;
        origins = IntStream.range(0, circuit.atoms).filter(circuit::originates).toArray();
        preferences = new Decision.Preferences(new Ages(circuit, requested), null, new int[circuit.atoms]);
        search = new Search(circuit, this, preferences, true, effort);
        effort.begin(aheadNanos -> !network.spend(aheadNanos / Effort.NANOS_PER_UNIT / EFFORT_PER_WORK));
    }

    void suppose(Stores supposedStores, List<Value> putItems) {
        stores = supposedStores;
        puts = putItems;
        cutShort = false;
    }

    /** Whether a listing since {@link #suppose} has left candidates out, for lack of budget. */
    boolean cutShort() {
        return cutShort;
    }

    /** Shows the candidates in which an origin fires or a sink takes, until {@code enough} says so. */
    boolean anyThrough(int atom, Predicate<Colouring> enough) {
        if (circuit.kind[atom] == Kind.SINK) {
            return anyAt(enough, circuit.firstNode(atom));
        }
        if (circuit.kind[atom] == Kind.SOURCE && !usable(atom)) {
            network.spend(1);
            return false;
        }
        return list(() -> search.seed(atom), enough);
    }

    /** Shows the candidates in which these nodes flow, until {@code enough} says so. */
    boolean anyAt(Predicate<Colouring> enough, int... nodes) {
        return list(() -> IntStream.of(nodes).forEach(node -> search.colouring.need(node, Causes.NONE)), enough);
    }

    /** Shows every connected candidate, some more than once, until {@code enough} says so. */
    boolean any(Predicate<Colouring> enough) {
        for (int origin : origins) {
            if (anyThrough(origin, enough)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the candidate being shown may fire when just the ports that it uses have requests. */
    boolean allowed() {
        if (judge == null) {
            judge = new Judge(circuit, requested, preferences, effort);
        }
        boolean allowed = judge.objection(search.colouring, Judge.Leniency.REASONS) == Circuit.NONE;
        network.spend(judge.rivals.takeWork());
        return allowed;
    }

    /** Whether the candidate stands for an expression that fails on a put's item, which changes nothing. */
    boolean refusesPut(Colouring candidate) {
        if (candidate.failure != null) {
            return isPut(candidate.failure.origin());
        }
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom != Circuit.NONE
                    && circuit.kind[atom] == Kind.TRANSFORMER
                    && candidate.mode[atom] == Colouring.LOSE
                    && isPut(candidate.origin[circuit.firstNode(atom)])) {
                return true;
            }
        }
        return false;
    }

    /** Whether the candidate surely moves an item at a port or buffer, or changes a cell. Other steps are not run. */
    boolean hasEffect(Colouring candidate) {
        return candidate.failure != null || atoms(candidate).anyMatch(atom -> hasEffect(candidate, atom));
    }

    /** Whether the candidate, or one that rules it out, has an effect. A high input may be fed by steps that have none. */
    boolean isSureToRun(Colouring candidate) {
        return hasEffect(candidate)
                && atoms(candidate)
                        .noneMatch(atom -> circuit.kind[atom] == Kind.PRIORITY_MERGER
                                && candidate.mode[atom] != circuit.firstWire[atom]
                                && fedWithoutEnds().get(circuit.firstNode(atom)));
    }

    private static IntStream atoms(Colouring candidate) {
        return IntStream.range(0, candidate.changes()).map(candidate::drawnIn).filter(atom -> atom != Circuit.NONE);
    }

    private boolean hasEffect(Colouring candidate, int atom) {
        if (atom < circuit.ends) {
            return circuit.end(atom).kind() != End.Kind.PUSH || stores.hasRoom(storeOf[atom]);
        }
        return circuit.kind[atom] == Kind.RULES
                && IntStream.of(circuit.rules(atom).rows[candidate.mode[atom]].cells)
                        .anyMatch(cell -> surelyDiffer(cell(cell), candidate.nextCell[cell]));
    }

    private static boolean surelyDiffer(@Nullable Value left, @Nullable Value right) {
        if (left == null || right == null) {
            Value other = left == null ? right : left;
            return other != null && !View.perhapsEmpty(other);
        }
        return !View.unknown(left) && !View.unknown(right) && !left.equals(right);
    }

    /** The nodes downstream of a spout, or of a rule that gives items of its own. */
    private BitSet fedWithoutEnds() {
        if (fedWithoutEnds == null) {
            fedWithoutEnds = new BitSet();
            IntSet reached = new IntSet(circuit.atoms);
            IntStream.of(origins).filter(origin -> origin >= circuit.terminals).forEach(reached::add);
            for (int i = 0; i < reached.size(); i++) {
                for (int wire = circuit.firstOutput[reached.get(i)];
                        wire < circuit.firstWire[reached.get(i) + 1];
                        wire++) {
                    if (!fedWithoutEnds.get(circuit.nodeOf[wire])) {
                        fedWithoutEnds.set(circuit.nodeOf[wire]);
                        IntStream.of(circuit.readers[circuit.nodeOf[wire]])
                                .forEach(reader -> reached.add(circuit.atomOf[reader]));
                    }
                }
            }
        }
        return fedWithoutEnds;
    }

    private boolean isPut(int end) {
        return end != Circuit.NONE && circuit.end(end).kind() == End.Kind.PUT;
    }

    private boolean list(Runnable start, Predicate<Colouring> enough) {
        search.reset();
        try {
            start.run();
            while (!network.spent() && solve()) {
                if (isPossible(search.colouring) && enough.test(search.colouring)) {
                    return true;
                }
                search.reject();
            }
        } catch (Patience.RanOut _) {
            cutShort = true;
        }
        cutShort |= network.spent() || search.gaveUp();
        return false;
    }

    /** A step that waits for an operator counts as setting an item aside, since that is no fault of the wiring. */
    private static boolean isPossible(Colouring candidate) {
        return candidate.failure == null || candidate.failure.origin() != Circuit.NONE;
    }

    private boolean solve() {
        boolean found = search.solve();
        network.spend(search.takeWork() + WORK_OF_A_SEARCH + (found ? search.colouring.changes() : 0));
        return found;
    }

    @Override
    public boolean usable(int terminal) {
        End end = circuit.end(terminal);
        return switch (end.kind()) {
            case PUT, TAKE, CELL -> true;
            case POP -> stores.first(storeOf[terminal]) != null;
            case PUSH -> end.lossy() || stores.hasRoom(storeOf[terminal]);
        };
    }

    @Override
    public @Nullable Value item(int terminal, int choice) {
        if (storeOf[terminal] == Circuit.NONE) {
            return choice < puts.size() ? puts.get(choice) : null;
        }
        Value first = choice == 0 ? stores.first(storeOf[terminal]) : null;
        return View.unknown(first) ? UNKNOWN : first;
    }

    @Override
    public @Nullable Value cell(int end) {
        return stores.first(storeOf[end]);
    }

    /** The ends with no requests but those of the candidate being shown. */
    private final class Requested implements Ends {
        @Override
        public boolean ready(int end) {
            return storeOf[end] == Circuit.NONE
                    ? search.colouring.mode[end] != Colouring.IDLE
                            || circuit.end(end).lossy()
                    : usable(end);
        }

        @Override
        public boolean drops(int end) {
            return false;
        }

        @Override
        public boolean certain(int end) {
            return true;
        }

        @Override
        public long since(int end) {
            return 0;
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            return choice == 0 ? Region.this.item(end, Math.max(0, search.colouring.mode[end])) : null;
        }

        @Override
        public @Nullable Value cell(int end) {
            return Region.this.cell(end);
        }
    }
}
