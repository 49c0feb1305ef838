package dev.tidelock.engine;

import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An end as a leader sees it, be it the leader's own or a mirror of one that was offered.
 *
 * <p>Rounds hold an end for one {@link Chain} at a time, each behind the one before. When one of them fails, those
 * behind it must fail too, so the end is broken, and admits nobody, until the last has let go.
 */
abstract class LiveEnd {
    final End definition;
    final Region region;
    final Piece piece;

    /** Its number in its fragment. */
    final int index;

    /** Its number in the region's automaton, or -1 if that has not been built over it. */
    int viewIndex = -1;

    /** When this leader last put it in a step. A lossy sink that always accepts has waited since then. */
    long servedTicket;

    /** Free positions in all lanes, and how many of them the decider's open rounds count on. */
    long free;

    int reserved;

    int uses;
    int reasons;

    /** Rounds that have relied on the end with hardly a break. Only a buffer starts it afresh. */
    int reasonRounds;

    boolean broken;

    /** For a buffer's reading end: its items may come back to it within this shard. */
    boolean onRing;

    @Nullable
    Chain owner;

    /** The number of the last round to hold the end. */
    long lastRound;

    // Kept by the region's offers.
    final List<Lane> unreportedLanes = new ArrayList<>(0);
    boolean unreported;
    boolean busy;
    boolean offeredBlocked;
    boolean releaseIsAwaited;
    boolean contentUnreported;

    @Nullable
    Chain reportedOwner;

    private final List<Lane> brokenLanes = new ArrayList<>(0);
    private @Nullable Lane first;
    private @Nullable Lane last;
    private @Nullable Value heldContent;

    LiveEnd(End definition, Region region, Piece piece, int index) {
        this.definition = definition;
        this.region = region;
        this.piece = piece;
        this.index = index;
    }

    abstract Collection<? extends Lane> lanes();

    /** A cell's content, whatever rounds in flight will make of it. */
    abstract @Nullable Value settledContent();

    /** Whether no step may use the end, for a cause other than its lanes and its owner. */
    abstract boolean isBlocked();

    /** Whether the end's state may serve as a reason for whichever chain is admitted. */
    abstract boolean isCertain();

    /** The chain that holds the end, as far as is known here. */
    abstract @Nullable Chain knownOwner();

    End.Kind kind() {
        return definition.kind();
    }

    /** The lane with something free that has waited longest. */
    @Nullable
    Lane first() {
        return first;
    }

    @Nullable
    Lane choice(int choice) {
        Lane lane = first;
        for (int skipped = 0; skipped < choice && lane != null; skipped++) {
            lane = lane.next;
        }
        return lane;
    }

    @Nullable
    Value content() {
        return uses > 0 ? heldContent : settledContent();
    }

    boolean isHeld() {
        return uses + reasons > 0;
    }

    boolean admits(Chain chain) {
        Chain holder = knownOwner();
        return (holder == null || holder.equals(chain)) && !isBlocked();
    }

    /** Whether rounds count on all the places that are free. */
    boolean isOverbooked() {
        return free <= reserved && expectedRoom() > 0;
    }

    /** Places that are likely to be free by the time that a round begun now is decided. */
    long expectedRoom() {
        return 0;
    }

    boolean isReadyFor(Chain chain) {
        return (free + expectedRoom() > reserved || definition.lossy() || kind() == End.Kind.CELL) && admits(chain);
    }

    /** Sums up all that the automaton can read here, so that a fragment can check a reason that was read in a mirror. */
    long digest() {
        if (kind() == End.Kind.CELL) {
            return fingerprint(content());
        }
        long digest = 0;
        for (Lane lane = first; lane != null; lane = lane.next) {
            digest = kind().source() ? digest + lane.item(lane.cursor).fingerprint() : 1;
        }
        return digest;
    }

    static long fingerprint(@Nullable Value value) {
        return value == null ? 0 : value.fingerprint();
    }

    void acquire(Hold hold, Chain chain, long round) {
        owner = chain;
        switch (hold.role()) {
            case USE -> {
                uses++;
                lastRound = round;
                heldContent = kind() == End.Kind.CELL ? hold.value() : null;
                Lane lane = hold.lane();
                if (lane != null) {
                    lane.advancePast(hold.index());
                }
            }
            case REASON -> {
                reasonRounds += reasons++ == 0 || lastRound != round ? 1 : 0;
                lastRound = round;
            }
            case ROOM -> reserved++;
        }
        holdsChanged();
    }

    /** Lets go of a hold. If its step happened, that has been applied already. */
    void release(Hold hold, boolean happened) {
        switch (hold.role()) {
            case USE -> uses--;
            case REASON -> reasons--;
            case ROOM -> reserved--;
        }
        if (!happened && hold.role() != Hold.Role.ROOM) {
            broken = true;
            if (hold.lane() != null) {
                brokenLanes.add(hold.lane());
            }
        }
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

    void holdsChanged() {
        region.offers.report(this);
    }

    /** Tells the automaton and the parent that the end may be able to do something new. */
    void changed() {
        region.wake(this);
        region.offers.report(this);
    }

    void list(Lane lane) {
        list(lane, region.context.ticket());
    }

    void list(Lane lane, long since) {
        lane.since = since;
        lane.next = null;
        lane.previous = last;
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
    }

    void unlist(Lane lane) {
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
