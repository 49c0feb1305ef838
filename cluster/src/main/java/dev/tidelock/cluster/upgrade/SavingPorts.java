package dev.tidelock.cluster.upgrade;

import dev.tidelock.automaton.search.Absences;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the ports that must save their requests, which release 0.1 did not list. Until its parts are told, all their ports do. */
final class SavingPorts {
    private SavingPorts() {}

    /** Null if the definition has its lists. */
    static @Nullable Definition addedTo(Definition definition) {
        Plan plan = definition.plan();
        if (plan.parts().stream().allMatch(part -> part.savingPorts() != null)) {
            return null;
        }
        List<String> ports = of(definition);
        List<Part> parts =
                plan.parts().stream().map(part -> part.savingAt(ports)).toList();
        return new Definition(
                definition.connector(),
                definition.placement(),
                new Plan(parts, plan.portShards(), plan.regions(), plan.fragments(), plan.nodes()));
    }

    static List<String> of(Definition definition) {
        Map<Integer, List<Fragment>> regions = definition.plan().parts().stream()
                .flatMap(part -> part.fragments().stream())
                .collect(Collectors.groupingBy(Fragment::region));
        return regions.values().stream()
                .flatMap(region -> Absences.portsIn(region).stream())
                .toList();
    }
}
