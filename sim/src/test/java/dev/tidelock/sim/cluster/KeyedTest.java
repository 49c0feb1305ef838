package dev.tidelock.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays, joins and jobs, scripted. Most tests run whole, and with each port on another shard than the buffer. */
class KeyedTest {
    private static final String JOIN =
            "(a, b, out, late) { sync(a, in[1]) sync(b, in[2]) join<\"value.k\", \"1s\", %d>(in[1..2], o, late) sync(o, out) }";
    private static final String JOIN_CUT = "a=1 b=2 o=0 out=1 late=2";
    private static final String JOBS =
            "(in, work, result, out, failed) { jobs<\"%s\", \"1s\", 2, %d>(in, w, result, out, failed) sync(w, work) }";
    private static final String JOBS_CUT = "w=0 in=1 work=2 result=1 out=2 failed=1";

    private static Value json(String text) {
        return Value.json(text.replace('\'', '"'));
    }

    private static void put(Service port, String... items) {
        Stream.of(items).map(KeyedTest::json).forEach(port::put);
    }

    /** All that takes with no timeout to speak of get now. */
    private static List<String> drain(Service port) {
        int before = port.taken.size();
        do {
            port.poll(0);
        } while (port.hears().getFirst().endsWith("completed"));
        return port.taken.stream()
                .skip(before)
                .map(item -> item.toString().replace('"', '\'').replaceAll("'ticket':'[^']*',", ""))
                .toList();
    }

    private static String ticket(Service work, int index) {
        return "{'ticket':" + Values.tree(work.taken.get(index)).path("ticket") + ",";
    }

    @Test
    void aReportCountsTheItemsOfOpenGroups() {
        Lockstep cluster =
                new Lockstep("(in[1..3], out, late) { join<\"value\", \"1h\", 9>(in[1..3], out, late) }", "");
        cluster.open("in[1]").put(Service.item(7));
        cluster.open("in[2]").put(Service.item(7));
        cluster.run(20);

        assertThat(cluster.host(0).engine.admin().report().getFirst().ends())
                .filteredOn(PartReport.EndReport::groups)
                .singleElement()
                .returns(1L, PartReport.EndReport::waiting)
                .returns(2L, PartReport.EndReport::items);
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runKeyed, 1, 60);
        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThan(56);
        assertThat(seeds.totals().get("uncounted_retries")).isPositive();
    }

    @Test
    void alsoWithBuffersAndDropsBeforeTheWorkers() {
        Seeds seeds = Seeds.run(Simulation::runRetries, 1, 16);
        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThan(1);
        assertThat(seeds.totals().get("uncounted_retries")).isPositive();
    }

    @Test
    void withoutFaultsEveryAttemptThatAWorkerHasGotCounts() {
        Seeds seeds = Seeds.run(Simulation::runCalmRetries, 1, 60);
        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThan(50);
        assertThat(seeds.totals().get("retries that workers get")).isGreaterThan(300);
    }

    @Test
    void aKeysHeldBackJobsLeaveTogetherThoughTheirOutletIsShortOfMemory() {
        Seeds seeds = Seeds.run(Simulation::runKeyed, 17993, 1);
        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isEqualTo(1);
    }

    @Test
    void itemsThatWaitToBeGroupedKeepTheirOrderThroughAFailover() {
        Seeds seeds = Seeds.run(Simulation::runKeyed, 724, 1);
        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isEqualTo(1);
    }

    @Test
    void aBadPutVoidsNoRoundBeforeItAtAFarJoin() {
        Lockstep cluster = new Lockstep(
                "(a, out, late) { sync(a, in[1]) sync(a, in[2]) join<\"6 / value\", \"1h\", 100>(in[1..2], out, late) }",
                "a=1 in[1]=0 in[2]=0 out=0 late=0");
        Service writer = cluster.open("a");
        cluster.spread(20);

        for (int number : new int[] {1, 0, 2, 0, 3}) {
            writer.put(Service.item(number));
            cluster.run(3);
        }
        cluster.run(100);

        assertThat(writer.completions()).isEqualTo(3);
        assertThat(writer.refusals()).isEqualTo(2);
        assertThat(cluster.count("aborted_rounds")).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {5473, 6336})
    void aResultThatWasAcknowledgedInTimeCountsThoughItsRoundIsInDoubt(long seed) {
        assertThat(Seeds.run(Simulation::runKeyed, seed, 1).failures()).isEmpty();
    }

    @Test
    void rowsComeBackFromADiskThatFailsOneReadInTen() {
        assertThat(Seeds.run(Simulation::runKeyed, 7909, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {3856, 4218})
    void noLeaseEndsInsideAStepThatTakesAJobAndAnswersIt(long seed) {
        assertThat(Seeds.run(Simulation::runKeyed, seed, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=1 m=0 out=2"})
    void aDelayHoldsExactlyItsPlacesForItsTime(String placement) {
        Lockstep cluster = new Lockstep("(in, out) { delay<\"2s\", 2>(in, m) sync(m, out) }", placement);
        Service in = cluster.open("in");
        Service out = cluster.open("out");
        IntStream.range(0, 3).forEach(_ -> out.take());
        put(in, "1", "2", "3");
        assertThat(in.hears()).containsExactly("1 completed", "2 completed");
        cluster.run(1950);
        assertThat(out.taken).isEmpty();
        assertThat(out.hears()).containsExactly("1 completed", "2 completed");
        assertThat(in.hears()).containsExactly("3 completed");
    }

    @Test
    void failoversMakeADelayNeitherEarlyNorMuchLater() throws IOException {
        Lockstep cluster = new Lockstep("(in, out) { delay<\"10s\", 2>(in, out) }", "");
        cluster.clocks = new SplittableRandom(1);
        put(cluster.open("in"), "1");
        for (int term = 0; term < 3; term++) {
            cluster.run(3000);
            var _ = cluster.restart(0);
        }
        Service out = cluster.open("out");
        out.take();
        cluster.run(1000);
        assertThat(out.taken).isEmpty();
        cluster.runUntil(3 * 400, () -> !out.taken.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JOIN_CUT})
    void aFullJoinLetsOnlyPartnersIn(String placement) {
        Lockstep cluster = new Lockstep(JOIN.formatted(2), placement);
        Service out = cluster.open("out");
        Service late = cluster.open("late");
        Service stranger = cluster.open("b", "stranger");
        put(cluster.open("a"), "{'k':1}", "{'k':'1'}");
        cluster.run(20);
        stranger.poll(0, json("{'k':2}"));
        assertThat(stranger.hears()).containsExactly("1 refused");
        put(stranger, "{'k':2}");
        Service partner = cluster.open("b");
        put(partner, "{}", "{'k':[1]}", "{'k':1.0}");
        assertThat(partner.hears()).containsExactly("1 refused", "2 refused", "3 completed");
        assertThat(stranger.hears()).isEmpty();

        assertThat(drain(out)).containsExactly("{'key':1,'items':[{'k':1},{'k':1.0}]}");
        assertThat(stranger.hears()).containsExactly("2 completed");
        assertThat(drain(late)).isEmpty();
        cluster.run(1000);
        assertThat(drain(late))
                .containsExactly("{'key':'1','items':[{'k':'1'},null]}", "{'key':2,'items':[null,{'k':2}]}");
    }

    @Test
    void openGroupsAreHeldToTheShardsMemory() throws IOException {
        SteppedDisk disk = new SteppedDisk(JOIN.formatted(1_000_000).replace("1s", "1h"), "");
        disk.cluster.host(0).engine.admin().limitMemory(2 << 20, 0);
        Service a = disk.cluster.open("a");
        disk.run(1000, () -> a.keepOpen(20, json("{'k':1,'load':'" + "x".repeat(2000) + "'}")));
        assertThat(a.completions()).as("their items take none of it").isBetween(3000, 5000);
        assertThat(disk.cluster.snapshot(0).size()).isLessThan(1 << 20);
        Service b = disk.cluster.open("b");
        put(b, "{'k':1}");
        assertThat(b.hears()).containsExactly("1 completed");
    }

    @Test
    void groupsOnDiskCloseInAnyOrderAndOneThatStaysPinsNoOthers() throws IOException {
        SteppedDisk disk = new SteppedDisk(JOIN.formatted(10_000).replace("1s", "1h"), "") {
            @Override
            public long headBytes() {
                return 10_000;
            }
        };
        Service a = disk.cluster.open("a");
        IntStream.range(0, 3000).forEach(key -> put(a, "{'k':%d,'load':'%s'}".formatted(key, "x".repeat(4000))));
        disk.run(100);
        assertThat(disk.cluster.snapshot(0).size()).isLessThan(2 << 20);

        List<Integer> keys = new ArrayList<>(IntStream.range(1, 3000).boxed().toList());
        Collections.shuffle(keys, new SplittableRandom(1));
        Service b = disk.cluster.open("b");
        keys.forEach(key -> put(b, "{'k':%d}".formatted(key)));
        assertThat(b.hears()).as("while the disk answers nothing").hasSize(keys.size());
        var _ = disk.cluster.restart(0);
        disk.attach();
        Service out = disk.cluster.open("out");
        keys.forEach(_ -> out.take());
        disk.run(200);

        assertThat(out.taken)
                .extracting(group -> Values.tree(group).at("/items/0/k").asInt())
                .isEqualTo(keys);
        out.session.done(keys.size());
        disk.run(1000);
        assertThat(disk.cluster.chunksOf(0).stream().mapToLong(Chunk::itemBytes).sum())
                .isLessThan(200_000);
    }

    @Test
    void aJobIsLoggedOnce() {
        Lockstep cluster = new Lockstep(JOBS.formatted("", 4), "");
        put(cluster.open("in"), "'" + "x".repeat(100_000) + "'");
        cluster.run(100);
        long before = cluster.loggedBytes();
        Service work = cluster.open("work");
        work.take();
        cluster.run(200);
        put(cluster.open("result"), ticket(work, 0) + "'value':0}");
        cluster.run(100);
        Service out = cluster.open("out");
        out.take();
        cluster.run(200);
        assertThat(out.taken).hasSize(1);
        assertThat(cluster.loggedBytes() - before).isBetween(1L, 10_000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JOBS_CUT})
    void jobsAreLeasedOldestFirstAndOneOfEachKey(String placement) {
        Lockstep cluster = new Lockstep(JOBS.formatted("value / 10", 4), placement);
        Service in = cluster.open("in");
        Service work = cluster.open("work");
        Service result = cluster.open("result");
        Service out = cluster.open("out");
        Service failed = cluster.open("failed");
        put(in, "10", "11", "20", "30", "40");
        work.take();
        assertThat(in.hears()).hasSize(4);

        put(
                result,
                ticket(work, 0) + "'error':1}",
                ticket(work, 0) + "'value':0}",
                "{'ticket':'7','value':0}",
                ticket(work, 0) + "'extend':false}");
        assertThat(result.hears()).containsExactly("1 completed", "2 completed", "3 refused", "4 refused");
        assertThat(drain(work))
                .containsExactly("{'attempt':2,'job':10}", "{'attempt':1,'job':20}", "{'attempt':1,'job':30}");

        put(result, ticket(work, 1) + "'error':[2]}");
        cluster.run(20);
        assertThat(drain(work)).containsExactly("{'attempt':1,'job':11}");
        put(result, ticket(work, 4) + "'value':1.50}");
        cluster.run(20);
        assertThat(drain(out)).as("behind the failed job of its key").isEmpty();
        assertThat(in.hears()).isEmpty();
        assertThat(drain(failed)).containsExactly("{'job':10,'errors':[1,[2]]}");
        assertThat(drain(out)).containsExactly("{'job':11,'value':1.50}");
        assertThat(in.hears()).containsExactly("5 completed");
    }

    @Test
    void aTicketOfAnEarlierHistoryFinishesNoJob() {
        Lockstep earlier = new Lockstep(JOBS.formatted("", 4), "");
        Service oldWork = earlier.open("work");
        put(earlier.open("in"), "1");
        oldWork.take();
        earlier.run(20);

        Lockstep later = new Lockstep(JOBS.formatted("", 4), "");
        Service out = later.open("out");
        later.run(100);
        Service work = later.open("work");
        put(later.open("in"), "2");
        work.take();
        later.run(20);
        put(later.open("result"), ticket(oldWork, 0) + "'value':1}", ticket(work, 0) + "'value':2}");
        later.run(20);
        assertThat(drain(out)).containsExactly("{'job':2,'value':2}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", JOBS_CUT})
    void leasesRunOutAndAreExtendedAndRetriesWait(String placement) {
        Lockstep cluster = new Lockstep(JOBS.formatted("", 3), placement);
        Service work = cluster.open("work");
        put(cluster.open("in"), "1", "2", "3");
        IntStream.range(0, 6).forEach(_ -> work.take());
        cluster.run(500);
        put(cluster.open("result"), ticket(work, 0) + "'extend':true}", ticket(work, 1) + "'error':0,'retryMs':750}");
        for (int taken = 3; taken < 6; taken++) {
            cluster.run(taken == 3 ? 500 : 200);
            assertThat(work.taken).hasSize(taken);
            cluster.run(50);
            assertThat(work.taken.getLast().toString()).endsWith("\"attempt\":2,\"job\":" + (6 - taken) + "}");
        }
        Service failed = cluster.open("failed");
        cluster.run(500);
        assertThat(drain(failed)).containsExactly("{'job':3,'errors':['lease expired','lease expired']}");
    }

    @Test
    void workIsFoundBehindThirtyThousandJobsThatLieOnDisk() throws IOException {
        SteppedDisk disk = new SteppedDisk(JOBS.formatted("value.k", 100_000).replace("1s", "1h"), "");
        Service in = disk.cluster.open("in");
        IntStream.rangeClosed(0, 30_001)
                .forEach(n -> put(in, "{'k':%d,'load':'%s','n':%d}".formatted(n / 30_000, "x".repeat(500), n)));
        put(
                in,
                Collections.nCopies(4000, "{'k':0,'load':'" + "x".repeat(500) + "'}")
                        .toArray(String[]::new));
        disk.run(200);
        var _ = disk.cluster.restart(0);
        disk.attach();
        Service work = disk.cluster.open("work");
        IntStream.range(0, 3).forEach(_ -> work.take());
        disk.run(200);
        assertThat(work.taken).hasSize(2);
        assertThat(disk.cluster.snapshot(0).size()).isLessThan(8 << 20);

        put(disk.cluster.open("result"), ticket(work, 1) + "'value':0}");
        disk.run(50);
        assertThat(work.taken)
                .extracting(item -> Values.tree(item).at("/job/n").asInt())
                .containsExactly(0, 30_000, 30_001);
    }
}
