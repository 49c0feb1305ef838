package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.link.Windows;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@linkplain Overlay#listeners listeners} what the fragments in sight can do: each fragment's sketch once, and after that what changes at its ends.
 * Nothing here is logged.
 */
final class Offers {
    private static final int ITEMS_PER_LANE = 4096;
    private static final int AMPLE_ROOM = 32;
    private static final int DRAINING_LEVEL = 4;
    private static final long BYTES_PER_LANE = 4L << 20;

    /** An end's waiting lanes share this, beyond their first items. Rounds carry no more, and the rest would only burden the parent. */
    private static final long BYTES_PER_END = 8L << 20;

    /** The rest goes in further offers, so that a frame is never much larger than its largest item or sketch. */
    private static final long BYTES_PER_OFFER = 1L << 20;

    private static final int BYTES_PER_ENTRY = 24;

    /** A mirror's lane that has run out goes first, since its successor has the same id and may be older. */
    private static final Comparator<Lane> RUN_OUT_FIRST = Comparator.<Lane, Boolean>comparing(
                    lane -> lane.limit() > lane.position())
            .thenComparingLong(lane -> lane.since);

    private final Negotiation negotiation;
    private final Region region;
    private final Chore send;
    private final Deque<LiveEnd> unreported = new ArrayDeque<>(0);
    private final List<Integer> withdrawn = new ArrayList<>(0);
    private final List<Integer> handingOver = new ArrayList<>(0);

    /** Lanes with items for which the offer or the link had no room. */
    private final Set<Lane> cutShort = new LinkedHashSet<>(0);

    /** Pieces that are to be offered whole again, though some listeners have them. */
    private final Set<Piece> repeated = new HashSet<>(0);

    private final Runnable goOn = this::goOn;
    private @Nullable Drops drops;
    private boolean linkHasRoom;
    private long offerBytes;
    private boolean complete;

    /** Of the offer being made. One that may enable a step goes at once, and one that confirms what steps used can wait. */
    private Urgency urgency = Urgency.NOW;

    Offers(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.send = new Chore(region.context.reporting::add, this::send);
    }

    /** There is a new parent, or none, or a new shortcut. */
    void restart() {
        complete = true;
        cutShort.clear();
        negotiation.mirrors.pieces().forEach(piece -> piece.offered = false);
        send.schedule();
    }

    /** A mesh has a new listener. */
    void repeat() {
        repeated.addAll(negotiation.mirrors.pieces());
        send.schedule();
    }

    void reportBids(Piece bidder, Messages.Bids bids) {
        bidder.bids = bids;
        bidder.bidsUnreported = bidder.offered;
        if (bidder.offered) {
            send.schedule();
        }
    }

    /** The tree has mended, and its coordinator can use no end until it hears that the rounds from before have let go. */
    void noteNewPath() {
        for (Piece piece : negotiation.mirrors.pieces()) {
            piece.offeredEnds().forEach(end -> end.releaseIsAwaited = end.knownOwner() != null);
        }
    }

    void reportPieces() {
        send.schedule();
    }

    void reportHandover(int shard) {
        handingOver.add(shard);
        send.schedule();
    }

    void withdraw(Piece piece) {
        repeated.remove(piece);
        if (piece.offered) {
            piece.offered = false;
            withdrawn.add(piece.shard());
        }
    }

    void report(LiveEnd end) {
        if (end.piece.offered && !end.unreported) {
            end.unreported = true;
            unreported.add(end);
            send.schedule();
        }
    }

    /** The lanes of a lossy sink are its own affair: it always accepts, and says only whether it has room, and which takes are closing. */
    void report(Lane lane) {
        if (lane.end.piece.offered
                && !lane.unreported
                && (!lane.end.definition.lossy() || lane.offeredClosing || lane.isClosing())) {
            lane.unreported = true;
            lane.end.unreportedLanes.add(lane);
            report(lane.end);
        }
    }

    private void send() {
        if (!negotiation.introductions.allowOffers()) {
            return;
        }
        negotiation.lending.beforeOffering();
        Overlay overlay = negotiation.overlay;
        Messages.Offer.Builder offer = Messages.Offer.newBuilder()
                .setComplete(complete)
                .addAllWithdrawnShards(withdrawn)
                .addAllHandingOver(handingOver);
        boolean isNews = complete || !withdrawn.isEmpty() || !handingOver.isEmpty();
        urgency = isNews ? Urgency.NOW : Urgency.EVENTUALLY;
        offerBytes = 0;
        linkHasRoom = true;
        for (int neighbour : overlay.listeners()) {
            linkHasRoom = linkHasRoom && hasRoomOnLink(neighbour);
        }
        for (Piece piece : negotiation.mirrors.pieces()) {
            if ((!piece.offered || repeated.contains(piece)) && overlay.passesOn(piece) && hasRoom()) {
                repeated.remove(piece);
                offer.addSketches(
                        Messages.Sketch.newBuilder().addAllRoute(piece.route).setFragment(piece.sketch()));
                offerBytes += piece.sketch().size();
                reportWhole(piece);
            }
            if (piece.bidsUnreported) {
                piece.bidsUnreported = false;
                offer.addBids(piece.bids);
                hurry(Urgency.NOW);
            }
        }
        // The requests of a part that has moved away are not gone. They follow it.
        while (!unreported.isEmpty() && hasRoom() && region.part.store.stage() != Stage.LEFT) {
            LiveEnd end = unreported.remove();
            if (end.piece.offered) {
                offer.addEnds(describe(end));
            }
            end.unreportedLanes.forEach(lane -> lane.unreported = false);
            end.unreportedLanes.clear();
            end.unreported = false;
        }
        withdrawn.clear();
        handingOver.clear();
        complete = false;
        if (!overlay.listeners().isEmpty()
                && (isNews || offer.getSketchesCount() + offer.getEndsCount() + offer.getBidsCount() > 0)) {
            overlay.send(offer, urgency);
        }
        if (linkHasRoom) {
            goOn();
        }
    }

    private boolean hasRoomOnLink(int neighbour) {
        return region.context.links.hasRoomForOffer(region.part.partLocations.shardOf(neighbour), goOn);
    }

    /** If the offer is full, another follows it. */
    private boolean hasRoom() {
        if (offerBytes >= BYTES_PER_OFFER) {
            send.schedule();
        }
        return offerBytes < BYTES_PER_OFFER;
    }

    private void goOn() {
        if (!cutShort.isEmpty()) {
            // A mirror's lane that has nothing left may have been replaced by another with its id.
            cutShort.stream().filter(lane -> lane.limit() > lane.position()).forEach(this::report);
            cutShort.clear();
        }
    }

    private void reportWhole(Piece piece) {
        piece.offered = true;
        piece.bidsUnreported |= piece.bids.getBidsCount() > 0;
        hurry(Urgency.NOW);
        for (LiveEnd end : piece.offeredEnds()) {
            end.contentUnreported = true;
            report(end);
            for (Lane lane : end.lanes()) {
                lane.offered = Long.MIN_VALUE;
                lane.ageUnreported = lane.isFree();
                if (lane.limit() > lane.position() || lane.hasMore()) {
                    report(lane);
                }
            }
        }
    }

    private Messages.EndOffer.Builder describe(LiveEnd end) {
        Messages.EndOffer.Builder offer = Messages.EndOffer.newBuilder()
                .setShard(end.piece.shard())
                .setEnd(end.offeredIndex)
                .setBlocked(end.isOutOfService() && !end.isBlockedBriefly())
                .setHolder(end.holder)
                .setLoan(end.loan)
                .setCertain(end.isCertain())
                .setAwaitsWord(end.awaitsWord())
                .setSettling(end.isSettling())
                .setWanted(end.definition.lossy() && end.isWanted())
                .setBacklog(end.takesOnlyBacklog || end.givesBacklog)
                .setBusy(end.busy);
        if (end.offeredWanted != offer.getWanted() || end.offeredBacklog != offer.getBacklog()) {
            hurry(Urgency.SOON);
        }
        end.offeredWanted = offer.getWanted();
        if (region.isMesh()) {
            describeRivals(end, offer);
        }
        if (end.answersQuestions()) {
            Map<Integer, Long> answers = negotiation.farQuestions.answers(end);
            if (!answers.equals(end.offeredAnswers)) {
                hurry(Urgency.NOW);
            }
            end.offeredAnswers = answers;
            offer.setHalf(true);
            if (!answers.isEmpty()) {
                offer.putAllAnswers(answers);
            }
        }
        end.offeredBacklog = offer.getBacklog();
        if (end.cellRoom() < Integer.MAX_VALUE) {
            offer.setCellRoom(end.cellRoom());
        }
        if (end.offeredBlocked != offer.getBlocked() || end.loanUnreported) {
            hurry(Urgency.NOW);
        }
        end.offeredBlocked = offer.getBlocked();
        end.busy = false;
        Chain owner = end.knownOwner();
        // How far a coordinator has got with an end that it still holds matters to nobody else.
        if (owner == null || !owner.equals(end.reportedOwner) || offer.getBusy() || end.reasons > 0) {
            hurry(Urgency.SOON);
        }
        end.loanUnreported = false;
        end.releaseIsAwaited |= owner != null && owner.shard() != end.holder;
        if (owner == null && end.releaseIsAwaited) {
            end.releaseIsAwaited = false;
            hurry(Urgency.NOW);
        }
        end.reportedOwner = owner;
        if (owner != null) {
            offer.setOwnerShard(owner.shard()).setOwnerTerm(owner.term());
        }
        if (end.kind() == End.Kind.CELL) {
            offer.setBlamed(negotiation.savedBlockages.blames(end));
        }
        if (end.kind() == End.Kind.CELL && end.contentUnreported) {
            end.contentUnreported = false;
            offer.setContentChanged(true);
            hurry(Urgency.NOW);
            Value content = end.settledContent();
            if (content != null) {
                offer.setContent(Wire.item(content));
                offerBytes += content.size();
            }
        }
        end.unreportedLanes.sort(RUN_OUT_FIRST);
        end.unreportedLanes.forEach(lane -> offer.addLanes(describe(lane)));
        offerBytes += BYTES_PER_ENTRY * (1L + end.unreportedLanes.size());
        return offer;
    }

    /** A claim that has no rival holds nobody up. */
    private void describeRivals(LiveEnd end, Messages.EndOffer.Builder offer) {
        offer.addAllClaims(end.claims).setOwnerIsLost(end.ownerIsLost());
        if (!end.claims.equals(end.offeredClaims)) {
            hurry(end.claims.size() > 1 || end.offeredClaims.size() > 1 ? Urgency.NOW : Urgency.SOON);
        }
        if (end.offeredOwnerIsLost != offer.getOwnerIsLost()) {
            hurry(Urgency.NOW);
        }
        end.offeredClaims = end.claims;
        end.offeredOwnerIsLost = offer.getOwnerIsLost();
    }

    private Messages.LaneOffer.Builder describe(Lane lane) {
        long position = lane.position();
        long limit = Math.max(
                position, lane.end.definition.lossy() ? Math.min(lane.limit(), lane.closingLimit()) : lane.limit());
        Messages.LaneOffer.Builder offer =
                Messages.LaneOffer.newBuilder().setLane(lane.id).setPosition(position);
        if (lane.ageUnreported && lane.isFree()) {
            if (region.part.clock.isInUse()) {
                lane.offeredSince = lane.since;
                offer.setSinceNanos(region.part.clock.stamp(lane.since));
            } else {
                offer.setWaitedNanos(region.context.ticket() - lane.since);
            }
            hurry(Urgency.NOW);
        }
        lane.ageUnreported = false;
        offer.setClosing((int) (lane.closingLimit() - position));
        if (lane.isPooled()) {
            offer.setQuestion(lane.question()).setFirmLimit(lane.firmLimit());
        }
        if (lane.offeredClosing || offer.getClosing() > 0) {
            hurry(Urgency.NOW);
        }
        lane.offeredClosing = offer.getClosing() > 0;
        offer.setDraining(lane.offeredClosing && lane.isDraining() && region.context.host.level() >= DRAINING_LEVEL);
        if (!lane.end.kind().source()) {
            long known = Math.clamp(lane.offered, position, limit);
            if (limit < lane.offered) {
                hurry(Urgency.NOW);
            } else if (limit > known) {
                hurry(urgencyOfMoreRoom(lane.end, known - position, limit - position));
            }
            lane.offered = limit;
            return offer.setLimit(limit).setMore(lane.hasMore());
        }
        long windowBytes = Math.min(BYTES_PER_LANE, BYTES_PER_END / Math.max(1, lane.end.freeLanes));
        long next = Math.clamp(lane.offered, position, limit);
        while (next < Math.min(limit, position + ITEMS_PER_LANE)
                && Windows.admits(next - position, lane.item(next), windowBytes)) {
            if (offerBytes >= BYTES_PER_OFFER || !linkHasRoom) {
                cutShort.add(lane);
                break;
            }
            Value item = drops().toOffer(lane, next);
            if (item == null) {
                break;
            }
            next++;
            offerBytes += BYTES_PER_ENTRY + item.size();
            offer.addItems(Wire.item(item));
        }
        offer.setMore(next < limit || lane.hasMore());
        if (offer.getItemsCount() > 0 || lane.offeredMore != offer.getMore()) {
            hurry(Urgency.NOW);
        }
        lane.offeredMore = offer.getMore();
        lane.offered = next;
        return offer.setLimit(next);
    }

    private Drops drops() {
        if (drops == null) {
            drops = new Drops(region, this::report);
        }
        return drops;
    }

    /** While the parent knows of plenty, the news may wait at its own fragment, but not again at each hop. */
    private static Urgency urgencyOfMoreRoom(LiveEnd end, long knownRoom, long room) {
        if (end.piece.isOwn()) {
            return knownRoom < AMPLE_ROOM + room / 2 ? Urgency.NOW : Urgency.SOON;
        }
        return knownRoom < AMPLE_ROOM ? Urgency.NOW : Urgency.SHORTLY;
    }

    private void hurry(Urgency needed) {
        urgency = urgency.atLeast(needed);
    }
}
