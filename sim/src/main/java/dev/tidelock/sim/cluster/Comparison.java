package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Holding;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares a leader's own state, at one point of its log, with what a follower makes of that log. */
final class Comparison {
    private final long deployment;
    private final int inDoubt;
    private final Map<String, List<Effect>> follower = new HashMap<>();

    /** To be made between turns. The leader's side arrives with its next commit. */
    Comparison(Admin leader, PartReport part, World world) {
        this.deployment = part.deployment();
        this.inDoubt = part.inDoubt();
        leader.export(deployment, holdings -> {
            holdings.forEach(this::compare);
            world.count("leader is compared with a follower");
        });
    }

    /** To be called when the log has committed up to that point, and no further. */
    void readFollower(Store store) {
        PartStore part = store.part(deployment);
        checkState(part.prepared().size() == inDoubt, "a follower has other rounds in doubt than its leader");
        for (EndStore end : part.ends()) {
            List<Effect> effects = new ArrayList<>();
            end.describe(-end.items().size(), effects::add);
            follower.put(end.end().kind() + end.end().name(), effects);
        }
    }

    private void compare(Holding holding) {
        List<Effect> leader = new ArrayList<>();
        RecordReader.read(holding.state(), leader::add);
        List<Effect> followed = follower.get(holding.kind() + holding.name());
        checkState(leader.equals(followed), "%s is %s, but at a follower %s", holding.name(), leader, followed);
    }
}
