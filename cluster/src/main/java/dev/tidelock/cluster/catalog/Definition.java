package dev.tidelock.cluster.catalog;

import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.util.List;

/** A deployment in full. It is large, so only the catalog's own copies keep it. */
public record Definition(Connector connector, List<PlacementRule> placement, Plan plan) {}
