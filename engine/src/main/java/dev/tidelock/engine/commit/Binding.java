package dev.tidelock.engine.commit;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a fragment with {@linkplain Fold folds} has met one share. A need of a fold becomes several holds on ports, which the log has, and
 * one on the fold, which only this leader has. The coordinator knows only the needs, so an early vote tells it the rest.
 */
final class Binding {
    /** With more, the vote waits for the log, since the coordinator's work must not grow with what a fold hides. */
    private static final int MOST_HOLDS_TOLD_FOR_A_NEED = 8;

    private final List<Hold> onFolds = new ArrayList<>();

    /** Among the share's holds, the last for each need. */
    private final BitSet lastOfNeed = new BitSet();

    /** The share's holds up to that count meet its needs so far, if their step can be done. */
    void noteNeedMet(int holds) {
        lastOfNeed.set(holds - 1);
    }

    void acquire(Hold onFold, RoundId round) {
        onFolds.add(onFold);
        onFold.end().acquire(onFold, Chain.of(round), round.number());
    }

    /** To be called after the holds on ports are released. */
    void release(int prefix) {
        onFolds.forEach(hold -> hold.end().release(hold, hold.step() < prefix));
    }

    /** The lanes that the share holds behind that fold have been set aside. */
    void letGo(Fold fold) {
        onFolds.stream().filter(hold -> fold.equals(hold.end())).forEach(hold -> fold.release(hold, false));
        onFolds.removeIf(hold -> fold.equals(hold.end()));
    }

    /** One of the share's holds for each need. */
    List<Hold> byNeed(List<Hold> holds) {
        return lastOfNeed.stream()
                .filter(place -> place < holds.size())
                .mapToObj(holds::get)
                .toList();
    }

    /** Of the ends that each need uses, for a trace. */
    List<Messages.Notice.Names> names(List<Hold> holds) {
        List<Messages.Notice.Names> all = new ArrayList<>();
        Messages.Notice.Names.Builder names = Messages.Notice.Names.newBuilder();
        for (int place = 0; place < holds.size(); place++) {
            if (!isTakenAlong(holds.get(place), place)) {
                names.addNames(holds.get(place).end().definition.name());
            }
            if (lastOfNeed.get(place)) {
                Value item = holds.get(place).value();
                if (item != null && holds.get(place).end().kind() == End.Kind.PUT) {
                    names.setPut(Wire.item(item));
                }
                all.add(names.build());
                names.clear();
            }
        }
        return all;
    }

    /** Whether it is a put that a filter has stopped, which is a step of its own. */
    boolean isTakenAlong(Hold hold, int place) {
        return !lastOfNeed.isEmpty()
                && !lastOfNeed.get(place)
                && hold.end().kind().source();
    }

    /** Whether an early vote may tell the holds. A put that is taken along has a step id of this shard's. */
    boolean fitsVote(List<Hold> holds, Context context) {
        return holds.size() <= MOST_HOLDS_TOLD_FOR_A_NEED * lastOfNeed.cardinality()
                && (context.areStepIdsSaved()
                        || IntStream.range(0, holds.size()).noneMatch(place -> isTakenAlong(holds.get(place), place)));
    }

    /** The holds as a copy has them, but with no items, and with the number of each one's need in place of its step. */
    ByteString encode(RoundId round, List<Hold> holds) {
        List<Effect.Held> told = new ArrayList<>(holds.size());
        int need = 0;
        for (Hold hold : holds) {
            Effect.Use use = hold.effect(hold.end().index);
            told.add(new Effect.SavedHold(need, hold.index(), false, use.withValue(null)));
            need += lastOfNeed.get(told.size() - 1) ? 1 : 0;
        }
        RecordWriter writer = new RecordWriter();
        writer.write(new Effect.PrepareCopy(round, 0, told));
        return writer.finish();
    }

    /** @param committed the coordinator's holds on that fragment's ends, in the steps that have committed */
    static List<Effect.Held> decode(ByteString encoded, List<Hold> committed) {
        List<Effect.Held> copy = new ArrayList<>();
        RecordReader.read(encoded, effect -> {
            for (Effect.SavedHold told : ((Effect.PrepareCopy) effect).holds()) {
                if (told.step() < committed.size()) {
                    Hold planned = committed.get(told.step());
                    Effect.Use use = told.use().withValue(planned.end().kind().sink() ? planned.value() : null);
                    copy.add(new Effect.SavedHold(planned.step(), told.index(), false, use));
                }
            }
        });
        return copy;
    }
}
