package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.commit.CommitProtocol;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Phase 1 of one region, which gives progress. {@link Tree}, {@link Offers}, {@link Subtree}, {@link Claims}, {@link
 * Reservations} and the {@link Gathering} bring together what the fragments can do, and the {@link Planner} finds steps in it.
 */
public final class Negotiation {
    final Region region;
    final CommitProtocol commit;
    final Tree tree;
    final Subtree subtree;
    final Offers offers;
    final Claims claims;
    final Reservations reservations;
    final Introductions introductions;

    final Gathering gathering;
    private final Planner planner;
    private @Nullable View view;
    private @Nullable LastCall lastCall;

    public Negotiation(Region region, CommitProtocol commit) {
        this.region = region;
        this.commit = commit;
        this.tree = new Tree(this, region.own.fragment);
        this.subtree = new Subtree(this);
        this.offers = new Offers(this);
        this.claims = new Claims(this);
        this.reservations = new Reservations(this);
        this.introductions = new Introductions(this);
        this.gathering = new Gathering(this);
        this.planner = new Planner(region, commit.coordinator, gathering);
    }

    View view() {
        if (view == null) {
            view = new View(region, subtree.pieces());
        }
        return view;
    }

    void dropView() {
        gathering.forget();
        if (view != null) {
            view.discard();
            view = null;
            lastCall = null;
        }
        region.schedule();
    }

    public void wake(LiveEnd end) {
        if (view != null && end.viewIndex >= 0) {
            view.wake(end.viewIndex);
        }
        region.schedule();
    }

    public void plan() {
        reservations.noteActivity();
        gathering.noteActivity();
        introductions.proceed();
        if (region.part.isRunning() && introductions.areOver() && !claims.isYielding() && planner.plan(view())) {
            region.schedule();
        }
        introductions.passOnEchoes();
    }

    /** Whether only the {@link Introductions} keep the lane's first request from a step within this fragment. */
    public boolean awaitsIntroductions(Lane lane) {
        return !introductions.areOver() && mayCall(lane) && lastCall().couldServe(lane);
    }

    /** See {@link LastCall}. A request that nothing has kept from the planner has had its chance. */
    public boolean lastCall(Lane lane) {
        if (!mayCall(lane)) {
            return false;
        }
        boolean planned = introductions.areOver()
                && view().ready(lane.end.viewIndex)
                && !claims.isYielding()
                && commit.coordinator.hasRoom();
        return !planned && lastCall().serve(lane);
    }

    private boolean mayCall(Lane lane) {
        return (view != null || !introductions.areOver())
                && lane.isFree()
                && region.part.isRunning()
                && !view().finder.isSlow()
                && !region.context.journal.isFull();
    }

    private LastCall lastCall() {
        if (lastCall == null) {
            lastCall = new LastCall(region, view());
        }
        return lastCall;
    }

    public boolean awaitsBuffer(LiveEnd port) {
        if (view == null) {
            return false;
        }
        Patience patience = new Allowance(region.context).renew(view);
        try {
            for (LiveEnd end : region.own.ends) {
                if (end.isBlockedBriefly()
                        && end.free > 0
                        && view.automaton.lacksOnly(port.viewIndex, end.viewIndex, patience)) {
                    ((OwnEnd) end).needRefused();
                    return true;
                }
            }
            return false;
        } catch (Patience.RanOut _) {
            return false;
        }
    }

    public boolean isSearching() {
        return view != null && view.finder.isSearching();
    }

    /** See {@link Inquiry}. */
    public void explain(LiveEnd end, Consumer<List<Inquiry.Finding>> answer) {
        Inquiry.start(region, view(), end, answer);
    }

    public void report(LiveEnd end) {
        offers.report(end);
    }

    public void report(Lane lane) {
        offers.report(lane);
    }

    public void noteShortRound(List<LiveEnd> ends) {
        // A race with a child for its own steps is one to lose.
        if (!ends.isEmpty() && !Reservations.areBehindOneChild(ends)) {
            claims.noteShortRound(ends);
        }
        gathering.noteShortRound();
    }

    /** How long ends are kept for a starved step follows from the times of votes, and such a step may never have had one. */
    void timeVotes() {
        subtree.pieces().forEach(commit.coordinator::time);
    }

    public boolean seesOthers() {
        return subtree.pieces().size() > 1;
    }

    public @Nullable Piece piece(int shard) {
        return subtree.piece(shard);
    }

    public List<Integer> path() {
        return tree.path();
    }

    public void greet(int neighbour) {
        if (tree.neighbours().contains(neighbour)) {
            tree.greet(neighbour);
            commit.noteNewWay();
        }
    }

    public void lose(int neighbour) {
        tree.lose(neighbour);
        introductions.noteNews();
    }

    public void receive(int neighbour, Messages.Message message) {
        introductions.noteNews();
        switch (message.getBodyCase()) {
            case ECHO -> introductions.receive(message.getEcho());
            case STANDING -> tree.receive(neighbour, message.getStanding());
            case OFFER -> {
                if (tree.isBelow(neighbour)) {
                    subtree.receive(neighbour, message.getOffer());
                }
            }
            case CLAIM -> {
                if (neighbour == tree.parent()) {
                    claims.receive(message.getClaim());
                }
            }
            case RESERVATION -> {
                if (neighbour == tree.parent()) {
                    reservations.receive(message.getReservation());
                }
            }
            default -> throw new IllegalArgumentException("not a message for a region: " + message.getBodyCase());
        }
    }
}
