package dev.tidelock.sim.semantics;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A connector as the planner places it, with the way back from its ends to the reference's channels. */
final class Deployment {
    final Connector connector;
    final Reference reference;
    /** The fragments of each region, by the reference's number for it. */
    final Map<Integer, List<Fragment>> regions = new TreeMap<>();

    final Set<String> savingPorts = new TreeSet<>();

    private final Map<String, Integer> buffers = new HashMap<>();
    private final Map<String, State.Cell> cells = new HashMap<>();
    private final Map<String, Integer> nameCounts = new HashMap<>();

    /** Half of all deployments are whole, and the others are cut by pinning nodes to random sites. */
    Deployment(Connector connector, Random random) {
        this.connector = connector;
        reference = new Reference(connector);
        Plan plan = plan(unfusable(connector), random.nextBoolean() ? List.of() : pins(random));
        plan.parts().forEach(part -> savingPorts.addAll(Objects.requireNonNull(part.savingPorts())));
        Map<Integer, Integer> numbers = new HashMap<>();
        for (int node = 0; node < connector.nodes().size(); node++) {
            numbers.put(plan.nodes().get(node).region(), reference.wiring().region(node));
        }
        plan.parts().stream()
                .flatMap(part -> part.fragments().stream())
                .filter(fragment -> numbers.containsKey(fragment.region()))
                .forEach(fragment -> regions.computeIfAbsent(numbers.get(fragment.region()), _ -> new ArrayList<>())
                        .add(fragment));
        // A plan names its fifos first.
        IntStream.range(0, connector.channels().size())
                .boxed()
                .sorted(Comparator.comparing(
                        index -> connector.channels().get(index).primitive() instanceof Primitive.Keyed))
                .forEach(index -> name(index, connector.channels().get(index)));
    }

    int buffer(String name) {
        return Objects.requireNonNull(buffers.get(Buffer.nameAt(name)), name);
    }

    State.Cell cell(String name) {
        return Objects.requireNonNull(cells.get(name), name);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        connector
                .channels()
                .forEach(channel -> text.append("%s %s -> %s%n"
                        .formatted(channel.primitive(), names(channel.inputs()), names(channel.outputs()))));
        return text
                + connector.ports().stream().map(Connector.Port::name).toList().toString();
    }

    private List<PlacementRule> pins(Random random) {
        int sites = 2 + random.nextInt(4);
        return connector.nodes().stream()
                .filter(_ -> random.nextInt(4) > 0)
                .map(node -> new PlacementRule(node, "site" + random.nextInt(sites), null, false))
                .toList();
    }

    private static Plan plan(Connector connector, List<PlacementRule> pins) {
        try {
            return Planner.plan("main", 1, connector, pins, ShardSlot.madeUp(pins));
        } catch (PlanException e) {
            if (pins.isEmpty()) {
                throw e;
            }
            // The planner refuses to cut a directed cycle, or the region of a bag or pool.
            return plan(connector, pins.subList(1, pins.size()));
        }
    }

    /** Gives each fifo's output a reader that discards, so that the planner keeps one buffer for each fifo. */
    private static Connector unfusable(Connector connector) {
        List<String> nodes = new ArrayList<>(connector.nodes());
        List<Channel> channels = new ArrayList<>(connector.channels());
        for (Channel channel : connector.channels()) {
            if (channel.primitive() instanceof Primitive.Fifo) {
                channels.add(new Channel(new Primitive.Sync(), channel.outputs(), List.of(nodes.size()), "test:1:1"));
                nodes.add("spare" + nodes.size());
            }
        }
        return new Connector(nodes, connector.ports(), channels);
    }

    private void name(int index, Channel channel) {
        String name = first(channel.inputs()) + "->" + first(channel.outputs());
        if (channel.primitive() instanceof Primitive.Fifo) {
            buffers.put(unique(name), index);
        } else if (channel.primitive() instanceof Primitive.Keyed) {
            int exit = channel.primitive() instanceof Primitive.Pool ? index + 1 : index;
            buffers.put(
                    unique(first(channel.inputs()) + "->"
                            + first(connector.channels().get(exit).outputs())),
                    index);
        } else if (channel.primitive() instanceof Primitive.Rules rules) {
            for (int cell = 0; cell < rules.cells().size(); cell++) {
                cells.put(unique(name + ":$" + rules.cells().get(cell).name()), new State.Cell(index, cell));
            }
        }
    }

    private String unique(String name) {
        int count = nameCounts.merge(name, 1, Integer::sum);
        return count == 1 ? name : name + "~" + count;
    }

    private String first(List<Integer> nodes) {
        return nodes.isEmpty() ? "" : names(nodes).getFirst();
    }

    private List<String> names(List<Integer> nodes) {
        return nodes.stream().map(connector.nodes()::get).toList();
    }
}
