package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Scatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Completes a colouring to a candidate, by depth-first search that jumps back to the latest decision with a part in
 * each failure. Needs are met first, then routers and rules choose, and lossies come last, since losing always works.
 */
public final class Search {
    /** Finding a step is NP-complete, and one writer must not hold up its region for ever. */
    private static final int MAX_BACKJUMPS = 250_000;

    public static final String PAST_LIMIT =
            "the search for a step ran past its limit of " + MAX_BACKJUMPS + " dead ends";

    /** Most searches end sooner, and so pay nothing for {@link Crowding}. */
    private static final int BACKJUMPS_WITHOUT_MATCHING = 1000;

    /** One hopeless choice can hide an easy step behind it. So after this many, a search from a seed starts over again and again, in shuffled orders. */
    private static final int BACKJUMPS_IN_ORDER = 200_000;

    private static final int BACKJUMPS_PER_SHUFFLE = 100;

    /** In a deep search each decision may blame most earlier ones. Past this many in all, they blame every earlier one. */
    private static final int MAX_BLAMED_LEVELS = 1 << 21;

    final Flow flow;
    public final Colouring colouring;

    private final Decision.Preferences preferences;
    private final boolean decidesOptions;
    private final List<Decision> decisions = new ArrayList<>();
    private final IntList seed = new IntList();
    private @Nullable Upstream upstream;
    private @Nullable Scatter shuffle;
    private @Nullable Crowding crowding;
    private boolean wasCrowded;
    private int seedMode = Circuit.NONE;
    private boolean gaveUp;
    private int depth;
    private int backjumps;
    private long work;
    private long blamedLevels;
    private boolean mayHaveStrays;

    /** Whether the first decision is among the clients of one source, each of whom has all the backjumps. */
    private boolean writersAreSeeds;

    /** A search that only asks whether a candidate exists need not decide options, and leaves lossies pending. */
    public Search(Circuit circuit, View view, Decision.Preferences preferences, boolean decidesOptions, Effort effort) {
        this.preferences = preferences;
        this.decidesOptions = decidesOptions;
        flow = new Flow(circuit, view, preferences.ages(), effort);
        colouring = flow.colouring;
    }

    public void reset() {
        flow.reset();
        if (blamedLevels >= MAX_BLAMED_LEVELS) {
            decisions.clear();
            blamedLevels = 0;
        }
        depth = 0;
        backjumps = 0;
        gaveUp = false;
        crowding = null;
        wasCrowded = false;
        shuffle = null;
        seedMode = Circuit.NONE;
        mayHaveStrays = false;
        writersAreSeeds = false;
    }

    /** Takes back all decisions, and what was assumed since the mark. */
    void restart(Colouring.Mark mark) {
        flow.undo(mark);
        depth = 0;
        seedMode = Circuit.NONE;
    }

    /** A measure of the effort since this was last asked, which does not depend on the machine. */
    public long takeWork() {
        long done = work + flow.takeWork();
        work = 0;
        return done;
    }

    /** Whether the last search ended for lack of time, and so proves nothing. */
    public boolean gaveUp() {
        return gaveUp;
    }

    /** The client of the seed whose item the search was trying last. */
    int seedChoice() {
        return seedMode;
    }

    /** Whether an origin may have fired that has nothing to do with the rest of the candidate. */
    boolean mayHaveStrays() {
        return mayHaveStrays;
    }

    /** A failure on one terminal alone, with no item or cell looked at, shows that the seed can never do without it. */
    void learnFromFailure(int origin) {
        IntSet reads = colouring.reads;
        if (reads.size() == 1
                && !gaveUp()
                && origin < flow.circuit.terminals
                && reads.get(0) < flow.circuit.terminals) {
            flow.learn(origin, reads.get(0));
        }
    }

    /** Requires that this origin fires. */
    public void seed(int origin) {
        seed.clear();
        seed.add(origin);
        writersAreSeeds = origin < flow.circuit.ends;
        push().forOrigins(seed, Circuit.NONE, Causes.NONE);
        takeFirstAlternative();
        seedMode = depth == 1 ? colouring.mode[origin] : Circuit.NONE;
    }

    /** Goes on from the present candidate to those that add one of these idle origins to it, and then to all others. */
    void extendWithOneOf(IntList origins) {
        suspectItems();
        int cause = everyDecision();
        push().forOrigins(origins, Circuit.NONE, cause);
        takeFirstAlternative();
    }

    /** The origin that was last added for its own sake rather than for a need, or none. */
    int lastSeed() {
        for (int level = depth; level > 0; level--) {
            Decision decision = decisions.get(level - 1);
            if (decision.amongOrigins() && decision.need == Circuit.NONE) {
                return decision.atom;
            }
        }
        return Circuit.NONE;
    }

    /** Gives up the present candidate, and every other that shares the decisions behind {@code cause}. */
    void reject(int cause) {
        suspectItems();
        flow.fail(cause, Circuit.NONE);
    }

    /** As {@link #reject(int)}, but keeps the candidates that differ in a decision other than a lossy's. */
    void rejectWithChoices(int cause) {
        int blamed = cause;
        for (int level = 1; level <= depth; level++) {
            if (flow.circuit.kind[decisions.get(level - 1).atom] != Kind.LOSSY) {
                blamed = colouring.causes.union(blamed, Causes.decision(level));
            }
        }
        reject(blamed);
    }

    /** Gives up the present candidate alone. */
    public void reject() {
        reject(everyDecision());
    }

    /** A candidate may be given up for a cause that another client's item would not meet. */
    private void suspectItems() {
        work += depth;
        for (int level = 1; level <= depth; level++) {
            Decision decision = decisions.get(level - 1);
            if (decision.amongOrigins() && decision.atom < colouring.inspected.length) {
                colouring.turnOn(decision.atom);
            }
        }
    }

    private int everyDecision() {
        int cause = Causes.NONE;
        for (int level = 1; level <= depth; level++) {
            cause = colouring.causes.union(cause, Causes.decision(level));
        }
        return cause;
    }

    /** Returns whether the colouring is now a candidate. If not, there is none left. */
    public boolean solve() {
        while (true) {
            if (!flow.propagate()) {
                if (!backjump()) {
                    return false;
                }
                continue;
            }
            int atom = colouring.openChoice();
            if (atom != Circuit.NONE && backjumps >= BACKJUMPS_WITHOUT_MATCHING && turnsBackFromCrowd()) {
                continue;
            }
            int need = colouring.openNeed();
            if (need != Circuit.NONE) {
                meet(need);
                continue;
            }
            if (atom == Circuit.NONE && decidesOptions) {
                atom = colouring.openOption();
            }
            if (atom != Circuit.NONE) {
                push().forPending(atom, Circuit.NONE);
                takeFirstAlternative();
            } else if (flow.conclude()) {
                flow.spoilProof();
                return true;
            }
        }
    }

    /** The first time, earlier decisions may have been hopeless already, so the search starts over. */
    private boolean turnsBackFromCrowd() {
        if (crowding == null) {
            crowding = new Crowding(flow);
        }
        if (!crowding.isHopeless()) {
            return false;
        }
        if (!wasCrowded && seedMode != Circuit.NONE && depth > 0) {
            startOver();
        } else {
            flow.fail(everyDecision(), Circuit.NONE);
        }
        wasCrowded = true;
        flow.spoilProof();
        return true;
    }

    private void meet(int need) {
        if (upstream == null) {
            upstream = new Upstream(flow, preferences.outlets());
        }
        int node = colouring.needNode(need);
        long walked = upstream.walk(node);
        work += walked;
        flow.effort.spend(walked);
        if (upstream.pendingWire != Circuit.NONE) {
            push().forPending(flow.circuit.atomOf[upstream.pendingWire], upstream.pendingWire);
            takeFirstAlternative();
            return;
        }
        int cause = colouring.causes.union(colouring.needCause(need), upstream.barriers);
        int level = colouring.servedAt(need);
        boolean served = level > 0 && level <= depth && decisions.get(level - 1).need == need;
        if (served && !upstream.waitingRule) {
            // The origin that was chosen to feed this node has gone elsewhere.
            flow.fail(colouring.causes.union(cause, Causes.decision(level)), node);
        } else if (upstream.origins.isEmpty()) {
            flow.fail(cause, node);
        } else {
            mayHaveStrays |= upstream.waitingRule;
            push().forOrigins(upstream.origins, need, cause);
            colouring.serve(need, depth);
            takeFirstAlternative();
        }
    }

    private Decision push() {
        if (depth == decisions.size()) {
            decisions.add(new Decision(flow, preferences));
        }
        decisions.get(depth).shuffle = shuffle;
        decisions.get(depth).backjumpsBefore = backjumps;
        return decisions.get(depth++);
    }

    private void takeFirstAlternative() {
        Decision decision = decisions.get(depth - 1);
        int mode = decision.next();
        if (mode == Circuit.NONE) {
            depth--;
            flow.fail(decision.cause, Circuit.NONE);
        } else {
            take(decision, mode);
        }
    }

    private void take(Decision decision, int mode) {
        int cause = Causes.decision(depth);
        flow.fire(decision.atom, mode, decision.amongOrigins() ? cause : colouring.causes.union(cause, decision.cause));
    }

    private boolean backjump() {
        Causes causes = colouring.causes;
        causes.beginAnalysis();
        causes.blame(flow.conflict());
        backjumps++;
        work++;
        flow.effort.spend(depth);
        gaveUp |= backjumps > MAX_BACKJUMPS;
        if (backjumps > MAX_BACKJUMPS) {
            return false;
        }
        if (backjumps >= BACKJUMPS_IN_ORDER
                && backjumps % BACKJUMPS_PER_SHUFFLE == 0
                && seedMode != Circuit.NONE
                && depth > 0) {
            shuffle = new Scatter(backjumps);
            startOver();
            return true;
        }
        for (; depth > 0; depth--) {
            if (!causes.blamed(depth)) {
                continue;
            }
            Decision decision = decisions.get(depth - 1);
            for (int i = 0; i < decision.blamed.size(); i++) {
                causes.blameLevel(decision.blamed.get(i));
            }
            causes.blameUpTo(decision.blamesUpTo);
            if (depth == 1 && seedMode != Circuit.NONE && flow.deadEnds != null) {
                flow.deadEnds.conclude(decision.atom);
            }
            int mode = decision.next();
            if (mode != Circuit.NONE) {
                if (depth == 1 && seedMode != Circuit.NONE) {
                    changeSeed(mode);
                } else if (isAtFirstBag()) {
                    backjumps = decision.backjumpsBefore;
                }
                keepBlame(decision, causes);
                flow.undo(decision.mark);
                take(decision, mode);
                return true;
            }
            causes.blame(decision.cause);
        }
        return false;
    }

    /** A bag's items are requests, like a seed's, so each has all the backjumps that are left. Below that, they multiply. */
    private boolean isAtFirstBag() {
        if (!isAmongItemsOfBag(depth)) {
            return false;
        }
        return IntStream.range(seedMode == Circuit.NONE ? 1 : 2, depth).noneMatch(this::isAmongItemsOfBag);
    }

    private boolean isAmongItemsOfBag(int level) {
        int atom = decisions.get(level - 1).atom;
        return flow.circuit.hasRacks && flow.circuit.isRack(atom) && !flow.circuit.isPool(atom);
    }

    private void changeSeed(int mode) {
        seedMode = mode;
        if (writersAreSeeds) {
            backjumps = 0;
            shuffle = null;
            crowding = null;
            wasCrowded = false;
        }
    }

    private void startOver() {
        depth = 1;
        flow.undo(decisions.getFirst().mark);
        take(decisions.getFirst(), seedMode);
    }

    private void keepBlame(Decision decision, Causes causes) {
        if (blamedLevels < MAX_BLAMED_LEVELS) {
            blamedLevels -= decision.blamed.capacity();
            causes.copyBlamedBelow(depth, decision.blamed);
            blamedLevels += decision.blamed.capacity();
            decision.blamesUpTo = Math.min(causes.blamedUpTo(), depth - 1);
        } else {
            decision.blamesUpTo = depth - 1;
        }
    }
}
