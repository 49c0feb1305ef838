package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.TracedStep;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.end.VoteTiming;
import dev.tidelock.engine.link.SentCargoes;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The steps that this shard is to decide. It is open for more steps until the end of the turn. */
public final class Round {
    /** The prefix that is all of a round, however long. */
    static final int WHOLE = Integer.MAX_VALUE;

    private static final int MOST_STEPS = 4096;
    /** A backlog goes as many small rounds, which cross the hops of a route side by side. */
    private static final int MOST_BYTES = 64 << 10;

    /** A round's effects on this shard's own ends all join one record. */
    static final int MOST_OWN_BYTES = 4 << 20;

    final RoundId id;

    /** When the votes were last asked for. */
    long askedNanos;

    long askedTicket;

    /** In the order of their steps. */
    final List<Hold> holds = new ArrayList<>();

    final OneInstant instant;

    /** Of the coordinator's own ends. */
    final Sight sight;

    final FarTakes farTakes = new FarTakes();
    final FarCompletions completions = new FarCompletions();

    final Places places = new Places();

    /** It has asked again because of what came or went at its own sinks. */
    boolean missedPlaces;

    /** It has bound its own sinks before its decision, and so must not be late. */
    boolean boundEarly;

    /** Earlier rounds that hold some of the same ends. This one is void unless they commit in full. */
    final Set<Round> predecessors = new LinkedHashSet<>();

    final Set<Piece> shares = new LinkedHashSet<>();
    final Set<Piece> yetToVote = new LinkedHashSet<>();

    /** The fragments that voted before saving their shares, with the terms in which they did. */
    final Map<Piece, Long> earlyParticipants = new LinkedHashMap<>(0);

    /** For those of them that have folds, the encoded {@link Binding}. */
    final Map<Piece, ByteString> bindings = new HashMap<>(0);

    /** The fragments whose {@link Ballots} cover their shares. For those that have folds, the holds as their logs would have them. */
    final Map<Piece, List<Effect.SavedHold>> balloted = new HashMap<>(0);

    /** While it is traced: the ends that fragments with folds use for the needs that have yet to commit. */
    final Map<Piece, Iterator<Messages.Notice.Names>> usedNames = new HashMap<>(0);

    /** The coordinator's own sinks at which it has reserved room. */
    final Set<LiveEnd> sinks = new LinkedHashSet<>(2);

    /** See {@link Precedence}. Rounds that close together have the same, unless one follows another. */
    long wave = Long.MAX_VALUE;

    /** While it is being decided: how many of its holds belong to steps that have happened. */
    int committedHolds;

    public int steps;

    /** How many holds it would have with no runs. */
    int singleHolds;

    long bytes;

    /** The shortest prefix that anyone has voted for. */
    int prefix = WHOLE;

    /** Its participants may be slow to acknowledge it. See {@link DeferredShares}. */
    boolean mayDefer;

    /** Null while it is open, and if that is small. */
    SentCargoes.@Nullable Sent cargo;

    boolean open = true;
    boolean decided;
    boolean reservesRoom;
    boolean mayRelyOnAbsence;

    /** How many places it needs at each sink that had none free when a step was planned. */
    final Map<LiveEnd, Integer> expectedRoom = new HashMap<>(0);

    /** See {@link RoomWaits}. */
    boolean isRoomWaitTimed;

    /** It has given up its reservations, so that a silent participant keeps nobody else from a sink. */
    boolean overdue;

    /** Null once it is closed. */
    private @Nullable OpenPrepare prepare = new OpenPrepare();

    private long ownBytes;

    /** The value, or a run's list of them, that was last counted in {@link #ownBytes}. */
    private @Nullable Object lastGiven;

    Round(RoundId id, long startNanos, long startTicket) {
        this.id = id;
        this.askedNanos = startNanos;
        this.askedTicket = startTicket;
        this.instant = new OneInstant(startTicket);
        this.sight = new Sight(id, holds);
    }

    boolean hasRoom(int mostSteps) {
        return open && stepsLeft(mostSteps) > 0 && bytesLeft() > 0;
    }

    public int stepsLeft(int mostSteps) {
        return Math.min(mostSteps, MOST_STEPS) - steps;
    }

    long bytesLeft() {
        return Math.min(MOST_BYTES - bytes, MOST_OWN_BYTES - ownBytes);
    }

    /**
     * Whether it should wait for places that it counted on.
     *
     * @param owed the places that earlier undecided rounds need. Smaller rounds behind those must not take them one by one.
     */
    boolean lacksRoom(Map<LiveEnd, Integer> owed) {
        return !expectedRoom.isEmpty()
                && expectedRoom.entrySet().stream()
                        .anyMatch(need -> need.getKey().free < need.getValue() + owed.getOrDefault(need.getKey(), 0));
    }

    /** Of what its participants may be slow to log. */
    long copyBytes() {
        return (mayDefer && !earlyParticipants.isEmpty() ? bytes : 0)
                + (balloted.isEmpty() ? 0 : (long) Pledges.BYTES_PER_HOLD * singleHolds);
    }

    /** Of the values for other shards' ends and for this one's. */
    long heldBytes() {
        return bytes + ownBytes;
    }

    /** The same, but an item that goes both ways counts about once. */
    long itemBytes() {
        return Math.max(bytes, ownBytes);
    }

    boolean hasNextStep() {
        return committedHolds < holds.size() && holds.get(committedHolds).step() < prefix;
    }

    /** The holds of the next step or run to commit. */
    List<Hold> nextStep() {
        return holds.subList(committedHolds, Runs.past(holds, committedHolds));
    }

    /** Whether the prefix has all of the run, and each own sink can take all its items in even turns. Like its single steps, it goes before the rounds that only count on those places. */
    boolean canCommitWhole(List<Hold> run) {
        Hold first = run.getFirst();
        long weight = 0;
        for (Value item : first.run()) {
            weight += Runs.weight(item);
        }
        for (Hold hold : run) {
            // The ends may all draw on the same room.
            if (hold.role() == Hold.Role.ROOM
                    && hold.end() instanceof OwnEnd sink
                    && (!sink.hasRoomFor(id)
                            || sink.stepsInTurn(0) < hold.steps()
                            || sink.runBytes() / run.size() < weight)) {
                return false;
            }
        }
        return first.step() + first.steps() <= prefix
                && usedNames.isEmpty()
                && !completions.hasTakenAlong()
                && Runs.takeEqualTurns(run.size(), place -> run.get(place).end());
    }

    /** Replaces the runs in a part of its holds by their single steps. */
    static void split(List<Hold> part) {
        List<Hold> singles = Runs.singles(part);
        part.clear();
        part.addAll(singles);
    }

    /** Places that are noted are bound one by one, so no run is left. */
    void notePlaces() {
        if (holds.size() < singleHolds) {
            split(holds);
        }
        places.note(holds);
    }

    /** To be called once for each step that commits, in order. */
    Map<LiveEnd, List<TracedStep.Use>> takeNames(List<Hold> step) {
        if (usedNames.isEmpty()) {
            return Map.of();
        }
        Map<LiveEnd, List<TracedStep.Use>> names = new HashMap<>();
        for (Hold hold : step) {
            Iterator<Messages.Notice.Names> used = usedNames.get(hold.end().piece);
            if (used != null) {
                Messages.Notice.Names ports = used.next();
                Value value = ports.hasPut() ? Wire.value(ports.getPut()) : hold.value();
                names.putIfAbsent(
                        hold.end(),
                        ports.getNamesList().stream()
                                .map(name -> new TracedStep.Use(hold.end().kind(), name, value))
                                .toList());
            }
        }
        return names;
    }

    void countUnreserved(int change) {
        sinks.forEach(sink -> {
            sink.unreserved += change;
            sink.holdsChanged();
            sink.changed();
        });
    }

    public long number() {
        return id.number();
    }

    boolean isCutShort() {
        return prefix < steps;
    }

    /** Holds the places that it has reserved, so that they stay. It is cut short where there are no more. */
    void bindPlaces() {
        boundEarly = true;
        expectedRoom.clear();
        for (ListIterator<Hold> each = holds.listIterator(); each.hasNext(); ) {
            Hold hold = each.next();
            if (hold.role() != Hold.Role.ROOM || hold.step() >= prefix) {
                continue;
            }
            OwnEnd sink = (OwnEnd) hold.end();
            Hold use = sink.isHeld() && sink.lastRound != id.number() ? null : useFor(hold);
            if (use == null) {
                prefix = hold.step();
                return;
            }
            sink.acquire(use, Chain.of(id), id.number());
            if (reservesRoom) {
                sink.release(hold, true);
            }
            each.set(use);
        }
    }

    /** What reserved room would become now. Null if there is none. */
    @Nullable
    Hold useFor(Hold room) {
        OwnEnd sink = (OwnEnd) room.end();
        Lane lane = sink.hasRoomFor(id) ? places.choose(sink, id.number()) : null;
        return lane == null ? null : Hold.use(sink, lane, room.step(), room.stepId(), room.value(), null);
    }

    /** A step is judged on the state before it, and may both use an end and rely on it. */
    void add(List<Hold> step, BallotBox ballots) {
        step.forEach(hold -> add(hold, ballots));
        step.forEach(hold -> hold.end().acquire(hold, Chain.of(id), id.number()));
    }

    private void add(Hold hold, BallotBox ballots) {
        LiveEnd end = hold.end();
        if (!end.piece.isOwn()) {
            if (shares.add(end.piece) || balloted.containsKey(end.piece)) {
                ballots.count(this, hold);
            }
            requireNonNull(prepare).add(hold);
            bytes = prepare.itemBytes();
        } else if (!end.kind().source()) {
            countOwn(hold);
        }
        if (hold.role() == Hold.Role.ROOM) {
            reservesRoom = true;
            sinks.add(end);
            if (end.isOverbooked()) {
                expectedRoom.put(end, 0);
            }
        }
        holds.add(hold);
        singleHolds += hold.steps();
    }

    List<Value> cargoItems() {
        return requireNonNull(prepare).cargo();
    }

    Messages.Prepare close(boolean reliesOnBuffers, boolean traced, BallotBox ballots) {
        mayDefer &= bytes > 0;
        open = false;
        if (!expectedRoom.isEmpty()) {
            holds.forEach(hold -> expectedRoom.computeIfPresent(hold.end(), (end, places) -> places + hold.steps()));
        }
        yetToVote.addAll(shares);
        long voteNanos = VoteTiming.usualNanos(shares);
        sinks.forEach(sink -> sink.voteNanos = voteNanos);
        Messages.Prepare closed = requireNonNull(prepare).close(id, (piece, share) -> {
            share.setReliesOnBuffers(reliesOnBuffers).setTraced(traced).setMayDefer(mayDefer);
            ballots.sign(this, piece, share);
        });
        // The round lives on until its decision, and the collector would copy all this meanwhile.
        prepare = null;
        return closed;
    }

    @SuppressWarnings("ReferenceEquality")
    private void countOwn(Hold hold) {
        Object given = hold.isRun() ? hold.run() : hold.value();
        if (given != null && given != lastGiven) {
            lastGiven = given;
            ownBytes += hold.valueBytes();
        }
    }
}
