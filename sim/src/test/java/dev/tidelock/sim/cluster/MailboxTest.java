package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MailboxTest {
    private static String mailbox(String time, int places) {
        return "(in, out, unclaimed) { mailbox<\"value.to\", \"%s\", %d>(in, out, unclaimed) }".formatted(time, places);
    }

    private static Value item(String to, int number) {
        return Value.json("{\"to\":\"%s\",\"n\":%d}".formatted(to, number));
    }

    private static List<Value> items(String to, int count) {
        return IntStream.range(0, count).mapToObj(number -> item(to, number)).toList();
    }

    private static PartReport.EndReport report(Lockstep cluster) {
        return cluster.hostOf("out").engine.admin().report().getFirst().ends().stream()
                .filter(end -> end.keyed() != null)
                .findFirst()
                .orElseThrow();
    }

    private static long diskBytes(Lockstep cluster) {
        return cluster.chunksOf(0).stream().mapToLong(Chunk::itemBytes).sum();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=1 out=0 unclaimed=2"})
    void eachNameGetsItsOwnAndTheRestIsUnclaimed(String placement) {
        Lockstep cluster = new Lockstep(mailbox("1s", 2), placement);
        Service writer = cluster.open("in");
        Service ann = cluster.open("out", "ann");
        Service unclaimed = cluster.open("unclaimed");
        unclaimed.takeAll(9);
        writer.putAll(List.of(item("bob", 0), item("bob", 1), item("ann", 2), item("bob", 3)));
        ann.takeAll(2);
        cluster.run(990);
        assertThat(ann.taken).containsExactly(item("ann", 2));
        assertThat(unclaimed.taken).containsExactly(item("bob", 3));

        cluster.run(60);
        assertThat(unclaimed.taken).containsExactly(item("bob", 3), item("bob", 0), item("bob", 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=1 far=0 out=0 unclaimed=2"})
    void aBurstFillsTheTakesThatWaitAndThenThePlaces(String placement) {
        Lockstep cluster =
                new Lockstep(mailbox("1h", 2).replace("{ ", "{ sync(in, far) ").replace(">(in,", ">(far,"), placement);
        Service ann = cluster.open("out", "ann");
        Service unclaimed = cluster.open("unclaimed");
        ann.takeAll(50);
        unclaimed.takeAll(60);
        cluster.run(50);
        cluster.open("in").putAll(items("ann", 55));
        cluster.run(500);

        assertThat(ann.taken).isEqualTo(items("ann", 50));
        assertThat(unclaimed.taken).isEqualTo(items("ann", 55).subList(52, 55));
    }

    @Test
    void anItemFindsItsNameFullThoughATakeComesBeforeTheDecision() {
        Lockstep cluster = new Lockstep(
                mailbox("1h", 1).replace("{ ", "{ sync(in, far) ").replace(">(in,", ">(far,"),
                "in=0 far=1 out=1 unclaimed=1");
        cluster.spread(40);
        Service writer = cluster.open("in");
        Service ann = cluster.open("out", "ann");
        Service unclaimed = cluster.open("unclaimed");
        unclaimed.takeAll(2);
        writer.put(item("ann", 0));
        cluster.run(500);
        writer.put(item("ann", 1));
        cluster.runUntil(500, () -> writer.completions() == 2);
        ann.takeAll(2);
        cluster.run(500);

        assertThat(ann.taken).containsExactly(item("ann", 0));
        assertThat(unclaimed.taken).containsExactly(item("ann", 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{\"to\":7}", "{\"to\":\"\"}"})
    void anItemThatNamesNoClientIsRefused(String text) {
        Lockstep cluster = new Lockstep(mailbox("1s", 2), "");
        Service writer = cluster.open("in");
        writer.put(Value.json(text));

        assertThat(writer.hears()).containsExactly("1 refused");
        assertThat(writer.lastRefusal).contains("value.to");
    }

    @Test
    void aBacklogThatCannotBeReadHoldsUpNoOtherNameAndTimesNoTakeOut() {
        SmallChunks disk = new SmallChunks(mailbox("1h", 1_000_000), "");
        Service writer = disk.cluster.open("in");
        writer.putAll(items("absent", 5000));
        disk.run(200);
        assertThat(diskBytes(disk.cluster)).isGreaterThan(80_000);
        Service absent = disk.cluster.open("out", "absent");
        Service ann = disk.cluster.open("out", "ann");
        disk.failing = true;
        disk.run(5);
        absent.poll(0);
        ann.take();
        writer.put(item("ann", 0));
        disk.run(500);
        assertThat(ann.taken).containsExactly(item("ann", 0));
        assertThat(absent.refusals()).isZero();

        disk.failing = false;
        absent.takeAll(4999);
        disk.run(2000);
        assertThat(absent.taken).isEqualTo(items("absent", 5000));
        absent.session.done(5000);
        writer.session.done(5001);
        disk.run(100);
        assertThat(diskBytes(disk.cluster)).isZero();
    }

    @Test
    void namesThatTrickleShareChunksAndKeepShortLists() throws IOException {
        SmallChunks disk = new SmallChunks(mailbox("1h", 1_000_000), "");
        Service writer = disk.cluster.open("in");
        int names = 1000;
        int each = 60;
        for (int round = 0; round < each; round++) {
            int number = round;
            writer.putAll(IntStream.range(0, names)
                    .mapToObj(name -> item("n" + name, number))
                    .toList());
            disk.run(20);
            writer.session.done((round + 1L) * names);
        }
        disk.run(500);

        assertThat(report(disk.cluster).waiting()).isEqualTo((long) names * each);
        assertThat(diskBytes(disk.cluster)).isLessThan(3L * 30 * names * each + 100_000);
        // An extent for each item would take 16 bytes of the snapshot.
        assertThat(disk.cluster.restart(0)).isLessThan(8 * names * each);
        disk.attach();
        Service reader = disk.cluster.open("out", "n7");
        reader.takeAll(each + 1);
        disk.run(200);
        assertThat(reader.taken).isEqualTo(items("n7", each));
    }

    @Test
    void itCountsTowardsMaxBytes() {
        Lockstep cluster =
                Lockstep.of(Scenario.compile(mailbox("1h", 1_000_000)), "", Settings.DEFAULT.withMaxBytes(10_000));
        Service writer = cluster.open("in");
        cluster.run(2000, () -> writer.keepOpen(1, item("ann", 1000)));
        int held = writer.completions();
        assertThat(held * item("ann", 1000).size()).isBetween(7000, 11_000);

        Service ann = cluster.open("out", "ann");
        ann.takeAll(held / 2);
        cluster.run(200, () -> writer.keepOpen(1, item("ann", 1000)));
        assertThat(writer.completions()).isGreaterThan(held);
    }

    @Test
    void inspectFindsANamesItemsOnDisk() {
        SmallChunks disk = new SmallChunks(mailbox("1h", 1_000_000), "");
        Service writer = disk.cluster.open("in");
        writer.putAll(items("12", 3));
        writer.putAll(items("bob", 3000));
        disk.run(200);
        List<Admin.Found> answers = new ArrayList<>();
        disk.cluster.host(0).engine.admin().find(1, "in->out", "12", null, 10, answers::add);
        disk.run(50);

        assertThat(answers.getFirst().items())
                .map(Value::toString)
                .containsExactlyElementsOf(items("12", 3).stream()
                        .map(item -> "{\"state\":\"waiting\",\"to\":\"12\",\"value\":" + item + "}")
                        .toList());
    }

    /** Skewed names, whose readers come and go, through failovers, restarts and changes. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyItemLeavesOnceInOrderAndNeverEarly(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        int millis = 3000;
        String definition = mailbox(millis + "ms", 1_000_000);
        SmallChunks disk = new SmallChunks(definition, "");
        Lockstep cluster = disk.cluster;
        ListMultimap<String, Value> put = ArrayListMultimap.create();
        ListMultimap<String, Value> left = ArrayListMultimap.create();
        List<Long> putMillis = new ArrayList<>();
        for (int round = 0; round < 120 || left.size() < put.size(); round++) {
            assertThat(round).isLessThan(400);
            Service writer = cluster.open("in", "writer" + round);
            for (int count = round < 120 ? random.nextInt(400) : 0; count > 0; count--) {
                String to = "n" + random.nextInt(1 + random.nextInt(1 + random.nextInt(200)));
                put.put(to, item(to, putMillis.size()));
                writer.put(put.get(to).getLast());
                putMillis.add(cluster.millis());
            }
            disk.run(30);
            writer.session.forget();
            String name = "n" + random.nextInt(1 + random.nextInt(20));
            for (Value item : takeAvailable(disk, "unclaimed", "sweeper", 10_000)) {
                assertThat(cluster.millis() - putMillis.get(number(item))).isGreaterThanOrEqualTo(millis);
                left.put(Values.tree(item).path("to").asText(), item);
            }
            left.putAll(name, takeAvailable(disk, "out", name, random.nextInt(1, 500)));
            switch (random.nextInt(25)) {
                case 0 -> cluster.elect(0);
                case 1 -> cluster.restart(0);
                case 2 -> cluster.change(definition, "").finish();
                default -> {
                    // What has been written is then logged.
                    cluster.run(50);
                    cluster.sweep();
                }
            }
            disk.attach();
        }
        disk.run(100);

        assertThat(left.values()).hasSameSizeAs(put.values());
        assertThat(left.values().stream().map(MailboxTest::number).distinct()).hasSameSizeAs(putMillis);
        assertThat(report(cluster).heldBytes()).isZero();
        assertThat(diskBytes(cluster)).as("the erased names").isLessThan(5000);
    }

    private static int number(Value item) {
        return Values.tree(item).path("n").asInt();
    }

    /** Takes up to so many, which must come in order for each name, and ends the client. */
    private static List<Value> takeAvailable(SteppedDisk disk, String port, String client, int most) {
        Service reader = disk.cluster.resume(port, client);
        disk.run(3);
        reader.takeAll(most);
        disk.run(30);
        reader.session.forget();
        disk.run(5);
        ListMultimap<String, Integer> byName = ArrayListMultimap.create();
        reader.taken.forEach(item -> byName.put(Values.tree(item).path("to").asText(), number(item)));
        byName.keySet().forEach(name -> assertThat(byName.get(name)).isSorted());
        return reader.taken;
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runCalls, 1, 60);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThan(50);
        assertThat(seeds.totals().get("extents_paged")).isPositive();
        assertThat(seeds.totals().get("extents_copied")).isPositive();
    }
}
