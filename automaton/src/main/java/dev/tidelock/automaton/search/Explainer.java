package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what keeps an end from flowing. It searches for a step through the end, supposes ready whatever stopped the
 * search, and searches again, so that it names everything that is missing and not just the first. An item that has not
 * been put yet can always flow by failing a filter, so whatever keeps it from passing one is named too.
 */
final class Explainer implements View {
    private static final int MAX_ROUNDS = 64;

    private final Circuit circuit;
    private final View actual;
    private final IntSet supposed;

    /** The sinks that have had no room for an item. */
    private final BitSet refusing = new BitSet(0);

    private final Misfits misfits = new Misfits();
    private final Effort effort = new Effort();
    private final Search search;
    private final Judge judge;

    Explainer(Circuit circuit, Ends ends) {
        this.circuit = circuit;
        actual = new View.Actual(circuit, ends);
        supposed = new IntSet(circuit.terminals);
        Decision.Preferences preferences =
                new Decision.Preferences(new Ages(circuit, ends), null, new int[circuit.atoms]);
        search = new Search(circuit, this, preferences, true, effort);
        search.flow.offers.misfits = misfits;
        judge = new Judge(circuit, new Supposition(ends), preferences, effort);
    }

    @Override
    public boolean usable(int terminal) {
        return supposed.contains(terminal) || actual.usable(terminal);
    }

    @Override
    public boolean keepsOut(int sink, int origin, @Nullable Value item) {
        boolean keeps = !supposed.contains(sink) && actual.keepsOut(sink, origin, item);
        if (keeps) {
            refusing.set(sink);
        }
        return keeps;
    }

    @Override
    public int groupRoom(int sink, Value item) {
        int room = supposed.contains(sink) ? Ends.AMPLE : actual.groupRoom(sink, item);
        if (room != Ends.AMPLE) {
            refusing.set(sink);
        }
        return room;
    }

    @Override
    public @Nullable Rack rack(int source) {
        return hasOwnItems(source) ? actual.rack(source) : null;
    }

    /** A pool in which nothing fits is supposed to have something that does. */
    private boolean hasOwnItems(int source) {
        return actual.usable(source) && !(supposed.contains(source) && misfits.has(source));
    }

    @Override
    public @Nullable Value item(int terminal, int choice) {
        if (hasOwnItems(terminal)) {
            return actual.item(terminal, choice);
        }
        return choice == 0 ? UNKNOWN : null;
    }

    @Override
    public @Nullable Value cell(int end) {
        return actual.usable(end) ? actual.cell(end) : UNKNOWN_CONTENT;
    }

    /** A question changes nothing, so a mistake in answering it harms only the answer. */
    List<Obstacle> explain(int end, Patience patience) {
        effort.beginSearch(patience);
        try {
            return obstacles(end);
        } catch (RuntimeException | StackOverflowError e) {
            return List.of(structure("the cause could not be found, which is a bug; please report it: " + e));
        } finally {
            effort.endSearch();
        }
    }

    private List<Obstacle> obstacles(int end) {
        if (circuit.firstWire[end] == circuit.firstWire[end + 1]) {
            return List.of();
        }
        supposed.clear();
        supposed.add(end);
        refusing.clear();
        misfits.clear();
        List<Integer> missing = new ArrayList<>();
        for (int round = 0; round < MAX_ROUNDS; round++) {
            if (searchThrough(end)) {
                List<Obstacle> objections = missing.isEmpty() ? objectionsToAll(end) : List.of();
                missing.addAll(behindFilters(end));
                if (missing.size() <= MAX_ROUNDS) {
                    missing.removeIf(terminal -> !couldShareStep(end, terminal));
                }
                return Stream.concat(objections.stream(), missing.stream().map(this::obstacle))
                        .distinct()
                        .toList();
            }
            if (!supposeWhatWasMissing(missing) || search.gaveUp()) {
                return Stream.concat(missing.stream().map(this::obstacle), Stream.of(structure(deadEnd())))
                        .toList();
            }
        }
        return missing.stream().map(this::obstacle).toList();
    }

    /** A search also stumbles over terminals on branches that are shut anyway, such as one whose turn it is not. */
    private boolean couldShareStep(int end, int terminal) {
        if (circuit.kind[terminal] == Kind.CELL) {
            return true;
        }
        search.reset();
        search.colouring.need(circuit.firstNode(terminal), Causes.NONE);
        return solveThrough(end) || search.gaveUp();
    }

    /** Supposes ready every terminal that turned the last search back, and returns whether there was one. */
    private boolean supposeWhatWasMissing(List<Integer> missing) {
        int before = missing.size();
        IntSet reads = search.colouring.reads;
        for (int i = 0; i < reads.size(); i++) {
            int atom = reads.get(i);
            if (atom < circuit.terminals
                    && (!usable(atom) || ((refusing.get(atom) || misfits.has(atom)) && !supposed.contains(atom)))) {
                supposed.add(atom);
                missing.add(atom);
            }
        }
        return missing.size() > before;
    }

    /** Goes on from a candidate. A terminal counts only if an unknown item gets further once it is supposed ready. */
    private List<Integer> behindFilters(int end) {
        List<Integer> suspects = new ArrayList<>();
        int proven = 0;
        int passed = guesses(Colouring.PASS);
        for (int round = 0; round < MAX_ROUNDS && guesses(Colouring.LOSE) > 0; round++) {
            if (!supposeWhatWasMissing(suspects) || !searchThrough(end)) {
                return suspects.subList(0, proven);
            }
            if (guesses(Colouring.PASS) > passed) {
                passed = guesses(Colouring.PASS);
                proven = suspects.size();
            }
        }
        // Out of rounds, the suspects are the start of a longer list.
        return guesses(Colouring.LOSE) > 0 ? suspects : suspects.subList(0, proven);
    }

    /** How many expressions the candidate gives this mode without knowing their item. */
    private int guesses(int mode) {
        Colouring candidate = search.colouring;
        int count = 0;
        for (int atom = circuit.terminals; atom < circuit.atoms; atom++) {
            if ((circuit.kind[atom] == Kind.FILTER || circuit.kind[atom] == Kind.TRANSFORMER)
                    && candidate.mode[atom] == mode
                    && View.unknown(candidate.value(circuit.firstNode(atom)))) {
                count++;
            }
        }
        return count;
    }

    private boolean searchThrough(int end) {
        search.reset();
        return solveThrough(end);
    }

    private boolean solveThrough(int end) {
        if (circuit.kind[end] == Kind.SOURCE) {
            search.seed(end);
        } else {
            search.colouring.need(circuit.firstNode(end), Causes.NONE);
        }
        return search.solve();
    }

    /** Candidates exist, so only rivals and failures can be in the way. The search is left at a candidate. */
    private List<Obstacle> objectionsToAll(int end) {
        List<Obstacle> objections = new ArrayList<>();
        int tried = 0;
        do {
            Colouring candidate = search.colouring;
            int objector = judge.objection(candidate, Judge.Leniency.REASONS);
            if (objector == Circuit.NONE && candidate.failure != null && candidate.failure.waits()) {
                objections.add(blocked(candidate.failure));
                search.reject();
                continue;
            }
            if (objector == Circuit.NONE && candidate.failure != null) {
                objections.add(structure("the item is to be set aside, since "
                        + candidate.failure.fault().error()));
                int[] deadLetters = circuit.deadLetterEnds();
                if (!search.flow.blame.isPut(candidate.failure.origin())
                        && IntStream.of(deadLetters).noneMatch(actual::usable)) {
                    IntStream.of(deadLetters).mapToObj(this::obstacle).forEach(objections::add);
                }
                search.reject();
                continue;
            }
            if (objector == Circuit.NONE) {
                // What has turned a rival down may do the same to an item that is only supposed.
                return refusing.stream()
                        .filter(sink -> candidate.mode[sink] != Colouring.IDLE
                                && View.unknown(candidate.value(circuit.firstNode(sink))))
                        .mapToObj(this::obstacle)
                        .toList();
            }
            objections.addAll(objections(objector));
            search.reject(candidate.atomCause[objector]);
        } while (++tried < MAX_ROUNDS && search.solve());
        searchThrough(end);
        return objections;
    }

    /** Why the rival that the judge has just found rules the candidate out. */
    private List<Obstacle> objections(int objection) {
        Colouring candidate = search.colouring;
        List<Obstacle> doubts = new ArrayList<>();
        for (int terminal = 0; terminal < circuit.terminals; terminal++) {
            boolean inRival = judge.rivals.colouring.mode[terminal] != Colouring.IDLE
                    || judge.rivals.colouring.reads.contains(terminal);
            if (inRival && candidate.mode[terminal] == Colouring.IDLE && !judge.known(terminal)) {
                doubts.add(obstacle(terminal));
            }
        }
        Failure failure = judge.rivals.colouring.failure;
        if (failure != null && failure.waits()) {
            doubts.add(blocked(failure));
        }
        if (doubts.isEmpty() && circuit.kind[objection] == Kind.PRIORITY_MERGER) {
            doubts.add(structure(circuit.nodeName(circuit.firstNode(objection)) + " has priority, and can flow"));
        }
        return doubts;
    }

    private Obstacle blocked(Failure failure) {
        return structure("no item is shown to be at fault in " + circuit.names(failure.suspects()) + ", but "
                + failure.fault().error());
    }

    private String deadEnd() {
        if (search.gaveUp()) {
            return Search.PAST_LIMIT;
        }
        if (search.flow.blamelessError != null) {
            return "no item is at fault, but " + search.flow.blamelessError;
        }
        List<String> cells = new ArrayList<>();
        boolean items = false;
        IntSet reads = search.colouring.reads;
        for (int i = 0; i < reads.size(); i++) {
            if (circuit.kind[reads.get(i)] == Kind.CELL) {
                cells.add(circuit.end(reads.get(i)).name());
            } else {
                items = true;
            }
        }
        int node = search.flow.conflictNode;
        String place = node == Circuit.NONE ? "" : " at " + circuit.nodeName(node);
        if (!cells.isEmpty()) {
            return "no rule allows flow" + place + " with the present content of " + String.join(", ", cells);
        }
        return items
                ? "filters or guards leave the waiting items no way to flow" + place
                : "the wiring allows no flow" + place;
    }

    private Obstacle obstacle(int terminal) {
        if (misfits.has(terminal)) {
            return structure(misfits.describe(terminal, circuit.end(terminal).name()));
        }
        return terminal < circuit.ends
                ? new Obstacle(Obstacle.Kind.END, terminal, -1, "")
                : new Obstacle(
                        Obstacle.Kind.UNSEEN, -1, circuit.openCut(terminal).neighbour(), "");
    }

    private static Obstacle structure(String detail) {
        return new Obstacle(Obstacle.Kind.STRUCTURE, -1, -1, detail);
    }

    /** The ends with the suppositions come true. A candidate must be judged in the world in which it was found. */
    private final class Supposition implements Ends {
        private final Ends ends;

        Supposition(Ends ends) {
            this.ends = ends;
        }

        @Override
        public boolean ready(int end) {
            return usable(end);
        }

        @Override
        public boolean keepsOut(int sink, int origin, @Nullable Value item) {
            return Explainer.this.keepsOut(sink, origin, item);
        }

        @Override
        public int groupRoom(int end, Value item) {
            return Explainer.this.groupRoom(end, item);
        }

        @Override
        public @Nullable Rack rack(int end) {
            return Explainer.this.rack(end);
        }

        @Override
        public boolean drops(int end) {
            return ends.drops(end);
        }

        @Override
        public boolean certain(int end) {
            return ends.certain(end);
        }

        @Override
        public long since(int end) {
            return ends.since(end);
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            return Explainer.this.item(end, choice);
        }

        @Override
        public @Nullable Value cell(int end) {
            return Explainer.this.cell(end);
        }
    }
}
