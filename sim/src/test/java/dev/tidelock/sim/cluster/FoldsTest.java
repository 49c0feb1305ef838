package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.TracedStep;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trees of ports that a fragment offers as one end. */
class FoldsTest {
    private static final String SIEVE =
            "(a, b, c, out) { filter<\"value % 5 == 0\">(a, g) filter<\"value.size() < 9\">(b, g) sync(g, out) sync(c, out) }";
    private static final String SIEVE_PLACES = "a=1 b=1 g=1 c=0 out=0";
    private static final String MEASURE =
            "(a, b, c, out) { transformer<\"value.size()\">(a, g) transformer<\"value.size()\">(b, t) filter<\"value > 1\">(t, g) sync(g, out) sync(c, out) }";
    private static final String SPRAY = "(in, x, y) { sync(in, g) sync(g, x) sync(g, y) }";
    private static final String SPRAY_PLACES = "in=0 g=1 x=1 y=1";

    @ParameterizedTest
    @EnumSource
    void theHubSpendsNoMoreOnAStepWithGroupsTenTimesAsLarge(Hub.Shape shape) {
        Hub.Cost small = steadyCost(new Hub(shape, 2, 20));
        Hub.Cost large = steadyCost(new Hub(shape, 2, 200));

        assertThat(large.receivedBytes()).isLessThan(small.receivedBytes() * 3 / 2);
        assertThat(large.allocatedBytes()).isLessThan(small.allocatedBytes() * 3 / 2);
    }

    /** A hub keeps nothing of the groups but what it is told. */
    @ParameterizedTest
    @EnumSource
    void aNewHubIsToldNoMoreAboutGroupsTenTimesAsLarge(Hub.Shape shape) {
        assertThat(bytesToNewHub(new Hub(shape, 2, 200))).isLessThan(bytesToNewHub(new Hub(shape, 2, 20)) * 3 / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aFragmentMovesWhileItsFilterDropsPuts(int phase) {
        Lockstep cluster = new Lockstep(SIEVE, "a=0 b=0 g=0 c=1 out=1");
        Service writer = cluster.open("a");
        Service reader = cluster.open("out");
        Runnable traffic = () -> {
            writer.putAll(LongStream.of(5, 1, 5, 1).mapToObj(Service::item).toList());
            reader.keepOpen(64);
        };
        List<Boolean> arrived = new ArrayList<>();
        cluster.addShard(2).distance = 10 + phase;
        cluster.move(2, arrived::add);
        cluster.run(300, traffic);

        assertThat(cluster.count("held_drops")).isPositive();
        assertThat(arrived).containsExactly(true);
    }

    @Test
    void aHubMirrorsNoMoreOfABacklogWithTenTimesTheWriters() {
        assertThat(bytesOfferedBehindBlockedHub(200)).isLessThan(bytesOfferedBehindBlockedHub(20) * 3 / 2);
    }

    @Test
    void anItemThatAFilterDropsCrossesNoCut() {
        Lockstep cluster = new Lockstep(SIEVE, SIEVE_PLACES);
        Service writer = cluster.open("b");
        Service reader = cluster.open("out");
        IntStream.range(0, 20).forEach(put -> writer.put(Loads.text(put % 2 == 0 ? 5 : 50_000)));
        IntStream.range(0, 10).forEach(_ -> reader.take());
        cluster.run(50);

        assertThat(writer.completions()).isEqualTo(20);
        assertThat(reader.taken).hasSize(10);
        assertThat(cluster.count("steps")).isEqualTo(20);
        assertThat(cluster.count("negotiated_steps")).isEqualTo(10);
        assertThat(cluster.largestFrameBytes()).isLessThan(50_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fifo<20>(b, f)", "sync(b, f) sync(g, near)"})
    void norDoesOneFromASourceThatNoFoldHides(String way) {
        Lockstep cluster = new Lockstep(
                "(b, c, d, near, e, out) { %s transformer<\"[value]\">(f, t) filter<\"value[0].size() < 9\">(t, g) sync(e, near) sync(g, out) sync(c, out) sync(d, out) }"
                        .formatted(way),
                "b=1 f=1 t=1 g=1 near=1 e=1 c=2 d=3 out=0");
        Service writer = cluster.open("b");
        IntStream.range(0, 20).forEach(put -> writer.put(Loads.text(put % 2 == 0 ? 5 : 50_000 + put)));
        cluster.run(50);
        List<Service> readers = Stream.of("out", "near").map(cluster::open).toList();
        cluster.run(500, () -> readers.forEach(reader -> reader.keepOpen(20)));

        assertThat(writer.completions()).isEqualTo(20);
        assertThat(readers.getFirst().taken).hasSize(10);
        assertThat(cluster.count("withheld_items")).isEqualTo(10);
        assertThat(cluster.largestFrameBytes()).isLessThan(50_000);
    }

    @Test
    void anItemThatOnlyOneOfItsWaysDropsIsOffered() {
        Lockstep cluster = new Lockstep(
                "(a, near, c, d, out) { filter<\"value > 5\">(a, near) filter<\"value > 1\">(a, g) sync(g, out) sync(c, out) sync(d, out) }",
                "a=1 g=1 near=1 c=2 d=3 out=0");
        Service writer = cluster.open("a");
        items(LongStream.of(2, 0, 3)).forEach(writer::put);
        cluster.run(50);
        Service reader = cluster.open("out");
        cluster.run(100, () -> reader.keepOpen(3));

        assertThat(reader.taken).isEqualTo(items(LongStream.of(2, 3)));
        assertThat(cluster.count("withheld_items")).isOne();
    }

    @Test
    void aTransformedPutCanBeRepeated() {
        Lockstep cluster = new Lockstep(MEASURE, SIEVE_PLACES);
        Service writer = cluster.open("a");
        cluster.open("out").take();
        writer.put(Value.json("[0]"));
        assertThat(writer.hears()).containsExactly("1 completed");

        writer.session.put(1, Value.json("[0]"), Session.NO_TIMEOUT);
        assertThat(writer.hears()).containsExactly("1 completed");
    }

    @Test
    void noRoundCountsOnATakeThatHasHadItsVerdict() {
        Lockstep cluster = new Lockstep(SPRAY, SPRAY_PLACES);
        Service poller = cluster.open("x");
        Service writer = cluster.open("in");
        cluster.open("y").take();
        cluster.spread(100);
        poller.poll(0);
        cluster.runUntil(200, () -> cluster.count("verdicts") == 1);
        writer.put(Service.item(1));
        cluster.run(500);

        assertThat(poller.refusals()).isOne();
        assertThat(cluster.count("rounds")).isZero();
    }

    @Test
    void onlyATransformersResultCrossesTheCut() {
        Lockstep cluster = new Lockstep(MEASURE, SIEVE_PLACES);
        Service writer = cluster.open("a");
        Service reader = cluster.open("out");
        writer.put(Value.json('"' + "x".repeat(50_000) + '"'));
        reader.take();
        cluster.run(50);

        assertThat(reader.taken).containsExactly(Service.item(50_000));
        assertThat(cluster.largestFrameBytes()).isLessThan(50_000);
    }

    @Test
    void aTransformerThatFailsRefusesItsPutOnlyWhenTheRestCouldFire() {
        Lockstep cluster = new Lockstep(MEASURE, SIEVE_PLACES);
        Service writer = cluster.open("a");
        Service filtered = cluster.open("b");
        writer.put(Service.item(7));
        filtered.put(Service.item(7));
        cluster.run(50);
        assertThat(writer.hears()).isEmpty();
        assertThat(filtered.hears()).containsExactly("1 refused");

        Service reader = cluster.open("out");
        reader.take();
        cluster.run(50);
        assertThat(writer.hears()).containsExactly("1 refused");
        assertThat(writer.lastRefusal).contains("value.size()");
        assertThat(reader.taken).isEmpty();
    }

    @Test
    void resultsThatWaitAreBoundedAndAllGetThrough() {
        Lockstep cluster = new Lockstep(
                "(a, c, out) { transformer<\"lists.range(100).map(i, value)\">(a, g) sync(g, out) sync(c, out) }",
                "a=1 g=1 c=2 out=0");
        cluster.host(1).engine.admin().limitMemory(4 << 20, 0);
        List<Service> writers = IntStream.range(0, 40)
                .mapToObj(writer -> cluster.open("a", "writer" + writer))
                .toList();
        writers.forEach(writer -> IntStream.range(0, 3).forEach(_ -> writer.put(Loads.text(2000))));
        cluster.run(200);
        assertThat(cluster.host(0).receivedBytes).isBetween(200_000L, 4L << 20);

        Service hasty = cluster.open("a");
        hasty.session.put(1, Loads.text(5), 0);
        assertThat(hasty.hears()).containsExactly("1 refused");

        Service reader = cluster.open("out");
        cluster.run(1000, () -> reader.keepOpen(4));
        assertThat(reader.completions()).isEqualTo(120);
    }

    @Test
    void aTraceShowsAPutsItemBeforeItsTransformer() {
        Lockstep cluster = new Lockstep(MEASURE, SIEVE_PLACES);
        List<TracedStep.Use> uses = new ArrayList<>();
        requireNonNull(cluster.host(0).engine.admin().tracers(1)).add(step -> uses.addAll(step.uses()));
        cluster.open("a").put(Value.json("[0]"));
        cluster.open("out").take();
        cluster.run(50);

        assertThat(uses)
                .map(use -> use.by(null))
                .containsExactly(
                        new TracedStep.Use(End.Kind.PUT, "a", Value.json("[0]")),
                        new TracedStep.Use(End.Kind.TAKE, "out", Service.item(1)));
        assertThat(uses).map(use -> requireNonNull(use.completion()).firstSeq()).containsExactly(1L, 1L);
    }

    @Test
    void droppedAndRefusedPutsDoNotBreakTheirClientsPipeline() {
        Lockstep cluster = new Lockstep(SIEVE, SIEVE_PLACES);
        cluster.spread(100);
        Service writer = cluster.open("a");
        Service reader = cluster.open("out");
        IntStream.range(0, 100).forEach(put -> writer.put(put == 51 ? Loads.text(4) : Service.item(put)));
        IntStream.range(0, 20).forEach(_ -> reader.take());
        cluster.run(250);

        assertThat(writer.completions()).isEqualTo(99);
        assertThat(writer.hears()).contains("52 refused");
        assertThat(reader.taken).isEqualTo(items(LongStream.range(0, 20).map(item -> 5 * item)));
    }

    @Test
    void aFilterDropsWhileTheHubIsSilent() {
        Lockstep cluster = new Lockstep(SIEVE, SIEVE_PLACES);
        cluster.host(0).paused = true;
        Service writer = cluster.open("a");
        writer.put(Service.item(1));

        assertThat(writer.hears()).containsExactly("1 completed");
    }

    @Test
    void writersInsideAndOutsideAFoldAreServedByAge() {
        Lockstep cluster = new Lockstep(SIEVE, "a=1 b=1 g=1 c=2 out=0");
        for (int put = 0; put < 40; put++) {
            cluster.open(put % 7 == 6 ? "c" : "a", "writer" + put).put(Service.item(5L * put));
            cluster.run(5);
        }
        cluster.elect(0);
        cluster.run(500);
        Service reader = cluster.open("out");
        IntStream.range(0, 40).forEach(_ -> reader.take());
        cluster.run(50);

        assertThat(reader.taken).isEqualTo(items(LongStream.range(0, 40).map(item -> 5 * item)));
    }

    @Test
    void aTakeWithNoTimeToWaitMeetsAFarPutThatWaits() {
        Lockstep cluster = new Lockstep(SPRAY, SPRAY_PLACES);
        Service poller = cluster.open("x");
        cluster.open("in").put(Service.item(7));
        cluster.open("y").take();
        cluster.spread(100);
        poller.poll(0);
        cluster.run(250);

        assertThat(poller.taken).containsExactly(Service.item(7));
    }

    @Test
    void aVerdictOnOneTakeCostsThePatientOnesNoPut() {
        Lockstep cluster = new Lockstep(SPRAY, SPRAY_PLACES);
        Service poller = cluster.open("x", "poller");
        Service writer = cluster.open("in");
        List<Service> patient = Stream.of("x", "y").map(cluster::open).toList();
        cluster.spread(40);
        patient.forEach(reader -> reader.keepOpen(100));
        cluster.run(100);
        cluster.run(5000, () -> {
            poller.poll(0);
            if (cluster.millis() % 211 == 0) {
                writer.poll(0);
            }
        });

        assertThat(poller.refusals()).isGreaterThan(50);
        assertThat(writer.completions()).isGreaterThan(20);
        assertThat(writer.refusals()).isZero();
        assertThat(cluster.count("aborted_rounds")).isZero();
    }

    @Test
    void whyLeadsToThePortInsideAFold() {
        Lockstep cluster = new Lockstep(SPRAY, SPRAY_PLACES);
        cluster.open("x").take();
        cluster.run(50);
        Explanation.Cause noTake = new Explanation.Cause(Explanation.Kind.NO_TAKE, 1, "y");

        String fold = why(cluster, 0, End.Kind.PUT, "in").causes().getFirst().name();
        assertThat(why(cluster, 1, End.Kind.TAKE, fold).causes()).containsExactly(noTake);
        assertThat(why(cluster, 1, End.Kind.TAKE, "x")).isEqualTo(new Explanation(0, List.of(noTake), fold));
    }

    @Test
    void aTraceNamesThePortsInsideFolds() {
        Lockstep cluster = new Lockstep(
                "(a, b, c, x, y) { filter<\"value > 0\">(a, g) sync(b, g) sync(g, m) sync(c, m) sync(m, h) sync(h, x) sync(h, y) }",
                "a=1 b=1 g=1 c=3 m=0 h=2 x=2 y=2");
        List<List<String>> traced = new ArrayList<>();
        requireNonNull(cluster.host(0).engine.admin().tracers(1))
                .add(step -> traced.add(
                        step.uses().stream().map(TracedStep.Use::name).sorted().toList()));
        Service writer = cluster.open("a");
        items(LongStream.of(1, 0, 2)).forEach(writer::put);
        cluster.run(20);
        cluster.open("b").put(Service.item(3));
        List<Service> readers = Stream.of("x", "y").map(cluster::open).toList();
        cluster.run(50, () -> readers.forEach(reader -> reader.keepOpen(3)));

        assertThat(traced)
                .containsExactlyInAnyOrder(List.of("a", "x", "y"), List.of("a", "x", "y"), List.of("b", "x", "y"));
        assertThat(cluster.count("folded_needs")).isEqualTo(6);
    }

    @Test
    void aCellBesideAFoldKeepsItsRules() {
        Lockstep cluster = new Lockstep(
                "(a, b, c, out) { sync(a, g) sync(b, g) sync(g, m) sync(c, m) sync(m, v) variable(v, out) }",
                "a=1 b=1 g=1 c=2 m=0 v=1 out=1");
        cluster.open("a").put(Service.item(7));
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(50);

        assertThat(reader.taken).containsExactly(Service.item(7));
        assertThat(cluster.count("folded_needs")).isPositive();
    }

    @Test
    void aSlowFiltersVerdictDoesNotFallOnTheNextPutWithThatSeq() {
        Lockstep cluster = new Lockstep(SIEVE, SIEVE_PLACES);
        cluster.host(1).jobsHeld = true;
        cluster.host(1).nanosPerReading = 10 * Clock.MILLISECOND;
        Service gone = cluster.open("b");
        gone.put(Loads.text(500_000));
        cluster.runUntil(50, () -> cluster.count("searches_aside") == 1);
        cluster.resume("b", "b-client").put(Loads.text(5));
        cluster.host(1).jobsHeld = false;
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(50);

        assertThat(reader.taken).containsExactly(Loads.text(5));
    }

    @Test
    void aRoundInDoubtHoldsUpNoOtherPortOfItsFold() {
        Lockstep cluster = new Lockstep(
                "(a, b, c, d, near, far) { sync(a, g) sync(b, g) sync(g, m) xrouter(m, near, r) sync(r, far) sync(c, far) sync(d, far) }",
                "a=2 b=2 g=2 m=1 near=1 r=1 far=0 c=3 d=4");
        cluster.open("far").take();
        Service inDoubt = cluster.open("a");
        inDoubt.put(Service.item(1));
        cluster.runUntil(100, () -> cluster.count("folded_needs") == 1);
        cluster.host(0).paused = true;
        cluster.open("b").put(Service.item(2));
        Service reader = cluster.open("near");
        reader.take();
        cluster.run(3000);

        assertThat(reader.taken).containsExactly(Service.item(2));
        assertThat(inDoubt.completions()).isZero();
    }

    @Test
    void aPollerDoesNotHideItsPoolFromARouter() {
        Lockstep cluster = new Lockstep(
                "(in, x, y, rival) { xrouter(in, r, rival) sync(r, g) sync(g, x) sync(g, y) }",
                "in=0 r=0 rival=0 g=1 x=1 y=1");
        Service poller = cluster.open("x", "poller");
        AtomicLong polls = new AtomicLong();
        Service writer = cluster.open("in");
        List<Service> patient = Stream.of("x", "y", "rival").map(cluster::open).toList();
        cluster.spread(40);
        patient.forEach(reader -> reader.keepOpen(100));
        cluster.run(5000, () -> {
            poller.session.take(polls.incrementAndGet(), 0);
            if (cluster.millis() % 211 == 0) {
                writer.keepOpen(1);
            }
        });

        assertThat(writer.completions()).isGreaterThan(20);
        assertThat(patient.get(1).completions()).isGreaterThan(writer.completions() / 3);
    }

    private static Explanation why(Lockstep cluster, int shard, End.Kind kind, String name) {
        List<Explanation> answers = new ArrayList<>();
        cluster.host(shard).engine.admin().why(1, 0, shard, kind, name, answers::add);
        cluster.run(5);
        return answers.getFirst();
    }

    private static Hub.Cost steadyCost(Hub hub) {
        var _ = hub.run(30);
        Hub.Cost cost = hub.run(30);
        assertThat(hub.cluster.count("steps")).isGreaterThan(50);
        return cost;
    }

    private static long bytesToNewHub(Hub hub) {
        Lockstep cluster = hub.cluster;
        var _ = hub.run(10);
        cluster.run(200);
        cluster.elect(0);
        cluster.run(500);
        long bytes = cluster.host(0).receivedBytes;
        assertThat(bytes).isPositive();
        assertThat(hub.passesAnItem()).isTrue();
        return bytes;
    }

    private static long bytesOfferedBehindBlockedHub(int writers) {
        Lockstep cluster = new Hub(Hub.Shape.DELTA, 2, writers).cluster;
        Value item = Loads.text(10_000);
        for (int port = 1; port <= writers; port++) {
            Service writer = cluster.open("p[1][" + port + "]", "blocked");
            IntStream.range(0, 50).forEach(_ -> writer.put(item));
        }
        cluster.run(100);
        return cluster.host(0).receivedBytes;
    }

    private static List<Value> items(LongStream numbers) {
        return numbers.mapToObj(Service::item).toList();
    }
}
