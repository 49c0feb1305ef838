package dev.tidelock.engine.end;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Completion;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An end whose durable state is in this shard. Ports and buffers add their lanes. */
public abstract class OwnEnd extends LiveEnd {
    /** Each is looked at for every run that might form. */
    private static final int MOST_LANES_IN_TURN = 32;

    public final EndStore store;
    public long flowed;
    public long flowedBytes;

    /** Puts that were refused for their items, and the cause of the last. */
    public long refused;

    public @Nullable String lastRefusal;

    /** What is logged in place of the use that is about to fire, if its item lies in a chunk. */
    Effect.@Nullable TakeSealed reference;

    protected OwnEnd(EndStore store, Region region, int index) {
        super(store.end(), region, region.own, index);
        this.store = store;
    }

    @Override
    public Collection<? extends Lane> lanes() {
        return List.of();
    }

    @Override
    public @Nullable Lane lane(int id) {
        return null;
    }

    @Override
    public @Nullable Value settledContent() {
        return store.content();
    }

    @Override
    public @Nullable Chain knownOwner() {
        return owner;
    }

    @Override
    public boolean isOutOfService() {
        return !region.part.isRunning() || (definition.lossy() && first() == null && !isKnown());
    }

    @Override
    public boolean isCertain() {
        return isSettledEnough() && reserved == 0 && isKnown();
    }

    /** Whether the end is truly as it looks, and will stay so for a step that relies on it. */
    public boolean isKnown() {
        return true;
    }

    /** Whether it has a next item, which is not in the heap yet. It then looks empty, and is not. */
    public boolean awaitsDisk() {
        return false;
    }

    @Override
    public boolean awaitsItems() {
        return awaitsDisk();
    }

    /** Whether a search that finds no step may have missed one here, for a cause that passes by itself. */
    public boolean isUnsettled() {
        return false;
    }

    /** Whether that takes so long that no verdict is to be expected. */
    public boolean isOverdue() {
        return false;
    }

    @Override
    public boolean answersQuestions() {
        return true;
    }

    /** A step needs the end, and cannot have it. No further round may block it for now. */
    public void needRefused() {}

    /** Its coordinator will have tried again by then, unless the step is gone. */
    public void expectRetryWithin(long nanos) {}

    /** The steps that may have used it unseen are over. */
    public void noteUsesOver() {}

    /** That step has had its turn, or is gone. */
    public void needMet() {}

    /** Whether the chain's rounds may wait for those that {@linkplain #isBlockedBriefly block} the end. Such waits form no cycle. */
    public boolean outranksBlocker(Chain chain) {
        return false;
    }

    public boolean isJoinInput() {
        KeyedStore keyed = store.keyed();
        return kind() == End.Kind.PUSH && keyed != null && keyed.definition instanceof Primitive.Join;
    }

    /** Whether the end holds as many bytes as it may. */
    public boolean isOverLimit() {
        return false;
    }

    /** Whether it is over its limit, or a limit of storage on this shard keeps new items out. */
    public boolean holdsWritersBack() {
        return isOverLimit();
    }

    /** What its part's {@link dev.tidelock.engine.part.BacklogQuota} says may have changed. */
    public void limitsChanged() {}

    /** The operations that a use of a port completes, before it is {@linkplain #applied applied}. Null if it completes none. */
    public @Nullable Completion completion(Hold use, int stride) {
        return null;
    }

    /** For a use in steps that this part has decided. */
    void witness(Hold use, int stride) {
        Completion completion = region.part.witness.isListening() ? completion(use, stride) : null;
        if (completion != null) {
            region.part.witness.note(completion);
        }
    }

    /** Says whether its buffer or cell is on the way of a backlog that is at its limit. */
    public void enclose(boolean enclosed) {
        if (givesBacklog != enclosed && !kind().sink()) {
            givesBacklog = enclosed;
            changed();
        }
    }

    /** Whether a step that reserved room here can have it now. */
    public boolean hasRoomFor(RoundId round) {
        return first() != null && !broken && (owner == null || owner.equals(Chain.of(round)));
    }

    /** The hold with which a step gives this sink an item now: one behind a lossy drops it if it has no room. */
    public Hold sink(int step, long stepId, @Nullable Value value) {
        return Hold.optional(this, first() == null ? Hold.Role.REASON : Hold.Role.USE, first(), step, stepId, value);
    }

    public Effect.Use effect(Hold hold) {
        return hold.effect(store.index());
    }

    /** Makes a use happen that was never held. */
    public void fire(Hold use) {
        Lane lane = use.lane();
        if (lane != null) {
            lane.advancePast(use);
        }
        commit(use);
    }

    @Override
    public void commit(Hold use) {
        Lane lane = use.lane();
        checkState(lane == null || lane.position() == use.index(), "%s is used out of order", definition);
        Effect.Use effect = effect(use);
        if (lane instanceof RackLane rack) {
            rack.give();
        } else {
            region.part.write(reference == null ? effect : reference);
        }
        reference = null;
        witness(use, 1);
        applied(use, effect, false);
    }

    /**
     * Follows up a use that the store has applied.
     *
     * @param durable whether it is saved already, so that answers need not wait for this turn's record
     */
    public void applied(Hold use, Effect.Use effect, boolean durable) {
        if (effect.refusal() == null) {
            flowed++;
            flowedBytes += use.value() == null ? 0 : use.value().size();
        } else {
            refused++;
            lastRefusal = effect.refusal();
        }
        noteUse(use.lane());
    }

    /** Follows up a run that the store has applied, and whose items have so many bytes. */
    public void applied(Hold use, Effect.Run run, long itemBytes, boolean durable) {
        flowed += run.count();
        flowedBytes += itemBytes;
        noteUse(use.lane());
    }

    /**
     * For how many steps its lanes that are awake would take turns in their present order, and leave so many places. It may be too few, if each
     * would not get two.
     */
    public long stepsInTurn(long placesLeft) {
        int lanes = awakeLanes();
        long steps = lanes == 0 || lanes > MOST_LANES_IN_TURN ? 0 : free - placesLeft;
        for (int turn = 0; turn < lanes && steps > 0; turn++) {
            Lane lane = requireNonNull(choice(turn));
            long most = Math.min(lane.free(), Integer.MAX_VALUE) * lanes + turn;
            steps = lane.isHeld() || lane.free() < 2 ? 0 : Math.min(steps, most);
        }
        return steps;
    }

    /** Whether it can follow up several steps at once. */
    public boolean takesRuns() {
        return true;
    }

    /**
     * Steps that hold nothing yet may pass items that take so much of the heap through any free lane, before the end has to follow them
     * up. It is 0 or less if each step may change what the next can do.
     */
    public long runBytes() {
        return 0;
    }

    private void noteUse(@Nullable Lane lane) {
        history.usedTicket = region.context.ticket();
        contentUnreported = true;
        region.report(this);
        if (lane != null) {
            lane.refresh();
        }
    }
}
