package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of {@link Ballots}. A share of which they cover every hold has its early vote already.
 *
 * <p>A ballot counts only until the region has looked for steps. So it is as fresh as a vote would be, and a put whose fragment has gone
 * out of reach since is served no more.
 */
final class BallotBox {
    private record LaneId(int end, int lane) {}

    /** One client's puts, on ballots that followed each other. */
    private static final class Entry {
        Messages.Ballot.Puts puts;

        /** Each put is counted once. */
        long next;

        Entry(Messages.Ballot.Puts puts) {
            this.puts = puts;
            this.next = puts.getFirst();
        }

        long limit() {
            return puts.getFirst() + puts.getFingerprintsCount();
        }

        void extend(Messages.Ballot.Puts more) {
            puts = puts.toBuilder()
                    .setPosition(more.getPosition())
                    .addAllFingerprints(more.getFingerprintsList())
                    .build();
        }

        /** The client's earlier puts must be settled by the time that a copy is applied, and none by a refusal that its log may lack. */
        boolean covers(Hold hold, Lane lane) {
            boolean covers = hold.index() >= next
                    && hold.lastIndex() < limit()
                    && (hold.index() == puts.getPosition() || hold.index() == lane.usedLimit);
            int first = (int) (hold.index() - puts.getFirst());
            for (int place = 0; covers && place < hold.steps(); place++) {
                long item = LiveEnd.fingerprint(hold.isRun() ? hold.run().get(place) : hold.value());
                covers = item == puts.getFingerprints(first + place);
            }
            return covers;
        }
    }

    /** One leader of a participant. */
    private static final class Voter {
        final long term;
        final Map<LaneId, Entry> entries = new HashMap<>();

        /** The mirror that the entries came with. */
        @Nullable
        Piece piece;

        boolean folded;
        long lastBallot;

        /** The last round that was begun on a ballot, unless that was recalled. */
        long lastRound;

        boolean awaitsClose;
        long openSinceNanos;

        /** Whether a decision will take the news of the close along. */
        boolean isServed;

        Voter(long term) {
            this.term = term;
        }
    }

    private final Region region;
    private final Context context;
    private final Topology topology;
    private final Relay relay;
    private final EarlyVotes earlyVotes;
    private final Decisions decisions;
    private final Chore close;

    /** By shard. */
    private final Map<Integer, Voter> voters = new TreeMap<>();

    BallotBox(Region region, Topology topology, Relay relay, EarlyVotes earlyVotes, Decisions decisions) {
        this.region = region;
        this.context = region.context;
        this.topology = topology;
        this.relay = relay;
        this.earlyVotes = earlyVotes;
        this.decisions = decisions;
        this.close = new Chore(context.closing::add, this::close);
    }

    /** @param addressee a round of the chain for which it was cast */
    void receive(RoundId addressee, int shard, Messages.Notice notice) {
        long term = notice.getParticipantTerm();
        if (!Chain.of(addressee).equals(region.part.self)) {
            if (addressee.term() < region.part.self.term()) {
                tellClosed(shard, term, notice.getBallotNumber(), 0, Urgency.NOW);
            }
            return;
        }
        Voter voter = voter(shard, term);
        if (voter == null) {
            return;
        }
        if (notice.getBallotNumber() > voter.lastBallot) {
            voter.lastBallot = notice.getBallotNumber();
            enter(voter, topology.piece(shard), notice.getBallot());
        }
        if (!voter.awaitsClose) {
            voter.awaitsClose = true;
            voter.openSinceNanos = context.nowNanos;
        }
        close.schedule();
    }

    /** Forgets that leader's ballots, unless it has cast later ones than it recalls. Returns whether it has. */
    boolean recall(int shard, long term, long throughNumber) {
        Voter voter = voter(shard, term);
        if (voter == null || throughNumber < voter.lastBallot) {
            return false;
        }
        voter.lastBallot = throughNumber;
        voter.lastRound = 0;
        voter.entries.clear();
        return true;
    }

    /** To be called for each hold of a share that has only had covered ones, before it is acquired. */
    void count(Round round, Hold hold) {
        Piece piece = hold.end().piece;
        Voter voter = voters.get(piece.shard());
        Lane lane = hold.lane();
        Entry entry = voter == null || voter.piece != piece || lane == null
                ? null
                : voter.entries.get(new LaneId(hold.end().index, lane.id));
        if (entry == null || !isPlainUse(hold) || !entry.covers(hold, requireNonNull(lane))) {
            round.balloted.remove(piece);
            return;
        }
        entry.next = hold.lastIndex() + 1;
        List<Effect.SavedHold> bound = round.balloted.computeIfAbsent(piece, _ -> new ArrayList<>(0));
        for (int place = 0; requireNonNull(voter).folded && place < hold.steps(); place++) {
            bound.add(bind(entry.puts, hold, place));
        }
    }

    /** Counts the share's vote if ballots cover it. Every share names the last that they did, so that none is lost unseen. */
    void sign(Round round, Piece piece, Messages.Share.Builder share) {
        Voter voter = voters.get(piece.shard());
        if (voter == null) {
            return;
        }
        share.setAfterBalloted(voter.lastRound);
        // Only a vote names the clients for a trace or a history.
        if (!decisions.hasRoomForCopies() || share.getTraced() || region.part.witness.records()) {
            round.balloted.remove(piece);
        }
        if (round.balloted.containsKey(piece)) {
            context.count(Counter.BALLOTED_SHARES);
            share.setBallotTerm(voter.term);
            voter.lastRound = round.number();
            voter.isServed = true;
            round.yetToVote.remove(piece);
            round.earlyParticipants.put(piece, voter.term);
        }
    }

    /** Null if a later leader has been heard. */
    private @Nullable Voter voter(int shard, long term) {
        Voter known = voters.get(shard);
        if (earlyVotes.isFenced(shard, term) || (known != null && known.term > term)) {
            return null;
        }
        if (known == null || known.term < term) {
            known = new Voter(term);
            voters.put(shard, known);
        }
        return known;
    }

    private static void enter(Voter voter, @Nullable Piece piece, Messages.Ballot ballot) {
        if (voter.piece != piece) {
            voter.piece = piece;
            voter.entries.clear();
        }
        voter.folded |= ballot.getFolded();
        for (Messages.Ballot.Puts puts : ballot.getPutsList()) {
            LaneId id = new LaneId(puts.getEnd(), puts.getLane());
            Entry known = voter.entries.get(id);
            if (known != null && known.limit() == puts.getFirst() && known.puts.getShift() == puts.getShift()) {
                known.extend(puts);
            } else {
                voter.entries.put(id, new Entry(puts));
            }
        }
    }

    private static boolean isPlainUse(Hold hold) {
        return hold.role() == Hold.Role.USE && hold.refusal() == null;
    }

    /** The hold of that step as its fragment's log would have it. */
    private static Effect.SavedHold bind(Messages.Ballot.Puts puts, Hold hold, int place) {
        long index = hold.index() + place;
        long fingerprint = puts.getFingerprints((int) (index - puts.getFirst()));
        long stepId = Effect.Run.step(hold.stepId(), place);
        return new Effect.SavedHold(
                hold.step() + place,
                index - puts.getShift(),
                false,
                new Effect.Use(puts.getPort(), puts.getClient(), stepId, fingerprint, null, null));
    }

    private void close() {
        boolean isPlanning = region.search() == Region.Search.PENDING;
        voters.forEach((shard, voter) -> {
            Piece piece = voter.piece;
            if (!voter.awaitsClose) {
                return;
            }
            if (isPlanning && piece != null && !piece.votes.isLate(context.nowNanos - voter.openSinceNanos)) {
                context.timers.after(0, close::schedule);
                return;
            }
            Urgency urgency = voter.isServed ? Urgency.EVENTUALLY : Urgency.NOW;
            tellClosed(shard, voter.term, voter.lastBallot, voter.lastRound, urgency);
            voter.entries.clear();
            voter.piece = null;
            voter.awaitsClose = false;
            voter.isServed = false;
        });
    }

    private void tellClosed(int shard, long term, long throughNumber, long lastRound, Urgency urgency) {
        Chain self = region.part.self;
        RoundId last = new RoundId(region.id, self.shard(), self.term(), lastRound);
        relay.send(
                Wire.notice(Messages.Notice.Kind.BALLOTS_CLOSED, last, List.of(self.shard(), shard), Round.WHOLE)
                        .setParticipantTerm(term)
                        .setBallotNumber(throughNumber)
                        .build(),
                urgency);
    }
}
