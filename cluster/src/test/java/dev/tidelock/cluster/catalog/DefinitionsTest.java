package dev.tidelock.cluster.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import dev.tidelock.treo.Treo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DefinitionsTest {
    private static final Connector CUT = Treo.compileText(
            "main",
            Treo.libraryImports() + "main(a, b, c) { sync(a, b) fifo<99>(a, x) filter<\"value.ok\">(x, c) }",
            Map.of());

    private static final List<PlacementRule> RULES = Stream.of("a", "b", "c")
            .map(node -> new PlacementRule(node, node, null, false))
            .toList();

    @Test
    void partitionsOnAnyShardsAreStoredOnceAndReadAsTheyWerePlanned() {
        var definitions = new Definitions();
        Map<Long, Definition> planned = new TreeMap<>();
        for (List<Integer> shards : Collections2.permutations(List.of(1, 2, 7))) {
            long id = planned.size() + 1L;
            planned.put(id, partition(id, shards));
        }
        planned.forEach(definitions::put);

        var stored = Codec.read(Codec.write(definitions.entryWith(Catalog.EMPTY)), CatalogMachine.Entry.class);

        assertThat(stored.definitions()).isEmpty();
        assertThat(stored.shared()).hasSize(1);
        assertThat(Maps.toMap(
                        planned.keySet(),
                        id -> requireNonNull(Definitions.of(stored).get(id))))
                .isEqualTo(planned);
    }

    @Test
    void aCatalogWithoutPartitionsIsWrittenAsTheLastReleaseReadsIt() {
        assertThat(Codec.write(new Definitions().entryWith(Catalog.EMPTY)).toStringUtf8())
                .doesNotContain("shared");
    }

    private static Definition partition(long id, List<Integer> shards) {
        List<ShardSlot> slots = Streams.zip(
                        shards.stream(),
                        RULES.stream(),
                        (shard, rule) -> new ShardSlot(shard, rule.nodes(), "m" + shard, false, 0))
                .toList();
        Plan plan = Planner.plan("orders@" + id, id, CUT, RULES, slots);
        return new Definition(CUT, RULES, plan.with(Settings.DEFAULT.with(new Partitioning(8, "id", 9, Map.of()))));
    }
}
