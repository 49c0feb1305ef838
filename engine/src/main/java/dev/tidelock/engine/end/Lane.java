package dev.tidelock.engine.end;

import dev.tidelock.model.Stamped;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/**
 * A numbered queue at a source or sink: one client's operations, or a buffer's items or places.
 *
 * <pre>
 *   settled | held by rounds | free | not there yet
 *        position          cursor  limit
 * </pre>
 */
public abstract class Lane {
    public final LiveEnd end;
    public final int id;
    public long cursor = Long.MIN_VALUE;

    /** The index after the last that a step has used, unless its round came to nothing. */
    public long usedLimit = Long.MIN_VALUE;

    // Kept by the end: the list of its lanes that have something free, longest waiting first.
    public long since;

    /** It has had something free since this ticket. Unlike {@link #since}, that stays as it is when the lane is served. */
    long freeSince = Long.MAX_VALUE;

    @Nullable
    Lane previous;

    @Nullable
    Lane next;

    private long free;
    private boolean draining;

    /** The cursor when {@link #free} was counted. A verdict or a failed round moves it before the next count. */
    private long countedFrom;

    private long sinceBeforeHolds;
    private long positionBeforeHolds;

    /** The positions below this were there at {@code datedTicket}. */
    private long datedLimit = Long.MIN_VALUE;

    private long datedTicket;

    // Kept by the region's offers: the parent knows of the positions below this index.
    public long offered = Long.MIN_VALUE;
    public boolean unreported;
    public boolean ageUnreported;
    public boolean offeredClosing;
    public boolean offeredMore;

    /** Its {@link #since} when an offer last gave that as a logical time. */
    public long offeredSince = Long.MIN_VALUE;

    protected Lane(LiveEnd end, int id) {
        this.end = end;
        this.id = id;
    }

    public abstract long position();

    public abstract long limit();

    /** A source's item, from the position up to the limit. */
    public abstract Value item(long index);

    /** Replaces a free item of a port that stamps by the same with another time. */
    protected void replace(long index, Value dated) {
        throw new UnsupportedOperationException();
    }

    /** A free item as a step would give it now. A stamped one gets the present time, and keeps that until it is asked for here again. */
    public Value itemForStep(long index) {
        if (end.definition.stamps()) {
            replace(index, Stamped.dated(item(index), end.region.part.timeOfDay.peek()));
        }
        return item(index);
    }

    /** Whether it has items past the limit, which will come by themselves: from the disk, or in later offers. */
    public boolean hasMore() {
        return false;
    }

    /** The requests below this index have timed out. They are <i>closing</i>: they wait on until their holder dismisses them. */
    public long closingLimit() {
        return position();
    }

    public boolean isClosing() {
        return closingLimit() > position();
    }

    /** No step will serve the closing requests below that index, so they are to be refused. */
    public void dismiss(long limit) {}

    /**
     * Whether no further step is to begin with it. A client's requests are settled in order, so a closing one can be refused only once
     * the rounds that hold earlier ones are over. A stream of steps would keep that from ever being so.
     */
    public boolean isDraining() {
        return draining;
    }

    /** A lane that has been dropped must not be heard of again, since another may have its id. */
    public void setDraining(boolean now) {
        if (draining != now && equals(end.lane(id))) {
            draining = now;
            end.region.report(this);
            end.changed();
        }
    }

    /** Whether a round that has used it is committed, and its home is yet to be told. */
    public boolean awaitsAnnouncement() {
        return false;
    }

    /** Refuses the take at that index, if it is the first and no round holds it. */
    public void refuse(long index, String cause) {}

    /** For a mirror: the limit of the last verdict on it that still stands. For a pool's, the question that it answered. */
    public long dismissedLimit() {
        return Long.MIN_VALUE;
    }

    /** Whether its positions are places in a {@link Fold}, which name no request. Such a lane has a negative id. */
    public boolean isPooled() {
        return id < 0;
    }

    /** For a pool that is closing: the number by which a verdict names the takes that have timed out. Otherwise 0. */
    public long question() {
        return 0;
    }

    /** For such a pool: the limit that it will at least have without those takes. */
    public long firmLimit() {
        return 0;
    }

    public boolean isFree() {
        return free > 0;
    }

    public long free() {
        return free;
    }

    /** How many steps in a row would use this lane, which is its end's first. Lanes take turns, so that is 1 if another waits. */
    public long freeInARow() {
        return next == null ? free : 1;
    }

    public boolean isHeld() {
        return cursor > position();
    }

    /** Whether it has not been served since it last had nothing free. */
    public boolean isUnserved() {
        return since == freeSince;
    }

    public boolean hasBeenFreeSince(long ticket) {
        return freeSince <= ticket;
    }

    /** A time since which that position has been there. Like a change in a {@link History}, it is dated when asked for. */
    public long thereSince(long index, long nowTicket) {
        if (index >= datedLimit) {
            datedLimit = limit();
            datedTicket = nowTicket;
        }
        return datedTicket;
    }

    /** To be called after the position or the limit has moved. */
    public void refresh() {
        boolean wasFree = isFree();
        long before = cursor;
        long firstBefore = countedFrom;
        recount();
        if (wasFree != isFree() || (wasFree && before != cursor)) {
            end.stirred(this);
        }
        if (wasFree && isFree() && firstBefore != cursor) {
            end.moveOn(this);
        }
        if (wasFree != isFree()) {
            if (wasFree) {
                end.unlist(this);
            } else {
                end.list(this);
            }
            end.changed();
        } else if (end.reserved > 0) {
            end.changed();
        }
        end.region.report(this);
    }

    /** Its first free position has waited so long, partly before this leader knew of it. */
    public void backdate(long waitedNanos) {
        backdateTo(end.region.context.ticket() - waitedNanos);
    }

    public void backdateTo(long earlier) {
        if (isFree() && earlier < since) {
            dateTo(earlier);
        }
    }

    /** The logical time has jumped, so what was offered of this lane's place may have another stamp now. */
    public void noteTimeJump() {
        if (isFree() && offeredSince == since) {
            ageUnreported = true;
            end.region.report(this);
        }
    }

    /** Gives a free lane the place that it would have if it had waited since that ticket. */
    protected void dateTo(long ticket) {
        end.unlist(this);
        end.list(this, ticket);
        ageUnreported = true;
        end.region.report(this);
        end.changed();
    }

    protected void goToBack() {
        end.unlist(this);
        end.list(this);
    }

    /** Steps use the hold's positions, and the lane goes behind the others. */
    void advancePast(Hold use) {
        if (!isHeld()) {
            sinceBeforeHolds = since;
            positionBeforeHolds = position();
        }
        if (isFree()) {
            end.unlist(this);
        }
        cursor = use.lastIndex() + 1;
        usedLimit = cursor;
        end.history.advances += use.steps();
        recount();
        if (isFree()) {
            end.list(this);
        }
    }

    /** Frees what was held by rounds that came to nothing. Unless an earlier one served the lane, it gets its place back. */
    public void rewind() {
        boolean wasHeld = isHeld();
        cursor = position();
        usedLimit = Long.MIN_VALUE;
        refresh();
        if (wasHeld && isFree() && position() == positionBeforeHolds) {
            end.unlist(this);
            end.list(this, sinceBeforeHolds);
            ageUnreported = true;
        }
    }

    private void recount() {
        cursor = Math.max(cursor, position());
        countedFrom = cursor;
        long limit = limit();
        datedLimit = Math.min(datedLimit, limit);
        long nowFree = Math.max(0, limit - cursor);
        end.free += nowFree - free;
        free = nowFree;
        freeSince = isFree() ? freeSince : Long.MAX_VALUE;
    }
}
