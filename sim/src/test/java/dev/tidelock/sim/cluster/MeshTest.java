package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.Meshes;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import dev.tidelock.sim.cluster.Harbour.Figures;
import dev.tidelock.sim.cluster.Harbour.Shape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a ring or a grid of shards, a step costs only what lies near it. */
class MeshTest {
    private static final int SEEDS = Integer.getInteger("sim.seeds", 5000) / 50;

    static Stream<List<Shape>> smallAndLarge() {
        return Stream.of(
                List.of(Shape.ring(12), Shape.ring(36)),
                List.of(Shape.grid(4), Shape.grid(6)),
                List.of(Shape.pairs(12), Shape.pairs(36)));
    }

    @ParameterizedTest
    @MethodSource("smallAndLarge")
    void allAreServedAlikeAndAsSoonAtAnySize(List<Shape> shapes) {
        Figures small = steadyFigures(shapes.getFirst(), 1, 4, 64);
        Figures large = steadyFigures(shapes.getLast(), 1, 4, 64);

        assertThat(List.of(small, large)).allMatch(figures -> figures.fairness() >= 0.7);
        assertThat(large.medianMillis()).isLessThanOrEqualTo(small.medianMillis() * 5 / 4);
        assertThat(large.bytesPerPut()).isLessThanOrEqualTo(small.bytesPerPut() * 5 / 4);
    }

    @Test
    void manyClientsShareTheirRounds() {
        assertThat(steadyFigures(Shape.ring(6), 32, 1, 256).medianMillis())
                .isLessThan(2 * steadyFigures(Shape.ring(6), 1, 1, 256).medianMillis());
    }

    /** It may stop at any point of its turn, and the detector takes its time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 14, 21})
    void aPausedFragmentDelaysOnlyItsNeighbourhood(int laterMillis) {
        Harbour ring = new Harbour(Shape.ring(12).plan(), 1, 4, 64);
        var _ = ring.run(300 + laterMillis);

        ring.cluster.host(0).paused = true;

        for (int tenth = 0; tenth < 20; tenth++) {
            int[] before = IntStream.range(0, 12).map(ring::completions).toArray();
            var _ = ring.run(100);
            assertThat(IntStream.rangeClosed(3, 9))
                    .as("after %d ms", 100 * tenth)
                    .allMatch(cell -> ring.completions(cell) > before[cell]);
        }
        int[] before = IntStream.range(0, 12).map(ring::completions).toArray();
        ring.cluster.host(0).paused = false;
        var _ = ring.run(1000);
        assertThat(IntStream.range(0, 12)).allMatch(cell -> ring.completions(cell) > before[cell]);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void writersThatHaveWaitedAreServedInTheirOrder(int takesAtOnce) {
        Lockstep ring = new Lockstep(Shape.ring(6).plan());
        ring.spread(4);
        ring.open("out0").takeAll(100);
        ring.open("out2").takeAll(100);
        List<Integer> cells = List.of(0, 1, 0, 0, 1, 1, 0, 1);
        for (int put = 0; put < cells.size(); put++) {
            ring.open("in" + cells.get(put), "writer " + put).put(item(put));
            ring.run(30);
        }

        Service reader = ring.open("out1");
        ring.run(500, () -> reader.keepOpen(takesAtOnce));

        assertThat(reader.taken)
                .isEqualTo(
                        IntStream.range(0, cells.size()).mapToObj(Service::item).toList());
    }

    @Test
    void aNearWriterLeavesATakeToAnOlderFarOne() {
        Lockstep ring = new Lockstep(Shape.ring(6).plan());
        ring.spread(0, 1, 80);
        ring.open("out0").takeAll(100);
        ring.open("out2").takeAll(100);
        Service far = ring.open("in0");
        far.put(item(1));
        ring.run(200);
        ring.open("in1").put(item(2));
        ring.run(10);

        Service reader = ring.open("out1");
        reader.take();
        ring.run(300);

        assertThat(reader.taken).containsExactly(item(1));
    }

    /** The first put waits long for a far take. The third comes when the second's bid has been heard. */
    @ParameterizedTest
    @ValueSource(strings = {"first", "third"})
    void aPutDoesNotPassOneThatItsShardHadHeardOf(String thirdClient) {
        assertThat(itemsOfThreePuts(thirdClient, 100)).containsExactly(item(1), item(2), item(3));
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void norOneThatItHearsOfLater() {
        List<Value> taken = itemsOfThreePuts("third", 2);

        assertThat(taken).containsExactlyInAnyOrder(item(1), item(2), item(3));
        assertThatThrownBy(() -> assertThat(taken).containsExactly(item(1), item(2), item(3)))
                .isInstanceOf(AssertionError.class);
    }

    private static List<Value> itemsOfThreePuts(String thirdClient, int lastGapMillis) {
        Lockstep ring = new Lockstep(Shape.ring(6).plan());
        ring.spread(0, 1, 40);
        ring.spread(1, 2, 200);
        List.of("out0", "out2").forEach(port -> ring.open(port).takeAll(100));
        Service reader = ring.open("out1");
        reader.takeAll(100);
        Service first = ring.open("in1", "first");
        Service third = thirdClient.equals("first") ? first : ring.open("in1", thirdClient);
        ring.run(500);

        first.put(item(1));
        ring.run(30);
        ring.open("in0").put(item(2));
        ring.run(lastGapMillis);
        third.put(item(3));
        ring.run(3000);
        return reader.taken;
    }

    @Test
    void aRoundInDoubtIsSettledTheOtherWayRound() {
        Lockstep ring = new Lockstep(Shape.ring(6).plan());
        ring.open("out0").take();
        Service reader = ring.open("out1");
        reader.take();
        ring.run(20);
        Service writer = ring.open("in0");
        ring.host(0).saveMillis = 20;
        writer.put(item(1));
        ring.run(15);

        ring.spread(0, 1, 1_000_000);
        ring.run(100);
        assertThat(writer.completions()).isOne();
        assertThat(reader.taken).isEmpty();

        ring.run(2000);
        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void aStepTakesAnotherWayWhenTheShortestFails() {
        Scenario diamond = Scenario.placed(
                Scenario.compile("(in, out) { xrouter(in, a, b) sync(a, out) sync(b, c) sync(c, out) }"),
                Map.of("in", 0, "a", 1, "b", 2, "c", 3, "out", 4));
        Lockstep cluster = new Lockstep(Meshes.wherePossible(diamond.plan()));
        cluster.host(1).paused = true;
        cluster.run(2000);

        Service reader = cluster.open("out");
        reader.take();
        cluster.open("in").put(item(1));
        cluster.run(50);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void aFragmentKnowsOnlyThoseThatItsStepsTouch() {
        assertThat(fragments(Shape.ring(36).plan()))
                .allSatisfy(fragment -> assertThat(fragment.neighbourhood())
                        .isNotNull()
                        .satisfies(near -> assertThat(near.shards())
                                .containsExactlyInAnyOrder((fragment.shard() + 1) % 36, (fragment.shard() + 35) % 36)));
    }

    @Test
    void aLineOfRivalsIsAMeshToo() {
        assertThat(fragments(line(6).plan())).allMatch(fragment -> fragment.neighbourhood() != null);
    }

    @Test
    void butNotIfAllItsStepsMeetAtOneFragment() {
        String ports = IntStream.range(0, 9).mapToObj(cell -> "in" + cell).collect(Collectors.joining(", "));
        StringBuilder body = new StringBuilder();
        Map<String, Integer> shards = new HashMap<>();
        for (int cell = 0; cell < 9; cell++) {
            body.append("xrouter(in%1$d, up%1$d, down%1$d) ".formatted(cell));
            body.append("syncdrain(down%d, up%d) ".formatted(cell, (cell + 1) % 9));
            shards.putAll(Map.of("in" + cell, cell + 1, "up" + cell, 0, "down" + cell, 0));
        }
        Plan star = Scenario.placed(Scenario.compile("(%s) { %s }".formatted(ports, body)), shards)
                .plan();

        assertThat(fragments(star)).allMatch(fragment -> fragment.neighbourhood() == null);
    }

    private static Shape line(int cells) {
        return new Shape("line", cells, cell -> "sync(in#, out#)" + (cell < cells - 1 ? " sync(in#, out+)" : ""));
    }

    @Test
    void aTreeIsKeptIfMostFragmentsOrManyAreRivals() {
        assertThat(Stream.of(line(4), Shape.ring(3), Shape.wide(18, 8)).flatMap(shape -> fragments(shape.plan())))
                .allMatch(fragment -> fragment.neighbourhood() == null);
    }

    @Test
    void promisesHoldInRandomMeshes() {
        Seeds seeds = Seeds.run(Simulation::runMesh, 0, SEEDS);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.totals().get("bids")).isPositive();
    }

    /** Rivals took each other's ends for ever, a take starved beside busy sources, bids outlived their rounds,
     * stale loans spoilt every round, and a put was refused whose reason was outranked. */
    @ParameterizedTest
    @ValueSource(longs = {80, 305, 744, 4160, 99})
    void andWhereTheyOnceFailed(long seed) {
        assertThat(Seeds.run(Simulation::runMesh, seed, 1).failures()).isEmpty();
    }

    private static Stream<Fragment> fragments(Plan plan) {
        return plan.parts().stream().flatMap(part -> part.fragments().stream());
    }

    private static Figures steadyFigures(Shape shape, int clients, int window, int takes) {
        Harbour harbour = new Harbour(shape.plan(), clients, window, takes);
        var _ = harbour.run(300);
        return harbour.run(3000);
    }
}
