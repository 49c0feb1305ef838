package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.PartReport;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writing half of a split buffer gets a new leader while the reading half is away. */
class SplitBufferTest {
    private final Lockstep cluster = new Lockstep("(in, out) { fifo<4>(in, out) }", "in=0 out=1");

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFillsTheFreePlacesAndNoMore(boolean fromSnapshot) throws IOException {
        put("before", 1, 3);
        Service out = cluster.open("out");
        out.take();
        cluster.run(100);
        cluster.host(1).paused = true;

        if (fromSnapshot) {
            cluster.restart(0);
        } else {
            cluster.elect(0);
        }

        Service in = put("after", 4, 6);
        assertThat(in.completions()).isLessThanOrEqualTo(2);
        assertThatThrownBy(() -> assertThat(in.completions()).isEqualTo(2)).isInstanceOf(AssertionError.class);
        cluster.host(1).paused = false;
        out.keepOpen(6);
        cluster.run(500);
        assertThat(out.taken)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, 6).mapToObj(Service::item).toList());
    }

    @Test
    void oneFromABackupAcknowledgesNoPutThatItCannotDeliver() throws IOException {
        var backup = cluster.snapshot(0);
        put("forgotten", 1, 2);
        cluster.host(1).paused = true;
        cluster.restore(0, backup);
        assertThat(put("new", 3, 4).completions()).isZero();
        cluster.restart(0);

        cluster.host(1).paused = false;
        cluster.run(500);

        assertThat(cluster.host(0).engine.admin().report()).allMatch(PartReport::outOfStep);
        assertThat(put("late", 5, 5).completions()).isZero();
    }

    @Test
    void norDoesOneThatRanOnWhileTheReadingHalfWasPutBack() throws IOException {
        var backup = cluster.snapshot(1);
        put("forgotten", 1, 1);
        cluster.restore(1, backup);
        cluster.run(500);

        assertThat(cluster.host(0).engine.admin().report()).allMatch(PartReport::outOfStep);
        assertThat(put("late", 2, 2).completions()).isZero();
    }

    @Test
    void butItKeepsItsPlacesWhileTheReadingHalfFailsOver() {
        Service in = cluster.open("in");
        cluster.spread(200);
        cluster.run(1000);

        cluster.elect(1);
        for (int item = 1; item <= 4; item++) {
            cluster.run(50);
            in.poll(0, Service.item(item));
        }
        cluster.run(1000);

        assertThat(in.completions()).isEqualTo(4);
    }

    private Service put(String client, long first, long last) {
        Service writer = cluster.open("in", client);
        LongStream.rangeClosed(first, last).mapToObj(Service::item).forEach(writer::put);
        cluster.run(100);
        return writer;
    }
}
