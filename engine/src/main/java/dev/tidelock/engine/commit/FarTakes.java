package dev.tidelock.engine.commit;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.proto.Messages;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What other fragments have made of a round's optional takes, as their votes say. The coordinator needs it for its mirrors and
 * for traces, and no decision rests on it.
 */
final class FarTakes {
    private static final class Share {
        final BitSet uses;
        final Map<Integer, Messages.Look.Take> takes = new HashMap<>(0);
        int nextHold;

        Share(Messages.Look look) {
            uses = BitSet.valueOf(look.getUses().asReadOnlyByteBuffer());
            look.getTakesList().forEach(take -> takes.put(take.getHold(), take));
        }
    }

    private final Map<Piece, Share> shares = new HashMap<>(0);

    /** @param share a participant's holds, which are in the order of its needs */
    static Messages.Look describe(Messages.Look look, List<Hold> share) {
        List<Hold> holds = Runs.singles(share);
        Messages.Look.Builder described = look.toBuilder();
        BitSet uses = new BitSet();
        for (int place = 0; place < holds.size(); place++) {
            Hold hold = holds.get(place);
            Lane lane = hold.lane();
            uses.set(place, hold.role() == Hold.Role.USE);
            // The mirror of a lossy sink has only the takes that are closing.
            if (hold.optional() && lane != null && !hold.end().definition.lossy()) {
                described.addTakesBuilder().setHold(place).setLane(lane.id).setIndex(hold.index());
            }
        }
        return described.setUses(ByteString.copyFrom(uses.toByteArray())).build();
    }

    void heard(Piece piece, Messages.Look look) {
        shares.put(piece, new Share(look));
    }

    /** The step's holds as their fragments have them. To be called once for each step that commits, in order. */
    List<Hold> settle(List<Hold> step) {
        return shares.isEmpty() ? step : step.stream().map(this::settle).toList();
    }

    /** In place of {@link #settle}, for a run. It has no optional take. */
    void skip(List<Hold> run) {
        for (Hold hold : run) {
            Share share = shares.get(hold.end().piece);
            if (share != null) {
                share.nextHold += hold.steps();
            }
        }
    }

    private Hold settle(Hold planned) {
        LiveEnd end = planned.end();
        Share share = shares.get(end.piece);
        if (share == null) {
            return planned;
        }
        int place = share.nextHold++;
        if (!planned.optional() && !end.definition.lossy()) {
            return planned;
        }
        Messages.Look.Take take = share.takes.get(place);
        return new Hold(
                end,
                share.uses.get(place) ? Hold.Role.USE : Hold.Role.REASON,
                take == null ? null : end.lane(take.getLane()),
                take == null ? 0 : take.getIndex(),
                planned.step(),
                planned.stepId(),
                planned.value(),
                null);
    }
}
