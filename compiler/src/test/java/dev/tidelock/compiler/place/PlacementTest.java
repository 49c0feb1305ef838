package dev.tidelock.compiler.place;

import static dev.tidelock.compiler.Plans.at;
import static dev.tidelock.compiler.Plans.compile;
import static dev.tidelock.compiler.Plans.example;
import static dev.tidelock.compiler.Plans.fragments;
import static dev.tidelock.compiler.Plans.holding;
import static dev.tidelock.compiler.Plans.plan;
import static dev.tidelock.compiler.Plans.spread;
import static dev.tidelock.compiler.Plans.wires;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Plans;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.PlacementRule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    @Test
    void aSmallConnectorGoesWholeToTheLeastLoadedShard() {
        List<ShardSlot> slots = List.of(
                new ShardSlot(0, "a", "m0", false, 9),
                new ShardSlot(1, "b", "m1", false, 3),
                new ShardSlot(2, "b", "m1", true, 0));

        Plan plan = Planner.plan("t", 7, example("quaymark/dispatch", Map.of()), List.of(), slots);

        assertThat(plan.parts()).extracting(Part::shard, Part::deployment).containsExactly(tuple(1, 7L));
    }

    @Test
    void anUnplacedCorridorFoldsIntoOneNode() {
        assertThat(fragments(plan(example("hard/corridor", Map.of()))))
                .singleElement()
                .satisfies(fragment -> {
                    assertThat(fragment.nodes()).containsExactly("hop[0]");
                    assertThat(fragment.atoms()).isEmpty();
                });
    }

    @Test
    void aSpreadCorridorHasAMachineForEachHopAndItsRootAtTheWriter() {
        Plan plan =
                Planner.plan("t", 1, example("hard/corridor", Map.of()), List.of(spread("hop[*]")), Plans.cluster(41));

        assertThat(plan.fragments()).isEqualTo(41);
        assertThat(wires(plan)).isEqualTo(40);
        assertThat(holding(plan, End.Kind.PUT, "hop[0]").rank()).isZero();
        assertThat(holding(plan, End.Kind.TAKE, "tap[4]").rank()).isEqualTo(40);
    }

    @ParameterizedTest
    @CsvSource({"delta, TAKE, out", "spray, PUT, in"})
    void theHubOfLargeGroupsGetsASpareShardToItself(String name, End.Kind kind, String port) {
        Plan plan = plan(example("wide/" + name, Map.of("g", "4", "n", "50")), spread("group[*]"));

        assertThat(holding(plan, kind, port).ends()).hasSize(1);
        assertThat(holding(plan, kind, port).rank()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        sync(m, n)                         | true
        transformer<"value + 1">(m, n)     | true
        filter<"value > 0">(m, n)          | false
        xrouter(m, n, nowhere)             | false
        xrouter(m, n, k) fifo1(k, nowhere) | false
        sync(m, n) asyncdrain(m, n)        | false
        """)
    void aMiddleFragmentRelaysOnlyIfNoItemCanEndThere(String middle, boolean relaysOnly) {
        Plan plan = plan(
                compile("t(far, near, out) { sync(far, m) %s sync(n, out) sync(near, out) }".formatted(middle)),
                at("far", "a"),
                at("near", "c"),
                at("out", "c"),
                at("*", "b"));

        assertThat(holding(plan, End.Kind.TAKE, "out").rank()).isZero();
        assertThat(fragments(plan).stream().anyMatch(Fragment::relaysOnly)).isEqualTo(relaysOnly);
    }

    @Test
    void consecutiveHopsDifferWhenMachinesRunOut() {
        assertThat(wires(plan(example("hard/corridor", Map.of()), spread("hop[*]"))))
                .isEqualTo(40);
    }

    @Test
    void gateKeepsItsLanesAtTheirSitesAndItsRootWithTheReader() {
        Plan plan = plan(example("quaymark/gate", Map.of()), at("east*", "a"), at("west*", "b"), at("north*", "c"));

        assertThat(plan.fragments()).isEqualTo(3);
        assertThat(wires(plan)).isEqualTo(2);
        assertThat(holding(plan, End.Kind.PUT, "west[5]").atoms()).hasSize(13 * 4);
        assertThat(holding(plan, End.Kind.TAKE, "yard").rank()).isZero();
    }

    @Test
    void aHubAvoidsARemoteSiteUnlessThatSavesWires() {
        List<ShardSlot> slots = List.of(
                new ShardSlot(0, "a", "m0", false, 9, false),
                new ShardSlot(1, "b", "m1", false, 5, false),
                new ShardSlot(2, "c", "m2", false, 0, true));
        Connector connector = compile("t(in, x, y, z) { sync(in, hub) sync(hub, x) sync(hub, y) sync(hub, z) }");

        Plan tied = Planner.plan("t", 1, connector, List.of(at("x", "a"), at("y", "b"), at("z", "c")), slots);
        Plan mostlyRemote = Planner.plan("t", 1, connector, List.of(at("x", "a"), at("y", "c"), at("z", "c")), slots);

        assertThat(tied.portShards()).containsEntry("in", 1);
        assertThat(mostlyRemote.portShards()).containsEntry("in", 2);
    }

    @Test
    void unpinnedLanesStayOnTheirSideOfTheNarrowestPlace() {
        Plan plan =
                plan(example("quaymark/gate", Map.of()), at("east[*]", "a"), at("west[*]", "b"), at("north[*]", "c"));

        assertThat(wires(plan)).isEqualTo(2);
        assertThat(holding(plan, End.Kind.PUT, "north[1]").atoms()).hasSize(13 * 4);
    }

    @Test
    void writersOnOneShardShareAWireToAHubBesideItsReader() {
        Plan plan = plan(example("hard/funnel", Map.of("n", "400")), at("out", "c"), spread("in[*]"));

        assertThat(wires(plan)).isEqualTo(8);
        assertThat(holding(plan, End.Kind.TAKE, "out")).satisfies(root -> {
            assertThat(root.rank()).isZero();
            assertThat(root.cuts()).hasSize(8);
        });
    }

    @Test
    void aHubThatIsCutAnywayKeepsItsBufferWhole() {
        Plan plan = plan(example("hard/handoff", Map.of()), spread("out[*]"));

        assertThat(plan.portShards().get("in")).isEqualTo(plan.portShards().get("out[4]"));
        assertThat(wires(plan)).isEqualTo(3);
    }

    @Test
    void butNoRegionIsCutForABuffersSake() {
        Plan plan = plan(example("hard/handoff", Map.of()), at("out[4]", "c"), at("out[*]", "a"));

        assertThat(wires(plan)).isZero();
    }

    @Test
    void aLossyFoldsIntoItsReader() {
        Plan plan = plan(compile("t(in, out) { lossy(in, x) sync(x, out) }"), at("in", "a"), at("out", "b"));

        assertThat(holding(plan, End.Kind.TAKE, "out").ends())
                .containsExactly(new End(End.Kind.TAKE, "out", 0, true, null));
        assertThat(fragments(plan)).allMatch(fragment -> fragment.atoms().isEmpty());
    }

    @Test
    void theFirstMatchingRuleWins() {
        Plan plan = plan(example("hard/handoff", Map.of()), at("out[2]", "c"), at("*", "b"));

        assertThat(plan.portShards())
                .containsEntry("out[2]", 2)
                .containsEntry("out[1]", 1)
                .containsEntry("in", 1);
    }

    @Test
    void copiesAtOneSiteHoldOnlyWhatLiesBetweenTheNodesThatAskedForThem() {
        List<ShardSlot> slots = List.of(new ShardSlot(0, "a", "m0", false, 5), new ShardSlot(1, "c", "m1", true, 0));
        Connector connector = compile(
                "t(in, yardOut) { fifo1(in, yardIn) fifo1(yardIn, x) filter<\"true\">(x, y) fifo1(y, yardOut) }");

        Plan plan = Planner.plan("t", 1, connector, List.of(new PlacementRule("yard*", "c", "site", false)), slots);

        assertThat(plan.portShards()).containsEntry("in", 0).containsEntry("yardOut", 1);
        assertThat(plan.nodes().get(connector.nodes().indexOf("x")).shard()).isEqualTo(1);
    }

    @Test
    @Timeout(120)
    void aLargeConnectorIsSplitEvenlyAtItsLargestBuffers() {
        Connector line = compile("""
            t(s[0], s[8000]) {
              for i = 1..8000 {
                filter<"true">(s[i-1], x[i]) fifo1(x[i], y[i]) filter<"true">(y[i], z[i]) fifo<64>(z[i], s[i])
              }
            }""");

        Plan plan = plan(line);

        assertThat(wires(plan)).isZero();
        assertThat(plan.parts())
                .hasSize(9)
                .allSatisfy(part -> assertThat(part.fragments()).hasSizeBetween(1_700, 1_850));
        assertThat(Plans.buffers(plan))
                .filteredOn(buffer -> buffer.writerShard() != buffer.readerShard()
                        && !buffer.name().endsWith("dead-letter"))
                .hasSizeBetween(8, 12)
                .allMatch(buffer -> buffer.capacity() == 64);
        assertThat(plan(line).equals(plan)).as("the same plan again").isTrue();
    }

    @Test
    void aLargeConnectorIsNotSplitAtSmallBuffers() {
        Connector line = compile("""
            t(s[0], s[4000]) {
              for i = 1..4000 { filter<"true">(s[i-1], x[i]) fifo1(x[i], s[i]) }
            }""");

        assertThat(plan(line).parts()).hasSize(1);
        assertThat(plan(line, at("s[0]", "b")).parts()).hasSize(1);
    }

    @Test
    void madeUpShardsSatisfyAnyRules() {
        List<PlacementRule> rules = List.of(new PlacementRule("out", "x", "site", false), spread("in[*]"));

        Plan plan = Planner.plan("t", 1, example("hard/funnel", Map.of("n", "400")), rules, ShardSlot.madeUp(rules));

        assertThat(plan.fragments()).isEqualTo(401);
    }

    @Test
    void refusesRulesThatCannotBeKept() {
        Connector handoff = example("hard/handoff", Map.of());

        assertThatThrownBy(() -> plan(handoff, at("in", "a"), at("out[1]", "d")))
                .hasMessage("placement rule 2: there is no site 'd'; the sites are a, b, c");
        assertThatThrownBy(() -> plan(handoff, new PlacementRule("in", "a", "site", false)))
                .hasMessageContaining("no shard keeps all its copies at site 'a'");
    }
}
