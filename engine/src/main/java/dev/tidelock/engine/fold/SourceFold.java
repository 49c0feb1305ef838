package dev.tidelock.engine.fold;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Put ports that merge into one wire. They behave as one port with all their clients, so that is what is offered: a {@link PutLane} for
 * each client, with the results of the puts that no filter stops. A mirror keeps only the lanes in which a put waits.
 */
final class SourceFold extends Fold {
    final Sifter sifter;

    /** By the index of the port. One with no expression on its way is left out. */
    private final Map<Integer, Pipeline> ways = new HashMap<>();

    private boolean offersFailures;
    private boolean changesItems;

    private final ProxyLanes<PutLane> lanes =
            new ProxyLanes<>((client, id) -> new PutLane(this, id, client, ways.get(client.end.index)));

    SourceFold(End definition, Region region, int offeredIndex, List<OwnEnd> ports, Branch branch) {
        super(definition, region, offeredIndex, ports);
        this.sifter = new Sifter(this);
        Map<Integer, @Nullable Pipeline> byNode = new HashMap<>();
        for (Branch.Node node : branch.nodes()) {
            Pipeline ahead = byNode.remove(node.index);
            if (ahead != null) {
                offersFailures |= !ahead.hasFilter();
                changesItems |= ahead.hasTransformer();
                node.ends.forEach(end -> ways.put(end, ahead));
            }
            for (Fragment.Atom writer : node.writers) {
                byNode.put(writer.inputs().getFirst(), Pipeline.of(writer.primitive(), ahead));
            }
        }
    }

    /** Whether a transformer that no filter follows may fail. Its put is refused only if the rest of the step could fire, so it is offered. */
    boolean offersFailures() {
        return offersFailures;
    }

    @Override
    public Collection<PutLane> lanes() {
        return lanes.all();
    }

    @Override
    public @Nullable Lane lane(int id) {
        return lanes.get(id);
    }

    @Override
    public boolean changesItems() {
        return changesItems;
    }

    @Override
    public boolean awaitsItems() {
        return sifter.hasWork();
    }

    @Override
    public boolean bind(Hold hold, List<Hold> bound) {
        return ((PutLane) requireNonNull(hold.lane())).bind(hold, bound);
    }

    @Override
    public void noteChange(Lane client) {
        lanes.of(client).follow();
    }

    @Override
    public @Nullable Lane standInFor(Lane client) {
        return ways.containsKey(client.end.index) ? null : lanes.of(client);
    }

    @Override
    public void forget(Lane client) {
        lanes.forget(client);
    }

    @Override
    public boolean servesAlone(Lane client) {
        return lanes.of(client).isFirstStopped();
    }

    @Override
    public boolean awaitsVerdict(Lane client) {
        PutLane lane = lanes.of(client);
        sifter.noteTimeout(lane);
        return !lane.isClosing() || region.awaitsVerdict(lane);
    }
}
