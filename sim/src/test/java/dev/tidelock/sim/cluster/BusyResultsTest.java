package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A {@code jobs} gives out work in order and in time, whatever comes to its {@code result} from another shard. */
class BusyResultsTest {
    private static final int ROUND_TRIP_MILLIS = 30;
    private static final String RENEWAL = "\"extend\":true";
    private static final String ERROR = "\"error\":0";

    /** @param bridge wires that put {@code work} and {@code result} into one region */
    record Layout(String bridge, String placement) {}

    private static final class Desk {
        final Lockstep cluster;
        final Service work;
        final Service result;

        Desk(Layout layout) {
            cluster = new Lockstep(
                    "(in, work, result, out, failed%s) { jobs<\"\", \"1h\", 99, 99>(in, w, r, out, failed) sync(w, work) sync(result, r) %s }"
                            .formatted(layout.bridge.isEmpty() ? "" : ", idle", layout.bridge),
                    layout.placement);
            work = cluster.open("work");
            result = cluster.open("result");
            Service in = cluster.open("in");
            IntStream.range(0, 99).forEach(job -> in.put(item(job)));
            cluster.spread(ROUND_TRIP_MILLIS);
            cluster.run(200);
            takeWithin(1000);
        }

        void takeWithin(long millis) {
            int before = work.taken.size();
            work.take();
            cluster.runUntil(millis, () -> work.taken.size() > before);
        }

        Value report(String field) {
            return Value.json("{\"ticket\":%s,%s}"
                    .formatted(Values.tree(work.taken.getLast()).path("ticket"), field));
        }
    }

    static Stream<Layout> layouts() {
        return Stream.of(
                        "w=0 r=0 work=0 result=1",
                        "w=1 r=1 work=1 result=0",
                        "w=0 r=0 work=1 result=2",
                        "w=2 r=2 work=0 result=1",
                        "w=1 r=1 work=0 result=2",
                        "w=1 r=1 work=2 result=0",
                        "w=1 r=1 work=0 result=0")
                .flatMap(placement ->
                        Stream.of("", "sync(idle, work) sync(idle, r)").map(bridge -> new Layout(bridge, placement)));
    }

    @ParameterizedTest
    @MethodSource("layouts")
    void takesAndASteadyStreamOfResultsBothGoOn(Layout layout) {
        for (String field : new String[] {RENEWAL, ERROR}) {
            Desk desk = new Desk(layout);
            Value report = desk.report(field);
            long fromMillis = desk.cluster.millis();

            desk.cluster.run(2000, () -> {
                if (desk.cluster.millis() % 5 == 0) {
                    desk.result.put(report);
                }
                if (desk.cluster.millis() % ROUND_TRIP_MILLIS == 0) {
                    desk.work.keepOpen(1);
                }
            });

            assertThat(desk.work.longestGapMillis(fromMillis)).as(field).isLessThan(7 * ROUND_TRIP_MILLIS);
            assertThat(desk.result.completions()).as(field).isGreaterThan(360);
        }
    }

    @ParameterizedTest
    @MethodSource("layouts")
    void aJobWhoseFailureIsAcknowledgedComesFirst(Layout layout) {
        Desk desk = new Desk(layout);
        for (int tries = 1; tries < 5; tries++) {
            int reports = 2 * tries;
            desk.result.put(desk.report(RENEWAL));
            desk.result.put(desk.report(ERROR));
            desk.cluster.runUntil(1000, () -> desk.result.completions() == reports);
            desk.takeWithin(1000);
            assertThat(desk.work.taken.getLast().toString()).endsWith("\"job\":0}");
        }
    }

    @Test
    void aRenewalInDoubtHoldsUpNoTake() {
        Desk desk = new Desk(new Layout("", "w=1 r=1 work=1 result=0"));
        desk.result.put(desk.report(RENEWAL));
        long prepares = desk.cluster.host(1).count("prepares");
        desk.cluster.runUntil(1000, () -> desk.cluster.host(1).count("prepares") > prepares);
        desk.cluster.host(0).paused = true;
        desk.cluster.run(2000);
        desk.takeWithin(ROUND_TRIP_MILLIS);
    }
}
