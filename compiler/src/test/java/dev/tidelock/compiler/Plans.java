package dev.tidelock.compiler;

import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.treo.Treo;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Connectors, clusters and views of a plan for the tests. */
public final class Plans {

    private Plans() {}

    public static Connector compile(String text) {
        return Treo.compileText("t", Treo.libraryImports() + text, Map.of());
    }

    public static Connector example(String name, Map<String, String> params) {
        return Treo.compile(Path.of("../examples", name + ".treo"), List.of(), params);
    }

    /** One shard a machine. Shard i is at site a, b or c, by i mod 3. */
    public static List<ShardSlot> cluster(int machines) {
        return IntStream.range(0, machines)
                .mapToObj(id -> new ShardSlot(id, Character.toString('a' + id % 3), "m" + id, false, 0))
                .toList();
    }

    public static Plan plan(Connector connector, PlacementRule... rules) {
        return Planner.plan("t", 1, connector, List.of(rules), cluster(9));
    }

    public static PlacementRule at(String nodes, String site) {
        return new PlacementRule(nodes, site, null, false);
    }

    public static PlacementRule spread(String nodes) {
        return new PlacementRule(nodes, null, null, true);
    }

    public static List<Fragment> fragments(Plan plan) {
        return plan.parts().stream().flatMap(part -> part.fragments().stream()).toList();
    }

    public static List<Buffer> buffers(Plan plan) {
        return plan.parts().stream()
                .flatMap(part -> part.buffers().stream())
                .distinct()
                .toList();
    }

    public static long wires(Plan plan) {
        return fragments(plan).stream()
                .flatMap(fragment -> fragment.cuts().stream())
                .filter(Cut::outgoing)
                .count();
    }

    public static Fragment holding(Plan plan, End.Kind kind, String name) {
        return fragments(plan).stream()
                .filter(fragment -> fragment.ends().stream()
                        .anyMatch(end -> end.kind() == kind && end.name().equals(name)))
                .findFirst()
                .orElseThrow();
    }
}
