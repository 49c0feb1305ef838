package dev.tidelock.engine.commit;

import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks what one round needs of this fragment against its real state. Safety rests on this, never on offers. */
final class Needs {
    private final Region region;
    private final Topology topology;
    private final RoundId round;
    private final Chain chain;

    /** One object for each item, so that the log has it once however many ends get it. */
    private final List<Value> items;

    private final Map<LiveEnd, Sieve> sieves = new HashMap<>(0);

    Needs(Region region, Topology topology, RoundId round, List<Value> items) {
        this.topology = topology;
        this.region = region;
        this.round = round;
        this.chain = Chain.of(round);
        this.items = items;
    }

    /**
     * The hold that meets the need, or null if none can. Outside the {@link DelayedShares}, a need never waits.
     *
     * @param stored gets the holds that the log is to have: that one, or those that it stands for at a fold
     */
    @Nullable
    Hold meet(Messages.Need need, List<Hold> stored) {
        LiveEnd end = region.own.offeredEnds().get(need.getEnd());
        Hold hold = admits(end, need) ? hold(end, need) : null;

        if (hold != null && (end instanceof Fold fold ? bind(fold, hold, stored) : stored.add(hold))) {
            return hold;
        }
        // A coordinator orders its own steps, and one of them may use this end and rely on the other.
        if (end instanceof OwnEnd own && !own.outranksBlocker(chain)) {
            own.needRefused();
        }
        end.contentUnreported = true;
        region.report(end);
        return null;
    }

    /** The holds that meet all the needs of one run. Null if it is to be tried {@linkplain #singles step by step}. */
    @Nullable
    List<Hold> meetWhole(List<Messages.Need> run) {
        List<Hold> holds = new ArrayList<>(run.size());
        List<Value> given = null;
        for (Messages.Need need : run) {
            LiveEnd end = region.own.offeredEnds().get(need.getEnd());
            Lane lane = end instanceof OwnEnd own && own.takesRuns() && admits(end, need) ? nextLane(end, need) : null;
            if (lane == null || lane.free() < need.getRun()) {
                return null;
            }
            if (given == null) {
                given = end.kind().source() ? expectedItems(lane, need) : carriedItems(need);
            }
            if (given.size() < need.getRun()) {
                return null;
            }
            if (end.definition.stamps() && run.size() > 1) {
                // The sinks get the items as the coordinator has dated them.
                given = carriedItems(run.getLast());
            }
            holds.add(Hold.use(end, lane, need.getStep(), need.getStepId(), given.getFirst(), null)
                    .forRun(given));
        }
        return holds;
    }

    /** What each step of a run needs. */
    static List<Messages.Need> singles(List<Messages.Need> run) {
        List<Messages.Need> singles = new ArrayList<>();
        for (int place = 0; place < run.getFirst().getRun(); place++) {
            for (Messages.Need need : run) {
                singles.add(Messages.Need.newBuilder()
                        .setStep(need.getStep() + place)
                        .setStepId(Effect.Run.step(need.getStepId(), place))
                        .setEnd(need.getEnd())
                        .setAfter(need.getAfter())
                        .setLane(need.getLane())
                        .setIndex(need.getIndex() + place)
                        .setExpected(need.getItem() == 0 ? need.getFingerprints(place) : 0)
                        .setItem(need.getItem() == 0 ? 0 : need.getItem() + place)
                        .build());
            }
        }
        return singles;
    }

    /** A source's items, up to the first that the coordinator did not plan on. */
    private static List<Value> expectedItems(Lane lane, Messages.Need run) {
        List<Value> expected = new ArrayList<>(run.getRun());
        for (int place = 0; place < run.getRun(); place++) {
            Value item = lane.item(lane.cursor + place);
            if (lane.end.identify(item) != run.getFingerprints(place)) {
                break;
            }
            expected.add(item);
        }
        return expected;
    }

    private List<Value> carriedItems(Messages.Need run) {
        // A copy, or a share that is in doubt would keep the items of the others alive.
        return new ArrayList<>(items.subList(run.getItem() - 1, run.getItem() - 1 + run.getRun()));
    }

    private boolean admits(LiveEnd end, Messages.Need need) {
        return end.admits(chain) && !topology.isRevoked(end, round.shard()) && followsLastHolder(end, need);
    }

    /** The need's lane, if its first free position is the need's. */
    private static @Nullable Lane nextLane(LiveEnd end, Messages.Need need) {
        Lane lane = end.lane(need.getLane());
        return lane == null || !lane.isFree() || lane.cursor != need.getIndex() ? null : lane;
    }

    private boolean bind(Fold fold, Hold hold, List<Hold> stored) {
        int first = stored.size();
        region.context.count(Counter.FOLDED_NEEDS);
        if (hold.lane() == null) {
            fold.ports.forEach(port -> stored.add(Hold.reason(port, hold.step(), hold.stepId(), null)));
        } else if (!fold.bind(hold, stored)) {
            return false;
        }
        for (int place = first; place < stored.size(); place++) {
            if (!stored.get(place).end().admits(chain)) {
                return false;
            }
        }
        return true;
    }

    /** The coordinator must know whom the round follows, or it would not void it if that one fails. */
    private boolean followsLastHolder(LiveEnd end, Messages.Need need) {
        return !end.isHeld() || end.lastRound == round.number() || end.lastRound == need.getAfter();
    }

    private @Nullable Hold hold(LiveEnd end, Messages.Need need) {
        int step = need.getStep();
        long stepId = need.getStepId();
        if (need.getOptional()) {
            return end instanceof OwnEnd port && (port.first() != null || port.isKnown())
                    ? port.sink(step, stepId, value(need))
                    : null;
        }
        if (need.getSieved()) {
            Sieve sieve = sieves.computeIfAbsent(end, _ -> Json.read(need.getSieve(), Sieve.class));
            boolean holds = end.isCertain()
                    && (end.digest() == need.getExpected() || end.sifting(sieve).isClear());
            return holds ? Hold.reason(end, step, stepId, sieve) : null;
        }
        if (need.getReason()) {
            // A cell's digest is of what the rounds before this one leave in it.
            boolean holds = (end.kind() == End.Kind.CELL || end.isCertain()) && end.digest() == need.getExpected();
            return holds ? Hold.of(end, Hold.Role.REASON, step, stepId, null) : null;
        }
        if (end.kind() == End.Kind.CELL) {
            return end.digest() == need.getExpected() ? Hold.use(end, null, step, stepId, value(need), null) : null;
        }
        if (end.definition.lossy()) {
            return ((OwnEnd) end).sink(step, stepId, value(need));
        }
        Lane lane = nextLane(end, need);
        if (lane == null) {
            return null;
        }
        if (end.kind().source() && end.identify(lane.item(lane.cursor)) != need.getExpected()) {
            return null;
        }
        if (need.getPartner()) {
            return Hold.partner(end, lane, step, stepId);
        }
        if (end.kind().sink()) {
            return Hold.use(end, lane, step, stepId, value(need), null);
        }
        return Hold.use(end, lane, step, stepId, lane.item(lane.cursor), need.hasRefusal() ? need.getRefusal() : null);
    }

    private @Nullable Value value(Messages.Need need) {
        return need.getItem() == 0 ? null : items.get(need.getItem() - 1);
    }
}
