package dev.tidelock.automaton.search;

import com.google.common.primitives.Ints;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which steps some fragments could take if certain ends were ready, with any item or content. The negotiation asks it whose
 * a step is, and what a request lacks. It changes nothing, and only progress and timeouts rest on its answers. Ends are numbered as in an
 * {@link Automaton}.
 */
public final class Prospects {
    /** A question ends after so many candidates that could not fire. */
    private static final int MOST_UNFIT = 64;

    /**
     * It crosses the border if it has flow on a cut wire of the first fragment.
     *
     * @param guessedSources those of its ends that are only supposed, and whose items matter to it
     * @param badEnd the end whose item is blamed, if an expression fails in it
     */
    public record Candidate(
            List<Integer> ends, boolean crossesBorder, List<Integer> guessedSources, OptionalInt badEnd) {}

    /** What a search with no shortcut says of the request at an end. Only the first two prove that it has no step. */
    public sealed interface Chance {
        record NoCandidate() implements Chance {}

        /** Each of its candidates has a rival. One in which an expression fails will go with its bad item. */
        record RuledOut(boolean byBadItem) implements Chance {}

        record Found(Candidate step) implements Chance {}

        /** The search ran past its limit. */
        record Undecided() implements Chance {}
    }

    private final Circuit circuit;
    private final Effort effort = new Effort();
    private final Supposition supposition = new Supposition();
    private final Decision.Preferences preferences;
    private final Search search;
    private final Sieves sieves;
    private final List<Integer> gates;
    private final boolean hasRivals;
    private @Nullable Judge judge;

    /** Whether a search for the last question, or for a rival, ran past its limit. */
    private boolean gaveUp;

    private boolean rivalFails;

    public Prospects(List<Fragment> fragments) {
        circuit = new Circuit(new Wiring(fragments, true));
        preferences = new Decision.Preferences(new Ages(circuit, supposition), null, new int[circuit.atoms]);
        search = new Search(circuit, supposition, preferences, true, effort);
        search.flow.skipsBlocked = true;
        sieves = new Sieves(circuit, this::isGate);
        gates = IntStream.range(circuit.terminals, circuit.atoms)
                .filter(this::isGate)
                .boxed()
                .toList();
        hasRivals = gates.stream().anyMatch(gate -> !circuit.isBorder(gate));
    }

    /** Sets the state that later questions are about. A supposed end counts as ready even if it is not. */
    public Prospects given(Ends ends, IntPredicate supposed, Patience patience) {
        supposition.actual = ends;
        supposition.supposed = supposed;
        effort.carryOn(patience);
        return this;
    }

    /**
     * The channels through which a step of the other fragments may come to need the first: its cut wires, and those whose
     * rivals may lie beyond them.
     */
    public List<Integer> gates() {
        return gates;
    }

    /** Passes the source's items that may take part in a step through a gate. Null if any may. */
    public @Nullable Sieve sieve(int source) {
        return sieves.of(source);
    }

    /** The first wanted candidate through an end or a gate, whatever its rivals. It may throw {@link Patience.RanOut}. */
    public Optional<Candidate> candidate(int through, Predicate<Candidate> wanted) {
        return find(through, null, wanted);
    }

    /**
     * A candidate in which each lossy, and each filter of a supposed item, drops what the end can do without. Any other
     * supposed source may also get an item besides those that it has, since those may be for other steps.
     */
    public Optional<Candidate> leanCandidate(int end) {
        search.flow.dropsFirst = true;
        supposition.getsMore = source -> source != end && supposition.supposed.test(source);
        try {
            return candidate(end, _ -> true);
        } finally {
            supposition.getsMore = _ -> false;
        }
    }

    /** As {@link #candidate}, but none that a rival may rule out. No rival has a request that is only supposed. */
    public Optional<Candidate> step(int through, Predicate<Candidate> wanted) {
        return find(through, Judge.Leniency.REASONS, wanted);
    }

    /** It may throw {@link Patience.RanOut}. */
    public Chance chance(int end) {
        Optional<Candidate> found = find(end, null, _ -> true, Integer.MAX_VALUE);
        if (found.isEmpty()) {
            return gaveUp ? new Chance.Undecided() : new Chance.NoCandidate();
        }
        if (hasRivals()) {
            found = find(end, Judge.Leniency.REASONS, _ -> true, Integer.MAX_VALUE);
        }
        return found.<Chance>map(Chance.Found::new)
                .orElse(gaveUp ? new Chance.Undecided() : new Chance.RuledOut(rivalFails));
    }

    /** Whether one candidate may rule out another. */
    public boolean hasRivals() {
        return hasRivals;
    }

    /** Such a step that has no rival at all. An automaton that sees only part of its region looks for no other. */
    public Optional<Candidate> unrivalledStep(int through, Predicate<Candidate> wanted) {
        return find(through, Judge.Leniency.NONE, wanted);
    }

    /** Such a step, in which the source's item could meet another end. In any other, the item is only dropped. */
    public Optional<Candidate> jointStep(int source) {
        IntSet reached = new IntSet(circuit.nodes);
        reached.add(circuit.firstNode(source));
        for (int i = 0; i < reached.size(); i++) {
            boolean meetsOthers = false;
            for (int wire : circuit.readers[reached.get(i)]) {
                int atom = circuit.atomOf[wire];
                meetsOthers |= atom < circuit.ends
                        || circuit.kind[atom] == Kind.SYNC_DRAIN
                        || circuit.kind[atom] == Kind.RULES;
                IntStream.range(circuit.firstOutput[atom], circuit.firstWire[atom + 1])
                        .forEach(output -> reached.add(circuit.nodeOf[output]));
            }
            if (meetsOthers) {
                search.colouring.need(reached.get(i), Causes.NONE);
                Optional<Candidate> step = step(source, _ -> true);
                if (step.isPresent()) {
                    return step;
                }
            }
        }
        return Optional.empty();
    }

    private boolean isGate(int atom) {
        return circuit.isBorder(atom) || circuit.kind[atom] == Kind.LOSSY || circuit.kind[atom] == Kind.PRIORITY_MERGER;
    }

    private Optional<Candidate> find(int through, Judge.@Nullable Leniency judged, Predicate<Candidate> wanted) {
        return find(through, judged, wanted, MOST_UNFIT);
    }

    private Optional<Candidate> find(
            int through, Judge.@Nullable Leniency judged, Predicate<Candidate> wanted, int mostUnfit) {
        gaveUp = false;
        rivalFails = false;
        try {
            int unfit = 0;
            for (boolean begun = begin(through); begun && unfit < mostUnfit && !gaveUp && search.solve(); ) {
                int flaw = flaw(judged);
                if (flaw != Circuit.NONE) {
                    unfit++;
                    gaveUp = judge != null && judge.rivals.gaveUp();
                    rivalFails |= judge != null
                            && judge.rivals.colouring.failure != null
                            && !judge.rivals.colouring.failure.waits();
                    search.rejectWithChoices(search.colouring.atomCause[flaw]);
                    continue;
                }
                Candidate candidate = describe();
                if (wanted.test(candidate)) {
                    return Optional.of(candidate);
                }
                search.reject();
            }
            gaveUp |= search.gaveUp();
            return Optional.empty();
        } finally {
            // The colourings would keep items alive.
            search.reset();
            if (judge != null) {
                judge.rivals.reset();
            }
        }
    }

    /** Requires that the atom has flow, and returns whether it might. */
    private boolean begin(int atom) {
        Colouring colouring = search.colouring;
        if (circuit.kind[atom] == Kind.CELL) {
            OptionalInt rules = rulesOf(atom);
            rules.ifPresent(found -> colouring.postpone(found, Causes.NONE, false));
            return rules.isPresent();
        }
        if (circuit.firstWire[atom] == circuit.firstWire[atom + 1]
                || (atom < circuit.ends && !supposition.usable(atom))) {
            return false;
        }
        switch (circuit.kind[atom]) {
            case SOURCE -> search.seed(atom);
            case PRIORITY_MERGER -> colouring.need(circuit.nodeOf[circuit.firstWire[atom] + 1], Causes.NONE);
            default -> colouring.need(circuit.firstNode(atom), Causes.NONE);
        }
        return true;
    }

    private OptionalInt rulesOf(int cell) {
        return IntStream.range(circuit.terminals, circuit.atoms)
                .filter(atom -> circuit.kind[atom] == Kind.RULES
                        && Stream.of(circuit.rules(atom).rows).anyMatch(row -> Ints.contains(row.cells, cell)))
                .findFirst();
    }

    /** The atom at which the candidate is ruled out, or counts on a transformer to fail. None if there is none. */
    private int flaw(Judge.@Nullable Leniency judged) {
        Colouring colouring = search.colouring;
        boolean mayHaveRival = false;
        for (int change = 0; change < colouring.changes(); change++) {
            int atom = colouring.drawnIn(change);
            if (atom != Circuit.NONE) {
                if (circuit.kind[atom] == Kind.TRANSFORMER && colouring.mode[atom] == Colouring.LOSE) {
                    return atom;
                }
                mayHaveRival |= isGate(atom) && !circuit.isBorder(atom);
            }
        }
        if (judged == null || !mayHaveRival) {
            return Circuit.NONE;
        }
        if (judge == null) {
            judge = new Judge(circuit, supposition, preferences, effort);
        }
        return judge.objection(colouring, judged);
    }

    private Candidate describe() {
        Colouring colouring = search.colouring;
        Set<Integer> ends = new LinkedHashSet<>();
        boolean crossesBorder = false;
        for (int change = 0; change < colouring.changes(); change++) {
            int atom = colouring.drawnIn(change);
            if (atom == Circuit.NONE) {
                continue;
            }
            crossesBorder |= circuit.isBorder(atom);
            if (atom < circuit.ends) {
                ends.add(atom);
            } else if (circuit.kind[atom] == Kind.RULES) {
                ends.addAll(Ints.asList(circuit.rules(atom).rows[colouring.mode[atom]].cells));
            }
        }
        List<Integer> guessed = ends.stream()
                .filter(end -> circuit.kind[end] == Kind.SOURCE
                        && colouring.inspected[end]
                        && search.flow.offers.held(end) == null
                        && supposition.actualItem(end, colouring.mode[end]) == null)
                .toList();
        return new Candidate(
                List.copyOf(ends),
                crossesBorder,
                guessed,
                colouring.failure == null ? OptionalInt.empty() : OptionalInt.of(colouring.failure.origin()));
    }

    /** As a view, it has all the supposed ends. As ends, for the judge, it has only those that the candidate uses. */
    private final class Supposition implements View, Ends {
        Ends actual = Ends.IDLE;
        IntPredicate supposed = _ -> false;
        IntPredicate getsMore = _ -> false;

        @Override
        public boolean usable(int terminal) {
            return terminal < circuit.ends && (actual.ready(terminal) || supposed.test(terminal));
        }

        @Override
        public boolean keepsOut(int sink, int origin, @Nullable Value item) {
            return actual.ready(sink) && actual.keepsOut(sink, origin, item);
        }

        @Override
        public @Nullable Rack rack(int end) {
            return actual.ready(end) ? actual.rack(end) : null;
        }

        @Override
        public int awake(int end) {
            return Integer.MAX_VALUE;
        }

        @Override
        public int groupRoom(int end, Value item) {
            return actual.ready(end) ? actual.groupRoom(end, item) : AMPLE;
        }

        @Override
        public boolean ready(int end) {
            boolean needsNoRequest =
                    circuit.kind[end] == Kind.CELL || circuit.end(end).lossy();
            return actual.ready(end)
                    || ((needsNoRequest || search.colouring.mode[end] != Colouring.IDLE) && supposed.test(end));
        }

        @Override
        public boolean drops(int end) {
            return false;
        }

        @Override
        public boolean certain(int end) {
            return actual.certain(end);
        }

        @Override
        public long since(int end) {
            return 0;
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            Value item = actualItem(end, choice);
            if (item != null) {
                return item;
            }
            boolean isSupposed =
                    choice == 0 ? !actual.ready(end) : getsMore.test(end) && actualItem(end, choice - 1) != null;
            return isSupposed ? UNKNOWN : null;
        }

        @Nullable
        Value actualItem(int end, int choice) {
            return actual.ready(end) ? actual.item(end, choice) : null;
        }

        @Override
        public @Nullable Value cell(int end) {
            return actual.ready(end) ? actual.cell(end) : UNKNOWN_CONTENT;
        }
    }
}
