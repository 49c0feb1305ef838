package dev.tidelock.engine.negotiate;

import com.google.common.math.LongMath;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Ring;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Timers;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An end of another fragment, as its offers describe it. It may be stale, which costs only a short round. */
final class MirrorEnd extends LiveEnd {
    private final Map<Integer, MirrorLane> lanes = new LinkedHashMap<>();
    private @Nullable Value content;
    private @Nullable Chain offeredOwner;
    private boolean blocked = true;
    private boolean certain;
    private int cellRoom = Integer.MAX_VALUE;
    private boolean wanted;

    /**
     * Rounds that began before this mirror did may still hold the end. Their coordinator has forgotten what they hold, so a
     * round that it began now would fall short, and cross the route four times for nothing.
     */
    private boolean heldFromBefore = true;

    /** The ends of its step, which a child will find when it hears what came here by a shortcut. Mostly there is none. */
    private List<MirrorEnd> leftWith = List.of();

    /** A coordinator that the shortcut leaves out has a round for it. One from here could get there first, every time. */
    private @Nullable Chain ownerBetween;

    /** The mirror by a shortcut that waits for this one to catch up. */
    private @Nullable MirrorEnd awaitedBy;

    /** When a lower coordinator last used the end, on the clock of {@code Context.ticket}. */
    long busyTicket;

    /** When a request, item or place of any lane was last heard to have gone, other than by its timeout. */
    long movedTicket;

    MirrorEnd(End definition, Region region, Piece piece, int index) {
        super(definition, region, piece, index);
    }

    void update(Messages.EndOffer offer) {
        takeBack();
        blocked = offer.getBlocked();
        certain = offer.getCertain();
        cellRoom = offer.getCellRoom() == 0 ? Integer.MAX_VALUE : offer.getCellRoom();
        wanted = offer.getWanted();
        offeredOwner = ownerIn(offer);
        heldFromBefore &= offeredOwner != null;
        noteBusy(offer);
        if (offer.getContentChanged()) {
            content = offer.hasContent() ? Wire.offeredValue(offer.getContent()) : null;
            contentUnreported = true;
        }
        for (Messages.LaneOffer laneOffer : offer.getLanesList()) {
            MirrorLane lane =
                    lanes.computeIfAbsent(laneOffer.getLane(), id -> new MirrorLane(id, laneOffer.getPosition()));
            lane.update(laneOffer);
            if (laneOffer.getLimit() == lane.cursor && laneOffer.getPosition() == lane.cursor) {
                lanes.remove(lane.id);
            }
        }
        changed();
    }

    /** Takes from the child's offer of the same end what the fragments that the shortcut leaves out have done with it. */
    void hearFromChild(Messages.EndOffer offer, List<Integer> route) {
        noteBusy(offer);
        boolean between = route.contains(offer.getOwnerShard()) && !piece.route.contains(offer.getOwnerShard());
        ownerBetween = between ? ownerIn(offer) : null;
        changed();
    }

    void forgetChild() {
        ownerBetween = null;
        takeBack();
    }

    private void noteBusy(Messages.EndOffer offer) {
        if (offer.getBusy()) {
            busy = true;
            busyTicket = region.context.ticket();
        }
    }

    private static @Nullable Chain ownerIn(Messages.EndOffer offer) {
        return offer.getOwnerTerm() == 0 ? null : new Chain(offer.getOwnerShard(), offer.getOwnerTerm());
    }

    /**
     * Whether the child has yet to see the end as it is here, or has made use of it. If so, the child's next news of it
     * takes back what is {@linkplain #leaveToChild left}.
     *
     * @param lane the one whose first free position is in question, or null for the end as a whole
     */
    boolean awaitsChild(@Nullable Lane lane) {
        if (piece.throughChild == null) {
            return false;
        }
        MirrorEnd seen = (MirrorEnd) piece.throughChild.ends.get(index);
        if (!seen.blocked && seen.offeredOwner == null && seen.agreesWith(this, lane)) {
            return false;
        }
        seen.awaitedBy = this;
        return true;
    }

    /** Keeps all the ends of a step from others, until there is news of any. */
    static void leaveToChild(List<MirrorEnd> step) {
        step.forEach(MirrorEnd::takeBack);
        step.forEach(end -> end.leftWith = step);
        step.forEach(MirrorEnd::changed);
    }

    private void takeBack() {
        List<MirrorEnd> step = leftWith;
        step.forEach(end -> end.leftWith = List.of());
        step.forEach(MirrorEnd::changed);
    }

    private boolean agreesWith(MirrorEnd other, @Nullable Lane lane) {
        if (lane == null) {
            return digest() == other.digest() && certain == other.certain;
        }
        Lane same = lanes.get(lane.id);
        return same != null && same.isFree() && same.cursor == lane.cursor;
    }

    @Override
    public void changed() {
        super.changed();
        if (awaitedBy != null) {
            MirrorEnd shortcut = awaitedBy;
            awaitedBy = null;
            shortcut.takeBack();
        }
    }

    /** Applies a use that this shard has committed, ahead of the offer that will say the same. */
    @Override
    public void commit(Hold use) {
        if (use.lane() instanceof MirrorLane lane) {
            lane.moveTo(use.index() + 1);
            lane.refresh();
        } else if (kind() == End.Kind.CELL) {
            content = use.value();
        }
    }

    @Override
    public Collection<? extends Lane> lanes() {
        return lanes.values();
    }

    @Override
    public @Nullable Lane lane(int id) {
        return lanes.get(id);
    }

    @Override
    public @Nullable Value settledContent() {
        return content;
    }

    @Override
    public int cellRoom() {
        return cellRoom;
    }

    @Override
    public boolean isBlocked() {
        return blocked || !leftWith.isEmpty() || heldFromBefore || broken || piece.votes.isPassedOver();
    }

    /** The offer does not say how much room there is, so a round under way may have had all of it. */
    @Override
    public boolean isWanted() {
        return wanted && uses == 0;
    }

    @Override
    public boolean isCertain() {
        return certain && isSettledEnough();
    }

    @Override
    public @Nullable Chain knownOwner() {
        Chain offered = offeredOwner == null ? ownerBetween : offeredOwner;
        return offered == null ? owner : offered;
    }

    private final class MirrorLane extends Lane {
        /** It starts at the position. A sink's stays empty. */
        private final Ring<Value> items;

        private long limit;
        private long positionTicket = Long.MIN_VALUE;
        private long expiresNanos = Long.MAX_VALUE;
        private Timers.@Nullable Timer expiry;

        MirrorLane(int id, long position) {
            super(MirrorEnd.this, id);
            items = new Ring<>(position);
        }

        void update(Messages.LaneOffer offer) {
            limit = offer.getLimit();
            moveTo(offer.getPosition());
            long index = limit - offer.getItemsCount();
            items.dropFrom(index);
            offered = Math.min(offered, index);
            for (Messages.Item item : offer.getItemsList()) {
                if (index >= items.start()) {
                    items.set(index, Wire.offeredValue(item));
                }
                index++;
            }
            refresh();
            if (offer.getWaitedNanos() > 0) {
                backdate(offer.getWaitedNanos());
            }
            expiresNanos = offer.hasNanosLeft()
                    ? LongMath.saturatedAdd(region.context.nowNanos, offer.getNanosLeft())
                    : Long.MAX_VALUE;
            watchExpiry();
        }

        void moveTo(long position) {
            if (position > position()) {
                positionTicket = region.context.ticket();
                movedTicket = nanosLeft() > 0 ? positionTicket : movedTicket;
            }
            items.dropBefore(position);
        }

        /** A lane that a child keeps serving may never be empty. */
        @Override
        public long waitingSince() {
            return Math.max(super.waitingSince(), positionTicket);
        }

        /** The oldest request is the next to expire, so rounds that always chose it might never find it there. */
        private void watchExpiry() {
            if (expiry != null) {
                expiry.cancel();
                expiry = null;
            }
            if (expiresNanos != Long.MAX_VALUE && isFree()) {
                expiry = region.context.timers.after(Math.max(0, nanosLeft() - piece.votes.lateNanos()), () -> {
                    if (isFree()) {
                        giveWay();
                    }
                });
            }
        }

        @Override
        public long nanosLeft() {
            return expiresNanos == Long.MAX_VALUE ? expiresNanos : Math.max(0, expiresNanos - region.context.nowNanos);
        }

        /** A lane that was dropped meanwhile must not be heard of again, since another may have its id. */
        @Override
        public void rewind() {
            if (lanes.get(id) == this) {
                super.rewind();
            }
        }

        @Override
        public long position() {
            return items.start();
        }

        @Override
        public long limit() {
            return Math.max(limit, position());
        }

        @Override
        public Value item(long index) {
            return items.at(index);
        }
    }
}
