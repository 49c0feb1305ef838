package dev.tidelock.engine;

import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.RoundId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A decider's side of {@link Pledges}: it saves the shares that their voters may not have, and gives them back. */
final class EarlyVotes {
    private static final Comparator<Effect.ShareCopy> IN_ORDER = Comparator.<Effect.ShareCopy>comparingLong(
                    copy -> copy.round().term())
            .thenComparingLong(copy -> copy.round().number());

    private final Region region;

    /** By shard, the latest term that has recalled. A pledge is to this term alone, so this need not be saved. */
    private final Map<Integer, Long> fences = new HashMap<>(0);

    EarlyVotes(Region region) {
        this.region = region;
    }

    /** Whether the voter's successor has been told all that it is bound by. */
    boolean isFenced(int shard, long voterTerm) {
        return voterTerm < fences.getOrDefault(shard, 0L);
    }

    /** To be called after the round's commit is written, so that both are in one record. */
    void saveCopies(Round round, List<Hold> committed) {
        for (Piece piece : round.earlyVoters.keySet()) {
            List<Effect.Held> holds = new ArrayList<>();
            for (Hold hold : committed) {
                if (hold.end().piece == piece) {
                    holds.add(new Effect.Held(hold.step(), hold.index(), false, hold.effect(hold.end().index)));
                }
            }
            region.part.write(new Effect.ShareCopy(round.id, piece.shard(), holds));
        }
    }

    /** The answer waits for a commit, or a deposed leader could leave out what its successor has decided. */
    void recall(RoundId mark, long voterTerm, List<Integer> routeBack) {
        if (mark.term() > region.context.self.term()) {
            return;
        }
        int voter = routeBack.getLast();
        fences.merge(voter, voterTerm, Math::max);
        region.decider.dropFencedVotes();
        RecordWriter copies = new RecordWriter();
        region.part.store.shareCopies().stream()
                .filter(copy -> copy.round().region() == region.id
                        && copy.shard() == voter
                        && copy.round().isAfter(mark))
                .sorted(IN_ORDER)
                .forEach(copies::write);
        Messages.Notice answer = Wire.notice(Messages.Notice.Kind.COPIES, mark)
                .setVoterTerm(voterTerm)
                .setCopies(copies.finish())
                .addAllRoute(routeBack)
                .build();
        region.context.afterCommit(() -> region.relay.forward(answer));
    }
}
