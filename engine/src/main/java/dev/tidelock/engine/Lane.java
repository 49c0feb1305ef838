package dev.tidelock.engine;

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
abstract class Lane {
    final LiveEnd end;
    final int id;
    long cursor = Long.MIN_VALUE;

    // Kept by the end: the list of its lanes that have something free, longest waiting first.
    long since;

    @Nullable
    Lane previous;

    @Nullable
    Lane next;

    private long free;
    private long sinceBeforeHolds;

    // Kept by the region's offers: the parent knows of the positions below this index.
    long offered = Long.MIN_VALUE;
    boolean unreported;
    boolean ageUnreported;

    Lane(LiveEnd end, int id) {
        this.end = end;
        this.id = id;
    }

    abstract long position();

    abstract long limit();

    /** A source's item, from the position up to the limit. */
    abstract Value item(long index);

    boolean isFree() {
        return free > 0;
    }

    boolean isHeld() {
        return cursor > position();
    }

    /** To be called after the position or the limit has moved. */
    void refresh() {
        boolean wasFree = isFree();
        recount();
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
        end.region.offers.report(this);
    }

    /** Its first free position has waited so long, partly before this leader knew of it. */
    void backdate(long waitedNanos) {
        long earlier = end.region.context.ticket() - waitedNanos;
        if (isFree() && earlier < since) {
            end.unlist(this);
            end.list(this, earlier);
            ageUnreported = true;
            end.region.offers.report(this);
            end.changed();
        }
    }

    /** A step uses {@code index}, and the lane goes behind the others. */
    void advancePast(long index) {
        sinceBeforeHolds = isHeld() ? sinceBeforeHolds : since;
        if (isFree()) {
            end.unlist(this);
        }
        cursor = index + 1;
        recount();
        if (isFree()) {
            end.list(this);
        }
    }

    /** Frees what was held by rounds that came to nothing. The lane was not served, so it gets its place back. */
    void rewind() {
        boolean wasHeld = isHeld();
        cursor = position();
        refresh();
        if (wasHeld && isFree()) {
            end.unlist(this);
            end.list(this, sinceBeforeHolds);
        }
    }

    private void recount() {
        cursor = Math.max(cursor, position());
        long nowFree = Math.max(0, limit() - cursor);
        end.free += nowFree - free;
        free = nowFree;
    }
}
