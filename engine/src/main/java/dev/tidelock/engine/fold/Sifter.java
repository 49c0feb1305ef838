package dev.tidelock.engine.fold;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.end.Allowance;
import dev.tidelock.engine.end.Aside;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.FairSemaphore;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link SourceFold}'s expressions, once for each put, and fires the puts that they stop. It does so in its connector's slice of a
 * turn. As with a search, a put that takes longer is judged again {@link Aside}, and so are those after it until one is quick.
 * Results count as the memory of waiting requests. A fold may always have one.
 */
final class Sifter {
    /** Puts of one client before the others have their turn. */
    private static final int PUTS_AT_A_TIME = 64;

    private record Judged(Pipeline.Verdict verdict, long tookNanos) {}

    private final Fold fold;
    private final Region region;
    private final Allowance allowance;
    private final Chore run;
    private final FairSemaphore.Ticket place;
    private final Deque<PutLane> due = new ArrayDeque<>(0);

    /** Lanes whose next result has no room. */
    private final Set<PutLane> starved = new LinkedHashSet<>(0);

    private boolean starvesVerdict;
    private boolean awaitsRoom;
    private long resultBytes;
    private boolean slow;
    private boolean aside;

    Sifter(Fold fold) {
        this.fold = fold;
        this.region = fold.region;
        this.allowance = new Allowance(region.context);
        this.run = new Chore(region.part.firing, this::run);
        this.place = region.part.searchesAside.new Ticket(run::schedule);
    }

    boolean hasWork() {
        return aside || !due.isEmpty() || !starved.isEmpty();
    }

    void noteTimeout(PutLane lane) {
        if (starved.remove(lane)) {
            add(lane);
        }
    }

    void countResults(long moreBytes) {
        resultBytes += moreBytes;
        region.part.account.countRequests(moreBytes);
        if (moreBytes < 0 && (resultBytes == 0 || starvesVerdict) && !starved.isEmpty()) {
            wakeStarved();
        }
    }

    void add(PutLane lane) {
        if (!lane.queued && (starved.isEmpty() || !starved.contains(lane) || lane.isFirstStopped())) {
            lane.queued = true;
            due.add(lane);
            run.schedule();
        }
    }

    private void run() {
        if (region.part.isResting(run)) {
            return;
        }
        boolean hasTime = true;
        while (hasTime && !due.isEmpty() && !isWaiting()) {
            PutLane lane = due.remove();
            for (int puts = 0; hasTime && puts < PUTS_AT_A_TIME && advance(lane); puts++) {
                hasTime = !region.context.firing.isSliceOver();
            }
            lane.queued = false;
            lane.follow();
        }
        if (!isWaiting()) {
            place.leave();
            if (!due.isEmpty()) {
                run.schedule();
            }
        }
        region.part.saveStepCount();
    }

    private boolean isWaiting() {
        return aside || place.isWaiting();
    }

    /** Returns whether it has fired or judged a put. */
    private boolean advance(PutLane lane) {
        if (lane.isFirstStopped()) {
            lane.fireFirst();
            return true;
        }
        if (!lane.hasUnjudged() || lane.isAhead()) {
            return false;
        }
        Pipeline way = requireNonNull(lane.way);
        if (way.hasTransformer() && !hasRoomForResult(lane)) {
            starve(lane);
            return false;
        }
        if (allowance.renew(0).covers(0) && !slow) {
            try {
                lane.note(way.judge(lane.unjudged(), allowance));
                return true;
            } catch (Patience.RanOut _) {
                slow = true;
            }
        }
        if (place.enter()) {
            judgeAside(lane, way, lane.unjudged());
        }
        return false;
    }

    /** A put that has timed out needs its result for its verdict, and soon gives it back. */
    private boolean hasRoomForResult(PutLane lane) {
        return resultBytes == 0
                || region.part.account.hasRoomToWait(true)
                || (lane.client.isClosing()
                        && !region.part.account.of(Budget.Kind.REQUESTS).isOverdrawn());
    }

    private void starve(PutLane lane) {
        starved.add(lane);
        starvesVerdict |= lane.client.isClosing();
        if (!awaitsRoom) {
            awaitsRoom = true;
            region.part.account.of(Budget.Kind.REQUESTS).reserve(0, () -> {
                awaitsRoom = false;
                wakeStarved();
            });
        }
    }

    private void wakeStarved() {
        List<PutLane> woken = List.copyOf(starved);
        starved.clear();
        starvesVerdict = false;
        woken.forEach(this::add);
    }

    private void judgeAside(PutLane lane, Pipeline way, Value item) {
        region.context.count(Counter.SEARCHES_ASIDE);
        Host host = region.context.host;
        aside = true;
        new Aside<Judged>(
                        patience -> {
                            long startNanos = host.nanos();
                            return new Judged(way.judge(item, patience), host.nanos() - startNanos);
                        },
                        judged -> conclude(lane, item, judged))
                .start(region);
    }

    /** The put may have been withdrawn meanwhile. */
    private void conclude(PutLane lane, Value item, @Nullable Judged judged) {
        aside = false;
        place.leave();
        slow = judged != null && !allowance.covers(judged.tookNanos);
        if (judged != null && lane.hasUnjudged() && lane.unjudged().equals(item)) {
            lane.note(judged.verdict);
            lane.client.ageUnreported = true;
        }
        add(lane);
        run.schedule();
        fold.changed();
    }
}
