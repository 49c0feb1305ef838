package dev.tidelock.engine.end;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.Value;
import java.util.List;

/** One client's waiting takes, as a {@link Dispenser} settles them. It is the same object for as long as the client has its lane. */
public abstract class Taker {
    private final OwnEnd source;
    private final OwnEnd port;
    private final Lane lane;

    /** Its takes below this seq have seen the end of every round that was undecided when they came. */
    private long upToDateLimit;

    private boolean isCatchingUp;

    protected Taker(OwnEnd source, OwnEnd port, Lane lane) {
        this.source = source;
        this.port = port;
        this.lane = lane;
    }

    public abstract String client();

    /** Whether nobody will come back under its name, by the word of those who ask for its next take. */
    public abstract boolean isThrowaway();

    /** It may be given items up to this {@linkplain Runs#weight weight}, and one in any case. */
    public abstract long roomBytes();

    /** Has it served again, if it has takes waiting. */
    public abstract void wake();

    /** Refuses its next take. Returns false if there is no memory for that, and it will be served again later. */
    public abstract boolean refuse(String reason);

    /** It has been offered all that was there at that ticket, so a steady stream of items for others delays no refusal. */
    public abstract void noteOffered(long ticket);

    /** How many of its takes wait. */
    public final long wanted() {
        return lane.free();
    }

    /** The seq past the takes that wait now. */
    public final long wantedLimit() {
        return lane.position() + wanted();
    }

    /** How many of its takes below that seq wait. */
    public final long wantedBelow(long limit) {
        return limit <= lane.position() ? 0 : Math.min(limit - lane.position(), wanted());
    }

    /** How many of its waiting takes no undecided round can have come before. If none, it is woken when there are some. */
    public final long wantedUpToDate() {
        if (upToDateLimit <= lane.position() && !isCatchingUp) {
            long limit = wantedLimit();
            isCatchingUp = true;
            port.region.whenUpToDate(() -> {
                isCatchingUp = false;
                upToDateLimit = limit;
                wake();
            });
        }
        return wantedBelow(upToDateLimit);
    }

    /** Makes a step for each item. The record has their bytes, unless they were {@linkplain Journal#recall recalled}. */
    public final void give(List<Value> items) {
        Effect.Run run = newRun(items);
        settle(run, run);
    }

    /** The same for a queue's items from that index on, of which the record has only the numbers. They must still be there. */
    public final void giveQueued(EndStore queue, long firstIndex, List<Value> items) {
        Effect.Run run = newRun(items);
        settle(
                run,
                new Effect.TakeQueued(
                        port.store.index(), lane.id, run.firstStep(), queue.index(), firstIndex, items.size()));
    }

    private Effect.Run newRun(List<Value> items) {
        checkState(items.size() <= wanted(), "%s items for %s takes", items.size(), wanted());
        return new Effect.Run(
                port.region.context.journal.newStepIds(items.size(), false),
                items.size(),
                1,
                null,
                List.of(new Effect.Leg(port.store.index(), lane.id)),
                ImmutableLongArray.of(),
                items);
    }

    private void settle(Effect.Run run, Effect logged) {
        Region region = port.region;
        Hold use = Hold.use(port, lane, 0, run.firstStep(), run.items().getFirst(), null)
                .forRun(run.items());
        long itemBytes = use.valueBytes();
        lane.advancePast(use);
        region.part.write(logged);
        port.applied(use, run, itemBytes, false);
        source.flowed += run.count();
        source.flowedBytes += itemBytes;
        region.stepPlanned(true, true);
        if (region.part.tracers.isEmpty()) {
            port.witness(use, 1);
            region.countSteps(run.firstStep(), run.count());
            return;
        }
        for (int place = 0; place < run.count(); place++) {
            Hold take = use.single(place);
            port.witness(take, 1);
            region.stepHappened(List.of(Hold.of(source, Hold.Role.USE, place, take.stepId(), take.value()), take));
        }
    }
}
