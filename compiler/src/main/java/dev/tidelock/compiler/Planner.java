package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.util.List;

/** Cuts a connector into regions and fragments and places them on shards. The same input gives the same plan. */
@SuppressWarnings("DoNotCallSuggester")
public final class Planner {
    private Planner() {}

    /**
     * Plans one deployment. The connector and the rules may come from the network: both are validated here.
     *
     * @throws PlanException if the connector is malformed or the rules cannot be kept on {@code slots}
     */
    public static Plan plan(
            String name, long deployment, Connector connector, List<PlacementRule> rules, List<ShardSlot> slots) {
        throw new UnsupportedOperationException("the planner is not written yet");
    }
}
