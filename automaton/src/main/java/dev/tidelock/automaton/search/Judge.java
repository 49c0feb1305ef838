package dev.tidelock.automaton.search;

import static dev.tidelock.automaton.search.Colouring.LOSE;
import static dev.tidelock.automaton.search.Colouring.PASS;
import static dev.tidelock.automaton.search.Colouring.PENDING;

import dev.tidelock.automaton.Effort;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Context dependence: decides whether a candidate may lose what it loses and pass over what it passes over. It looks
 * for a rival that would rule the candidate out, in a view where all that is uncertain favours the rival.
 */
public final class Judge {
    /** When a priority merger may take its low input, besides when its high input flows in no candidate. */
    public enum Leniency {
        /** Never. This is cheap, and enough unless priorities oppose each other. */
        NONE,
        /** When the high input has a reason in the three-colouring. */
        REASONS,
        /** Always. */
        WAIVER
    }

    /** Each costs two more judgements. */
    private static final int MOST_DOUBTED_REASONS = 16;

    /** The ends on which the last acquittal rests. Some may be used by the candidate. */
    final IntSet reasons;

    /** Holds the rival after a conviction. */
    public final Search rivals;

    private final Circuit circuit;
    private final View.Possible view;
    private final Colouring.Mark assumed = new Colouring.Mark();
    private final IntList losers = new IntList();

    /** Those of the reasons for which a high input cannot flow. */
    private final IntSet priorityReasons;

    private boolean lenient;

    public Judge(Circuit circuit, Ends ends, Decision.Preferences preferences, Effort effort) {
        this.circuit = circuit;
        view = new View.Possible(circuit, ends, new BitSet(0));
        reasons = new IntSet(circuit.ends);
        priorityReasons = new IntSet(circuit.ends);
        rivals = new Search(
                circuit,
                view,
                new Decision.Preferences(preferences.ages(), null, preferences.firstRule()),
                false,
                effort);
    }

    /** The lossy or priority merger at which the candidate is, or may be, ruled out. None if it is allowed. */
    public int objection(Colouring candidate, Leniency leniency) {
        reasons.clear();
        losers.clear();
        priorityReasons.clear();
        lenient = false;
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom == Circuit.NONE) {
                continue;
            }
            if (circuit.kind[atom] == Kind.LOSSY && candidate.mode[atom] == LOSE) {
                losers.add(atom);
            } else if (circuit.kind[atom] == Kind.PRIORITY_MERGER
                    && candidate.mode[atom] != circuit.firstWire[atom]
                    && !mayPassOver(candidate, atom, leniency)) {
                return atom;
            }
        }
        for (int i = 0; i < reasons.size(); i++) {
            priorityReasons.add(reasons.get(i));
        }
        return losers.isEmpty() ? Circuit.NONE : needlessLoser(candidate);
    }

    /** To be called after an acquittal. It finds one that needs fewer {@linkplain Ends#unstable unstable} ends, if there is one. */
    void dropUnstableReasons(Colouring candidate, Leniency leniency) {
        int end = unstableReasonAfter(Circuit.NONE);
        try {
            for (int tries = 0; end != Circuit.NONE && tries < MOST_DOUBTED_REASONS; tries++) {
                view.doubted().set(end);
                if (objection(candidate, leniency) != Circuit.NONE) {
                    view.doubted().clear(end);
                    int _ = objection(candidate, leniency);
                }
                end = unstableReasonAfter(end);
            }
        } finally {
            view.doubted().clear();
        }
    }

    private int unstableReasonAfter(int end) {
        int next = Circuit.NONE;
        for (int i = 0; i < reasons.size(); i++) {
            int reason = reasons.get(i);
            if (reason > end
                    && (next == Circuit.NONE || reason < next)
                    && view.ends().unstable(reason)) {
                next = reason;
            }
        }
        return next;
    }

    /** Whether the last acquittal says only that there is no rival, and so would stand with fewer requests. */
    boolean foundNoRival() {
        return !lenient;
    }

    /** Whether the last acquittal needs the end to pass over a high input. */
    boolean decidesPriority(int end) {
        return priorityReasons.contains(end);
    }

    /** Whether every terminal is as it seems, so that a rival which may exist does exist. */
    boolean allKnown() {
        for (int terminal = 0; terminal < circuit.terminals; terminal++) {
            if (circuit.firstWire[terminal] < circuit.firstWire[terminal + 1] || circuit.kind[terminal] == Kind.CELL) {
                if (!view.known(terminal)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Whether the last conviction rests only on a search that ran past its limit. While an end is uncertain, that may pass. */
    boolean isUndecided() {
        return rivals.gaveUp() && allKnown();
    }

    /** Whether the rival uses only terminals that are as they seem. */
    boolean rivalKnown() {
        for (int change = 0; change < rivals.colouring.changes(); change++) {
            int atom = rivals.colouring.drawnIn(change);
            if (atom != Circuit.NONE && atom < circuit.terminals && !view.known(atom)) {
                return false;
            }
        }
        return true;
    }

    boolean known(int terminal) {
        return view.known(terminal);
    }

    boolean highMayFlow(int merger) {
        return mayFlow(circuit.firstNode(merger), Circuit.NONE);
    }

    private boolean mayPassOver(Colouring candidate, int merger, Leniency leniency) {
        if (leniency != Leniency.WAIVER && !highMayFlow(merger)) {
            return true;
        }
        if (leniency == Leniency.NONE || (leniency == Leniency.REASONS && !hasReason(candidate, merger))) {
            return false;
        }
        // These cases are rare, and rest on the region as a whole.
        lenient = true;
        IntStream.range(0, circuit.ends).filter(view::known).forEach(reasons::add);
        return true;
    }

    private boolean hasReason(Colouring candidate, int merger) {
        Map<Integer, Boolean> drops = new HashMap<>();
        IntPredicate mayDrop = filter -> drops.computeIfAbsent(filter, _ -> mayFlow(circuit.firstNode(filter), filter));
        rivals.flow.effort.spend(circuit.wires);
        return new Reasons(rivals.flow, candidate, mayDrop).fromNode(circuit.firstWire[merger]);
    }

    private boolean mayFlow(int node, int droppingFilter) {
        rivals.reset();
        rivals.flow.skipsBlocked = true;
        rivals.flow.droppingFilter = droppingFilter;
        rivals.colouring.need(node, Causes.NONE);
        return rivalExists();
    }

    private int needlessLoser(Colouring candidate) {
        Flow flow = rivals.flow;
        rivals.reset();
        // An item must not be lost because an expression fails.
        flow.skipsBlocked = false;
        flow.base = candidate;
        for (int change = 0; change < candidate.changes(); change++) {
            if (candidate.drawnIn(change) != Circuit.NONE) {
                repeatOrigin(candidate.drawnIn(change), candidate);
            }
        }
        if (!flow.propagate()) {
            throw new IllegalStateException("a candidate conflicts with itself");
        }
        flow.colouring.save(assumed);
        for (int i = 0; i < losers.size(); i++) {
            int loser = losers.get(i);
            rivals.restart(assumed);
            flow.forcedLossy = loser;
            if (flow.colouring.mode[loser] == PENDING) {
                flow.fire(loser, PASS, Causes.NONE);
            }
            if (rivals.solve() || rivals.gaveUp()) {
                return loser;
            }
        }
        // These rivals repeat the candidate's own items, and read no other client's at those sources.
        keepReasons(end -> candidate.mode[end] == Colouring.IDLE);
        return Circuit.NONE;
    }

    private void repeatOrigin(int atom, Colouring candidate) {
        switch (circuit.kind[atom]) {
            case SOURCE -> {
                rivals.colouring.setMode(atom, candidate.mode[atom], Causes.NONE);
                rivals.flow.give(atom, candidate.value(circuit.firstNode(atom)), Causes.NONE);
            }
            case SPOUT -> rivals.flow.fire(atom, 0, Causes.NONE);
            // The rival may use another rule, so long as the same ports flow.
            case RULES -> rivals.colouring.postpone(atom, Causes.NONE, false);
            default -> {}
        }
    }

    private boolean rivalExists() {
        if (rivals.solve() || rivals.gaveUp()) {
            return true;
        }
        keepReasons(_ -> true);
        return false;
    }

    private void keepReasons(IntPredicate counts) {
        IntSet reads = rivals.colouring.reads;
        for (int i = 0; i < reads.size(); i++) {
            if (view.known(reads.get(i)) && counts.test(reads.get(i))) {
                reasons.add(reads.get(i));
            }
        }
    }
}
