package dev.tidelock.compiler.place;

import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Need;
import dev.tidelock.model.Primitive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The regions that placement may not cut: that of a bag's output, and those of all the ends of a pool. Their searches read a whole table. */
final class RackRegions {
    private final Wiring wiring;
    private final List<Channel> racks;

    RackRegions(Wiring wiring) {
        this.wiring = wiring;
        racks = wiring.keyedBuffers().stream()
                .filter(channel -> !nodes(channel).isEmpty())
                .toList();
    }

    /** Gives the pin of any node in a rack's regions to the rack's own nodes. */
    void pinTogether(int[] pins) {
        if (racks.isEmpty()) {
            return;
        }
        DisjointSets groups = groups();
        Map<Integer, Channel> byGroup = new HashMap<>();
        racks.forEach(rack ->
                byGroup.putIfAbsent(groups.find(wiring.region(rack.outputs().getFirst())), rack));
        Map<Integer, Integer> pinnedNodes = new HashMap<>();
        for (int node = 0; node < pins.length; node++) {
            int group = groups.find(wiring.region(node));
            Channel rack = byGroup.get(group);
            if (rack != null && pins[node] != Planner.NOWHERE) {
                int first = Objects.requireNonNullElse(pinnedNodes.putIfAbsent(group, node), node);
                if (pins[first] != pins[node]) {
                    throw refusal(rack, "its rules part " + wiring.name(first) + " from " + wiring.name(node));
                }
            }
        }
        for (Channel rack : racks) {
            Integer pinned =
                    pinnedNodes.get(groups.find(wiring.region(rack.outputs().getFirst())));
            if (pinned != null) {
                nodes(rack).forEach(node -> pins[node] = pins[pinned]);
            }
        }
    }

    /** The regions of each rack, joined. */
    private DisjointSets groups() {
        DisjointSets groups = new DisjointSets(wiring.regionCount);
        racks.forEach(rack -> nodes(rack)
                .forEach(node -> groups.join(
                        wiring.region(node), wiring.region(rack.outputs().getFirst()))));
        return groups;
    }

    private static List<Integer> nodes(Channel rack) {
        return RegionNeeds.nodesWith(Need.NO_CUT, rack);
    }

    private static PlanException refusal(Channel rack, String cause) {
        return new PlanException("placement may not cut a region %s %s (%s), but %s"
                .formatted(
                        rack.primitive() instanceof Primitive.Pool ? "of" : "that reads",
                        ((Primitive.Keyed) rack.primitive()).source(),
                        rack.origin(),
                        cause));
    }
}
