package dev.tidelock.engine.keyed;

import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.Taker;
import dev.tidelock.engine.turn.Journal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds out which clients a step gave a job to, and keeps them from its next attempt if its lease ends. Nothing of it is saved. */
final class Holders {
    /** From this level of formats on, other shards hear of leases that end. */
    private static final int FAR_LEVEL = 2;

    private final Region work;
    private final List<Long> farSteps = new ArrayList<>(0);

    /** The takers of each job that steps have taken and that is not leased yet, oldest first. */
    private final Deque<List<Taker>> taken = new ArrayDeque<>();

    private final Set<Taker> suspects = new LinkedHashSet<>();
    private List<Taker> latest = new ArrayList<>(1);
    private long latestStepId;

    Holders(Region work) {
        this.work = work;
        Taker.ports(work)
                .forEach(port ->
                        port.watchTakes((taker, stepId) -> takersIn(stepId).add(taker)));
    }

    void noteTaken(long stepId) {
        taken.add(takersIn(stepId));
        if (Journal.isNegotiated(stepId) && work.context.host.level() >= FAR_LEVEL) {
            latest.add(() -> farSteps.add(stepId));
        }
    }

    /** Of the oldest among so many jobs that have been taken. None if that was under another leader, or by a buffer. */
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
        if (!farSteps.isEmpty()) {
            work.askFarTakersAgain(farSteps);
            farSteps.clear();
        }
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
