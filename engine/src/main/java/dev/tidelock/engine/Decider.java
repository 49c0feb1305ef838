package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Phase 2 at the highest fragment that a run involves. It sends each fragment its share, gathers their votes, and logs
 * the shortest prefix together with its own effects. Until then it has logged nothing, so it may always give up.
 */
final class Decider {
    private static final int STEPS_IN_FLIGHT = 16_384;
    private static final long BYTES_IN_FLIGHT = 8L << 20;
    /** Every hop pays for every round, so rounds on long routes are spaced, by a small part of the time that they take. */
    private static final int LONG_ROUTE_HOPS = 8;

    private static final long PAUSE_NANOS_PER_HOP = TimeUnit.MICROSECONDS.toNanos(75);
    private static final long ROOM_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Region region;
    private final Context context;
    private final Map<Long, Round> undecided = new LinkedHashMap<>();

    /** Rounds that fell short. Their mirrors stay broken until the fragment has let go too, and offered afresh. */
    private final Map<Long, Round> fallen = new LinkedHashMap<>();

    private final List<Round> opened = new ArrayList<>(0);
    private final Chore closeRounds;
    private final Chore watch;
    private boolean mayDecide;
    private boolean pausing;
    private int stepsInFlight;
    private long bytesInFlight;

    Decider(Region region) {
        this.region = region;
        this.context = region.context;
        this.closeRounds = new Chore(context.reporting::add, this::closeRounds);
        this.watch = new Chore(context.timers.afterMillis(10), this::watch);
    }

    /** Whether it is spacing out its rounds, and so will probably send the next one within a few milliseconds. */
    boolean isPausing() {
        return pausing;
    }

    boolean hasRoom() {
        return !pausing && stepsInFlight < STEPS_IN_FLIGHT && bytesInFlight < BYTES_IN_FLIGHT;
    }

    @Nullable
    Round undecided(long number) {
        return undecided.get(number);
    }

    Round open() {
        Round round = new Round(context.newRound(region.id), context.nowNanos);
        undecided.put(round.id.number(), round);
        opened.add(round);
        context.count(Counter.ROUNDS);
        closeRounds.schedule();
        watch.schedule();
        return round;
    }

    void addStep(Round round, List<Hold> holds) {
        bytesInFlight -= round.bytes;
        for (Hold hold : holds) {
            LiveEnd end = hold.end();
            if (end.isHeld() && end.lastRound != round.id.number()) {
                round.predecessors.add(requireNonNull(undecided.get(end.lastRound)));
            }
            round.add(hold);
        }
        bytesInFlight += round.bytes;
        round.steps++;
        stepsInFlight++;
    }

    /** @param earlyTerm the voter's term if it has not saved its share yet, and otherwise 0 */
    void vote(RoundId id, int voter, int prefix, long earlyTerm) {
        Round round = isOwn(id) ? undecided.get(id.number()) : null;
        Piece piece = region.subtree.piece(voter);
        if (round != null && piece != null && round.yetToVote.remove(piece)) {
            piece.votes.voted(context.nowNanos - round.startNanos);
            stopWaitingFor(round, piece);
            cut(round, prefix);
            if (earlyTerm > 0) {
                round.earlyVoters.put(piece, earlyTerm);
                dropFencedVotes(round);
            }
        }
    }

    /** Gives up the rounds that count on a vote which its voter's next leader will never hear of. */
    void dropFencedVotes() {
        undecided.values().forEach(this::dropFencedVotes);
    }

    void acknowledge(RoundId id, int shard) {
        Round round = isOwn(id) ? fallen.get(id.number()) : null;
        Piece piece = region.subtree.piece(shard);
        if (round != null && piece != null) {
            releaseFallen(round, piece);
            if (round.shares.isEmpty()) {
                fallen.remove(id.number());
            }
        }
    }

    /** Whether the round may yet be committed by this leader or a later one. */
    boolean mayYetCommit(RoundId id) {
        return id.term() > context.self.term() || (isOwn(id) && undecided.containsKey(id.number()));
    }

    void lose(Piece piece) {
        undecided.values().stream()
                .filter(round -> round.yetToVote.contains(piece))
                .forEach(round -> cut(round, 0));
    }

    /** Something that a round may be waiting for has changed. */
    void reconsider() {
        mayDecide = true;
        region.schedule();
    }

    void giveUp() {
        undecided.values().forEach(round -> cut(round, 0));
        decideReadyRounds();
    }

    /** Rounds are taken in order, so that one pass carries a failure through all that depend on it. */
    void decideReadyRounds() {
        if (!mayDecide) {
            return;
        }
        mayDecide = false;
        for (Iterator<Round> rounds = undecided.values().iterator(); rounds.hasNext(); ) {
            Round round = rounds.next();
            if (!round.open && isReady(round)) {
                if (round.prefix > 0 && context.journal.isFull()) {
                    reconsider();
                    return;
                }
                rounds.remove();
                decide(round);
            }
        }
    }

    private boolean isReady(Round round) {
        boolean ready = round.yetToVote.isEmpty() && !round.lacksRoom();
        for (Round predecessor : round.predecessors) {
            ready &= predecessor.decided;
            if (predecessor.decided && predecessor.isCutShort() && round.prefix > 0) {
                context.count(Counter.VOIDED_ROUNDS);
                round.prefix = 0;
            }
        }
        return ready || round.prefix == 0;
    }

    private void decide(Round round) {
        round.decided = true;
        round.predecessors.clear();
        round.yetToVote.forEach(piece -> stopWaitingFor(round, piece));
        stepsInFlight -= round.steps;
        bytesInFlight -= round.bytes;
        releaseRoom(round);
        int committedHolds = commitSteps(round);
        region.commits.announce(
                round.id,
                round.prefix,
                round.shares.keySet().stream().map(piece -> piece.route).toList());
        if (round.prefix > 0) {
            region.earlyVotes.saveCopies(round, round.holds.subList(0, committedHolds));
        }
        round.holds.subList(0, committedHolds).clear();
        if (round.isCutShort()) {
            context.count(round.prefix == 0 ? Counter.ABORTED_ROUNDS : Counter.SHORT_PREFIXES);
            fall(round);
        }
    }

    /** Commits the prefix, cutting it where a reserved take has gone meanwhile. Returns how many holds that used. */
    private int commitSteps(Round round) {
        int first = 0;
        for (int place = 0; place < Math.min(round.prefix, round.steps); place++) {
            int past = first;
            while (past < round.holds.size() && round.holds.get(past).step() == place) {
                past++;
            }
            if (!commitStep(round.id, round.holds.subList(first, past))) {
                round.prefix = place;
                break;
            }
            first = past;
        }
        return first;
    }

    private boolean commitStep(RoundId round, List<Hold> holds) {
        for (Hold hold : holds) {
            if (hold.role() == Hold.Role.ROOM && !((OwnEnd) hold.end()).hasRoomFor(round)) {
                return false;
            }
        }
        for (Hold hold : holds) {
            LiveEnd end = hold.end();
            if (hold.role() == Hold.Role.ROOM) {
                OwnEnd sink = (OwnEnd) end;
                sink.fire(sink.sink(hold.step(), hold.stepId(), hold.value()));
                continue;
            }
            if (hold.role() == Hold.Role.USE && end instanceof OwnEnd own) {
                own.commit(hold);
            } else if (hold.role() == Hold.Role.USE) {
                ((MirrorEnd) end).committed(hold);
            }
            end.release(hold, true);
        }
        region.part.stepHappened(holds);
        return true;
    }

    private void fall(Round round) {
        round.holds.removeIf(hold -> hold.role() == Hold.Role.ROOM);
        round.holds.forEach(hold -> hold.end().broken = true);
        releaseFallen(round, region.own);
        if (!round.shares.isEmpty()) {
            fallen.put(round.id.number(), round);
            region.claims.noteShortRound();
        }
    }

    /** A fragment acknowledges every copy of a decision, but its holds must be let go only once. */
    private static void releaseFallen(Round round, Piece piece) {
        if (round.shares.remove(piece) == null && !piece.isOwn()) {
            return;
        }
        round.holds.stream()
                .filter(hold -> hold.end().piece == piece)
                .forEach(hold -> hold.end().release(hold, false));
    }

    private static void releaseRoom(Round round) {
        if (round.reservesRoom) {
            round.reservesRoom = false;
            for (Hold hold : round.holds) {
                if (hold.role() == Hold.Role.ROOM) {
                    hold.end().release(hold, true);
                }
            }
        }
    }

    private void dropFencedVotes(Round round) {
        round.earlyVoters.forEach((piece, term) -> {
            if (region.earlyVotes.isFenced(piece.shard(), term)) {
                context.count(Counter.FENCED_VOTES);
                cut(round, 0);
            }
        });
    }

    private void cut(Round round, int prefix) {
        round.prefix = Math.min(round.prefix, prefix);
        reconsider();
    }

    private void closeRounds() {
        region.planner.forgetOpenRounds();
        int hops = 0;
        for (Round round : opened) {
            region.relay.forward(round.close());
            if (round.shares.isEmpty()) {
                reconsider();
            }
            for (Piece piece : round.yetToVote) {
                hops = Math.max(hops, piece.route.size() - 1);
            }
        }
        opened.clear();
        if (hops >= LONG_ROUTE_HOPS) {
            pausing = true;
            context.timers.after(hops * PAUSE_NANOS_PER_HOP, () -> {
                pausing = false;
                region.schedule();
            });
        }
    }

    private void watch() {
        for (Round round : undecided.values()) {
            long ageNanos = context.nowNanos - round.startNanos;
            if (ageNanos > ROOM_WAIT_NANOS && !round.expectedRoom.isEmpty()) {
                round.expectedRoom.clear();
                reconsider();
            }
            if (VoteTiming.isHopeless(ageNanos)) {
                cut(round, 0);
            } else if (round.reservesRoom && round.yetToVote.stream().anyMatch(piece -> piece.votes.isLate(ageNanos))) {
                context.count(Counter.OVERDUE_ROUNDS);
                round.overdue = true;
                round.yetToVote.forEach(piece -> piece.votes.roundOverdue());
                releaseRoom(round);
            }
        }
        for (Round round : List.copyOf(fallen.values())) {
            if (VoteTiming.isHopeless(context.nowNanos - round.startNanos)) {
                fallen.remove(round.id.number());
                List.copyOf(round.shares.keySet()).forEach(piece -> releaseFallen(round, piece));
            }
        }
        if (!undecided.isEmpty() || !fallen.isEmpty()) {
            watch.schedule();
        }
    }

    private static void stopWaitingFor(Round round, Piece piece) {
        if (round.overdue) {
            piece.votes.overdueRoundEnded();
            if (!piece.votes.isPassedOver()) {
                piece.ends.forEach(LiveEnd::changed);
            }
        }
    }

    private boolean isOwn(RoundId id) {
        return Chain.of(id).equals(context.self);
    }
}
