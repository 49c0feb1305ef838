package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.FreeReading;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a fragment's <i>own</i> steps, which no fragment below it can decide, from the others. An end is <i>shared</i> if one of
 * those others could use it. All the rest are borrowed for good. Filters that could drop an item between them may never do so,
 * so a source whose only lower steps are drops is shared once the first is seen. In a mesh, no fragment is below another.
 */
final class Scope {
    private static final int MOST_CANDIDATES = 16;

    private final View view;
    final List<Fragment> fragments;

    /** This fragment's ends come first in the view, and the prospects of those below lack them. */
    private final int ownEnds;

    private final BitSet shared = new BitSet();
    private final BitSet mayDropBelow = new BitSet();
    private final Consumer<MirrorEnd> onShared;
    private @Nullable Prospects whole;
    private @Nullable Prospects lower;

    Scope(View view, List<Piece> pieces, Consumer<MirrorEnd> onShared) {
        this.onShared = onShared;
        this.view = view;
        this.fragments = pieces.stream().map(piece -> piece.fragment).toList();
        this.ownEnds = pieces.getFirst().ends.size();
        if (fragments.getFirst().neighbourhood() == null) {
            IntStream.range(ownEnds, view.size()).forEach(this::classify);
        }
        if (hasShared()) {
            IntStream.range(ownEnds, view.size()).filter(this::takesDeadLetters).forEach(shared::set);
        } else {
            lower = null;
        }
    }

    /** Ends a question at a wanted candidate, or at the last for which there is time. */
    static Predicate<Prospects.Candidate> orLast(Predicate<Prospects.Candidate> wanted) {
        int[] tried = {0};
        return wanted.or(_ -> ++tried[0] == MOST_CANDIDATES);
    }

    boolean hasShared() {
        return !shared.isEmpty();
    }

    IntStream sharedEnds() {
        return shared.stream();
    }

    boolean isShared(int end) {
        return shared.get(end);
    }

    /** Of all the view's fragments. */
    Prospects prospects() {
        if (whole == null) {
            whole = new Prospects(fragments);
        }
        return whole;
    }

    boolean isOwn(Prospects.Candidate candidate) {
        if (candidate.crossesBorder() || !candidate.ends().stream().allMatch(shared::get)) {
            return true;
        }
        Map<Integer, @Nullable Lane> uses = new LinkedHashMap<>();
        candidate.ends().forEach(end -> uses.put(end, null));
        return !isDecidedBelow(uses, Set.of(), _ -> true);
    }

    /** The view's finder has just found the step. */
    void learnFrom(Step step) {
        if (step.size() == 1 && mayDropBelow.get(step.end(0)) && isDecidedBelow(step)) {
            mayDropBelow.clear(step.end(0));
            shared.set(step.end(0));
            onShared.accept((MirrorEnd) view.end(step.end(0)));
        }
    }

    /** For that same step. */
    boolean isOwn(Step step) {
        for (int index = 0; index < step.size(); index++) {
            if (!shared.get(step.involved(index))) {
                return true;
            }
        }
        return !isDecidedBelow(step);
    }

    private Prospects lower() {
        if (lower == null) {
            lower = new Prospects(fragments.subList(1, fragments.size()));
        }
        return lower;
    }

    private boolean isDecidedBelow(Step step) {
        Map<Integer, @Nullable Lane> uses = new LinkedHashMap<>();
        for (int use = 0; use < step.uses(); use++) {
            uses.put(step.end(use), view.finder.lane(step.end(use), step.choice(use)));
        }
        for (int index = 0; index < step.partners(); index++) {
            uses.put(step.partner(index), view.finder.lane(step.partner(index), step.partnerChoice(index)));
        }
        uses.keySet().removeIf(this::takesDeadLetters);
        if (uses.keySet().stream().allMatch(end -> view.end(end).kind() == End.Kind.CELL)) {
            // A lower candidate with the same cells may change nothing, and so be no step.
            return false;
        }
        return isDecidedBelow(
                uses,
                Set.copyOf(IntStream.range(0, step.reasons())
                        .mapToObj(step::reason)
                        .toList()),
                end -> view.end(end).custody == Custody.BELOW && !view.end(end).hasSupply());
    }

    private boolean takesDeadLetters(int end) {
        return view.end(end).kind() == End.Kind.PUSH && view.end(end).definition.node() == End.NO_NODE;
    }

    private void classify(int end) {
        if (shared.get(end)) {
            return;
        }
        int index = end - ownEnds;
        boolean isSource = view.end(end).kind().source();
        try {
            Prospects below = lower().given(Ends.IDLE, _ -> true, new WorkLimit(view));
            Optional<Prospects.Candidate> step = isSource
                    ? below.jointStep(index)
                    : below.step(index, orLast(found -> found.ends().contains(index)));
            shared.set(end, step.isPresent());
            step.ifPresent(found -> found.ends().forEach(other -> shared.set(other + ownEnds)));
            mayDropBelow.set(
                    end,
                    isSource && step.isEmpty() && below.step(index, _ -> true).isPresent());
        } catch (Patience.RanOut _) {
            shared.set(end);
        }
    }

    /**
     * @param uses with the lane whose item is used, if that is known
     * @param isAbsent the other ends on which a lower fragment can rely. It sees less, and so may need more reasons than this one.
     */
    private boolean isDecidedBelow(Map<Integer, @Nullable Lane> uses, Set<Integer> reasons, IntPredicate isAbsent) {
        if (uses.isEmpty()) {
            return false;
        }
        List<Integer> wanted = uses.keySet().stream().map(end -> end - ownEnds).toList();
        Predicate<Prospects.Candidate> same = step -> Set.copyOf(step.ends()).containsAll(wanted);
        try {
            return lower().given(
                            new Below(uses, reasons, isAbsent),
                            end -> uses.containsKey(end + ownEnds),
                            new FreeReading(new WorkLimit(view)))
                    .unrivalledStep(wanted.getFirst(), orLast(same))
                    .filter(same)
                    .isPresent();
        } catch (Patience.RanOut _) {
            return false;
        }
    }

    /** The ends of the fragments below, of which only those of one step are ready. */
    private final class Below extends Outlook {
        private final Map<Integer, @Nullable Lane> uses;
        private final Set<Integer> reasons;
        private final IntPredicate isAbsent;

        Below(Map<Integer, @Nullable Lane> uses, Set<Integer> reasons, IntPredicate isAbsent) {
            super(Scope.this.view);
            this.isAbsent = isAbsent;
            this.uses = uses;
            this.reasons = reasons;
        }

        @Override
        public boolean ready(int end) {
            return (uses.containsKey(end + ownEnds) || reasons.contains(end + ownEnds)) && super.ready(end + ownEnds);
        }

        @Override
        public boolean certain(int end) {
            int index = end + ownEnds;
            return shared.get(index) && (uses.containsKey(index) || reasons.contains(index) || isAbsent.test(index));
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            Lane lane = uses.get(end + ownEnds);
            if (lane == null || reasons.contains(end + ownEnds)) {
                return super.item(end + ownEnds, choice);
            }
            return choice == 0 ? lane.item(lane.cursor) : null;
        }

        @Override
        public @Nullable Value cell(int end) {
            return super.cell(end + ownEnds);
        }
    }
}
