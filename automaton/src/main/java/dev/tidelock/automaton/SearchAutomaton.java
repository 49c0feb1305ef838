package dev.tidelock.automaton;

import dev.tidelock.model.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds each step afresh: takes the longest-waiting seed, completes a candidate from it, and has that judged. */
final class SearchAutomaton implements Automaton {
    private final Circuit circuit;
    private final Ends ends;
    private final Ages ages;
    private final @Nullable Outlets outlets;
    private final Decision.Preferences preferences;
    private final Seeds seeds;
    private final Search search;
    private final @Nullable Judge judge;
    private final Effects effects;
    /** Ends, then the routers that they affect, and the origins of the last step. */
    private final IntSet changed;
    /** Seeds whose candidates lost to a rival. A rival can vanish unannounced, so every call tries them again. */
    private final IntSet overruled;

    SearchAutomaton(List<Fragment> fragments, Ends ends) {
        this.ends = ends;
        circuit = new Circuit(fragments);
        View view = new View.Actual(circuit, ends);
        ages = new Ages(circuit, ends);
        boolean lossy = circuit.has(Kind.LOSSY);
        outlets = lossy || circuit.has(Kind.ROUTER) ? new Outlets(circuit, view, ages) : null;
        preferences = new Decision.Preferences(ages, outlets, new int[circuit.atoms]);
        seeds = new Seeds(circuit, view, ages, outlets);
        search = new Search(circuit, view, preferences, true);
        judge = lossy || circuit.has(Kind.PRIORITY_MERGER) ? new Judge(circuit, ends, preferences) : null;
        effects = new Effects(circuit);
        changed = new IntSet(circuit.atoms);
        overruled = new IntSet(circuit.atoms);
        for (int atom = 0; atom < circuit.atoms; atom++) {
            if (circuit.originates(atom)) {
                changed.add(atom);
            }
        }
    }

    @Override
    public void wake(int end) {
        changed.add(end);
    }

    @Override
    public boolean next(Step step) {
        takeInChanges();
        for (int seed = seeds.poll(); seed != Circuit.NONE; seed = seeds.poll()) {
            if (searchFrom(seed, step)) {
                changed.add(seed);
                return fired(step);
            }
        }
        if (overruled.size() > 0 && judge != null && breakStalemate(judge, step)) {
            return fired(step);
        }
        step.clear();
        return false;
    }

    @Override
    public List<Obstacle> explain(int end) {
        return new Explainer(circuit, ends).explain(end);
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
        for (int i = 0; i < overruled.size(); i++) {
            seeds.add(overruled.get(i));
        }
        overruled.clear();
    }

    private boolean searchFrom(int seed, Step step) {
        Colouring candidate = search.colouring;
        search.reset();
        search.seed(seed);
        while (search.solve()) {
            if ((search.mayHaveStrays() && Strays.in(circuit, candidate)) || !describe(step)) {
                search.reject();
                continue;
            }
            if (judge == null || candidate.failure != null) {
                return true;
            }
            int objection = judge.objection(candidate, Judge.Leniency.NONE);
            if (objection == Circuit.NONE) {
                addReasons(judge, step);
                return true;
            }
            overruled.add(seed);
            search.reject(candidate.atomCause[objection]);
        }
        if (!overruled.contains(seed)) {
            seeds.park(seed, candidate.reads);
        }
        return false;
    }

    private boolean describe(Step step) {
        Colouring.Failure failure = search.colouring.failure;
        return failure == null ? effects.describe(search.flow, step) : effects.setAside(search.flow, failure, step);
    }

    private void addReasons(Judge verdict, Step step) {
        if (verdict.reasons.size() == 0) {
            return;
        }
        markUsed(step);
        for (int i = 0; i < verdict.reasons.size(); i++) {
            if (!changed.contains(verdict.reasons.get(i))) {
                step.relyOn(verdict.reasons.get(i));
            }
        }
    }

    /**
     * Every candidate tried was ruled out, which takes opposed priorities or an uncertain end. Priorities are waived
     * only if they rule out every candidate, and so never while anything is uncertain.
     */
    private boolean breakStalemate(Judge verdict, Step step) {
        return verdict.allKnown()
                && (retryOverruled(verdict, Judge.Leniency.REASONS, step)
                        || retryOverruled(verdict, Judge.Leniency.WAIVER, step));
    }

    /** Tries every connected candidate of the overruled seeds. */
    private boolean retryOverruled(Judge verdict, Judge.Leniency leniency, Step step) {
        for (int i = 0; i < overruled.size(); i++) {
            search.reset();
            search.seed(overruled.get(i));
            while (search.solve()) {
                if (search.colouring.failure == null
                        && !Strays.in(circuit, search.colouring)
                        && describe(step)
                        && verdict.objection(search.colouring, leniency) == Circuit.NONE) {
                    addReasons(verdict, step);
                    return true;
                }
                search.reject();
            }
        }
        return false;
    }

    private void markUsed(Step step) {
        for (int use = 0; use < step.uses(); use++) {
            changed.add(step.end(use));
        }
    }

    /** Sends to the back of their queues those that the step has served. */
    private boolean fired(Step step) {
        markUsed(step);
        Colouring candidate = search.colouring;
        for (int change = 0; change < candidate.changes(); change++) {
            int atom = candidate.drawnIn(change);
            if (atom == Circuit.NONE) {
                continue;
            }
            switch (circuit.kind[atom]) {
                case SOURCE, SPOUT -> ages.served(atom, candidate.mode[atom]);
                case RULES -> {
                    preferences.firstRule()[atom] = candidate.mode[atom] + 1;
                    if (circuit.rules(atom).rows[candidate.mode[atom]].originates) {
                        ages.served(atom, 0);
                    }
                }
                case ROUTER -> {
                    if (outlets != null) {
                        outlets.served(candidate.mode[atom]);
                    }
                }
                default -> {}
            }
        }
        search.reset();
        return true;
    }
}
