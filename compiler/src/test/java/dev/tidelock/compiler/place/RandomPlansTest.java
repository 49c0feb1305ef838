package dev.tidelock.compiler.place;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidelock.compiler.Flows;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Plans;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Operation;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cutting, sharing wires, erasing syncs and folding lossies must leave the flows between ports as they were. */
class RandomPlansTest {
    @Test
    void theFragmentsTogetherHaveTheFlowsOfTheConnector() {
        int cut = 0;
        int withFlow = 0;
        for (int seed = 0; seed < 3_000; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Connector connector = randomConnector(random, false);
            Plan plan = Plans.plan(connector, randomRules(connector, random));

            Set<String> expected = flows(connector).steps();
            assertThat(flows(plan).steps()).as("seed %d", seed).isEqualTo(expected);
            cut += Plans.wires(plan) > 0 ? 1 : 0;
            withFlow += expected.size() > 1 ? 1 : 0;
        }
        assertThat(List.of(cut, withFlow)).allMatch(count -> count > 1_000);
    }

    @Test
    void plansKeepWhatTheEngineReliesOn() {
        for (int seed = 0; seed < 5_000; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            Connector connector = randomConnector(random, true);
            PlacementRule[] rules = randomRules(connector, random);
            Plan plan = Plans.plan(connector, rules);

            for (PlacementRule rule : rules) {
                int shard = plan.nodes()
                        .get(connector.nodes().indexOf(rule.nodes()))
                        .shard();
                assertThat(Plans.cluster(9).get(shard).site())
                        .as("seed %d", seed)
                        .isEqualTo(rule.site());
            }
            for (Port port : connector.ports()) {
                assertThat(plan.portShards())
                        .containsEntry(
                                port.name(), plan.nodes().get(port.node()).shard());
            }
            checkBuffers(connector, plan, seed);
            Plans.fragments(plan).stream()
                    .collect(Collectors.groupingBy(Fragment::region))
                    .values()
                    .forEach(RandomPlansTest::checkRegion);
        }
    }

    private static void checkBuffers(Connector connector, Plan plan, int seed) {
        Set<Integer> needReasons = connector.channels().stream()
                .filter(channel -> channel.primitive() instanceof Primitive.Lossy
                        || channel.primitive() instanceof Primitive.PriorityMerger)
                .map(channel -> plan.nodes().get(channel.inputs().getFirst()).region())
                .collect(Collectors.toSet());
        for (Buffer buffer : Plans.buffers(plan)) {
            Fragment writer = Plans.holding(plan, End.Kind.PUSH, buffer.name());
            Fragment reader = Plans.holding(plan, End.Kind.POP, buffer.name());
            assertThat(List.of(writer.shard(), reader.shard()))
                    .containsExactly(buffer.writerShard(), buffer.readerShard());
            if (needReasons.contains(writer.region()) || needReasons.contains(reader.region())) {
                assertThat(writer.shard()).as("seed %d", seed).isEqualTo(reader.shard());
            }
        }
        assertThat(Plans.buffers(plan).stream().mapToLong(Buffer::capacity).sum())
                .isEqualTo(connector.channels().stream().filter(Wiring::isFifo).count());
    }

    private static void checkRegion(List<Fragment> region) {
        assertThat(region).extracting(Fragment::shard).doesNotHaveDuplicates();
        assertThat(region)
                .extracting(Fragment::rank)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, region.size()).boxed().toList());
        for (Fragment fragment : region) {
            for (Cut cut : fragment.cuts()) {
                assertThat(region)
                        .filteredOn(other -> other.shard() == cut.neighbour())
                        .flatExtracting(Fragment::cuts)
                        .filteredOn(other -> other.wire() == cut.wire())
                        .extracting(Cut::outgoing, Cut::neighbour)
                        .containsExactly(tuple(!cut.outgoing(), fragment.shard()));
            }
        }
    }

    private static Connector randomConnector(Random random, boolean withFifos) {
        int size = 3 + random.nextInt(6);
        IntFunction<List<Integer>> pick =
                count -> random.ints(count, 0, size).boxed().toList();
        List<Channel> channels = new ArrayList<>();
        for (int count = 2 + random.nextInt(5); count > 0; count--) {
            channels.add(
                    switch (random.nextInt(withFifos ? 22 : 14)) {
                        case 0 -> new Channel(new Primitive.SyncDrain(), pick.apply(2), List.of(), "");
                        case 1 -> new Channel(new Primitive.AsyncDrain(), pick.apply(2), List.of(), "");
                        case 2 -> new Channel(new Primitive.SyncSpout(), List.of(), pick.apply(2), "");
                        case 3 -> new Channel(new Primitive.Router(), pick.apply(1), pick.apply(2), "");
                        case 4 -> new Channel(new Primitive.PriorityMerger(), pick.apply(2), pick.apply(1), "");
                        case 5, 6, 7 -> new Channel(new Primitive.Lossy(), pick.apply(1), pick.apply(1), "");
                        case 8, 9, 10, 11, 12, 13 ->
                            new Channel(new Primitive.Sync(), pick.apply(1), pick.apply(1), "");
                        default -> new Channel(new Primitive.Fifo(1, List.of()), pick.apply(1), pick.apply(1), "");
                    });
        }
        List<Port> ports = IntStream.range(0, 4)
                .mapToObj(port -> new Port("p" + port, random.nextInt(size), port < 2 ? Operation.PUT : Operation.TAKE))
                .toList();
        return new Connector(
                IntStream.range(0, size).mapToObj(node -> "n" + node).toList(), ports, channels);
    }

    private static PlacementRule[] randomRules(Connector connector, Random random) {
        return connector.nodes().stream()
                .filter(_ -> random.nextBoolean())
                .map(node -> Plans.at(node, Character.toString('a' + random.nextInt(3))))
                .toArray(PlacementRule[]::new);
    }

    private static Flows flows(Connector connector) {
        Flows flows = new Flows();
        connector
                .channels()
                .forEach(channel ->
                        flows.add(channel.primitive(), named("", channel.inputs()), named("", channel.outputs())));
        connector
                .ports()
                .forEach(port -> flows.addEnd(port.name(), "" + port.node(), port.operation() == Operation.PUT));
        return flows;
    }

    private static Flows flows(Plan plan) {
        Flows flows = new Flows();
        Map<String, List<String>> wires = new HashMap<>();
        for (Fragment fragment : Plans.fragments(plan)) {
            String prefix = fragment.region() + "/" + fragment.shard() + "/";
            fragment.atoms()
                    .forEach(atom ->
                            flows.add(atom.primitive(), named(prefix, atom.inputs()), named(prefix, atom.outputs())));
            for (End end : fragment.ends()) {
                if (end.lossy()) {
                    flows.add(new Primitive.Lossy(), List.of(prefix + end.node()), List.of(end.name()));
                }
                flows.addEnd(
                        end.name(),
                        end.lossy() ? end.name() : prefix + end.node(),
                        end.kind().source());
            }
            for (Cut cut : fragment.cuts()) {
                wires.computeIfAbsent(fragment.region() + "/" + cut.wire(), _ -> Arrays.asList("", ""))
                        .set(cut.outgoing() ? 0 : 1, prefix + cut.node());
            }
        }
        wires.values().forEach(ends -> flows.add(new Primitive.Sync(), ends.subList(0, 1), ends.subList(1, 2)));
        return flows;
    }

    private static List<String> named(String prefix, List<Integer> nodes) {
        return nodes.stream().map(node -> prefix + node).toList();
    }
}
