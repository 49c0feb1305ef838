package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Settings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Patience helps a reader behind a filter only if the items that pass it by are for it. */
class IdleReaderTest {
    private static final String SORTED = "filter<\"value == 0\">(m, out0) filter<\"value == 1\">(m, out1)";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "sync(in, m) " + SORTED + "|''",
                "sync(in, m) " + SORTED + "|in=0 m=0 out0=1 out1=2 rare=1",
                "fifo<9>(in, m) " + SORTED + "|''",
                "sync(in, m) xrouter(m, out0, out1)|''",
                "sync(in, m) xrouter(m, out0, out1)|in=0 m=0 out0=1 out1=2 rare=1"
            })
    void itHoldsBackNoItemOfAnotherKind(String channels, String placement) {
        Lockstep cluster =
                patient("(in, out0, out1, rare) { filter<\"value == 2\">(m, rare) " + channels + " }", placement);
        Service writer = cluster.open("in");
        List<Service> readers = Stream.of("out0", "out1").map(cluster::open).toList();
        cluster.open("rare").take();
        for (int turn = 0; turn < 10; turn++) {
            Service reader = readers.get(turn % 2);
            reader.take();
            cluster.run(200);
            writer.put(item(turn % 2));
            cluster.run(50);
            assertThat(reader.taken).hasSize(turn / 2 + 1);
            cluster.run(2000);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "filter<\"value == 2\">(m, rare) filter<\"value > 1\">(m, p) syncdrain(p, n)",
                "filter<\"value == 2\">(m, p) filter<\"value == 2\">(n, q) syncdrain(p, q) sync(p, rare)"
            })
    void itGetsTwoPartnersWhoseItemsRivalsTakeAtOnce(String channels) {
        for (String placement : List.of("", "in0=0 out0=0 in1=1 out1=1 m=2 n=2 rare=2")) {
            Lockstep cluster = patient(
                    "(in0, in1, out0, out1, rare) { xrouter(in0, m, out0) xrouter(in1, n, out1) " + channels + " }",
                    placement);
            List<Service> writers = Stream.of("in0", "in1").map(cluster::open).toList();
            Service rare = cluster.open("rare");
            rare.take();
            cluster.run(100);
            Stream.of("out0", "out1").map(cluster::open).forEach(rival -> rival.takeAll(20));
            for (int turn = 0; turn < 20; turn++) {
                cluster.run(200);
                writers.get(turn % 2).put(item(2));
            }
            assertThat(rare.taken).as(placement).hasSize(1);
        }
    }

    private static Lockstep patient(String definition, String placement) {
        return Lockstep.withPatience(Settings.DEFAULT.patienceMs(), definition, placement);
    }
}
