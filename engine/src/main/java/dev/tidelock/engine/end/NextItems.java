package dev.tidelock.engine.end;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells whether any client's next item at a source passes a {@link Sieve}. Each item is judged once.
 */
public final class NextItems {
    public enum Verdict {
        NONE_PASSES,
        ONE_PASSES,
        PENDING
    }

    private final LiveEnd source;
    private final Sieve sieve;

    /** Whether the waiting items pass, by their fingerprints. */
    private final Map<Long, Boolean> passes = new HashMap<>(0);

    private boolean isJudging;

    public NextItems(LiveEnd source, Sieve sieve) {
        this.source = source;
        this.sieve = sieve;
    }

    /** Whether this turn suffices to show that none passes. */
    boolean isClear() {
        List<Value> costly = new ArrayList<>(0);
        return !findOneThatPasses(costly) && costly.isEmpty();
    }

    /** Items that cost too much for a turn are judged {@link Aside}. The verdict is then pending until {@code judged} is told. */
    public Verdict verdict(Runnable judged) {
        List<Value> costly = new ArrayList<>(0);
        if (findOneThatPasses(costly)) {
            return Verdict.ONE_PASSES;
        }
        if (costly.isEmpty()) {
            return Verdict.NONE_PASSES;
        }
        if (!isJudging) {
            judgeAside(costly, judged);
        }
        return Verdict.PENDING;
    }

    /** @param costly gets the items for which there is no time */
    private boolean findOneThatPasses(List<Value> costly) {
        Effort effort = Sifting.look(source.region);
        Set<Long> waiting = new HashSet<>();
        boolean found = false;
        for (Lane lane = source.first(); lane != null; lane = lane.next) {
            Value item = lane.item(lane.cursor);
            waiting.add(item.fingerprint());
            if (!found && isUnjudged(item) && (isJudging || !costly.isEmpty() || !tryJudge(item, effort))) {
                costly.add(item);
            }
            found |= passes.getOrDefault(item.fingerprint(), false);
        }
        passes.keySet().retainAll(waiting);
        return found;
    }

    public boolean isUnjudged(Value item) {
        return !passes.containsKey(item.fingerprint());
    }

    private boolean tryJudge(Value item, Effort effort) {
        try {
            passes.put(item.fingerprint(), sieve.passes(item, effort));
            return true;
        } catch (Patience.RanOut _) {
            return false;
        }
    }

    /** A call that is cut short shows nothing, so its items count as passing. */
    private void judgeAside(List<Value> items, Runnable judged) {
        isJudging = true;
        new Aside<List<Boolean>>(
                        patience -> {
                            Effort effort = new Effort();
                            effort.begin(patience);
                            return items.stream()
                                    .map(item -> sieve.passes(item, effort))
                                    .toList();
                        },
                        verdicts -> {
                            isJudging = false;
                            for (int index = 0; index < items.size(); index++) {
                                passes.put(items.get(index).fingerprint(), verdicts == null || verdicts.get(index));
                            }
                            judged.run();
                        })
                .start(source.region);
    }
}
