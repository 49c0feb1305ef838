package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Judge.Leniency;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds each step that it has not cached: takes the longest-waiting seed, completes a candidate from it, and has that judged. */
final class SearchAutomaton implements Automaton {
    /** Choices multiply, and while a part is out of sight they may all be in vain. */
    private static final int MAX_DOUBTS = 32;

    private enum Finding {
        STEP,
        NO_STEP,
        UNDECIDED
    }

    private final Circuit circuit;
    private final Ends ends;
    private final Seen seen;
    private final Effort effort = new Effort();
    private final View view;
    private final Ages ages;
    private final Decision.Preferences preferences;
    private final Seeds seeds;
    private final Search search;
    private final Effects effects;
    private final DeadEnds deadEnds;
    private final boolean hasRoutedRivals;
    private final boolean hasJoins;
    /** Ends, then the routers that they affect, and the seed of the last step. */
    private final IntSet changed;

    /** Pairs of an atom of the last step and its mode, until the step is accepted. */
    private final IntList served = new IntList();

    /** The seeds whose last search ran past its limit. None is a put, since that is refused. */
    private final BitSet undecided = new BitSet(0);

    // Null in regions that have no use for them, which most are.
    private final @Nullable Outlets outlets;
    private final @Nullable Judge judge;
    private final @Nullable Overruled overruled;
    private final @Nullable StepCache cache;
    private final @Nullable Seniority seniority;

    /** The ends of the last step, if it came from the cache and no other seed competed with it. */
    private int @Nullable [] unrivalled;

    /** The seed's client, if its item is to go unless the search finds it a smaller step. */
    private int oversizeChoice = Circuit.NONE;

    private boolean hasNoSmallerStep;

    /** The {@linkplain Ends#overdueSink overdue sink}, until this call has searched from it. */
    private int overdue = Ends.NONE;

    private int lastUndecidedTake = Circuit.NONE;
    private @Nullable OlderReaders olderReaders;
    private @Nullable Explainer explainer;
    private @Nullable Sieves sieves;
    private volatile @Nullable OversizeSteps oversize;

    SearchAutomaton(List<Fragment> fragments, Ends ends) {
        this.ends = ends;
        circuit = new Circuit(fragments);
        seen = new Seen(ends);
        view = new View.Actual(circuit, seen);
        ages = new Ages(circuit, seen);
        boolean contextual = circuit.has(Kind.LOSSY) || circuit.has(Kind.PRIORITY_MERGER);
        outlets = (contextual || circuit.has(Kind.ROUTER)) ? new Outlets(circuit, view, ages) : null;
        preferences = new Decision.Preferences(ages, outlets, new int[circuit.atoms]);
        judge = contextual ? new Judge(circuit, seen, preferences, effort) : null;
        overruled = (judge == null || outlets == null) ? null : new Overruled(circuit, judge, outlets);
        seeds = new Seeds(circuit, ages, this::open);
        search = new Search(circuit, view, preferences, true, effort);
        deadEnds = new DeadEnds(search.flow, outlets);
        search.flow.deadEnds = deadEnds;
        search.flow.offers.skipsSleepers = true;
        seniority =
                circuit.hasRacks ? new Seniority(search, new Search(circuit, view, preferences, true, effort)) : null;
        effects = new Effects(circuit, seen);
        cache = outlets == null ? new StepCache(circuit, view, effort) : null;
        hasRoutedRivals = circuit.has(Kind.ROUTER)
                && IntStream.range(0, circuit.atoms).filter(circuit::originates).count() > 1;
        hasJoins = circuit.has(Kind.SYNC_DRAIN) || circuit.has(Kind.TRANSFORMER) || circuit.has(Kind.RULES);
        changed = new IntSet(circuit.atoms);
        wakeOrigins();
    }

    @Override
    public void wake(int end) {
        changed.add(end);
    }

    @Override
    public boolean wakeUndecided() {
        undecided.stream().forEach(changed::add);
        return !undecided.isEmpty();
    }

    @Override
    public boolean next(Step step, Patience patience) {
        return next(step, ends, patience);
    }

    @Override
    public boolean next(Step step, Ends others, Patience patience) {
        seen.ends = others;
        unrivalled = null;
        OversizeSteps passedOver = oversize;
        if (passedOver != null && passedOver.mayFit(step)) {
            oversize = null;
            wakeOrigins();
        }
        effort.beginSearch(patience);
        try {
            return find(step);
        } catch (Patience.RanOut ranOut) {
            search.reset();
            step.clear();
            wakeOrigins();
            throw ranOut;
        } finally {
            effort.endSearch();
            ages.endDeferrals(changed);
            seen.ends = ends;
        }
    }

    @Override
    public List<Obstacle> explain(int end, Patience patience) {
        return explainer().explain(end, patience);
    }

    @Override
    public List<Obstacle> explain(int end, Ends others, Patience patience) {
        OversizeSteps passedOver = oversize;
        Obstacle size = passedOver == null ? null : passedOver.obstacle(end, others);
        return size == null ? new Explainer(circuit, others).explain(end, patience) : List.of(size);
    }

    @Override
    public boolean hasJoins() {
        return hasJoins;
    }

    @Override
    public boolean mayRepeat() {
        return unrivalled != null;
    }

    @Override
    public boolean repeatsWith(Value item) {
        return cache != null && unrivalled != null && Arrays.equals(unrivalled, cache.endsReached(unrivalled[0], item));
    }

    private Explainer explainer() {
        if (explainer == null) {
            explainer = new Explainer(circuit, ends);
        }
        return explainer;
    }

    private Sieves sieves() {
        if (sieves == null) {
            sieves = new Sieves(circuit, _ -> false);
        }
        return sieves;
    }

    private OlderReaders olderReaders() {
        if (olderReaders == null) {
            Search probe = new Search(circuit, view, preferences, true, effort);
            olderReaders = new OlderReaders(circuit, Objects.requireNonNull(outlets), ages, probe);
        }
        return olderReaders;
    }

    private void wakeOrigins() {
        for (int atom = 0; atom < circuit.atoms; atom++) {
            if (circuit.originates(atom)) {
                changed.add(atom);
            }
        }
    }

    private boolean find(Step step) {
        takeInChanges();
        overdue = seen.overdueSink();
        boolean impatient = overruled != null && overruled.resume(seeds);
        if (searchAll(impatient ? Leniency.REASONS : Leniency.NONE, step) || retry(step)) {
            recordService(step);
            return true;
        }
        search.reset();
        step.clear();
        return !undecided.isEmpty() && searchFromTakes(step);
    }

    /**
     * No take may wait in silence beside a seed that is undecided. A search from the take finds its step, shows that it has none, or leaves
     * it undecided too. That is costly, so only one port is left so in each call.
     */
    private boolean searchFromTakes(Step step) {
        undecided.stream()
                .filter(seed -> ages.since(seed) == Ages.NEVER)
                .boxed()
                .toList()
                .forEach(undecided::clear);
        for (int take = 0; take < circuit.ends && !undecided.isEmpty(); take++) {
            int port = (lastUndecidedTake + 1 + take) % circuit.ends;
            if (circuit.end(port).kind() != End.Kind.TAKE
                    || !view.usable(port)
                    || (circuit.end(port).lossy() && view.drops(port))) {
                continue;
            }
            Finding finding = searchFromSink(port, step);
            if (finding == Finding.STEP) {
                recordService(step);
                return true;
            }
            if (finding == Finding.UNDECIDED) {
                lastUndecidedTake = port;
                step.leaveUndecided(port);
                break;
            }
        }
        return false;
    }

    private Finding searchFromSink(int sink, Step step) {
        boolean rivalsUndecided = false;
        search.reset();
        search.colouring.need(circuit.firstNode(sink), Causes.NONE);
        while (!rivalsUndecided && search.solve()) {
            if (judge != null && judge.objection(search.colouring, Leniency.NONE) != Circuit.NONE) {
                rivalsUndecided = judge.isUndecided();
            } else if (!Strays.in(circuit, search.colouring) && describe(step) && settle(Circuit.NONE, step)) {
                if (!takeOldestItems(Leniency.NONE, step)) {
                    rivalsUndecided = true;
                    break;
                }
                if (judge != null) {
                    addReasons(judge, false, step);
                }
                return Finding.STEP;
            }
            search.reject();
        }
        boolean gaveUp = rivalsUndecided || search.gaveUp();
        search.reset();
        step.clear();
        return gaveUp ? Finding.UNDECIDED : Finding.NO_STEP;
    }

    /** Returns whether the step is the refusal of a put. */
    private boolean giveUp(int seed, Step step) {
        if (seed >= circuit.ends || circuit.end(seed).kind() != End.Kind.PUT) {
            undecided.set(seed);
            return false;
        }
        int choice = search.seedChoice();
        search.reset();
        search.colouring.setMode(seed, choice, Causes.NONE);
        return effects.refuse(search.flow, seed, Search.PAST_LIMIT, step);
    }

    private boolean open(int gate) {
        return switch (circuit.kind[gate]) {
            case ROUTER -> Objects.requireNonNull(outlets).first(gate) != Circuit.NONE;
            case PRIORITY_MERGER -> Objects.requireNonNull(overruled).lowMayFlow(gate);
            default -> view.usable(gate);
        };
    }

    private void takeInChanges() {
        for (int i = 0; i < changed.size(); i++) {
            int atom = changed.get(i);
            if (outlets != null && atom < circuit.ends) {
                outlets.changed(atom, changed);
            }
            if (circuit.originates(atom)) {
                seeds.add(atom);
            }
            seeds.changed(atom);
        }
        changed.clear();
    }

    private boolean searchAll(Leniency leniency, Step step) {
        for (int seed = seeds.poll(); seed != Circuit.NONE; seed = seeds.poll()) {
            if (servesOverdueBefore(seed, step)
                    || (cache == null
                            ? searchFrom(seed, leniency, step, hasRoutedRivals)
                            : recallOrSearch(cache, seed, step))) {
                changed.add(seed);
                return true;
            }
        }
        return false;
    }

    private boolean servesOverdueBefore(int seed, Step step) {
        if (overdue == Ends.NONE || overdueSince() > ages.since(seed)) {
            return false;
        }
        int sink = overdue;
        overdue = Ends.NONE;
        return searchFromSink(sink, step) == Finding.STEP;
    }

    private long overdueSince() {
        return overdue == Ends.NONE ? Ages.NEVER : ages.since(overdue);
    }

    private boolean recallOrSearch(StepCache known, int seed, Step step) {
        int[] recalled = known.recall(seed, step);
        if (recalled != null) {
            unrivalled = seeds.firstSince() == Ages.NEVER ? recalled : null;
            // Of all that a search would colour, only the source has a turn to lose.
            search.reset();
            search.colouring.setMode(seed, 0, Causes.NONE);
            return true;
        }
        boolean found = searchFrom(seed, Leniency.NONE, step, false);
        if (found) {
            known.offer(seed, search.colouring, step);
        }
        return found;
    }

    /** Candidates may exist though none was allowed. While something is uncertain, only a reason can change that. */
    private boolean retry(Step step) {
        if (judge == null || overruled == null || !overruled.contested()) {
            return false;
        }
        boolean allKnown = judge.allKnown();
        if (!allKnown && !overruled.outranked()) {
            return false;
        }
        overruled.releaseAll(seeds);
        if (searchAll(Leniency.REASONS, step)) {
            return true;
        }
        if (allKnown && new Stalemate(search, judge, effects).resolve(overruled.loose, step)) {
            addReasons(judge, false, step);
            return true;
        }
        return false;
    }

    private boolean searchFrom(int seed, Leniency leniency, Step step, boolean givesWay) {
        try {
            return chooseCandidate(seed, leniency, step, givesWay);
        } finally {
            if (outlets != null) {
                outlets.endDeferrals();
            }
        }
    }

    /** To keep the candidate that was too large would keep all its memory, so it is found again. */
    private boolean chooseOversizeCandidate(int seed, Leniency leniency, Step step) {
        hasNoSmallerStep = true;
        try {
            return chooseCandidate(seed, leniency, step, false);
        } finally {
            hasNoSmallerStep = false;
        }
    }

    private boolean chooseCandidate(int seed, Leniency leniency, Step step, boolean givesWay) {
        Colouring candidate = search.colouring;
        int objections = 0;
        int doubts = 0;
        int objector = Circuit.NONE;
        boolean rivalsUndecided = false;
        undecided.clear(seed);
        beginAt(seed, step);
        oversizeChoice = Circuit.NONE;
        while (!rivalsUndecided && search.solve()) {
            if (oversizeChoice != Circuit.NONE && candidate.mode[seed] != oversizeChoice) {
                break;
            }
            if (ages.defer(seed, candidate.mode[seed], Math.min(seeds.firstSince(), overdueSince()))) {
                seeds.add(seed);
                return false;
            }
            int owed = givesWay ? olderReaders().sourceOwed(candidate, seed) : Circuit.NONE;
            if (owed != Circuit.NONE) {
                Objects.requireNonNull(outlets).endDeferrals();
                return searchFrom(owed, leniency, step, false) || searchFrom(seed, leniency, step, false);
            }
            if (outlets != null && candidate.failure == null && outlets.defer(candidate)) {
                beginAt(seed, step);
                continue;
            }
            if ((search.mayHaveStrays() && Strays.in(circuit, candidate)) || !describe(step)) {
                search.reject();
                continue;
            }
            int objection = judge == null ? Circuit.NONE : judge.objection(candidate, leniency);
            if (objection == Circuit.NONE && !settle(seed, step)) {
                search.reject();
                continue;
            }
            if (objection == Circuit.NONE && !takeOldestItems(leniency, step)) {
                rivalsUndecided = true;
                break;
            }
            if (judge == null || overruled == null) {
                return true;
            }
            if (objection == Circuit.NONE) {
                judge.dropUnstableReasons(candidate, leniency);
                if (candidate.failure == null && step.wantsOptions() && judge.foundNoRival()) {
                    new OptionalTakes(search.flow).addTo(step, judge);
                }
                addReasons(judge, judge.foundNoRival(), step);
                return true;
            }
            overruled.noteRival(objection);
            rivalsUndecided = judge.isUndecided();
            objections += objection == objector ? 0 : 1;
            objector = objection;
            // While something is uncertain the rival may be unable to fire, and another choice may have none.
            if (circuit.kind[objection] == Kind.LOSSY && doubts++ < MAX_DOUBTS && !judge.allKnown()) {
                search.rejectWithChoices(candidate.atomCause[objection]);
            } else {
                search.reject(candidate.atomCause[objection]);
            }
        }
        deadEnds.restoreReads();
        if (oversizeChoice != Circuit.NONE) {
            return chooseOversizeCandidate(seed, leniency, step);
        }
        if ((rivalsUndecided || search.gaveUp()) && giveUp(seed, step)) {
            return true;
        }
        if (overruled == null || objections == 0) {
            // A step that was too large may fit later, so its failure proves nothing.
            if (oversize == null) {
                search.learnFromFailure(seed);
            }
            seeds.park(seed, candidate.reads);
        } else if (objections == 1
                && leniency == Leniency.NONE
                && circuit.kind[objector] == Kind.PRIORITY_MERGER
                && candidate.reads.size() == (candidate.reads.contains(seed) ? 1 : 0)) {
            overruled.queue(seed, objector, seeds);
        } else {
            overruled.loose.add(seed);
        }
        return false;
    }

    private void beginAt(int seed, Step step) {
        search.reset();
        deadEnds.begin(seed, step);
        search.seed(seed);
    }

    /** See {@link Seniority#enforce}. The step and the judge's reasons are then those of the search's candidate. */
    private boolean takeOldestItems(Leniency leniency, Step step) {
        return seniority == null
                || seniority.enforce(flow -> effects.describe(flow, step)
                        && (judge == null || judge.objection(flow.colouring, leniency) == Circuit.NONE));
    }

    /** Describes a candidate that has no failure. Returns false if it is no step, and gives it a failure if it is too large. */
    private boolean describe(Step step) {
        Colouring candidate = search.colouring;
        if (candidate.failure != null || effects.describe(search.flow, step)) {
            return true;
        }
        if (effects.isTooLarge(search.flow, step)) {
            candidate.failure =
                    Failure.tooLarge(Circuit.NONE, new Step.Fault("", Effects.whyTooLarge(search.flow, step)));
        }
        return candidate.failure != null;
    }

    /**
     * Describes what happens in place of an allowed candidate that has a failure, or returns false if nothing does.
     *
     * @param seed none if the search began elsewhere
     */
    private boolean settle(int seed, Step step) {
        Failure failure = search.colouring.failure;
        if (failure != null && failure.verdict() == Failure.Verdict.TOO_LARGE) {
            failure = OversizeSteps.verdict(search.flow, effects, seed, failure.fault());
            search.colouring.failure = failure;
            if (failure.verdict() == Failure.Verdict.GOES && !hasNoSmallerStep) {
                oversizeChoice = search.colouring.mode[seed];
                return false;
            }
            if (!failure.suspects().isEmpty()) {
                OversizeSteps passedOver = Objects.requireNonNullElseGet(oversize, () -> new OversizeSteps(circuit));
                passedOver.add(search.flow, step, seen, failure.fault().error());
                oversize = passedOver;
            }
        }
        return failure == null || effects.settle(search.flow, failure, step);
    }

    private void addReasons(Judge verdict, boolean maySieve, Step step) {
        if (verdict.reasons.size() == 0) {
            return;
        }
        markUsed(step);
        for (int i = 0; i < verdict.reasons.size(); i++) {
            int end = verdict.reasons.get(i);
            boolean put = circuit.end(end).kind() == End.Kind.PUT;
            if (!changed.contains(end) || !circuit.isShownByUse(end)) {
                step.relyOn(end, put && maySieve ? sieves().of(end) : null);
            }
        }
    }

    private void markUsed(Step step) {
        for (int use = 0; use < step.uses(); use++) {
            changed.add(step.end(use));
        }
        for (int index = 0; index < step.partners(); index++) {
            changed.add(step.partner(index));
        }
    }

    private void recordService(Step step) {
        markUsed(step);
        Colouring candidate = search.colouring;
        served.clear();
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom != Circuit.NONE && hasHadTurn(atom, step)) {
                served.add(atom);
                served.add(candidate.mode[atom]);
            }
        }
        search.reset();
        if (!step.isProposal()) {
            accept();
        }
    }

    /** An item on which an expression fails reaches no output, and its partners stay where they are. */
    private boolean hasHadTurn(int atom, Step step) {
        boolean failed = search.colouring.failure != null;
        return switch (circuit.kind[atom]) {
            case SINK -> false;
            case ROUTER -> !failed;
            case SOURCE -> !failed || atom == step.end(0);
            default -> true;
        };
    }

    @Override
    public void accept() {
        for (int i = 0; i < served.size(); i += 2) {
            int atom = served.get(i);
            int mode = served.get(i + 1);
            switch (circuit.kind[atom]) {
                case SOURCE, SPOUT -> ages.served(atom);
                case RULES -> {
                    preferences.firstRule()[atom] = mode + 1;
                    if (circuit.rules(atom).rows[mode].originates) {
                        ages.served(atom);
                    }
                }
                case ROUTER -> {
                    if (outlets != null) {
                        outlets.served(mode, changed);
                    }
                }
                default -> {}
            }
        }
        served.clear();
    }

    /** The ends that the present call reads. */
    private static final class Seen implements Ends {
        Ends ends;

        Seen(Ends ends) {
            this.ends = ends;
        }

        @Override
        public boolean ready(int end) {
            return ends.ready(end);
        }

        @Override
        public @Nullable Rack rack(int end) {
            return ends.rack(end);
        }

        @Override
        public int awake(int end) {
            return ends.awake(end);
        }

        @Override
        public int cellRoom(int end) {
            return ends.cellRoom(end);
        }

        @Override
        public boolean keepsOut(int sink, int origin, @Nullable Value item) {
            return ends.keepsOut(sink, origin, item);
        }

        @Override
        public int groupRoom(int end, Value item) {
            return ends.groupRoom(end, item);
        }

        @Override
        public boolean drops(int end) {
            return ends.drops(end);
        }

        @Override
        public boolean unstable(int end) {
            return ends.unstable(end);
        }

        @Override
        public boolean certain(int end) {
            return ends.certain(end);
        }

        @Override
        public int overdueSink() {
            return ends.overdueSink();
        }

        @Override
        public long since(int end) {
            return ends.since(end);
        }

        @Override
        public long since(int end, int choice) {
            return ends.since(end, choice);
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            return ends.item(end, choice);
        }

        @Override
        public @Nullable Value cell(int end) {
            return ends.cell(end);
        }
    }
}
