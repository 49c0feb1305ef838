package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of 20 tasks goes to one of two teams, and then to a worker. With 19 workers, no search can rule that out within its limit. */
class SearchLimitTest {
    private static final String GANG =
            "(in, w[1..20]) { %s(in, m) for i = 1..20 { sync(m, t[i]) xrouter(t[i], p[i], q[i])"
                    + " filter<\"value > 0\">(p[i], a[i]) filter<\"value > 0\">(q[i], b[i])"
                    + " xrouter(a[i], v[1..10]) xrouter(b[i], v[11..20]) sync(v[i], w[i]) } }";

    @Test
    void aPutWithNoTimeoutIsRefused() {
        Lockstep cluster = new Lockstep(GANG.formatted("sync"), "");
        List<Service> workers = staff(cluster);
        Service writer = cluster.open("in");

        writer.put(item(1));
        cluster.run(50);

        assertThat(writer.hears()).containsExactly("1 refused");
        assertThat(workers).allMatch(worker -> worker.hears().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=0 m=0 t[*]=0 v[*]=0 w[*]=1"})
    void besideAStoredItemATakeIsRefusedAndTheItemStays(String placement) {
        Lockstep cluster = new Lockstep(GANG.formatted("fifo1"), placement);
        List<Service> workers = staff(cluster);

        cluster.open("in").put(item(1));
        cluster.runUntil(50, () -> cluster.count("refusals") > 0);
        workers.forEach(worker -> worker.takeAll(5));
        Service last = cluster.open("w[20]");
        last.take();
        cluster.run(50);

        assertThat(last.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(in, w[1..20]) { %s(in, m) for i = 1..20 { sync(m, t[i]) xrouter(t[i], w[1..20]) } }", GANG})
    void aTimedTakeGetsItsVerdictAcrossACut(String definition) {
        Lockstep cluster = new Lockstep(definition.formatted("sync"), "in=0 m=1 t[*]=1 w[*]=1");
        staff(cluster);
        cluster.open("in").put(item(1));
        Service timed = cluster.open("w[1]", "timed");
        cluster.run(50);

        timed.poll(10);
        cluster.run(200);

        assertThat(timed.hears()).containsExactly("1 refused");
    }

    private static List<Service> staff(Lockstep cluster) {
        List<Service> workers = IntStream.rangeClosed(1, 19)
                .mapToObj(number -> cluster.open("w[" + number + "]"))
                .toList();
        workers.forEach(Service::take);
        cluster.run(50);
        return workers;
    }
}
