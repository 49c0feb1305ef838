package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Loads.MEBIBYTE;
import static dev.tidelock.sim.cluster.Loads.each;
import static dev.tidelock.sim.cluster.Loads.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An item's size neither moves its step to another shard nor gets it lost. */
class LargeItemsTest {
    private static final String COSTLY = "value.pad.matches('y+z')";

    @ParameterizedTest
    @CsvSource({"value.far, 1", "value.far, 4", "value.far, 6", "value.to.site == 'a', 2", "size(value.pad) < 9, 2"})
    void localStepsNeedNoSilentRoot(String isFar, int writers) {
        assertThat(takenWithoutRoot(isFar, writers, 50)).isEqualTo(2 * writers);
        assertThat(takenWithoutRoot(isFar, writers, 8)).isEqualTo(2 * writers);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void norIfTheirFiltersAreCostly(int writers) {
        localStepsNeedNoSilentRoot(COSTLY, writers);
    }

    @Test
    void aCostlyItemThatTheRootWatchesForGoesThere() {
        Lockstep cluster = yard("!" + COSTLY);
        Service far = cluster.open("far");
        far.take();
        cluster.run(100);
        cluster.open("in").put(parcel(1));
        cluster.run(500);

        assertThat(far.completions()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"value.far, 50", "value.far || " + COSTLY + ", 50", "value.far || " + COSTLY + ", 8"})
    void theRootHandsABacklogBackAfterItsOwnStep(String isFar, int gapMillis) {
        Lockstep cluster = yard(isFar);
        for (Service writer : each(6, index -> cluster.open("in", "writer" + index))) {
            for (int count = 0; count < 4; count++) {
                writer.put(parcel(cluster.millis()));
                cluster.run(5);
            }
        }
        Service far = cluster.open("far");
        far.take();
        cluster.open("in").put(Value.json("{\"far\":true}"));
        cluster.run(1500);
        assertThat(far.completions()).isOne();

        cluster.host(0).paused = true;
        assertThat(take(cluster, 12, gapMillis)).isEqualTo(12);
    }

    @Test
    void aStoredItemThatIsTooLargeToPassALossyBecomesADeadLetter() {
        Lockstep cluster = new Lockstep("""
                (in, out, o[1..20]) { fifo1(in, m) lossy(m, hub) sync(hub, out)
                  for i = 1..20 { transformer<"value + '" + i + "'">(hub, x[i]) fifo1(x[i], o[i]) } }""", "");
        cluster.host(0).engine.admin().limitMemory(20 * MEBIBYTE, 0);
        Value item = text(1_000_000);
        cluster.open("out").take();
        Service writer = cluster.open("in");
        writer.put(item);
        cluster.run(50);
        assertThat(writer.completions()).isOne();

        Service letters = cluster.open("dead-letter");
        letters.take();
        cluster.run(50);

        assertThat(letters.completions()).isOne();
    }

    @Test
    void butNotIfARouterOffersItASmallerStep() {
        Lockstep cluster = new Lockstep("""
                (in, out, plain, o[1..20]) { fifo1(in, m) lossy(m, r) xrouter(r, hub, plain) sync(hub, out)
                  for i = 1..20 { transformer<"value + '" + i + "'">(hub, x[i]) fifo1(x[i], o[i]) } }""", "");
        cluster.host(0).engine.admin().limitMemory(20 * MEBIBYTE, 0);
        cluster.open("out").take();
        Service plain = cluster.open("plain");
        plain.takeAll(2);
        cluster.open("in").putAll(List.of(text(1_000_000), text(1_000_000)));
        cluster.run(100);

        assertThat(plain.completions()).isEqualTo(2);
    }

    private static int takenWithoutRoot(String isFar, int count, int gapMillis) {
        Lockstep cluster = yard(isFar);
        List<Service> writers = each(count, index -> cluster.open("in", "writer" + index));
        // So the root watches for an item that may go there.
        cluster.open("far").take();
        cluster.run(100);
        cluster.host(0).paused = true;
        for (int number = 0; number < 2 * count; number++) {
            writers.get(number % count).put(parcel(number));
        }
        int taken = take(cluster, 2 * count, gapMillis);
        assertThat(writers).allMatch(writer -> writer.refusals() == 0);
        return taken;
    }

    private static int take(Lockstep cluster, int count, int gapMillis) {
        Service reader = cluster.open("near");
        for (int take = 0; take < count; take++) {
            cluster.run(gapMillis);
            reader.take();
        }
        cluster.run(100);
        return reader.completions();
    }

    private static Lockstep yard(String isFar) {
        return new Lockstep("""
                (in, other, far, near) {
                  filter<"%s">(in, f) sync(f, far) filter<"!(%s)">(in, near) sync(other, far)
                }""".formatted(isFar, isFar), "far=0 in=1 f=1 near=1 other=2");
    }

    private static Value parcel(long number) {
        return Value.json(
                "{\"far\":false,\"to\":{\"site\":\"b\"},\"number\":%d,\"pad\":%s}".formatted(number, text(2_000_000)));
    }
}
