package dev.tidelock.engine.negotiate;

import com.google.protobuf.ByteString;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.commit.Coordinator;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.proto.Messages.Claim;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A mesh fragment's side of the loans. It decides only the steps of its own sources, and <i>bids</i> for their ends with the age of the
 * request. A bid stands while its step is attempted, and until its round is decided.
 *
 * <p>A step that is <i>outranked</i> at an end, by another fragment's older bid, bids for that end alone and leaves its others to younger
 * steps. So no chain of waits forms round a ring, and the oldest step, which nothing outranks, gets all its ends.
 */
final class Bidder {
    /** What one bid says of an end. */
    record Bid(long sinceTicket, boolean isWatch, ByteString sieve) {
        static Bid ask(long sinceTicket) {
            return new Bid(sinceTicket, false, ByteString.EMPTY);
        }
    }

    private record Stake(long round, long sinceTicket) {}

    private final Negotiation negotiation;
    private final Region region;
    private final Watches watches = new Watches();

    /** By end, the rounds that may not be over, in their order. */
    private final Map<LiveEnd, Deque<Stake>> stakes = new LinkedHashMap<>(0);

    /** The ends at which steps have been admitted in this turn. */
    private final Map<LiveEnd, Long> servedNanos = new HashMap<>(0);

    /** Of the bids that stand, by end. */
    private final Map<LiveEnd, Long> serials = new HashMap<>(0);

    private long admittedSince;

    /** Since when the youngest request had waited whose round has fallen short. */
    private long failedSince = Long.MIN_VALUE;

    Bidder(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
    }

    void notePieces(Set<Piece> before) {
        servedNanos.clear();
        negotiation.mirrors.mirrorEnds().forEach(this::noteLoan);
        negotiation.mirrors.pieces().stream()
                .filter(piece -> !before.contains(piece))
                .forEach(negotiation.borrower::greet);
    }

    void noteLoan(MirrorEnd end) {
        end.custody = end.holder == region.own.shard() ? Custody.HERE : Custody.BESIDE;
    }

    /**
     * Since when the oldest request has waited for which this fragment decides the step. Empty if that is left to another. A take counts
     * once one of the step's sources has passed it, or sources that are kept busy by other steps would never be old enough to serve it.
     */
    OptionalLong since(View view, Step step) {
        long since = Long.MAX_VALUE;
        long sinkSince = Long.MAX_VALUE;
        long passedTicket = Long.MIN_VALUE;
        for (int use = 0; use < step.uses(); use++) {
            LiveEnd end = view.end(step.end(use));
            Lane lane = view.finder.lane(step.end(use), step.choice(use));
            if (lane == null) {
                continue;
            }
            if (end.piece.isOwn() && (end.kind().source() || end.viewIndex == view.overdueSink())) {
                since = Math.min(since, lane.since);
            }
            if (end.kind().source()) {
                passedTicket = Math.max(passedTicket, end.usage.lastTicket());
            } else if (end.definition.node() != End.NO_NODE && !end.definition.lossy()) {
                sinkSince = Math.min(sinkSince, Waits.unservedSince(lane));
            }
        }
        return since == Long.MAX_VALUE
                ? OptionalLong.empty()
                : OptionalLong.of(sinkSince < passedTicket ? Math.min(since, sinkSince) : since);
    }

    /** The ends that a step whose request has waited since that ticket must leave to other fragments. */
    IntStream outranked(View view, Step step, long sinceTicket) {
        long cameNanos = IntStream.range(0, step.uses())
                .filter(use -> view.end(step.end(use)).piece.isOwn())
                .mapToObj(use -> view.finder.lane(step.end(use), step.choice(use)))
                .mapToLong(lane ->
                        lane instanceof ClientLane client && client.end.kind().source()
                                ? client.nextPutCameNanos()
                                : Long.MIN_VALUE)
                .max()
                .orElse(Long.MIN_VALUE);
        return IntStream.range(0, step.size()).map(step::involved).filter(index -> {
            Claim rival = olderRival(view.end(index), sinceTicket);
            return rival != null && !goesAlong(view.end(index), sinceTicket, cameNanos, rival);
        });
    }

    /**
     * Whether a step may count on the end's loan. One for a bid that has been withdrawn since may have gone to a rival. That is worth the
     * risk once, since it saves a round trip.
     */
    boolean mayTrust(LiveEnd end, long sinceTicket) {
        return sinceTicket > failedSince
                || end.piece.isOwn()
                || (!end.claims.isEmpty()
                        && Long.valueOf(end.claims.getFirst().getSerial()).equals(serials.get(end)));
    }

    boolean isAloneAt(LiveEnd end) {
        return end.claims.stream().allMatch(claim -> claim.getShard() == region.own.shard());
    }

    static void noteClaims(LiveEnd end, List<Claim> claims) {
        Claim before = rival(end);
        end.claims = claims;
        if (!Objects.equals(before, rival(end))) {
            end.rivalHeardNanos = end.region.context.nowNanos;
        }
    }

    /** Another fragment's claim, if it is older than that ticket. */
    static @Nullable Claim olderRival(LiveEnd end, long sinceTicket) {
        Claim rival = rival(end);
        if (rival == null) {
            return null;
        }
        Claim own = Claim.newBuilder()
                .setShard(end.region.own.shard())
                .setSinceNanos(end.region.part.clock.stamp(sinceTicket))
                .build();
        return Arbiter.OLDEST_FIRST.compare(rival, own) < 0 ? rival : null;
    }

    private static @Nullable Claim rival(LiveEnd end) {
        for (Claim claim : end.claims) {
            if (claim.getShard() != end.region.own.shard()) {
                return claim;
            }
        }
        return null;
    }

    /**
     * Taking turns for single steps would allow one in each round trip. So a step goes along with an older one if its put came before the
     * rival's claim was heard here, and if it leaves the rival something. It does not pass one that has had to wait for the end to get
     * anything, unless it came with it.
     */
    private boolean goesAlong(LiveEnd end, long sinceTicket, long cameNanos, Claim rival) {
        Lane first = end.first();
        Long served = servedNanos.get(end);
        if (served == null || served != region.context.nowNanos || cameNanos >= end.rivalHeardNanos) {
            return false;
        }
        if (end.definition.lossy() || !end.hasSupply()) {
            // It always accepts, or is only a reason.
            return true;
        }
        if (first == null || end.free - end.reserved < 2) {
            return false;
        }
        long rivalTicket = region.part.clock.ticketOf(rival.getSinceNanos());
        return first.hasBeenFreeSince(rivalTicket) || sinceTicket - rivalTicket < end.piece.votes.usualNanos();
    }

    /** The step is to fire. */
    void noteStep(View view, Step step, long sinceTicket) {
        admittedSince = sinceTicket;
        for (int index = 0; index < step.size(); index++) {
            servedNanos.put(view.end(step.involved(index)), region.context.nowNanos);
        }
    }

    /** That step has joined a round. */
    void noteRound(List<Hold> holds, long round) {
        for (Hold hold : holds) {
            Deque<Stake> rounds = stakes.computeIfAbsent(hold.end(), _ -> new ArrayDeque<>(2));
            if (rounds.isEmpty() || rounds.getLast().round != round) {
                rounds.add(new Stake(round, admittedSince));
            }
        }
    }

    /** To be called after steps are planned. Returns whether the bids have changed. */
    boolean revise() {
        Messages.Bids.Builder all = Messages.Bids.newBuilder().setShard(region.own.shard());
        if (negotiation.isPlanning()) {
            Map<LiveEnd, Bid> wanted = collect(negotiation.view());
            serials.keySet().retainAll(wanted.keySet());
            wanted.forEach((end, bid) -> all.addBidsBuilder()
                    .setHome(end.piece.shard())
                    .setEnd(end.index)
                    .setSinceNanos(region.part.clock.stamp(bid.sinceTicket))
                    .setSerial(serials.computeIfAbsent(end, _ -> region.context.ticket()))
                    .setWatch(bid.isWatch)
                    .setSieve(bid.sieve));
            // A home's next leader then knows of these from the start.
            region.own.bids.getBidsList().stream()
                    .filter(bid -> negotiation.piece(bid.getHome()) == null)
                    .forEach(all::addBids);
        } else {
            serials.clear();
        }
        Messages.Bids bids = all.build();
        if (bids.getBidsList().equals(region.own.bids.getBidsList())) {
            return false;
        }
        region.context.count(Counter.BIDS);
        negotiation.offers.reportBids(region.own, bids);
        return true;
    }

    private Map<LiveEnd, Bid> collect(View view) {
        Map<LiveEnd, Bid> bids = new TreeMap<>(Comparator.comparingInt(end -> end.viewIndex));
        stakes.entrySet().removeIf(entry -> !isAtStake(entry.getKey(), entry.getValue()));
        stakes.forEach((end, rounds) ->
                rounds.forEach(stake -> bids.merge(end, Bid.ask(stake.sinceTicket), Bidder::stronger)));
        view.attempts.forEachAsk((end, since) -> bids.merge(end, Bid.ask(since), Bidder::stronger));
        watches.find(view, (end, watch) -> bids.merge(end, watch, Bidder::stronger));
        return bids;
    }

    /** An ask becomes a watch again when it has had its turn. */
    private static Bid stronger(Bid one, Bid other) {
        if (one.isWatch != other.isWatch) {
            return one.isWatch ? other : one;
        }
        return one.sinceTicket <= other.sinceTicket ? one : other;
    }

    /**
     * A round that is overdue has given up its places here. One that has fallen short hides its steps until it has let go, and two rivals
     * would each take the other's ends meanwhile, for ever.
     */
    private boolean isAtStake(LiveEnd end, Deque<Stake> rounds) {
        Coordinator coordinator = negotiation.commit.coordinator;
        rounds.removeIf(stake -> !(coordinator.isUndecided(stake.round) && region.part.self.equals(end.owner))
                && !coordinator.isLettingGo(stake.round));
        rounds.stream()
                .filter(stake -> coordinator.isLettingGo(stake.round))
                .forEach(stake -> failedSince = Math.max(failedSince, stake.sinceTicket));
        return !rounds.isEmpty() && end.viewIndex >= 0;
    }
}
