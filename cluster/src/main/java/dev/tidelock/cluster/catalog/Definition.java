package dev.tidelock.cluster.catalog;

import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A deployment in full. It is large, so only the catalog's own copies keep it. */
public record Definition(Connector connector, List<PlacementRule> placement, Plan plan) {
    /** By name. */
    public Map<String, Buffer> buffers() {
        Map<String, Buffer> buffers = new HashMap<>();
        plan.parts().forEach(part -> part.buffers().forEach(buffer -> buffers.put(buffer.name(), buffer)));
        return buffers;
    }
}
