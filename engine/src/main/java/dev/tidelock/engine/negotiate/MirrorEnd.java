package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Ring;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An end of another fragment, as its offers describe it. It may be stale, which costs only a short round. */
final class MirrorEnd extends LiveEnd {
    private final Map<Integer, MirrorLane> lanes = new LinkedHashMap<>();
    private @Nullable Value content;
    private @Nullable Chain offeredOwner;
    private boolean blocked = true;
    private boolean settling;
    private boolean ownerIsLost;
    private boolean certain;
    private boolean awaitsWord;
    private int cellRoom = Integer.MAX_VALUE;
    private boolean wanted;
    private int lanesWithMore;

    /**
     * Rounds that began before this mirror did may still hold the end. Their coordinator has forgotten what they hold, so a
     * round that it began now would fall short, and cross the route four times for nothing.
     */
    private boolean heldFromBefore = true;

    private boolean answersQuestions;

    // Kept for far questions: the answers to all who ask, and this fragment's last question and last answer.
    Map<Integer, Long> answers = Map.of();
    long asked;
    long answered;

    /** See {@link SavedBlockages#blames}. */
    boolean blamed;

    // Kept by the borrower.
    Messages.Loans.Want want = Messages.Loans.Want.NOTHING;
    int returnedLoan;

    /** The last round with a step at this end that no lower fragment could have decided. */
    long ownRound;

    MirrorEnd(End definition, Region region, Piece piece, int index) {
        super(definition, region, piece, index);
    }

    /** Returns whether there is news of its loan. */
    boolean update(Messages.EndOffer offer) {
        boolean loanChanged = loan != offer.getLoan();
        if (loanChanged && offer.getHolder() == region.own.shard()) {

            want = Messages.Loans.Want.NOTHING;
        }
        holder = offer.getHolder();
        loan = offer.getLoan();

        loanUnreported |= loanChanged;
        blocked = offer.getBlocked();
        certain = offer.getCertain();
        blamed = offer.getBlamed();
        awaitsWord = offer.getAwaitsWord();
        settling = offer.getSettling();
        Bidder.noteClaims(this, offer.getClaimsList());
        ownerIsLost = offer.getOwnerIsLost();
        cellRoom = offer.getCellRoom() == 0 ? Integer.MAX_VALUE : offer.getCellRoom();
        wanted = offer.getWanted();
        answersQuestions = offer.getHalf();
        if (answersQuestions) {
            answers = offer.getAnswersCount() == 0 ? Map.of() : offer.getAnswersMap();
            answered = offer.getAnswersOrDefault(region.own.shard(), 0) == asked ? asked : answered;
        }
        takesOnlyBacklog = offer.getBacklog() && kind().sink();
        givesBacklog = offer.getBacklog() && !kind().sink();
        offeredOwner = ownerIn(offer);
        heldFromBefore &= region.part.self.equals(offeredOwner);
        if (offer.getContentChanged()) {
            content = offer.hasContent() ? Wire.offeredValue(offer.getContent()) : null;
            contentUnreported = true;
        }
        for (Messages.LaneOffer laneOffer : offer.getLanesList()) {
            MirrorLane lane = lanes.computeIfAbsent(
                    laneOffer.getLane(),
                    id -> id < 0
                            ? new MirrorPool(id, laneOffer.getPosition())
                            : new MirrorLane(id, laneOffer.getPosition()));
            lane.update(laneOffer);
            if (laneOffer.getLimit() == lane.cursor && laneOffer.getPosition() == lane.cursor && !lane.more) {
                lanes.remove(lane.id);
            }
        }
        changed();
        return loanChanged;
    }

    boolean isWatched() {
        return want == Messages.Loans.Want.WATCH || want == Messages.Loans.Want.WATCH_SIEVED;
    }

    void noteBusy() {
        busy = true;
        usage.note(region.context.ticket());
    }

    private static @Nullable Chain ownerIn(Messages.EndOffer offer) {
        return offer.getOwnerTerm() == 0 ? null : new Chain(offer.getOwnerShard(), offer.getOwnerTerm());
    }

    /** Applies a use that this shard has committed, ahead of the offer that will say the same. */
    @Override
    public void commit(Hold use) {
        if (use.lane() instanceof MirrorLane lane) {
            lane.moveTo(use.lastIndex() + 1);
            lane.committingRecord = region.context.openRecord();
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
    public boolean awaitsItems() {
        return lanesWithMore > 0;
    }

    /** Another lane's items say nothing of those that a lane has yet to offer. */
    @Override
    public boolean mayHaveUnseen(long ticket) {
        return super.mayHaveUnseen(ticket)
                || (awaitsItems()
                        && kind().source()
                        && lanes.values().stream().anyMatch(lane -> lane.more && Drops.firstKept(lane) == null));
    }

    @Override
    public boolean awaitsWord() {
        return awaitsWord;
    }

    @Override
    public boolean answersQuestions() {
        return answersQuestions;
    }

    @Override
    public int cellRoom() {
        return cellRoom;
    }

    @Override
    public boolean isOutOfService() {
        return blocked || heldFromBefore || piece.votes.isPassedOver();
    }

    @Override
    public boolean isSettling() {
        return settling && !piece.votes.isPassedOver();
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
        return offeredOwner == null ? owner : offeredOwner;
    }

    /** In a mesh, a rival need not be in sight from here. */
    @Override
    public boolean ownerIsLost() {
        return region.isMesh() ? ownerIsLost : super.ownerIsLost();
    }

    /** A verdict leaves it the places that need no closing take, so that it is not out of sight while the verdict travels. */
    private final class MirrorPool extends MirrorLane {
        private static final long NONE = -1;

        private long question;
        private long firmLimit;
        private long answered = NONE;

        MirrorPool(int id, long position) {
            super(id, position);
        }

        @Override
        void update(Messages.LaneOffer offer) {
            question = offer.getQuestion();
            firmLimit = offer.getFirmLimit();
            super.update(offer);
        }

        @Override
        public long question() {
            return question;
        }

        @Override
        public long firmLimit() {
            return firmLimit;
        }

        @Override
        public long limit() {
            return answered == question ? Math.max(firmLimit, position()) : super.limit();
        }

        @Override
        public void dismiss(long below) {
            answered = below > position() ? question : NONE;
            refresh();
        }

        @Override
        public long dismissedLimit() {
            return answered;
        }
    }

    private class MirrorLane extends Lane {
        /** It starts at the position. A sink's stays empty. */
        private final Ring<Value> items;

        private long limit;
        private boolean more;
        private boolean drainsAtHome;

        /** The record in which this shard has last committed a use of it. */
        private long committingRecord;

        private long closingLimit = Long.MIN_VALUE;

        /** The cursor has passed the requests below this index, which their home is about to refuse. */
        private long dismissedLimit = Long.MIN_VALUE;

        /** The last offered stamp, and the place that the lane got from it. */
        private long stampNanos;

        private long stampedSince = Long.MIN_VALUE;

        MirrorLane(int id, long position) {
            super(MirrorEnd.this, id);
            items = new Ring<>(position);
        }

        void update(Messages.LaneOffer offer) {
            boolean servedByOthers = isFree() && offer.getPosition() > cursor;
            long cursorBefore = cursor;
            Value firstBefore = listener != null && isFree() ? item(cursor) : null;
            limit = offer.getLimit();
            lanesWithMore += Boolean.compare(offer.getMore(), more);
            more = offer.getMore();
            drainsAtHome = offer.getDraining();
            closingLimit = offer.getPosition() + offer.getClosing();
            if (closingLimit < dismissedLimit) {
                takeVerdictBack(closingLimit);
            }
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
            if (firstBefore != null && isFree() && cursor == cursorBefore && !firstBefore.equals(item(cursor))) {
                // The put was withdrawn, and another has its seq.
                moveOn(this);
            }
            if (servedByOthers && isFree()) {
                goToBack();
            }
            if (offer.hasSinceNanos()) {
                stampNanos = offer.getSinceNanos();
                dateByStamp();
            } else if (offer.getWaitedNanos() > 0) {
                backdate(offer.getWaitedNanos());
            }
        }

        @Override
        public void noteTimeJump() {
            if (since == stampedSince) {
                dateByStamp();
            }
            super.noteTimeJump();
        }

        /** A later stamp corrects an earlier one, but costs no place that the lane has got otherwise. */
        private void dateByStamp() {
            long ticket = Math.min(region.part.clock.ticketOf(stampNanos), region.context.ticket());
            if (isFree() && (ticket < since || since == stampedSince)) {
                stampedSince = ticket;
                dateTo(ticket);
            }
        }

        void moveTo(long position) {
            items.dropBefore(position);
        }

        @Override
        public long closingLimit() {
            return Math.max(closingLimit, position());
        }

        @Override
        public void dismiss(long below) {
            if (below < dismissedLimit) {
                takeVerdictBack(below);
            } else {
                dismissedLimit = below;
                cursor = Math.max(cursor, below);
            }
            refresh();
        }

        @Override
        public boolean isDraining() {
            return drainsAtHome || super.isDraining();
        }

        @Override
        public boolean awaitsAnnouncement() {
            return !region.context.isSaved(committingRecord);
        }

        /** A round that has used a later request will fall short, and free them all. */
        private void takeVerdictBack(long from) {
            cursor = cursor == dismissedLimit ? from : cursor;
            dismissedLimit = from;
        }

        @Override
        public long dismissedLimit() {
            return dismissedLimit;
        }

        /** A lane that was dropped meanwhile must not be heard of again, since another may have its id. */
        @Override
        public void rewind() {
            if (lanes.get(id) == this) {
                dismissedLimit = Long.MIN_VALUE;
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
        public boolean hasMore() {
            return more;
        }

        @Override
        public Value item(long index) {
            return items.at(index);
        }

        @Override
        protected void replace(long index, Value dated) {
            items.set(index, dated);
        }
    }
}
