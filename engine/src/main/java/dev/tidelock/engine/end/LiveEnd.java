package dev.tidelock.engine.end;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.Connector;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.End;
import dev.tidelock.model.Stamped;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An end as a leader sees it, be it the leader's own or a mirror of one that was offered.
 *
 * <p>Rounds hold an end for one {@link Chain} at a time, each behind the one before. When one of them fails, those
 * behind it must fail too, so the end is broken, and admits nobody, until the last has let go.
 */
public abstract class LiveEnd {
    /** What {@link #mostStepsOnCredit} is at least. */
    protected static final int STEPS_ON_CREDIT = 64;

    public final End definition;
    public final Region region;
    public final Piece piece;
    public final boolean opensLetters;

    /** Its number in its fragment. */
    public final int index;

    /** Its number in offers, loans and shares. That differs only in a fragment with folds. */
    public int offeredIndex;

    /** The fold that is offered in its place, if any. */
    public @Nullable Fold fold;

    /** Its number in the region's automaton, or -1 if that has not been built over it. */
    public int viewIndex = -1;

    /** The fragment that its home names as the holder. */
    public int holder;

    /** Counts the home's changes of holder. */
    public int loan;

    public Custody custody = Custody.HERE;

    /** In a mesh, the oldest bids that count for it, oldest first. */
    public List<Messages.Claim> claims = List.of();

    /** When this leader heard of the oldest of those that is another fragment's. */
    public long rivalHeardNanos;

    /** When this leader last put it in a step. A lossy sink that always accepts has waited since then. */
    public long servedTicket;

    /** Free positions in all lanes, and how many of them the coordinator's open rounds count on. */
    public long free;

    public int reserved;

    /** The lanes that have something free. */
    public int freeLanes;

    /** Undecided rounds that will take room here, though they have given up their reservations. */
    public int unreserved;

    /** How long the votes usually take for the last round that reserved room here. */
    public long voteNanos;

    public final History history = new History();
    public final Usage usage;

    public int uses;
    public int reasons;

    /** How many holds that were reasons have let go. */
    public int pastReasons;

    public boolean broken;
    /** Operators' orders to set its item aside, which wait for the rounds that hold it. No further round may begin. */
    public int removals;

    /** Whether a request has come or gone while it was a reason, since it last was one for a step that happened. */
    public boolean unstable;

    /** For a buffer's reading end: its items may come back to it within this shard. */
    public boolean onRing;

    /** For a sink, while its connector is at a limit of storage: it takes only items of an end that {@link #givesBacklog}. */
    public boolean takesOnlyBacklog;

    /** For a source or cell, while its connector is at such a limit: it is closed to new items, so its own may move on. */
    public boolean givesBacklog;

    public @Nullable Chain owner;

    /** The number of the last round to hold the end. */
    public long lastRound;

    /** Null until an item of its region has been stuck, and at all but sources. */
    public Waiter.@Nullable Listener listener;

    // Kept by the region's offers.
    public final List<Lane> unreportedLanes = new ArrayList<>(0);
    public boolean unreported;
    public boolean busy;
    public boolean offeredBlocked;
    public boolean offeredWanted;
    public Map<Integer, Long> offeredAnswers = Map.of();
    public boolean offeredBacklog;
    public List<Messages.Claim> offeredClaims = List.of();
    public boolean offeredOwnerIsLost;
    public boolean releaseIsAwaited;
    public boolean contentUnreported;
    public boolean loanUnreported;

    public @Nullable Chain reportedOwner;

    private final List<Lane> brokenLanes = new ArrayList<>(0);
    private @Nullable Lane first;
    private @Nullable Lane last;
    private @Nullable Value heldContent;
    private @Nullable Sifting sifting;

    /** Null unless a lane has slept since the port was last empty. */
    private @Nullable LaneOrder order;

    // A search asks for the choices in order, so it goes on from the last.
    private @Nullable Lane chosen;
    private int chosenPlace;

    protected LiveEnd(End definition, Region region, Piece piece, int index) {
        this.definition = definition;
        this.region = region;
        this.piece = piece;
        this.opensLetters =
                definition.kind() == End.Kind.TAKE && definition.name().equals(Connector.DEAD_LETTER);
        this.index = index;
        this.offeredIndex = index;
        this.holder = piece.shard();
        this.usage = new Usage(region.context.ticket());
    }

    public abstract Collection<? extends Lane> lanes();

    public abstract @Nullable Lane lane(int id);

    /** A cell's content, whatever rounds in flight will make of it. */
    public abstract @Nullable Value settledContent();

    /** Whether no step may use the end, for a cause other than its lanes and its owner. */
    public boolean isBlocked() {
        return broken || removals > 0 || isOutOfService();
    }

    /** Whether it would be blocked even if the rounds that hold it had let go. */
    public abstract boolean isOutOfService();

    /** Whether it is blocked only until rounds that rely on its buffer's other end are over, and their coordinator is in reach. */
    public boolean isBlockedBriefly() {
        return false;
    }

    /** Whether it is uncertain only until rounds that use its buffer's other end are over, and their coordinator is in reach. */
    public boolean isSettling() {
        return false;
    }

    /** Whether the end's state may serve as a reason for whichever chain is admitted. */
    public abstract boolean isCertain();

    /** The chain that holds the end, as far as is known here. */
    public abstract @Nullable Chain knownOwner();

    /** Whether rounds hold it whose coordinator is out of reach. */
    public boolean ownerIsLost() {
        Chain known = knownOwner();
        return known != null && !region.reaches(known.shard());
    }

    /** Applies a use that this shard has decided. Its lane has advanced past it. */
    public abstract void commit(Hold use);

    public End.Kind kind() {
        return definition.kind();
    }

    /** The lane with something free that has waited longest. */
    public @Nullable Lane first() {
        return first;
    }

    /** Whether a lossy sink would keep an item that it got now. */
    public boolean isWanted() {
        return first != null;
    }

    /** Null unless it is the output of a bag or pool. */
    public @Nullable RackLane rackLane() {
        return null;
    }

    /** How many of its free lanes do not {@linkplain dev.tidelock.automaton.match.Stuck sleep}. */
    public int awakeLanes() {
        return order == null ? freeLanes : order.awake();
    }

    void setAsleep(Lane lane, boolean asleep) {
        order = order == null ? new LaneOrder(first) : order;
        order.put(lane, asleep);
    }

    public void forgetSleepers() {
        order = null;
        listener = null;
    }

    /** Its free lanes, longest waiting first, but those that sleep last. */
    public @Nullable Lane choice(int choice) {
        if (order != null) {
            return order.get(choice);
        }
        if (choice == 0) {
            return first;
        }
        if (chosen == null || choice < chosenPlace) {
            chosen = first;
            chosenPlace = 0;
        }
        for (; chosenPlace < choice && chosen != null; chosenPlace++) {
            chosen = chosen.next;
        }
        return chosen;
    }

    /** Whether it is one of so many lanes that have waited longest. */
    public boolean isAmongFirst(int count, Lane lane) {
        return IntStream.range(0, count).anyMatch(choice -> lane.equals(choice(choice)));
    }

    public @Nullable Value content() {
        return uses > 0 ? heldContent : settledContent();
    }

    /** What that step gives to the dead letters for this buffer's first free item, or this cell's. */
    public Value letter(Value item, String expression, String error, long stepId) {
        var cause = new DeadLetter.Cause(
                definition.name(),
                expression,
                error,
                region.context.epochMillis(),
                stepId,
                region.part.deployment(),
                first == null ? null : first.cursor);
        return new DeadLetter(item, cause).seal();
    }

    /** Why a sink turns down a put that would bring it this item, or null. Only its own shard knows. */
    public @Nullable String refusal(Value item) {
        return null;
    }

    /** See {@link Ends#groupRoom}. Any thread may ask, and then gets only a guess. */
    public int groupRoom(Value item) {
        return Ends.AMPLE;
    }

    /** Gives the {@link #groupRoom} of that item at any later time, and keeps only its key. Any thread may make one. */
    public IntSupplier groupGauge(Value item) {
        return () -> Ends.AMPLE;
    }

    /** The most that {@link #groupRoom} may be as soon as the steps under way are over. */
    public int comingGroupRoom(Value item) {
        return Ends.AMPLE;
    }

    /** Whether an item that is not known, or this one, may be a partner at a join. It gets in even if the end {@link #takesOnlyBacklog}. */
    public boolean awaits(@Nullable Value item) {
        return false;
    }

    /** As {@link #awaits}, once the steps under way are over. */
    public boolean mayAwait(@Nullable Value item) {
        return false;
    }

    /** The size of the largest value for which a cell has memory. */
    public int cellRoom() {
        return Integer.MAX_VALUE;
    }

    public boolean isHeld() {
        return uses + reasons > 0;
    }

    /**
     * Whether the rounds that use the end allow it to be a reason. A step may rely on the puts that they leave, and then
     * follows them. Otherwise a steady stream of puts would keep the port uncertain for ever.
     */
    protected boolean isSettledEnough() {
        return uses == 0 || kind() == End.Kind.PUT;
    }

    public boolean admits(Chain chain) {
        Chain holder = knownOwner();
        return (holder == null || holder.equals(chain)) && !isBlocked();
    }

    /** Whether rounds count on all the places that are free. */
    public boolean isOverbooked() {
        return free <= reserved && expectedRoom() > 0;
    }

    /** A round that waits for places here must be short, or they could never all be free at once. */
    public int mostStepsOnCredit() {
        return STEPS_ON_CREDIT;
    }

    /** How many more steps can reserve room here on the same terms: on places that are free, or else on credit. */
    public long roomInARow() {
        return free - reserved + (free > reserved ? 0 : expectedRoom());
    }

    /** Places that are likely to be free by the time that a round begun now is decided. */
    protected long expectedRoom() {
        return 0;
    }

    /** Whether it has an item or room for one more step, or needs none. */
    public boolean hasSupply() {
        return free + expectedRoom() > reserved || isAlwaysSupplied();
    }

    /** Whether it may look empty though it is not, since a lane {@linkplain Lane#hasMore has more}. */
    public abstract boolean awaitsItems();

    /**
     * Whether it is uncertain or closed only until word comes that is due within seconds: a client's return or missing request, or another share of
     * {@code max-bytes}. No request is refused for that.
     */
    public boolean awaitsWord() {
        return false;
    }

    /** Whether an item or a place may have been there at that ticket, though no step can use it yet. No request is refused for its lack. */
    public boolean mayHaveUnseen(long ticket) {
        return awaitsItems() && !hasSupply();
    }

    /** While this is set, no step of another region changes what the end has. */
    public void holdStill(boolean still) {}

    /** Whether another shard may have decided, by that ticket, a step that changes what it has. */
    public boolean mayHaveBeenChangedBy(long ticket) {
        return false;
    }

    /** Whether it lacks an item or a place, but may have got one by a step that another shard has already answered. */
    public boolean isLackInDoubt() {
        return false;
    }

    /** Null unless it is the writing half of a split buffer, and is certain only on the other half's word. */
    public @Nullable FarHalf farHalf() {
        return null;
    }

    /** Whether its home can be asked if it {@link #mayHaveUnseen}. */
    public boolean answersQuestions() {
        return false;
    }

    public boolean isAlwaysSupplied() {
        return definition.lossy() || kind() == End.Kind.CELL;
    }

    /** Sums up all that the automaton can read here, so that a fragment can check a reason that was read in a mirror. */
    public long digest() {
        if (kind() == End.Kind.CELL) {
            return fingerprint(content());
        }
        if (definition.lossy()) {
            // Its mirror has no lanes.
            return isWanted() ? 1 : 0;
        }
        long digest = 0;
        for (Lane lane = first; lane != null; lane = lane.next) {
            digest = kind().source() ? digest + identify(lane.item(lane.cursor)) : 1;
        }
        return digest;
    }

    /** A put port follows one sieve at a time. */
    public Sifting sifting(Sieve sieve) {
        if (sifting == null || !sifting.sieve.equals(sieve)) {
            sifting = new Sifting(this, sieve);
        }
        return sifting;
    }

    /** Tells a source's items apart, alike in its home and in its mirrors, which date stamped ones by themselves. */
    public long identify(@Nullable Value item) {
        return item != null && definition.stamps() ? Stamped.undatedFingerprint(item) : fingerprint(item);
    }

    /** Of the value that was put at this port, for which it gives that item. */
    long fingerprintOfPut(@Nullable Value item) {
        return fingerprint(item != null && definition.stamps() ? Stamped.put(item) : item);
    }

    public static long fingerprint(@Nullable Value value) {
        return value == null ? 0 : value.fingerprint();
    }

    public void acquire(Hold hold, Chain chain, long round) {
        owner = chain;
        switch (hold.role()) {
            case USE -> {
                uses += hold.steps();
                lastRound = round;
                heldContent = kind() == End.Kind.CELL ? hold.value() : null;
                Lane lane = hold.lane();
                if (lane != null) {
                    lane.advancePast(hold);
                }
            }
            case REASON -> {
                reasons++;
                lastRound = round;
            }
            case ROOM -> reserved += hold.steps();
        }
        holdsChanged();
    }

    /** Lets go of a hold. If its step happened, that has been applied already. */
    public void release(Hold hold, boolean happened) {
        switch (hold.role()) {
            case USE -> uses -= hold.steps();
            case REASON -> {
                reasons--;
                pastReasons++;
                unstable &= !happened;
            }
            case ROOM -> reserved -= hold.steps();
        }
        checkState(uses >= 0 && reasons >= 0, "a hold on %s is released twice", definition);
        if (sifting != null && reasons == 0) {
            sifting.forgetArrivals();
        }
        if (!happened && hold.role() != Hold.Role.ROOM) {
            broken = true;
            if (hold.lane() != null) {
                brokenLanes.add(hold.lane());
            }
        }
        noteRelease();
    }

    protected void noteRelease() {
        if (!isHeld()) {
            owner = reserved == 0 ? null : owner;
            if (broken) {
                broken = false;
                lastRound = 0;
                contentUnreported = true;
                brokenLanes.forEach(Lane::rewind);
                brokenLanes.clear();
            }
        }
        holdsChanged();
        changed();
    }

    public void holdsChanged() {
        region.report(this);
    }

    /** Tells the automaton and the parent that the end may be able to do something new. */
    public void changed() {
        region.noteChange();
        region.wake(this);
        region.report(this);
    }

    /** The lane's first free position has come or gone other than by a step. */
    void stirred(Lane lane) {
        history.stirs++;
        unstable |= reasons > 0;
        if (sifting != null && reasons > 0 && lane.isFree()) {
            sifting.arrived(lane.item(lane.cursor));
        }
    }

    /** The lane, which was free and still is, has another first item. */
    public void moveOn(Lane lane) {
        noteLeaving(lane);
        noteArrival(lane);
    }

    private void noteArrival(Lane lane) {
        if (order != null) {
            order.put(lane, false);
        }
        if (listener != null && !definition.isRack()) {
            listener.arrived(new Waiter(lane, null));
        }
    }

    private void noteLeaving(Lane lane) {
        if (order != null) {
            order.remove(lane);
        }
        if (listener != null && !definition.isRack()) {
            listener.left(new Waiter(lane, null));
        }
    }

    void list(Lane lane) {
        list(lane, region.context.ticket());
    }

    void list(Lane lane, long since) {
        chosen = null;
        freeLanes++;
        lane.since = since;
        lane.freeSince = Math.min(lane.freeSince, since);

        boolean oldest = first != null && first.since > since;
        lane.next = oldest ? first : null;
        lane.previous = oldest ? null : last;
        while (lane.previous != null && lane.previous.since > since) {
            lane.next = lane.previous;
            lane.previous = lane.previous.previous;
        }
        if (lane.previous == null) {
            first = lane;
        } else {
            lane.previous.next = lane;
        }
        if (lane.next == null) {
            last = lane;
        } else {
            lane.next.previous = lane;
        }
        noteArrival(lane);
    }

    void unlist(Lane lane) {
        noteLeaving(lane);
        order = order == null || order.isEmpty() ? null : order;
        freeLanes--;
        chosen = null;
        if (lane.previous == null) {
            first = lane.next;
        } else {
            lane.previous.next = lane.next;
        }
        if (lane.next == null) {
            last = lane.previous;
        } else {
            lane.next.previous = lane.previous;
        }
    }
}
