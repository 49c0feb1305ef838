package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A put needs two buffers. Their readers take in turn, and rivals fill each place as it comes. */
class TwoPartnersTest {
    private static final String CUT = "both=0 n=0 in2=0 m=1 in1=1 out1=2 out2=2";

    private static final class Queues {
        final Lockstep cluster;
        final List<Service> rivals;
        final List<Service> readers;
        final Service both;

        Queues(long patienceMillis, String placement) {
            cluster = Lockstep.withPatience(patienceMillis, """
                    (both, in1, in2, out1, out2) {
                      sync(both, m) sync(both, n) sync(in1, m) sync(in2, n) fifo1(m, out1) fifo1(n, out2)
                    }""", placement);
            rivals = Stream.of("in1", "in2").map(cluster::open).toList();
            readers = Stream.of("out1", "out2").map(cluster::open).toList();
            both = cluster.open("both");
            cluster.run(100, () -> rivals.forEach(rival -> rival.keepOpen(2)));
            both.keepOpen(1);
        }

        void read(long millis, int periodMillis) {
            cluster.run(millis, () -> {
                rivals.forEach(rival -> rival.keepOpen(2));
                if (cluster.millis() % (periodMillis / 2) == 0) {
                    readers.get(cluster.millis() % periodMillis == 0 ? 0 : 1).keepOpen(1);
                }
            });
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 20, 1500", "'', 200, 2000", CUT + ", 200, 2000"})
    void itIsServedByDefault(String placement, int periodMillis, long withinMillis) {
        assertServedTwice(new Queues(Settings.DEFAULT.patienceMs(), placement), periodMillis, withinMillis);
    }

    @ParameterizedTest
    @CsvSource({"'', 6000, 30000", "'', 20000, 200000", CUT + ", 6000, 30000"})
    void slowPartnersNeedAPatienceThatSpansThem(String placement, int periodMillis, long withinMillis) {
        assertServedTwice(new Queues(periodMillis, placement), periodMillis, withinMillis);

        Queues impatient = new Queues(Settings.DEFAULT.patienceMs(), placement);
        impatient.read(withinMillis, periodMillis);
        assertThat(impatient.both.completions()).isZero();
    }

    private static void assertServedTwice(Queues queues, int periodMillis, long withinMillis) {
        queues.read(withinMillis, periodMillis);
        assertThat(queues.both.completions()).isOne();
        queues.both.keepOpen(1);
        queues.read(withinMillis, periodMillis);
        assertThat(queues.both.completions()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "other"})
    void aTimeoutBesideAStepThatIsHeldBackIsJudgedAtOnce(String port) {
        Lockstep cluster = Lockstep.withPatience(Settings.DEFAULT.patienceMs(), """
                (both, in0, in1, other0, other1, out0, out1) {
                  sync(both, out0) sync(in0, out0) sync(other0, out0)
                  sync(both, out1) sync(in1, out1) sync(other1, out1)
                }""", "");
        List<Service> writers =
                Stream.of("in0", "in1", "both").map(cluster::open).toList();
        List<Service> readers = Stream.of("out0", "out1").map(cluster::open).toList();
        int polls = 0;
        for (int turn = 0; turn < 10; turn++) {
            cluster.run(3000, () -> writers.forEach(writer -> writer.keepOpen(1)));
            Service reader = readers.get(turn % 2);
            reader.keepOpen(1);
            cluster.run(100);
            if (reader.completions() == turn / 2) {
                Service poller = new Service(cluster, port + turn % 2, "poller" + polls++, false);
                cluster.run(20);
                poller.poll(0);
                assertThat(poller.hears()).containsAnyOf("1 completed", "1 refused");
            }
        }
        assertThat(polls).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"100, 600", "1000, 20000", "2000, 20000"})
    void noRivalIsHeldBackForLongerThanThePatience(long patienceMillis, int periodMillis) {
        Queues queues = new Queues(patienceMillis, "");
        queues.read(Math.max(20_000, 10L * periodMillis), periodMillis);
        assertThat(queues.rivals).allMatch(rival -> rival.longestGapMillis(0) < periodMillis + patienceMillis + 10);
    }

    /** A take needs an item and a reader of its copy. The rival writer for that reader is older than the item, and younger than the take. */
    @ParameterizedTest
    @CsvSource({
        "'', in, other",
        "'', other, in",
        "in=0 m=0 rare=0 other=1 audit=2 note=2, in, other",
        "in=0 m=0 rare=0 other=1 audit=2 note=2, other, in",
        "in=0 m=0 rare=1 other=0 audit=0 note=0, in, other"
    })
    void partnersThatHaveMetServeTheRequestBeforeAnOlderWriter(String placement, String slow, String eager) {
        Lockstep cluster = Lockstep.withPatience(Settings.DEFAULT.patienceMs(), """
                (in, note, other, rare, audit) {
                  xrouter(in, other, m) sync(m, rare) sync(m, audit) sync(note, audit)
                }""", placement);
        List<Service> rivals = Stream.of("note", eager).map(cluster::open).toList();
        List<Service> inTurn = Stream.of("audit", slow).map(cluster::open).toList();
        Service rare = cluster.open("rare");
        Runnable load = () -> {
            rivals.forEach(rival -> rival.keepOpen(1));
            if (cluster.millis() % 200 == 0) {
                inTurn.get(cluster.millis() % 400 == 0 ? 0 : 1).keepOpen(1);
            }
        };
        for (int takes = 1; takes <= 3; takes++) {
            cluster.run(1070, load);
            rare.keepOpen(1);
            cluster.run(3000, load);
            assertThat(rare.completions()).isEqualTo(takes);
        }
        assertThat(rivals).allMatch(rival -> rival.longestGapMillis(0) < 1500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 q=0 m=0 rare=0 other=1 audit=2", "in=0 q=0 other=0 m=1 rare=1 audit=0"})
    void evenIfThatWriterSharesTheItemsPort(String placement) {
        Lockstep cluster = Lockstep.withPatience(Settings.DEFAULT.patienceMs(), """
                (in, other, rare, audit) {
                  filter<"value == 1">(in, q) filter<"value == 2">(in, audit)
                  xrouter(q, other, m) sync(m, rare) sync(m, audit)
                }""", placement);
        Service notes = cluster.open("in", "notes");
        Service items = cluster.open("in", "items");
        Service other = cluster.open("other");
        Service audit = cluster.open("audit");
        Service rare = cluster.open("rare");
        cluster.run(20_000, () -> {
            rare.keepOpen(1);
            other.keepOpen(1);
            notes.keepOpen(1, Service.item(2));
            if (cluster.millis() % 400 == 0) {
                audit.keepOpen(1);
            } else if (cluster.millis() % 200 == 0) {
                items.keepOpen(1, Service.item(1));
            }
        });
        assertThat(List.of(notes, items)).allMatch(writer -> writer.completions() > 0);
        assertThat(rare.completions()).isGreaterThan(3);
    }

    /** A take needs a truck and an order of 3. Other orders come between them, and are dropped, refused or read elsewhere. */
    @ParameterizedTest
    @CsvSource({
        "'', 600, 200, 1, other",
        "'', 600, 200, 1, writer",
        "'', 600, 200, 2, writer",
        "'', 600, 200, 0, writer",
        "'', 600, 20, 1, writer",
        "'', 6000, 100, 1, writer",
        "order=0 truck=1 out=2, 600, 200, 1, other",
        "order=1 m=1 spareOrder=1 twos=1 truck=0 out=0, 600, 20, 1, other",
        "order=1 m=1 spareOrder=1 twos=1 truck=0 out=0, 600, 200, 2, writer",
        "order=0 m=0 out=0 truck=1 spareTruck=1, 600, 20, 2, other"
    })
    void anItemThatDoesNotSuitEndsNoWait(String placement, int periodMillis, int gapMillis, int unsuited, String from) {
        Lockstep cluster = Lockstep.withPatience(Math.max(periodMillis, Settings.DEFAULT.patienceMs()), """
                (order, truck, spareOrder, spareTruck, twos, out) {
                  filter<"9 / value == 3">(order, m) filter<"value == 2">(order, twos)
                  xrouter(m, spareOrder, x) xrouter(truck, spareTruck, y) syncdrain(x, y) sync(x, out)
                }""", placement);
        List<Service> rivals =
                Stream.of("spareOrder", "spareTruck", "twos").map(cluster::open).toList();
        Service truck = cluster.open("truck");
        Service writer = cluster.open("order", "writer");
        Service other = from.equals("writer") ? writer : cluster.open("order", from);
        Service out = cluster.open("out");
        Runnable load = () -> {
            rivals.forEach(rival -> rival.keepOpen(2));
            long phase = cluster.millis() % periodMillis;
            if (phase == 0) {
                truck.keepOpen(1);
            } else if (phase == periodMillis * 2 / 3) {
                writer.keepOpen(1, Service.item(3));
            } else if (phase % gapMillis == 0) {
                other.keepOpen(1, Service.item(unsuited));
            }
        };
        for (int takes = 1; takes <= 3; takes++) {
            cluster.run(periodMillis + 70, load);
            out.keepOpen(1);
            cluster.run(10L * periodMillis, load);
            assertThat(out.completions()).isEqualTo(takes);
        }
    }
}
