package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.TracedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that come and go stop no step across a cut, and are served where they can be. */
class ChurnTest {
    private static final int SUBSCRIBERS = 20;
    private static final String BROADCAST = """
            (in, x, y) { lossy(in, p) filter<"value >= 0">(p, x) lossy(in, q) filter<"value >= 0">(q, y) }""";
    private static final String MERGER = "(near, far, poll) { sync(near, poll) sync(far, poll) }";
    private static final String DESK = """
            (in, low, routine, out) {
              filter<"value <= 0">(in, routine) filter<"value > 0">(in, high) prioritymerger(high, low, out)
            }""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            filter<"value == 0">(m#, o#)                       | 20  | 250 | 0
            filter<"value == 0">(m#, o#)                       | 150 | 250 | 0
            filter<"value == 0">(m#, o#)                       | 150 | 20  | 1
            transformer<"value + 1">(m#, o#)                   | 60  | 100 | 1
            sync(m#, o#) lossy(other, o#)                      | 60  | 100 | 0
            lossy(other, m#) filter<"value == 0">(m#, o#)      | 60  | 100 | 0
            """)
    void pollingSubscribersStopNoBroadcast(String way, int roundTripMillis, int timeoutMillis, int offset) {
        Lockstep cluster = new Lockstep(
                "(in, other%s) { sync(other, spare) %s }"
                        .formatted(
                                forEach(i -> ", o" + i),
                                forEach(i -> ("lossy(in, m#) " + way + " ").replace("#", "" + i))),
                "in=0 other=0 spare=0" + forEach(i -> " m%d=%d o%d=%d".formatted(i, i % 3, i, (i + offset) % 3)));
        cluster.spread(roundTripMillis);
        cluster.run(1000);
        Service writer = cluster.open("in");
        List<Service> readers = IntStream.range(0, SUBSCRIBERS)
                .mapToObj(i -> cluster.open("o" + i))
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        long startMillis = cluster.millis();

        cluster.run(10_000, () -> {
            writer.keepOpen(1);
            readers.stream().filter(_ -> random.nextInt(250) == 0).forEach(reader -> reader.poll(timeoutMillis));
        });

        assertThat(writer.longestGapMillis(startMillis)).isLessThan(3000);
        assertThat(readers.stream().flatMap(reader -> reader.taken.stream()))
                .containsOnly(item(way.startsWith("transformer") ? 1 : 0));
    }

    @ParameterizedTest
    @CsvSource({
        "in=1 routine=1 high=0 low=0 out=0, 20",
        "in=1 routine=1 high=0 low=0 out=0, 150",
        "in=0 routine=0 high=0 low=1 out=1, 150",
        "in=2 routine=0 high=0 low=1 out=0, 60"
    })
    void putsThatCannotFlowHighHoldUpNoLowInput(String placement, int roundTripMillis) {
        Lockstep cluster = new Lockstep(DESK, placement);
        Runnable churn = churn(cluster, "in");
        cluster.spread(roundTripMillis);
        cluster.run(2000, churn);
        Service reader = cluster.open("out");

        reader.take();
        cluster.open("low").put(item(7));
        cluster.run(1500, churn);

        assertThat(reader.taken).containsExactly(item(7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in", "x"})
    void aPutThatCanFlowHighIsNotMissedAmongThem(String late) {
        Lockstep cluster = new Lockstep(
                DESK.replace("out) {", "out, x) { lossy(low, x)"), "in=1 routine=1 high=0 low=0 out=0 x=2");
        Runnable churn = churn(cluster, "in");
        Service reader = cluster.open("out");
        Service urgent = cluster.open("in", "urgent");
        Service tap = cluster.open("x");
        reader.take();
        cluster.run(500, churn);
        cluster.hostOf(late).paused = true;
        cluster.open("low").put(item(7));
        cluster.run(10, churn);
        urgent.put(item(1));
        cluster.run(10, churn);
        tap.take();

        cluster.hostOf(late).paused = false;
        cluster.run(500, churn);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 40", "0, 20, 40", "0, 100, 150", "1, 0, 40", "1, 20, 150"})
    void aBriefTakeGetsTheNearWritersItemThoughAFarOneIsOlder(int farShard, int timeoutMillis, int roundTripMillis) {
        String placement = farShard == 0 ? "far=0 near=1 poll=1" : "far=1 near=0 poll=0";
        checkBriefPolls(
                "(near, far, poll) { sync(near, poll) sync(far, poll) }", placement, timeoutMillis, roundTripMillis);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 40", "0, 20, 40", "0, 100, 150", "1, 0, 40", "1, 20, 150"})
    void aBriefPutReachesAReaderThoughTheOlderOneIsFar(int farShard, int timeoutMillis, int roundTripMillis) {
        checkBriefPolls(
                "(poll, near, other, far) { xrouter(poll, near, o) sync(o, far) sync(other, far) }",
                "far=%d other=%1$d near=%d poll=%2$d o=%2$d".formatted(farShard, 1 - farShard),
                timeoutMillis,
                roundTripMillis);
    }

    @Test
    void aFilteredBroadcastRegainsItsPaceAfterAShortRound() {
        Lockstep cluster = new Lockstep(BROADCAST, "in=0 p=1 x=1 q=2 y=2");
        Service writer = cluster.open("in");
        Service first = cluster.open("x");
        Service second = cluster.open("y");
        cluster.spread(20);
        Runnable stream = () -> {
            writer.keepOpen(16);
            first.keepOpen(256);
            second.keepOpen(256);
        };
        writer.put(item(0));
        cluster.run(1000, stream);
        long aborted = cluster.count("aborted_rounds");
        int taken = first.completions();

        cluster.run(1000, stream);

        assertThat(aborted).isPositive();
        assertThat(cluster.count("aborted_rounds")).isEqualTo(aborted);
        assertThat(first.completions() - taken).isGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {BROADCAST, "(in, x, y) { lossy(in, p) sync(p, x) lossy(in, q) sync(q, y) }"})
    void aTraceShowsTheTakesThatHappenedAtOtherShards(String shape) {
        Lockstep cluster = new Lockstep(shape, "in=0 p=1 x=1 q=2 y=2");
        List<TracedStep> steps = new ArrayList<>();
        for (int shard = 0; shard < 3; shard++) {
            Admin admin = cluster.host(shard).engine.admin();
            requireNonNull(admin.tracers(admin.report().getFirst().deployment()))
                    .add(steps::add);
        }
        Service writer = cluster.open("in");
        Map<String, Service> readers = Map.of("x", cluster.open("x"), "y", cluster.open("y"));
        cluster.spread(40);
        SplittableRandom random = new SplittableRandom(1);

        cluster.run(5000, () -> {
            writer.keepOpen(1, item(cluster.millis()));
            Stream.of("x", "y")
                    .filter(_ -> random.nextInt(150) == 0)
                    .map(readers::get)
                    .forEach(each -> each.poll(50));
        });
        cluster.run(1000);

        readers.forEach((port, reader) -> assertThat(steps.stream()
                        .flatMap(step -> step.uses().stream())
                        .filter(use -> use.name().equals(port))
                        .map(TracedStep.Use::value))
                .isNotEmpty()
                .containsExactlyElementsOf(reader.taken));
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "young"})
    void aBriefPutPassesNoOlderWriterWhileARoundGoesAlone(String patientPort) {
        Lockstep cluster = new Lockstep(
                BROADCAST.replace(
                        "y) { ",
                        "y, old, young, out) { sync(old, out) sync(young, out) filter<\"value < 0\">(in, out) "),
                "in=0 old=0 young=0 out=0 p=1 x=1 q=2 y=2");
        Service writer = cluster.open("in");
        List<Service> subscribers = List.of(cluster.open("x"), cluster.open("y"));
        Service patient = cluster.open(patientPort, "patient");
        Service brief = cluster.open("young");
        Service reader = cluster.open("out");
        cluster.spread(80);
        SplittableRandom random = new SplittableRandom(1);
        for (int put = 0; put < 100; put++) {
            patient.put(item(1));
        }

        // The patient writer goes to the back when it is served, but each brief put comes after that.
        cluster.run(10_000, () -> {
            writer.keepOpen(1);
            subscribers.stream().filter(_ -> random.nextInt(100) == 0).forEach(each -> each.poll(50));
            if (cluster.millis() % 200 == 0) {
                reader.keepOpen(1);
            }
            brief.poll(0, item(2));
        });

        assertThat(reader.taken).hasSizeGreaterThan(10).containsOnly(item(1));
    }

    @Test
    void aPutThatAFarRoundFindsLingeringLearnsItsOutcome() {
        Lockstep cluster = new Lockstep("(high, low, out) { prioritymerger(high, low, out) }", "high=1 low=0 out=0");
        Service urgent = cluster.open("high");
        Service routine = cluster.open("low");
        Service reader = cluster.open("out");
        cluster.spread(160);
        SplittableRandom random = new SplittableRandom(1);

        cluster.run(20_000, () -> {
            routine.keepOpen(1);
            reader.keepOpen(1);
            if (random.nextInt(200) == 0) {
                urgent.poll(30);
            }
        });

        assertThat(urgent.hears()).noneMatch(news -> news.endsWith("unknown"));
        assertThat(urgent.completions()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "poll=0 near=0 far=1, 0, 80",
        "poll=0 near=0 far=1, 20, 150",
        "poll=0 near=0 far=1, 0, 280",
        "poll=1 near=1 far=0, 0, 80",
        "poll=1 near=1 far=0, 20, 150",
        "poll=1 near=2 far=0, 0, 40"
    })
    void briefTakesServeAFarWriterInItsTurn(String placement, int timeoutMillis, int roundTripMillis) {
        checkTurns(MERGER, placement, timeoutMillis, roundTripMillis);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 80", "0, 20, 150", "1, 0, 80"})
    void briefPutsServeAFarReaderInItsTurn(int farShard, int timeoutMillis, int roundTripMillis) {
        checkTurns(
                "(poll, near, other, far) { xrouter(poll, near, o) sync(o, far) sync(other, far) }",
                "far=%d other=%1$d near=%d poll=%2$d o=%2$d".formatted(farShard, 1 - farShard),
                timeoutMillis,
                roundTripMillis);
    }

    @ParameterizedTest
    @CsvSource({"poll=0 near=0 far=1, 500", "poll=1 near=1 far=0, 220"})
    void howeverFarTheWriterIs(String placement, int roundTripMillis) {
        assertThat(servedByPolls(MERGER, placement, 0, roundTripMillis)).contains("far");
    }

    @ParameterizedTest
    @CsvSource({"sync, 15, 40", "sync, 0, 40", "sync, 0, 10", "lossy, 15, 40", "lossy, 0, 40"})
    void anEagerPollerGetsItemsFromAFarBroadcast(String channel, int timeoutMillis, int roundTripMillis) {
        assertThat(longestGapOfEagerPoller(channel, timeoutMillis, roundTripMillis))
                .isLessThan(1000);
    }

    @Test
    void evenIfItsTimeoutIsFarShorterThanTheRoundTrip() {
        assertThat(longestGapOfEagerPoller("lossy", 50, 150)).isLessThan(3000);
    }

    /** Nobody reads behind a lossy. */
    private static long longestGapOfEagerPoller(String channel, int timeoutMillis, int roundTripMillis) {
        Lockstep cluster = new Lockstep("(in, x, y) { %s(in, x) sync(in, y) }".formatted(channel), "in=0 x=1 y=1");
        Service writer = cluster.open("in");
        Service patient = cluster.open("x");
        Service poller = cluster.open("y");
        Runnable partners = () -> {
            writer.keepOpen(1);
            patient.keepOpen(channel.equals("sync") ? 1 : 0);
        };
        cluster.spread(roundTripMillis);
        cluster.run(1000, partners);
        SplittableRandom random = new SplittableRandom(1);
        long startMillis = cluster.millis();

        cluster.run(10_000, () -> {
            partners.run();
            if (random.nextInt(10) == 0) {
                poller.poll(timeoutMillis);
            }
        });

        return poller.longestGapMillis(startMillis);
    }

    @Test
    void aBriefTakeIsRefusedAtOnceIfNoWriterWaits() {
        Lockstep cluster = new Lockstep(MERGER, "poll=1 near=1 far=0");
        Service poller = cluster.open("poll");
        cluster.spread(80);
        cluster.open("far").put(item(1));
        cluster.run(500);
        poller.poll(0);
        cluster.run(500);

        poller.poll(0);
        cluster.run(3);

        assertThat(poller.taken).containsExactly(item(1));
        assertThat(poller.refusals()).isOne();
    }

    private static void checkTurns(String shape, String placement, int timeoutMillis, int roundTripMillis) {
        assertThat(servedByPolls(shape, placement, timeoutMillis, roundTripMillis))
                .containsExactly("far", "near", "far", "near", "far", "near");
    }

    /** Who has a step with each of six brief requests. The far rival has waited longest at first. */
    private static List<String> servedByPolls(String shape, String placement, int timeoutMillis, int roundTripMillis) {
        Lockstep cluster = new Lockstep(shape, placement);
        Service far = cluster.open("far");
        Service near = cluster.open("near");
        Service poller = cluster.open("poll");
        cluster.spread(roundTripMillis);
        far.keepOpen(1);
        cluster.run(1000);
        near.keepOpen(1);
        List<String> served = new ArrayList<>();
        for (int poll = 0; poll < 6; poll++) {
            int before = far.completions();
            poller.poll(timeoutMillis);
            cluster.run(1500, () -> Stream.of(far, near).forEach(rival -> rival.keepOpen(1)));
            served.add(far.completions() > before ? "far" : "near");
        }
        assertThat(poller.hears()).hasSize(6).allMatch(news -> news.endsWith("completed"));
        return served;
    }

    @Test
    void aBriefTakeGetsTheItemOfAWriterOnANearShard() {
        Lockstep cluster =
                new Lockstep("(near, far, poll) { sync(near, poll) sync(far, poll) }", "poll=0 near=1 far=2");
        Service poller = cluster.open("poll");
        cluster.spread(0, 2, 100);
        cluster.open("far").put(item(1));
        cluster.run(500);
        cluster.open("near").put(item(2));

        for (int poll = 0; poll < 6; poll++) {
            cluster.run(500);
            poller.poll(30);
        }

        assertThat(poller.taken).containsExactly(item(1), item(2));
    }

    /** Then the far request must still be first for one that can wait. */
    private static void checkBriefPolls(String shape, String placement, int timeoutMillis, int roundTripMillis) {
        Lockstep cluster = new Lockstep(shape, placement);
        Service far = cluster.open("far");
        Service near = cluster.open("near");
        Service poller = cluster.open("poll");
        cluster.spread(roundTripMillis);
        far.keepOpen(1);
        cluster.run(500);

        for (int poll = 0; poll < 10; poll++) {
            near.keepOpen(1);
            cluster.run(500);
            poller.poll(timeoutMillis);
        }
        cluster.run(500, () -> near.keepOpen(1));
        assertThat(poller.completions()).isEqualTo(10);

        cluster.run(1500, () -> {
            near.keepOpen(1);
            poller.keepOpen(1);
        });
        assertThat(far.completions()).isEqualTo(1);
    }

    /** 100 writers whose puts expire, with items that differ and are never positive. */
    private static Runnable churn(Lockstep cluster, String port) {
        List<Service> writers = IntStream.range(0, 100)
                .mapToObj(i -> cluster.open(port, "writer " + i))
                .toList();
        return () -> writers.get((int) (cluster.millis() % writers.size())).poll(250, item(-cluster.millis()));
    }

    private static String forEach(IntFunction<String> text) {
        return IntStream.range(0, SUBSCRIBERS).mapToObj(text).collect(joining());
    }
}
