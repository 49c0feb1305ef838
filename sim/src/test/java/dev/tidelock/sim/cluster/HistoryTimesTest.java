package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.HistoryReader.Period;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.engine.HistoryReader.Question;
import dev.tidelock.engine.HistoryReader.Step;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times of a history's steps and of a log's items, under wrong clocks and new leaders. */
class HistoryTimesTest {
    private static final String QUEUE = "(in, out) { fifo<999>(in, out) }";
    private static final String LOG = "(in, out) { log<\"1d\", 99>(in, out) }";
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    private SteppedDisk disk = new SteppedDisk(QUEUE, "");
    private Lockstep cluster = disk.cluster;
    private int writers;
    private long generation = Opening.FIRST_GENERATION;

    @Test
    void timesGoBackAfterAClockThatWasFarAheadAndStepsKeepTheirOrder() {
        start(LOG, "", DAY_MILLIS);
        put(0);
        elect(400 * DAY_MILLIS);
        put(1);
        elect(0);
        put(2);
        long between = nowMillis();
        disk.run(5);
        put(3);

        for (int term = 0; term < 2; term++) {
            assertThat(values(Period.ANY)).containsExactly(0L, 1L, 2L, 3L);
            assertThat(values(new Period(0, between))).containsExactly(0L, 2L);
            assertThat(values(new Period(between, nowMillis()))).containsExactly(3L);
            elect(0);
        }
        cluster.host(0).engine.admin().trimHistory(1, between, _ -> {});
        disk.run(20);
        assertThat(values(new Period(0, nowMillis()))).containsExactly(3L);
        assertThat(List.of(firstSince(0), firstSince(between))).containsExactly(0L, 3L);
    }

    @Test
    void aSeekFindsTheItemsFromBeforeAClockThatWasFarBehind() {
        start(LOG, "", DAY_MILLIS);
        elect(DAY_MILLIS);
        put(0);
        long between = nowMillis();
        disk.run(5);
        put(1);
        elect(0);
        put(2);
        assertThat(firstSince(between)).isEqualTo(1);
        elect(DAY_MILLIS);
        put(3);

        assertThat(firstSince(between)).isEqualTo(1);
    }

    @Test
    void aClockThatWasFarBehindHidesNoDroppedItemFromASeek() {
        start(LOG.replace("1d", "100ms"), "", DAY_MILLIS);
        elect(DAY_MILLIS);
        long before = nowMillis();
        put(0);
        disk.run(500);
        elect(0);
        put(1);
        elect(DAY_MILLIS);

        assertThat(seek(before).hears()).contains(Problem.GONE.name());
    }

    @Test
    void aClockThatIsALittleBehindTakesNoTimeBack() {
        start(LOG, "", DAY_MILLIS);
        elect(900);
        put(0);
        elect(0);
        put(1);
        Service reader = cluster.open("out");
        reader.takeAll(2);
        disk.run(10);

        assertThat(reader.taken.stream().map(LogItems::epochMillis)).hasSize(2).isSorted();
    }

    /** Renewals come across a cut in rounds that overlap. Those that count as earlier than the cancel complete, and the others are refused. */
    @Test
    void aCancelFollowsTheFarResultsThatCountAsEarlier() {
        start(
                "(in, work, result, out, failed, cancel, gone) { sync(result, r)"
                        + " cancellablejobs<\"value\", \"1d\", 2, 9>(in, work, r, out, failed, cancel, gone) }",
                "result=1 r=0 in=0 work=0 cancel=0",
                DAY_MILLIS);
        cluster.spread(40);
        Service worker = cluster.open("work");
        Service results = cluster.open("result");
        Service canceller = cluster.open("cancel");
        worker.take();
        put(1);
        Value renewal = Value.json("{\"ticket\":%s,\"extend\":true}"
                .formatted(Values.tree(worker.taken.getFirst()).path("ticket")));
        for (int millis = 0; millis < 400; millis += 10) {
            results.put(renewal);
            if (millis == 200) {
                canceller.put(Service.item(1));
            }
            disk.run(10);
        }

        assertThat(canceller.completions()).isOne();
        assertThat(results.refusals()).isPositive();
        assertThat(steps(Period.ANY).stream()
                        .map(step -> step.operations().getFirst().end()))
                .contains("result")
                .endsWith("cancel");
    }

    /** The gate's shard decides the lease. If that falls silent, the cancel's put waits no longer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andALeaseThatAnotherShardDecides(boolean fallsSilent) {
        start(
                "(in, gate, work, result, out, cancel, gone) { sync(w, work) syncdrain(w, gate)"
                        + " cancellablejobs<\"value\", \"1d\", 2, 9>(in, w, result, out, out, cancel, gone) }",
                "gate=1 work=1 w=0 in=0 cancel=0",
                DAY_MILLIS);
        cluster.spread(100);
        put(1);
        cluster.open("work").take();
        disk.run(300);
        cluster.open("gate").put(Service.item(0));
        disk.run(60);
        assertThat(cluster.host(0).count("prepares")).isOne();
        cluster.host(1).paused = fallsSilent;
        Service canceller = cluster.open("cancel");
        canceller.put(Service.item(1));
        disk.run(1500);

        assertThat(canceller.completions()).isOne();
        if (!fallsSilent) {
            assertThat(steps(Period.ANY)).hasSize(3);
            assertThat(steps(Period.ANY).getLast().operations().getFirst().end())
                    .isEqualTo("cancel");
        }
    }

    @Test
    void aLogBehindACutHasTheTimeOfTheStep() {
        start("(in, out) { sync(in, m) log<\"1d\", 99>(m, out) }", "in=0 m=1 out=1", DAY_MILLIS);
        cluster.spread(100);
        Service reader = cluster.open("out");
        reader.take();
        Service writer = cluster.open("in");
        writer.put(Service.item(0));
        cluster.runUntil(1000, () -> writer.completions() == 1);
        long answeredMillis = nowMillis();
        disk.run(500);

        assertThat(LogItems.epochMillis(reader.taken.getFirst()))
                .isLessThanOrEqualTo(answeredMillis)
                .isEqualTo(steps(Period.ANY).getFirst().epochMillis());
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void alsoIfBothShardsFailOverWithinIt() {
        start("(in, out) { sync(in, m) log<\"1d\", 99>(m, out) }", "in=0 m=1 out=1", DAY_MILLIS);
        cluster.spread(100);
        cluster.open("out", "audit").take();
        Service writer = cluster.open("in");
        writer.put(Service.item(0));
        cluster.runUntil(1000, () -> writer.completions() == 1);
        long answeredMillis = nowMillis();
        cluster.host(1).paused = true;
        cluster.run(100);
        cluster.elect(0);
        cluster.elect(1);
        disk.attach();
        Service reader = cluster.open("out", "audit");
        reader.take();
        disk.run(2000);
        long atMillis = LogItems.epochMillis(reader.taken.getFirst());

        assertThatThrownBy(() -> assertThat(atMillis).isLessThanOrEqualTo(answeredMillis))
                .isInstanceOf(AssertionError.class);
    }

    /** Expected to fail, as the known issues say. Like partitions, the two queues hear nothing of each other. */
    @Test
    void afterAClockThatWasFarAheadStepsAreListedBeforeLaterOnesOfOtherParts() {
        start("(in, out, x, y) { fifo<9>(in, out) fifo<9>(x, y) }", "in=0 out=0 x=1 y=1", DAY_MILLIS);
        elect(400 * DAY_MILLIS);
        put(0);
        elect(0);
        put(1);
        cluster.open("x").put(Service.item(2));
        disk.run(10);
        List<Long> rightlyDated = values(new Period(0, nowMillis()));

        assertThat(rightlyDated).containsExactlyInAnyOrder(1L, 2L);
        assertThatThrownBy(() -> assertThat(rightlyDated).containsExactly(1L, 2L))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aResultThatACancelCameTooLateForIsListedBeforeIt() {
        start(
                "(in, work, result, out, cancel, gone) { sync(result, r)"
                        + " cancellablejobs<\"value\", \"1h\", 2, 9>(in, work, r, out, out, cancel, gone) }",
                "in=0 work=0 r=0 out=0 cancel=0 gone=0 result=1",
                DAY_MILLIS);
        cluster.spread(100);
        put(7);
        Service worker = cluster.open("work");
        Service out = cluster.open("out");
        worker.take();
        out.take();
        disk.run(500);
        String ticket = Values.tree(worker.taken.getFirst()).path("ticket").toString();
        cluster.open("result").put(Value.json("{\"ticket\":" + ticket + ",\"value\":1}"));
        disk.run(100);
        cluster.open("cancel").put(Service.item(7));
        disk.run(1000);
        List<String> ports = steps(Period.ANY).stream()
                .map(step -> step.operations().getFirst().end())
                .toList();

        assertThat(out.taken).hasSize(1);
        assertThat(ports).containsSubsequence("result", "cancel");
    }

    @Test
    void anItemThatAChangeMovesToASlowClockIsTakenAfterItsPut() {
        String two = "(in, out, x, y) { fifo<9>(in, out) fifo<9>(x, y) }";
        start(two, "in=0 out=0 x=0 y=0", DAY_MILLIS);
        elect(900);
        put(7);
        Place ofPut = steps(Period.ANY).getFirst().place();
        cluster.change(two, "in=1 out=1 x=0 y=0", recording(DAY_MILLIS)).finish();
        cluster.open("out").take();
        disk.run(20);

        assertThat(steps(Period.ANY))
                .filteredOn(step -> step.operations().getFirst().end().equals("out"))
                .singleElement()
                .matches(take -> take.place().compareTo(ofPut) > 0);
    }

    @Test
    void anItemThatWasSentToASlowClockIsTakenAfterItsPutUnderTheNextLeader() {
        start(QUEUE, "in=0 out=1", DAY_MILLIS);
        elect(900);
        put(7);
        disk.run(50);
        cluster.host(0).paused = true;
        cluster.elect(1);
        disk.attach();
        cluster.open("out").take();
        disk.run(50);
        cluster.host(0).paused = false;

        assertThat(steps(Period.ANY))
                .extracting(step -> step.operations().getFirst().end())
                .containsExactly("in", "out");
    }

    @Test
    void aRestMakesNoStepStayLonger() {
        start(QUEUE, "", 3200);
        put(0);
        disk.run(8000);
        cluster.open("in", "large").put(Value.json("1" + "0".repeat(1_100_000)));
        disk.run(10);
        elect(0);

        disk.run(3000);
        assertThat(steps(Period.ANY)).hasSize(1);
        disk.run(500);
        assertThat(steps(Period.ANY)).isEmpty();
    }

    /** Each new leader ends a block, as a shortage of memory does. */
    @Test
    void smallBlocksAreJoinedAndTrimmedStepsStayGone() {
        start(QUEUE, "", DAY_MILLIS);
        put(-1);
        long trimmedMillis = nowMillis();
        put(0);
        cluster.host(0).engine.admin().trimHistory(1, trimmedMillis, _ -> {});
        for (long number = 1; number < 100; number++) {
            put(number);
            elect(0);
        }

        assertThat(cluster.chunksOf(0)).hasSizeLessThan(12);
        assertThat(values(Period.ANY))
                .isEqualTo(LongStream.range(0, 100).boxed().toList());
    }

    private static Settings recording(long keepMillis) {
        return Settings.DEFAULT.withHistory(new Recording(keepMillis, null));
    }

    private void start(String definition, String placement, long keepMillis) {
        cluster = Lockstep.of(Scenario.compile(definition), placement, recording(keepMillis));
        disk = new SteppedDisk(cluster);
    }

    private void elect(long clockAheadMillis) {
        cluster.elect(0);
        cluster.host(0).machine.clockAheadMillis = clockAheadMillis;
        disk.attach();
        disk.run(20);
    }

    private void put(long number) {
        cluster.open("in", "writer-" + writers++).put(Service.item(number));
        disk.run(10);
    }

    private long nowMillis() {
        return cluster.host(0).machine.epochMillis(cluster.host(0).nowNanos());
    }

    private Service seek(long millis) {
        var seek = new Seek(Seek.Target.TIME, millis, "", true);
        var opening = new Opening(Opening.Kind.STREAM, true, ++generation, Opening.ANY_GENERATION, 0, seek);
        Service reader = new Service(cluster, "out", "audit-" + generation, opening);
        disk.run(10);
        return reader;
    }

    /** The offset that a subscriber gets first after a seek to that time. */
    private long firstSince(long millis) {
        Service reader = seek(millis);
        reader.take();
        disk.run(10);
        return LogItems.offset(reader.taken.getFirst());
    }

    private List<Long> values(Period period) {
        return steps(period).stream()
                .map(step -> Long.valueOf(step.operations().getFirst().value().toString()))
                .toList();
    }

    private List<Step> steps(Period period) {
        List<HistoryReader> readers = new ArrayList<>();
        for (int shard : cluster.shards()) {
            var admin = cluster.host(shard).engine.admin();
            admin.report().forEach(part -> admin.history(part.deployment(), reader -> reader.ifPresent(readers::add)));
        }
        disk.run(20);
        var question = new Question(
                Place.FIRST, Long.MAX_VALUE, period, null, List.of(), null, _ -> true, 1000, Long.MAX_VALUE);
        return readers.stream()
                .flatMap(reader -> reader.find(question, cluster.chunks::read).steps().stream())
                .sorted(Comparator.comparing(Step::place))
                .toList();
    }
}
