package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.Stock.Span;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The numbers by which a change tells whether a keyed buffer still holds what the last one found there. */
class KeyedNumbersTest {
    @Test
    void aDelayCountsItsItemsAsTheyLeave() {
        Lockstep cluster = changedWithThreeItems("(in, out) { delay<\"1ms\", 9>(in, out) }");

        take(cluster, cluster.open("out"));

        assertThat(spans(cluster)).containsExactly(new Span(1, 3));
    }

    @Test
    void aJobThatOthersPassStaysTheOldest() {
        Lockstep cluster = changedWithThreeItems(
                "(in, work, result, out, failed) { jobs<\"\", \"1h\", 2, 9>(in, work, result, out, failed) }");
        Service work = cluster.open("work");
        take(cluster, work);
        take(cluster, work);

        assertSecondLeavesFirst(
                cluster,
                cluster.open("result"),
                work.taken.stream()
                        .map(job -> Value.json("{\"ticket\":" + Values.tree(job).path("ticket") + ",\"value\":0}"))
                        .toList());
    }

    @Test
    void soDoesAGroup() {
        Lockstep cluster =
                changedWithThreeItems("(in, other, out, late) { join<\"value\", \"1h\", 9>(in, other, out, late) }");

        assertSecondLeavesFirst(cluster, cluster.open("other"), List.of(Service.item(0), Service.item(1)));
    }

    private static void assertSecondLeavesFirst(Lockstep cluster, Service finisher, List<Value> finishing) {
        Service out = cluster.open("out");
        for (int number : List.of(1, 0)) {
            finisher.put(finishing.get(number));
            cluster.run(20);
            assertThat(spans(cluster))
                    .as("what waits at an outlet has no number")
                    .isEmpty();
            take(cluster, out);
            assertThat(spans(cluster)).containsExactly(new Span(number == 1 ? 0 : 2, 3));
        }
    }

    private static Lockstep changedWithThreeItems(String definition) {
        Lockstep cluster = new Lockstep(definition, "");
        Service in = cluster.open("in");
        for (int number = 0; number < 3; number++) {
            in.put(Service.item(number));
        }
        cluster.run(20);
        assertThat(spans(cluster)).containsExactly(new Span(0, 3));
        cluster.change(definition, "").finish();
        return cluster;
    }

    private static void take(Lockstep cluster, Service reader) {
        reader.take();
        cluster.run(20);
    }

    private static List<Span> spans(Lockstep cluster) {
        Admin admin = cluster.hostOf("in").engine.admin();
        List<Stock> stocks = new ArrayList<>();
        admin.count(admin.report().getFirst().deployment(), stocks::addAll);
        cluster.run(20);
        return stocks.stream().map(Stock::span).filter(Objects::nonNull).toList();
    }
}
