package dev.tidelock.engine.commit;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** A coordinator's side of {@link Pledges}: it saves the shares that their participants may not have, and gives them back. */
final class EarlyVotes {
    private static final Comparator<Effect.PrepareCopy> IN_ORDER = Comparator.<Effect.PrepareCopy>comparingLong(
                    copy -> copy.round().term())
            .thenComparingLong(copy -> copy.round().number());

    /** A link that stays up delivers an answer, but a part that has gone to sleep meanwhile drops it. */
    private static final long ANSWER_STANDS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Region region;
    private final Relay relay;

    /** By shard, the latest term that has asked for copies. A pledge is to this term alone, so this need not be saved. */
    private final Map<Integer, Long> fences = new HashMap<>(0);

    /** Neighbours' recoveries whose answers are on their way. They ask every 100 ms, and an answer may have megabytes. */
    private final Set<Messages.Notice> answered = new HashSet<>(0);

    EarlyVotes(Region region, Relay relay) {
        this.relay = relay;
        this.region = region;
    }

    /** A link that has begun anew may have lost answers. */
    void noteNewWay() {
        answered.clear();
    }

    void fence(int shard, long participantTerm) {
        fences.merge(shard, participantTerm, Math::max);
    }

    /** Whether the participant's successor has been told all that it is bound by. */
    boolean isFenced(int shard, long participantTerm) {
        return participantTerm < fenceOf(shard);
    }

    /** The participant's least term whose early votes count. */
    long fenceOf(int shard) {
        return fences.getOrDefault(shard, 0L);
    }

    /** To be called after the round's commit is written, so that both are in one record. */
    void saveCopies(Round round, List<Hold> committed) {
        for (Piece piece : round.earlyParticipants.keySet()) {
            region.part.write(new Effect.PrepareCopy(round.id, piece.shard(), copy(round, piece, committed)));
        }
    }

    private static List<Effect.Held> copy(Round round, Piece piece, List<Hold> committed) {
        List<Effect.SavedHold> bound = round.balloted.getOrDefault(piece, List.of());
        if (!bound.isEmpty()) {
            return bound.stream()
                    .filter(held -> held.step() < round.prefix)
                    .map(Effect.Held.class::cast)
                    .toList();
        }
        List<Hold> planned = new ArrayList<>(committed.size());
        for (Hold hold : committed) {
            if (hold.end().piece == piece) {
                planned.add(hold);
            }
        }
        ByteString binding = round.bindings.get(piece);
        return binding == null ? Runs.saved(planned) : Binding.decode(binding, Runs.singles(planned));
    }

    /** The answer waits for a commit, or a deposed leader could leave out what its successor has decided. */
    void returnCopies(RoundId mark, Messages.Notice recovery) {
        List<Integer> routeBack = recovery.getRouteList().reversed();
        int participant = routeBack.getLast();
        if (routeBack.size() == 2 && !answered.add(recovery)) {
            return;
        }
        region.context.timers.after(ANSWER_STANDS_NANOS, () -> answered.remove(recovery));
        RecordWriter copies = new RecordWriter();
        region.part.store.prepareCopies().stream()
                .filter(copy -> copy.round().region() == region.id
                        && copy.shard() == participant
                        && copy.round().isAfter(mark))
                .sorted(IN_ORDER)
                .forEach(copies::write);
        Messages.Notice answer = Wire.notice(Messages.Notice.Kind.COPIES, mark)
                .setParticipantTerm(recovery.getParticipantTerm())
                .setBallotNumber(recovery.getBallotNumber())
                .setCopies(copies.finish())
                .addAllRoute(routeBack)
                .build();
        region.context.afterCommit(() -> relay.forward(answer));
    }
}
