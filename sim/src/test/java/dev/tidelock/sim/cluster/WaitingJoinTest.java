package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One client passes items through two buffers in turn. A request that needs both at once waits in vain, and must cost it little. */
class WaitingJoinTest {
    private static final String READING = "fifo<10>(in1, m) fifo<10>(in2, n) xrouter(m, x, out1) xrouter(n, y, out2)"
            + " syncdrain(x, y) sync(x, both)";
    private static final String WRITING =
            "sync(both, m) sync(both, n) sync(in1, m) sync(in2, n) fifo1(m, out1) fifo1(n, out2)";
    private static final long PATIENT_MILLIS = 60_000;

    record Setting(String wires, String placement) {}

    static Stream<Setting> inOneFragment() {
        return Stream.of(
                new Setting(READING, "in1=0 in2=0 m=1 n=1 x=1 y=1 out1=1 out2=1 both=1"),
                new Setting(WRITING, "out1=0 out2=0 m=1 n=1 in1=1 in2=1 both=1"));
    }

    static Stream<Setting> acrossShards() {
        return Collections2.permutations(List.of(1, 2)).stream()
                .flatMap(shards -> Stream.of(
                        new Setting(
                                READING,
                                "in1=0 in2=0 m=%1$d x=%1$d out1=%1$d both=%1$d n=%2$d y=%2$d out2=%2$d"
                                        .formatted(shards.toArray())),
                        new Setting(
                                WRITING,
                                "out1=0 out2=0 m=%1$d in1=%1$d both=%1$d n=%2$d in2=%2$d"
                                        .formatted(shards.toArray()))));
    }

    private static final class Queues {
        private final Lockstep cluster;
        private final boolean joinsItems;
        private final List<Service> writers;
        private final List<Service> readers;
        private final Service both;
        private int passed;
        private int refusals;

        Queues(Setting setting) {
            cluster =
                    new Lockstep("(in1, in2, out1, out2, both) { %s }".formatted(setting.wires()), setting.placement());
            joinsItems = setting.wires().equals(READING);
            writers = Stream.of("in1", "in2").map(cluster::open).toList();
            readers = Stream.of("out1", "out2").map(cluster::open).toList();
            both = cluster.open("both");
            cluster.run(50);
            if (!joinsItems) {
                writers.forEach(writer -> ask(writer, PATIENT_MILLIS));
            }
        }

        /** Each turn makes one buffer ready for the join, rests, and uses it up. */
        void pass(long millis, long restMillis, long timeoutMillis) {
            passed = 0;
            refusals = 0;
            for (long until = cluster.millis() + millis; cluster.millis() < until; ) {
                for (int queue = 0; queue < 2; queue++) {
                    ask((joinsItems ? writers : readers).get(queue), PATIENT_MILLIS);
                    cluster.run(restMillis);
                    Service rival = (joinsItems ? readers : writers).get(queue);
                    if (!ask(rival, timeoutMillis)) {
                        refusals++;
                        ask(rival, PATIENT_MILLIS);
                    }
                    passed++;
                }
            }
        }

        private boolean ask(Service client, long timeoutMillis) {
            int completions = client.completions();
            long refused = client.refusals();
            client.poll(timeoutMillis);
            cluster.runUntil(PATIENT_MILLIS, () -> client.completions() > completions || client.refusals() > refused);
            return client.completions() > completions;
        }
    }

    @ParameterizedTest
    @MethodSource("inOneFragment")
    void theQueuesKeepTheirPace(Setting setting) {
        assertThat(shareOfPace(setting, 0)).isGreaterThan(0.95);
        assertThat(shareOfPace(setting, 300)).isGreaterThan(0.85);
    }

    @ParameterizedTest
    @MethodSource("acrossShards")
    void theyKeepMostOfItIfTheJoinCrossesShards(Setting setting) {
        assertThat(shareOfPace(setting, 0)).isGreaterThan(0.75);
        assertThat(shareOfPace(setting, 20)).isGreaterThan(0.75);
    }

    @ParameterizedTest
    @MethodSource("inOneFragment")
    void aBriefRequestGetsABufferThatIsReady(Setting setting) {
        assertThat(refusals(setting, 0)).isZero();
        assertThat(refusals(setting, 200)).isZero();
    }

    @ParameterizedTest
    @MethodSource("acrossShards")
    void evenIfTheJoinCrossesShards(Setting setting) {
        int refusals = refusals(setting, 0);
        assertThat(refusals).isZero();
    }

    private static double shareOfPace(Setting setting, int restMillis) {
        Queues queues = new Queues(setting);
        queues.pass(4000, restMillis, PATIENT_MILLIS);
        int alone = 10 * queues.passed;
        queues.both.keepOpen(1);
        queues.pass(40_000, restMillis, PATIENT_MILLIS);
        return (double) queues.passed / alone;
    }

    private static int refusals(Setting setting, int timeoutMillis) {
        Queues queues = new Queues(setting);
        queues.both.keepOpen(1);
        queues.pass(20_000, 300, timeoutMillis);
        return queues.refusals;
    }
}
