package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A deployment in full. It is large, so only the catalog's own copies keep it. */
public record Definition(
        Connector connector,
        List<PlacementRule> placement,
        Plan plan,
        @JsonProperty("overrides") Intent intent) {
    public Definition {
        intent = Objects.requireNonNullElse(intent, Intent.Flagged.NONE);
    }

    public Definition(Connector connector, List<PlacementRule> placement, Plan plan) {
        this(connector, placement, plan, Intent.Flagged.NONE);
    }

    /** By name. */
    public Map<String, Buffer> buffers() {
        Map<String, Buffer> buffers = new HashMap<>();
        plan.parts().forEach(part -> part.buffers().forEach(buffer -> buffers.put(buffer.name(), buffer)));
        return buffers;
    }
}
