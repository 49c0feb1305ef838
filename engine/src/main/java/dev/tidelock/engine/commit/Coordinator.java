package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.end.VoteTiming;
import dev.tidelock.engine.link.SentCargoes;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Phase 2 at the highest fragment that a round involves. It sends each fragment its share, gathers their votes, and logs
 * the shortest prefix together with its own effects. Until then it has logged nothing, so it may always give up.
 */
public final class Coordinator {
    private static final int STEPS_IN_FLIGHT = 16_384;

    /** Work follows the holds, not the steps. With more, wide rounds would queue until they are given up as hopeless. */
    private static final int HOLDS_IN_FLIGHT = 1 << 17;

    /** A round is decided, and a share prepared, within one turn. */
    static final int HOLDS_IN_A_ROUND = 1 << 14;

    private static final long BYTES_IN_FLIGHT = 8L << 20;
    /** Every hop pays for every round, so rounds on long routes are spaced, by a small part of the time that they take. */
    private static final int LONG_ROUTE_HOPS = 8;

    private static final long PAUSE_NANOS_PER_HOP = TimeUnit.MICROSECONDS.toNanos(75);

    private static final Comparator<Round> BY_NEXT_STEP = Comparator.comparingLong(
            round -> round.holds.get(round.committedHolds).stepId());

    final BallotBox ballotBox;

    private final Region region;
    private final Context context;
    private final Topology topology;
    private final Relay relay;
    private final Decisions decisions;
    private final EarlyVotes earlyVotes;
    private final SecondLooks looks;
    private final Precedence precedence;
    private final RoomWaits roomWaits;
    private final SentCargoes.Stream cargoStream = new SentCargoes.Stream();
    private final Map<Long, Round> undecided = new LinkedHashMap<>();

    /** Rounds that fell short. Their mirrors stay broken until the fragment has let go too, and offered afresh. */
    private final Map<Long, Round> fallen = new LinkedHashMap<>();

    private final List<Round> opened = new ArrayList<>(0);
    /** This turn's rounds, by the fragments that their first step involved. */
    private final Map<Set<Piece>, Round> openRounds = new HashMap<>();

    private final Chore closeRounds;
    private final Chore watch;
    private final Runnable goOn;
    private boolean mayDecide;
    private boolean retrying;
    private boolean reliesOnBuffers;

    /** It is spacing out its rounds, and so will probably send the next one within a few milliseconds. */
    private boolean pausing;

    private int stepsInFlight;
    private int holdsInFlight;
    private long bytesInFlight;

    Coordinator(Region region, Topology topology, Relay relay) {
        this.region = region;
        this.topology = topology;
        this.relay = relay;
        this.goOn = region::schedule;
        this.earlyVotes = new EarlyVotes(region, relay);
        this.decisions = new Decisions(region, topology, relay, earlyVotes, () -> pausing);
        this.ballotBox = new BallotBox(region, topology, relay, earlyVotes, decisions);
        this.looks = new SecondLooks(region, topology, relay);
        this.context = region.context;
        this.precedence = new Precedence(context);
        this.roomWaits = new RoomWaits(context, undecided.values(), this::reconsider);
        this.closeRounds = new Chore(context.reporting::add, this::closeRounds);
        this.watch = new Chore(context.timers.afterMillis(10), this::watch);
    }

    public boolean hasRoom() {
        return !pausing
                && !looks.holdsBack()
                && !decisions.awaitsRoomForCopies()
                && stepsInFlight < STEPS_IN_FLIGHT
                && holdsInFlight < HOLDS_IN_FLIGHT
                && bytesInFlight < BYTES_IN_FLIGHT
                && (!region.coordinatesOthers() || region.part.rounds.hasRoom(goOn));
    }

    /** Steps with items of so many bytes would all find room in that round. An item counts for own ends, and again for others'. */
    public long bytesLeft(Round round) {
        return Longs.min(round.bytesLeft(), BYTES_IN_FLIGHT - bytesInFlight, region.part.rounds.roomBytes() / 2);
    }

    /** Whether a step at this end must wait for one that is under way, although that does not hold it. */
    public boolean owesFirstPlaceAt(LiveEnd end) {
        return precedence.isOwedAt(end);
    }

    /** See {@link Precedence#earliestRound}. */
    public long earliestRoundAt(LiveEnd end, boolean mayRelyOnAbsence) {
        return precedence.earliestRound(end, mayRelyOnAbsence);
    }

    /**
     * Steps that depend on each other share a round if they can. Otherwise there is a round for each set of fragments,
     * so that a silent one holds up nobody else. A round depends only on rounds with lower numbers.
     */
    public Round roundFor(Set<Piece> involved, long latestHolder, int mostSteps) {
        Round round = undecided.get(latestHolder);
        if (round == null || !round.open) {
            round = openRounds.get(involved);
        }
        if (round == null
                || !round.hasRoom(mostSteps)
                || round.singleHolds >= HOLDS_IN_A_ROUND
                || round.id.number() < latestHolder) {
            round = open();
            openRounds.put(involved, round);
        }
        return round;
    }

    public boolean isUndecided(long round) {
        return undecided.containsKey(round);
    }

    /** Whether the round has fallen short, and the fragments that have yet to let go are all in sight. */
    public boolean isLettingGo(long number) {
        Round round = fallen.get(number);
        return round != null && round.shares.stream().allMatch(piece -> piece.equals(topology.piece(piece.shard())));
    }

    public boolean isIdle() {
        return undecided.isEmpty() && fallen.isEmpty();
    }

    /** Whether every fragment has also saved the end of every round. */
    public boolean isSettled() {
        return isIdle() && decisions.areAcknowledged();
    }

    /** Whether a request has come against an absence on which a step relied, and the step is being tried again. */
    public boolean isRetrying() {
        retrying = retrying
                && Stream.concat(undecided.values().stream(), fallen.values().stream())
                        .anyMatch(round -> round.mayRelyOnAbsence);
        return retrying;
    }

    public boolean wantsOptions() {
        return looks.wantsOptions();
    }

    /** The holds are those of one step, or of one run. */
    public void addStep(Round round, List<Hold> holds) {
        bytesInFlight -= round.bytes;
        long heldBefore = round.heldBytes();
        long itemsBefore = round.itemBytes();
        boolean mayRelyOnAbsence = false;
        boolean hasOptions = false;
        for (Hold hold : holds) {
            LiveEnd end = hold.end();
            mayRelyOnAbsence |= Sight.mayBeAbsence(hold);
            // The home of a buffer behind a lossy makes it a reason if it is full.
            boolean mayBeReason = hold.role() == Hold.Role.REASON || end.definition.lossy();
            reliesOnBuffers |= mayBeReason && !end.kind().port() && end.kind() != End.Kind.CELL;
            hasOptions |= hold.optional() && !end.definition.lossy();
            if (end.isHeld() && end.lastRound != round.id.number()) {
                round.predecessors.add(requireNonNull(undecided.get(end.lastRound)));
            }
        }
        precedence.noteStep(round, holds);
        round.add(holds, ballotBox);
        round.mayRelyOnAbsence |= mayRelyOnAbsence;
        looks.stepAdded(round, mayRelyOnAbsence, hasOptions);
        bytesInFlight += round.bytes;
        region.part.rounds.add(round.heldBytes() - heldBefore);
        region.notePlanned(round.itemBytes() - itemsBefore);
        int steps = holds.getFirst().steps();
        round.steps += steps;
        stepsInFlight += steps;
        holdsInFlight += steps * holds.size();
    }

    void vote(RoundId id, int participant, Messages.Notice vote) {
        Round round = isOwn(id) ? undecided.get(id.number()) : null;
        Piece piece = topology.piece(participant);
        if (round == null && piece != null && isOwn(id)) {
            piece.votes.votedTooLate(id.number(), context.nowNanos);
        } else if (round != null && piece != null && round.yetToVote.remove(piece)) {
            piece.votes.voted(round.askedNanos, context.nowNanos);
            stopWaitingFor(round, piece);
            cut(round, vote.getPrefix());
            if (vote.getUsedCount() > 0) {
                round.usedNames.put(piece, vote.getUsedList().iterator());
            }
            round.completions.heard(piece, vote.getCompletedList());
            if (vote.hasLook()) {
                round.farTakes.heard(piece, vote.getLook());
                looks.heard(round, piece, vote.getPrefix(), vote.getLook());
            }
            // A participant names its term only if it has not saved its share yet.
            long earlyTerm = vote.getParticipantTerm();
            if (earlyTerm > 0) {
                round.earlyParticipants.put(piece, earlyTerm);
                if (!vote.getBinding().isEmpty()) {
                    round.bindings.put(piece, vote.getBinding());
                }
                dropFencedVotes(round);
            }
        }
    }

    void acknowledge(RoundId id, int shard) {
        decisions.acknowledge(id, shard);
        Round round = isOwn(id) ? fallen.get(id.number()) : null;
        if (round != null) {
            // The mirror may be out of the tree just now, and come back.
            round.shares.stream()
                    .filter(piece -> piece.shard() == shard)
                    .toList()
                    .forEach(piece -> releaseFallen(round, piece));
            if (round.shares.isEmpty()) {
                forgetFallen(round);
            }
        }
        if (isSettled()) {
            topology.noteSettled();
        }
    }

    /** A participant in doubt asks what became of a round. */
    void answer(RoundId id, List<Integer> route) {
        noteRemembered(id);
        if (!mayYetCommit(id)) {
            decisions.answer(id, route);
        }
    }

    /** Answers a participant's recovery, and gives up the rounds that count on a vote which it will never hear of. */
    void returnCopies(RoundId mark, Messages.Notice recovery) {
        noteRemembered(mark);
        if (mark.term() <= region.part.self.term()) {
            int shard = recovery.getRoute(0);
            earlyVotes.fence(shard, recovery.getParticipantTerm());
            undecided.values().forEach(this::dropFencedVotes);
            if (ballotBox.recall(shard, recovery.getParticipantTerm(), recovery.getBallotNumber())) {
                undecided.values().stream()
                        .filter(round -> round.balloted.keySet().stream().anyMatch(piece -> piece.shard() == shard))
                        .forEach(round -> cut(round, 0));
            }
            earlyVotes.returnCopies(mark, recovery);
        }
    }

    /** Takes up a commit that an earlier leader logged. */
    void recover(Effect.Commit commit) {
        context.count(Counter.RECOVERED_COMMITS);
        decisions.keep(commit, 0);
    }

    void announceTakeover() {
        decisions.announceTakeover();
    }

    void noteNewWay() {
        earlyVotes.noteNewWay();
    }

    public void lose(Piece piece) {
        undecided.values().stream()
                .filter(round -> round.yetToVote.contains(piece))
                .forEach(round -> cut(round, 0));
        fallen.values().stream().filter(round -> round.shares.contains(piece)).forEach(looks::letOthersGo);
    }

    /** Something that a round may be waiting for has changed. */
    public void reconsider() {
        mayDecide = true;
        region.schedule();
    }

    void giveUp() {
        undecided.values().forEach(round -> cut(round, 0));
        decideReadyRounds();
    }

    /** Rounds are taken in order, so that one pass carries a failure through all that depend on it. */
    public void decideReadyRounds() {
        if (!mayDecide) {
            return;
        }
        mayDecide = false;
        List<Round> rivals = new ArrayList<>(0);
        Map<LiveEnd, Integer> owedPlaces = new HashMap<>(0);
        for (Iterator<Round> rounds = undecided.values().iterator(); rounds.hasNext(); ) {
            Round round = rounds.next();
            if (!round.open && isReady(round, owedPlaces)) {
                if (round.prefix > 0 && context.journal.isFull()) {
                    reconsider();
                    return;
                }
                if (precedence.concerns(round)) {
                    rivals.add(round);
                } else {
                    rounds.remove();
                    decide(List.of(round));
                }
            }
            if (!round.decided && !round.open && round.yetToVote.isEmpty()) {
                roomWaits.limit(round, owedPlaces.keySet());
                round.expectedRoom.forEach((sink, places) -> owedPlaces.merge(sink, places, Integer::sum));
            }
        }
        List<Round> due = rivals.isEmpty() ? rivals : precedence.dueAmong(rivals);
        if (!due.isEmpty()) {
            if (!context.journal.isFull()) {
                for (Round round : due) {
                    undecided.remove(round.id.number());
                    // It holds all that it needs, so its steps can take effect now, between the others'.
                    round.places.noted = false;
                    round.instant.notBefore(context.ticket());
                }
                decide(due);
            }
            reconsider();
        }
    }

    private Round open() {
        Round round = new Round(context.newRound(region.id, region.part.self), context.nowNanos, context.ticket());
        // Not when it closes: a decision later in the turn may reach the limit, and all deferred shares would be
        // logged.
        round.mayDefer = decisions.hasRoomForCopies();
        undecided.put(round.id.number(), round);
        opened.add(round);
        context.count(Counter.ROUNDS);
        closeRounds.schedule();
        watch.schedule();
        return round;
    }

    private boolean isReady(Round round, Map<LiveEnd, Integer> owedPlaces) {
        boolean ready = round.yetToVote.isEmpty() && !round.lacksRoom(owedPlaces) && !precedence.holdsBack(round);
        for (Round predecessor : round.predecessors) {
            ready &= predecessor.decided;
            if (predecessor.decided && predecessor.isCutShort() && round.prefix > 0) {
                context.count(Counter.VOIDED_ROUNDS);
                round.prefix = 0;
            }
        }
        if (round.prefix > 0 && round.yetToVote.isEmpty()) {
            ready &= looks.settle(round, ready);
        }
        return ready || round.prefix == 0;
    }

    /** Several rounds must not depend on each other. Their steps happen in the order in which they were planned. */
    private void decide(List<Round> rounds) {
        rounds.forEach(this::retire);
        commitSteps(rounds);
        rounds.forEach(this::announce);
    }

    private void retire(Round round) {
        round.decided = true;
        if (round.mayRelyOnAbsence && round.predecessors.stream().noneMatch(Round::isCutShort)) {
            retrying = round.prefix == 0;
            region.expectsRetry = retrying;
        }
        if (!round.reservesRoom) {
            round.countUnreserved(-1);
        }
        round.predecessors.clear();
        for (Piece piece : round.yetToVote) {
            piece.votes.missed(round.id.number(), round.askedNanos);
            stopWaitingFor(round, piece);
        }
        stepsInFlight -= round.steps;
        holdsInFlight -= round.singleHolds;
        region.part.rounds.add(-round.heldBytes());
        bytesInFlight -= round.bytes;
        releaseRoom(round);
        looks.letOthersGo(round);
        precedence.end(round);
    }

    private void announce(Round round) {
        List<List<Integer>> routes = new ArrayList<>(round.shares.size());
        round.shares.forEach(piece -> routes.add(piece.route));
        decisions.announce(round.id, round.prefix, routes, round.copyBytes());
        if (round.prefix > 0) {
            earlyVotes.saveCopies(round, round.holds.subList(0, round.committedHolds));
            if (round.cargo != null) {
                context.links.cargoes.commit(round.cargo);
            }
        }
        round.holds.subList(0, round.committedHolds).clear();
        if (round.isCutShort()) {
            context.count(round.prefix == 0 ? Counter.ABORTED_ROUNDS : Counter.SHORT_PREFIXES);
            looks.fellShort();
            fall(round);
        }
    }

    /** Commits each prefix, cutting it where a reserved take has gone meanwhile. */
    private void commitSteps(List<Round> rounds) {
        long nowTicket = context.ticket();
        Queue<Round> queue = new PriorityQueue<>(rounds.size(), BY_NEXT_STEP);
        rounds.stream().filter(Round::hasNextStep).forEach(queue::add);
        for (Round round = queue.poll(); round != null; round = queue.poll()) {
            List<Hold> step = round.nextStep();
            if (step.getFirst().isRun()) {
                commitOrSplit(round, step, nowTicket);
            } else if (commitStep(round, step, round.places.noted ? round.instant.latestTicket() : nowTicket)) {
                round.committedHolds += step.size();
            } else {
                round.prefix = step.getFirst().step();
            }
            if (round.hasNextStep()) {
                queue.add(round);
            }
        }
    }

    private void commitOrSplit(Round round, List<Hold> run, long instantTicket) {
        if (!region.part.tracers.isEmpty() || !round.canCommitWhole(run)) {
            context.count(Counter.SPLIT_DECISIONS);
            Round.split(run);
            return;
        }
        long[] usedTickets = new long[run.size()];
        Arrays.setAll(usedTickets, place -> Math.max(run.get(place).end().history.usedTicket, instantTicket));
        round.farTakes.skip(run);
        round.completions.tell(region.part.witness, run);
        Runs.commit(region, run, true);
        for (int place = 0; place < run.size(); place++) {
            Hold hold = run.get(place);
            if (hold.role() == Hold.Role.ROOM) {
                hold.end().history.usedTicket = usedTickets[place];
            } else {
                hold.end().release(hold, true);
            }
        }
        round.committedHolds += run.size();
    }

    private boolean commitStep(Round round, List<Hold> holds, long instantTicket) {
        for (Hold hold : holds) {
            if (hold.role() == Hold.Role.ROOM && round.useFor(hold) == null) {
                return false;
            }
        }
        List<Hold> settled = round.farTakes.settle(holds);
        round.completions.tell(region.part.witness, holds);
        for (int place = 0; place < holds.size(); place++) {
            Hold hold = holds.get(place);
            LiveEnd end = hold.end();
            if (hold.role() == Hold.Role.ROOM) {
                OwnEnd sink = (OwnEnd) end;
                long usedTicket = Math.max(sink.history.usedTicket, instantTicket);
                sink.fire(requireNonNull(round.useFor(hold)));
                sink.history.usedTicket = usedTicket;
                continue;
            }
            if (settled.get(place).role() == Hold.Role.USE) {
                end.commit(settled.get(place));
            }
            end.release(hold, true);
        }
        region.stepHappened(settled, round.takeNames(holds));
        return true;
    }

    private void fall(Round round) {

        round.holds.removeIf(hold -> hold.role() == Hold.Role.ROOM);
        round.holds.forEach(hold -> hold.end().broken = true);
        releaseFallen(round, region.own);
        if (!round.shares.isEmpty()) {
            fallen.put(round.id.number(), round);
            if (retrying && round.mayRelyOnAbsence && isLettingGo(round.id.number())) {
                looks.awaitRetry(round);
            }
        }
    }

    /** In a mesh, its bids have stood until now. */
    private void forgetFallen(Round round) {
        fallen.remove(round.id.number());
        looks.letOthersGo(round);
        region.schedule();
    }

    /** A fragment acknowledges every copy of a decision, so its share goes with its holds. */
    private static void releaseFallen(Round round, Piece piece) {
        round.shares.remove(piece);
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
        round.earlyParticipants.forEach((piece, term) -> {
            if (earlyVotes.isFenced(piece.shard(), term)) {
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
        openRounds.clear();
        int hops = 0;
        for (Round round : opened) {
            sendPrepare(round);
            looks.closed(round);
            if (round.yetToVote.isEmpty()) {
                reconsider();
            }
            for (Piece piece : round.yetToVote) {
                hops = Math.max(hops, piece.route.size() - 1);
            }
        }
        precedence.closed(opened);
        opened.clear();
        if (hops >= LONG_ROUTE_HOPS) {
            pausing = true;
            context.timers.after(hops * PAUSE_NANOS_PER_HOP, () -> {
                pausing = false;
                region.schedule();
            });
        }
    }

    private void sendPrepare(Round round) {
        List<Value> items = round.cargoItems();
        Messages.Prepare prepare = round.close(reliesOnBuffers, !region.part.tracers.isEmpty(), ballotBox);
        if (prepare.getCargo().size() > context.host.streamBytes() / 2) {
            round.cargo = context.links.cargoes.send(cargoStream, round.id.number(), items, prepare.getCargo());
        }
        relay.forward(prepare);
    }

    private void watch() {
        if (precedence.endLate()) {
            reconsider();
        }
        for (Round round : undecided.values()) {
            long ageNanos = context.nowNanos - round.askedNanos;
            boolean late = false;
            boolean overdue = false;
            for (Piece piece : round.yetToVote) {
                late |= piece.votes.isLate(ageNanos);
                overdue |= piece.votes.isOverdue(ageNanos, context.nowNanos);
            }
            if (late) {
                looks.letOthersGo(round);
            }
            if (overdue && round.boundEarly) {
                cut(round, 0);
            }
            if (ageNanos > VoteTiming.SOONEST_GIVE_UP_NANOS && isHopeless(round)) {
                cut(round, 0);
            } else if (round.reservesRoom && overdue) {
                context.count(Counter.OVERDUE_ROUNDS);
                round.overdue = true;
                round.yetToVote.forEach(piece -> piece.votes.roundOverdue());
                releaseRoom(round);
                round.countUnreserved(1);
            }
        }
        for (Round round : List.copyOf(fallen.values())) {
            // It has taken two trips, for its votes and to let go.
            if (round.shares.stream()
                    .anyMatch(piece -> piece.votes.isLate((context.nowNanos - round.askedNanos) / 2))) {
                looks.letOthersGo(round);
            }
            if (hasOutlastedAll(round)) {
                forgetFallen(round);
                List.copyOf(round.shares).forEach(piece -> releaseFallen(round, piece));
            }
        }
        if (!undecided.isEmpty() || !fallen.isEmpty()) {
            watch.schedule();
        }
    }

    /** A round that has its votes may wait behind a slower one, which ends by itself. */
    private boolean isHopeless(Round round) {
        return round.yetToVote.isEmpty()
                ? hasOutlastedAll(round) && round.predecessors.stream().allMatch(earlier -> earlier.decided)
                : round.yetToVote.stream()
                        .anyMatch(piece -> piece.votes.isHopeless(round.askedNanos, context.nowNanos));
    }

    private boolean hasOutlastedAll(Round round) {
        return region.own.votes.isHopeless(round.askedNanos, context.nowNanos)
                && round.shares.stream().allMatch(piece -> piece.votes.isHopeless(round.askedNanos, context.nowNanos));
    }

    private static void stopWaitingFor(Round round, Piece piece) {
        if (round.overdue) {
            piece.votes.overdueRoundEnded();
            if (!piece.votes.isPassedOver()) {
                piece.ends.forEach(LiveEnd::changed);
            }
        }
    }

    private void noteRemembered(RoundId id) {
        if (!isOwn(id) || !context.hasBegun(id.number())) {
            region.part.noteOtherLeader(id.term());
        }
    }

    private boolean isOwn(RoundId id) {
        return Chain.of(id).equals(region.part.self);
    }

    /** Whether the round may yet be committed by this leader or a later one. */
    private boolean mayYetCommit(RoundId id) {
        return id.term() > region.part.self.term() || (isOwn(id) && undecided.containsKey(id.number()));
    }
}
