package dev.tidelock.engine.keyed;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.Taker;
import dev.tidelock.model.End;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds out which clients a step gave a job to, and keeps them from its next attempt if its lease ends. Nothing of it is saved. */
final class Holders {

    /** The takers of each job that steps have taken and that is not leased yet, oldest first. */
    private final Deque<List<Taker>> taken = new ArrayDeque<>();

    private final Set<Taker> suspects = new LinkedHashSet<>();
    private List<Taker> latest = new ArrayList<>(1);
    private long latestStepId;

    Holders(Region work) {
        outputs(work.own.ends)
                .forEach(port ->
                        port.watchTakes((taker, stepId) -> takersIn(stepId).add(taker)));
    }

    void noteTaken(long stepId) {
        taken.add(takersIn(stepId));
    }

    /** Of the oldest among so many jobs that have been taken. None if that was under another leader, or by a buffer or another shard. */
    List<Taker> next(long jobs) {
        return jobs > taken.size() ? List.of() : List.copyOf(taken.remove());
    }

    void noteExpiry(List<Taker> takers) {
        suspects.addAll(takers);
    }

    /** To be called before the expired jobs are offered again. */
    void askSuspectsAgain() {
        if (!suspects.isEmpty()) {
            suspects.forEach(Taker::askAgain);
            suspects.clear();
        }
    }

    private static Stream<Taker.Port> outputs(List<? extends LiveEnd> ends) {
        return ends.stream().filter(end -> end.kind() == End.Kind.TAKE).map(Taker.Port.class::cast);
    }

    /** A step's ends are applied one after the other, in any order. */
    private List<Taker> takersIn(long stepId) {
        if (stepId != latestStepId) {
            latestStepId = stepId;
            latest = new ArrayList<>(1);
        }
        return latest;
    }
}
