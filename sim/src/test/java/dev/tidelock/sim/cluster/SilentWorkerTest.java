package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers let leases end, of one job that has three tries of a second each. */
class SilentWorkerTest {
    private static final Way DIRECT = new Way("sync(w, work)", "work=0");
    private static final Way FAR = new Way("sync(w, m) sync(m, work)", "m=1 work=2");

    /** From the buffer's {@code w} to the port. */
    record Way(String channels, String placement) {
        String definition() {
            return "(in, work, result, out, failed" + (channels.contains("copy") ? ", copy" : "")
                    + (channels.contains("audit") ? ", audit" : "")
                    + ") { jobs<\"\", \"1s\", 3, 100>(in, w, result, out, failed) " + channels + " }";
        }

        String shards() {
            return "in=0 w=0 result=0 out=0 failed=0 " + placement;
        }

        Lockstep deploy() {
            return new Lockstep(definition(), shards());
        }
    }

    static Stream<Way> ways() {
        return Stream.of(
                DIRECT,
                new Way("transformer<\"[value]\">(w, work)", "work=0"),
                new Way("lossy(w, work) syncdrain(w, work)", "work=0"),
                new Way("sync(w, work)", "work=1"),
                FAR,
                new Way("fifo1(w, work)", "work=0"),
                new Way("fifo<4>(w, work)", "work=1"),
                new Way("sync(w, m) fifo1(m, n) transformer<\"[value]\">(n, work)", "m=1 n=2 work=0"),
                new Way("delay<\"5ms\", 4>(w, m) sync(m, work)", "m=0 work=1"));
    }

    @ParameterizedTest
    @MethodSource("ways")
    void oneThatConfirmsCostsAJobOneTry(Way way) {
        Lockstep cluster = way.deploy();
        Service worker = confirming(cluster, "silent");
        worker.takeAll(6);
        putJob(cluster, 7000);

        assertThat(attempts(worker)).containsExactly(1, 2, 2, 2, 2, 2);
        assertThat(failures(cluster)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("ways")
    void anyOtherUsesUpItsTriesThoughOneThatConfirmsWasThere(Way way) {
        Lockstep cluster = way.deploy();
        confirming(cluster, "idle");
        Service worker = cluster.open("work");
        worker.takeAll(6);
        putJob(cluster, 5000);

        assertThat(attempts(worker)).containsExactly(1, 2, 3);
        assertThat(failures(cluster)).hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aRetryCountsOnceResultHasHadItsTicket(Way way) {
        Lockstep cluster = way.deploy();
        Service worker = confirming(cluster, "dying");
        Service results = cluster.open("result");
        worker.takeAll(6);
        putJob(cluster, 1500);
        results.put(renewal(ticket(worker).replaceFirst("\\d+$", "0")));
        cluster.run(900);
        assertThat(attempts(worker)).as("a renewal that does not confirm").containsExactly(1, 2);
        for (int retry = 0; retry < 2; retry++) {
            cluster.run(500);
            results.put(renewal(ticket(worker)));
            cluster.run(900);
        }
        cluster.run(500);

        assertThat(attempts(worker)).containsExactly(1, 2, 2, 3);
        assertThat(failures(cluster)).singleElement().asString().containsPattern("(\"lease expired\",?){3}]");
    }

    @ParameterizedTest
    @MethodSource("ways")
    void eachKindOfTakeIsRememberedThroughFailovers(Way way) throws IOException {
        Lockstep cluster = way.deploy();
        putJob(cluster, 0);
        List<Boolean> kinds = List.of(true, true, false, true, true, false);
        for (int turn = 0; turn < kinds.size(); turn++) {
            assertThat(failures(cluster)).isEmpty();
            Service worker = kinds.get(turn) ? confirming(cluster, "w" + turn) : cluster.open("work", "w" + turn);
            worker.take();
            cluster.runUntil(2000, () -> !worker.taken.isEmpty());
            cluster.run(100);
            for (int shard : List.copyOf(cluster.shards())) {
                cluster.restart(shard);
            }
            cluster.run(100);
        }
        cluster.run(2000);

        assertThat(failures(cluster)).hasSize(1);
    }

    @Test
    void aSavedTakeStillConfirmsUnderTheNextLeader() throws IOException {
        Lockstep cluster = new Way("lossy(w, work) syncdrain(w, work)", "work=0").deploy();
        confirming(cluster, "silent").takeAll(6);
        cluster.run(50);
        cluster.restart(0);
        putJob(cluster, 7000);

        assertThat(failures(cluster)).isEmpty();
    }

    @Test
    void atLevelTwoEveryAttemptCountsOnDelivery() {
        Lockstep cluster = DIRECT.deploy();
        cluster.elect(0);
        cluster.host(0).machine.level = 2;
        Service worker = confirming(cluster, "silent");
        worker.takeAll(6);
        putJob(cluster, 5000);

        assertThat(attempts(worker)).containsExactly(1, 2, 3);
        assertThat(ticket(worker)).matches("\\d+-[0-7].*");
    }

    /** Release 0.6.0 reads the fifth mark, and would give the attempt again for free. */
    @Test
    void aWaitingFirstAttemptLooksCountedToAnEarlierRelease() {
        Lockstep cluster = new Way("fifo<9>(w, work)", "work=0").deploy();
        putJob(cluster, 100);

        List<Effect> saved = new ArrayList<>();
        Move whole = new Move(End.Kind.POP, "in->w", 0, 0, 1, 1);
        Admin admin = cluster.host(0).engine.admin();
        admin.export(
                admin.report().getFirst().deployment(),
                List.of(whole),
                Portion.ALL,
                shipment -> RecordReader.read(shipment.next(Integer.MAX_VALUE), saved::add));
        cluster.run(10);

        assertThat(saved)
                .filteredOn(Effect.Row.class::isInstance)
                .singleElement()
                .satisfies(row -> assertThat(((Effect.Row) row).row().mark(4)).isZero());
    }

    @Test
    void aMoveKeepsWhatIsKnownOfARetry() {
        Lockstep cluster = DIRECT.deploy();
        confirming(cluster, "silent").takeAll(2);
        putJob(cluster, 1200);
        cluster.addShard(1);
        cluster.move(1, _ -> cluster.movePorts(1));
        cluster.run(500);
        Service next = cluster.open("work");
        next.take();
        cluster.run(1300);

        assertThat(cluster.shardOf("work")).isEqualTo(1);
        assertThat(attempts(next)).containsExactly(2);
    }

    static Stream<Way> bufferedWays() {
        String same = "transformer<\"value\">";
        return Stream.of(
                new Way("fifo<9>(w, work)", "work=1"),
                new Way("fifo<9>(w, y) " + same + "(y, work)", "y=0 work=0"),
                new Way("filter<\"value.job == 1\">(w, m) fifo<9>(m, y) " + same + "(y, work)", "m=1 y=2 work=0"),
                new Way("lossy(w, m) fifo<9>(m, work)", "m=0 work=1"),
                new Way("fifo1(w, m) " + same + "(m, y) delay<\"5ms\", 9>(y, work)", "m=1 y=1 work=1"),
                new Way("fifo<9>(w, work) lossy(w, copy)", "work=0 copy=1"),
                new Way("fifo<9>(w, m) sync(m, work) filter<\"false\">(m, n) fifo1(n, m)", "m=1 n=2 work=1"),
                new Way(
                        "sync(w, j[1]) sync(w, j[2]) join<\"0\", \"1h\", 9>(j[1..2], g, copy)"
                                + " transformer<\"value.items[0]\">(g, work)",
                        "j[1]=0 j[2]=0 g=0 copy=0 work=1"));
    }

    @ParameterizedTest
    @MethodSource("bufferedWays")
    void aRetryKeepsItsLeaseWhileItWaitsInABuffer(Way way) {
        Lockstep cluster = way.deploy();
        Service worker = confirming(cluster, "slow");
        worker.take();
        putJob(cluster, 6950);
        worker.takeAll(2);
        cluster.run(900);
        cluster.open("result").put(Value.json("{\"ticket\":\"" + ticket(worker) + "\",\"value\":0}"));
        Service out = cluster.open("out");
        out.take();
        cluster.run(50);

        assertThat(attempts(worker)).containsExactly(1, 2);
        assertThat(out.taken).hasSize(1);
    }

    static Stream<Way> waysByName() {
        return Stream.of(
                new Way("mailbox<\"'slow'\", \"1h\", 9>(w, work, copy)", "work=0 copy=0"),
                new Way("log<\"1h\", 9>(w, work)", "work=0"));
    }

    @ParameterizedTest
    @MethodSource("waysByName")
    void andWhileItWaitsForAName(Way way) {
        aRetryKeepsItsLeaseWhileItWaitsInABuffer(way);
    }

    @Test
    void aRetryThatAMailboxHasGivenUpComesBack() {
        Lockstep cluster =
                new Way("mailbox<\"'slow'\", \"2s\", 9>(w, work, u) lossy(u, copy)", "work=0 u=0 copy=0").deploy();
        Service worker = confirming(cluster, "slow");
        worker.take();
        putJob(cluster, 6500);
        worker.take();
        cluster.run(1500);

        assertThat(attempts(worker)).containsExactly(1, 2);
    }

    @Test
    void andCountsIfAnotherKindOfTakeGetsItThere() {
        Lockstep cluster = new Way("fifo1(w, work)", "work=0").deploy();
        confirming(cluster, "idle");
        Service slow = cluster.open("work");
        putJob(cluster, 0);
        for (int take = 0; take < 6; take++) {
            cluster.run(1500);
            slow.take();
        }

        assertThat(failures(cluster)).hasSize(1);
    }

    static Stream<Way> droppingWays() {
        String filter = "filter<\"value.job != 1\">";
        return Stream.of(
                new Way(filter + "(w, work)", "work=0"),
                new Way("sync(w, m) " + filter + "(m, work)", "m=1 work=1"),
                new Way(filter + "(w, work) fifo<99>(w, copy)", "work=0 copy=1"),
                new Way("transformer<\"[value]\">(w, m) filter<\"value[0].attempt == 1\">(m, work)", "m=1 work=2"),
                new Way("fifo1(w, m) " + filter + "(m, n) fifo1(n, work)", "m=1 n=1 work=2"),
                new Way("fifo1(w, m) transformer<\"value.absent\">(m, work)", "m=0 work=0"));
    }

    @ParameterizedTest
    @MethodSource("droppingWays")
    void butOneThatCanGetToNoSuchPortCounts(Way way) {
        Lockstep cluster = way.deploy();
        confirming(cluster, "idle").take();
        putJob(cluster, 3100);

        assertThat(failures(cluster)).hasSize(1);
    }

    static Stream<Way> hiddenDroppingWays() {
        String join = "sync(w, j[1]) sync(w, j[2]) join<\"0\", \"1h\", 9>(j[1..2], g, copy) ";
        String joined = "j[1]=0 j[2]=0 g=0 copy=0 ";
        String failing = "filter<\"value.absent\">(w, m) fifo<9>(m, copy)";
        return Stream.of(
                new Way(join + "filter<\"false\">(g, work)", joined + "work=0"),
                new Way(join + "filter<\"false\">(g, m) lossy(m, work)", joined + "m=1 work=2"),
                new Way(join + "transformer<\"value.absent\">(g, m) lossy(m, work)", joined + "m=1 work=1"),
                new Way("sync(w, work) " + failing, "work=0 m=0 copy=0"),
                new Way("lossy(w, work) " + failing, "work=1 m=2 copy=2"),
                new Way("fifo1(w, n) sync(n, work) filter<\"value.absent\">(n, copy)", "n=1 work=2 copy=0"),
                new Way("syncfifo1(w, m) filter<\"false\">(m, n) lossy(n, work)", "m=0 n=0 work=1"),
                new Way("bag<9>(w, m) filter<\"false\">(m, n) lossy(n, work)", "m=0 n=0 work=0"));
    }

    @ParameterizedTest
    @MethodSource("hiddenDroppingWays")
    void soDoesOneThatIsDroppedOnceItHasBeenRemadeOrOnAnotherBranch(Way way) {
        for (boolean confirms : List.of(true, false)) {
            Lockstep cluster = way.deploy();
            (confirms ? confirming(cluster, "idle") : cluster.open("work")).take();
            putJob(cluster, 4200);

            assertThat(failures(cluster)).as("confirms: %s", confirms).hasSize(1);
        }
    }

    static Stream<Way> waitingWays() {
        return Stream.concat(
                bufferedWays(),
                Stream.of(
                        new Way("syncfifo1(w, work)", "work=0"),
                        new Way("bag<9>(w, m) fifo1(m, work)", "m=0 work=1"),
                        new Way("fifo<9>(w, work) fifo<9>(w, copy)", "work=1 copy=2")));
    }

    @ParameterizedTest
    @MethodSource("waitingWays")
    void aJobWithOneTryWaitsInABufferForItsFirstWorkerAndHasAWholeLeaseThen(Way way) {
        for (boolean confirms : List.of(true, false)) {
            Lockstep cluster = new Lockstep(way.definition().replace("3, 100", "1, 100"), way.shards());
            putJob(cluster, 6950);
            Service worker = confirms ? confirming(cluster, "late") : cluster.open("work");
            worker.takeAll(3);
            cluster.run(900);
            assertThat(failures(cluster)).isEmpty();
            cluster.run(200);

            assertThat(attempts(worker)).containsExactly(1);
            assertThat(failures(cluster)).hasSize(1);
        }
    }

    @Test
    void anAttemptWaitsForWorkersThatHaveGoneThoughItsCopyIsRead() {
        Lockstep cluster = new Way("fifo<9>(w, work) fifo<9>(w, copy)", "work=1 copy=2").deploy();
        confirming(cluster, "gone");
        cluster.open("copy").takeAll(9);
        putJob(cluster, 6500);
        Service back = confirming(cluster, "back");
        back.takeAll(3);
        cluster.run(500);

        assertThat(attempts(back)).containsExactly(1);
        assertThat(failures(cluster)).isEmpty();
    }

    @Test
    void andForItsOwnKindOfWorkerThoughAnotherKindHasCome() {
        String filters = "filter<\"value.job == 1\">(w, m) fifo<9>(m, copy) filter<\"value.job != 1\">(w, work)";
        Lockstep cluster = new Way(filters + " fifo<9>(w, audit)", "m=0 copy=1 work=2 audit=0").deploy();
        confirming(cluster, "other").take();
        cluster.open("audit").takeAll(9);
        putJob(cluster, 6500);

        assertThat(failures(cluster)).isEmpty();
    }

    @Test
    void andBehindARouterWhoseOtherWayIsClear() {
        Lockstep cluster =
                new Way("xrouter(w, m[1..2]) fifo<9>(m[1], work) fifo<9>(m[2], copy)", "work=1 copy=0").deploy();
        List<Service> workers = List.of(confirming(cluster, "one"), cluster.open("copy", "another"));
        workers.getLast().session.confirmRetries();
        putJob(cluster, 6500);
        workers.forEach(worker -> worker.takeAll(3));
        cluster.run(500);

        assertThat(workers.stream().flatMap(worker -> attempts(worker).stream()))
                .containsExactly(1);
    }

    @Test
    void andInABufferThatAChangeHasAdded() {
        Lockstep cluster = new Lockstep(DIRECT.definition().replace("3, 100", "1, 100"), DIRECT.shards());
        putJob(cluster, 100);
        cluster.change(DIRECT.definition().replace("3, 100", "1, 100").replace("sync", "fifo<9>"), DIRECT.shards())
                .finish();
        cluster.run(3500);

        assertThat(failures(cluster)).isEmpty();
    }

    @Test
    void aFilterBeforeARouterCountsThoughOnePortHasNoTake() {
        String way = "sync(w, j[1]) sync(w, j[2]) join<\"0\", \"1h\", 9>(j[1..2], g, audit) filter<\"false\">(g, m)"
                + " xrouter(m, n[1..2]) sync(n[1], work) sync(n[2], copy)";
        Lockstep cluster = new Way(way, "work=0").deploy();
        confirming(cluster, "idle").take();
        cluster.open("copy", "gone").session.confirmRetries();
        putJob(cluster, 4200);

        assertThat(failures(cluster)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bag<9>(w, ask) pool<\"value\", \"a.job == 1\", 99>(copy, remove, ask, got) binop<\"a\">(ask, got, m)",
                "sync(w, j[1]) transformer<\"{'job': 1}\">(copy, j[2]) join<\"value.job\", \"1h\", 99>(j[1..2], ask, got)"
                        + " syncdrain(got, got) syncdrain(remove, remove) transformer<\"value.items[0]\">(ask, m)"
            })
    void aJobThatIsStuckInATableHoldsUpNoOther(String table) {
        Lockstep cluster = new Lockstep(
                "(in, work, result, out, failed, copy, remove) { jobs<\"\", \"1s\", 3, 100>(in, w, result, out, failed) "
                        + table + " lossy(m, work) }",
                "in=0 work=0");
        Service worker = confirming(cluster, "slow");
        Service partners = cluster.open("copy");
        for (int partner = 0; partner < 20; partner++) {
            partners.put(item(partner));
        }
        cluster.open("in", "stuck").put(item(2));
        putJob(cluster, 3500);
        worker.take();
        cluster.run(1000);

        assertThat(attempts(worker)).containsExactly(2);
        assertThat(failures(cluster)).isEmpty();
    }

    static Stream<Way> lossyWays() {
        return Stream.of(
                new Way("sync(w, m) lossy(m, work)", "m=1 work=2"),
                new Way("lossy(w, work) fifo<99>(w, copy)", "work=0 copy=0"),
                new Way("fifo1(w, m) lossy(m, work) fifo<99>(m, copy)", "m=1 work=2 copy=0"));
    }

    @ParameterizedTest
    @MethodSource("lossyWays")
    void oneThatALossyDropsIsGivenAgainForFree(Way way) {
        Lockstep cluster = way.deploy();
        Service worker = confirming(cluster, "slow");
        worker.take();
        putJob(cluster, 6500);
        worker.take();
        cluster.run(1000);

        assertThat(attempts(worker)).containsExactly(1, 2);
        assertThat(failures(cluster)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource({"lossyWays", "bufferedWays"})
    void aJobOutlastsItsTriesUntilTheFirstWorkerComes(Way way) {
        Lockstep cluster = way.deploy();
        putJob(cluster, 6500);
        assertThat(failures(cluster)).isEmpty();
        Service worker = cluster.open("work");
        worker.take();
        cluster.run(1000);

        assertThat(attempts(worker)).singleElement().isIn(1, 2);
    }

    @ParameterizedTest
    @MethodSource("bufferedWays")
    void aWaitingRetryOutlastsFailoversAndAChange(Way way) throws IOException {
        Lockstep cluster = way.deploy();
        confirming(cluster, "gone").take();
        putJob(cluster, 2500);
        for (int shard : List.copyOf(cluster.shards())) {
            cluster.restart(shard);
            cluster.run(2500);
        }
        cluster.change(way.definition().replace("3, 100", "3, 99"), way.shards())
                .finish();
        cluster.run(3500);
        Service next = confirming(cluster, "next");
        next.takeAll(9);
        cluster.run(500);

        assertThat(attempts(next)).containsExactly(2);
        assertThat(failures(cluster)).isEmpty();
    }

    @Test
    void aDroppedRetryComesBackThoughItsBufferNeverEmpties() {
        Lockstep cluster = new Way("lossy(w, m) fifo<3>(m, work) fifo<3>(copy, m)", "m=0 work=0 copy=0").deploy();
        Service worker = confirming(cluster, "slow");
        Service others = cluster.open("copy");
        worker.take();
        putJob(cluster, 100);
        for (int turn = 0; turn < 3; turn++) {
            others.put(Value.json("{}"));
        }
        cluster.run(2500);
        for (int turn = 0; turn < 3; turn++) {
            worker.take();
            cluster.run(20);
            if (turn == 0) {
                others.put(Value.json("{}"));
            }
        }
        cluster.run(1000);
        worker.takeAll(2);
        cluster.run(20);

        assertThat(attempts(worker)).containsExactly(1, 0, 0, 0, 0, 2);
    }

    @Test
    void aRetryInTheBufferOfWorkersThatHaveGoneIsGivenToOthers() {
        Lockstep cluster = new Way("fifo1(w, work) lossy(w, copy)", "work=1 copy=0").deploy();
        confirming(cluster, "gone").takeAll(1);
        putJob(cluster, 2500);
        Service other = cluster.open("copy");
        other.take();
        cluster.run(1000);
        Service back = confirming(cluster, "back");
        back.take();
        cluster.run(50);

        assertThat(attempts(other)).containsExactly(2);
    }

    @Test
    void aFirstConfirmingTakeIsHeardOfThoughItsPortWasCutOff() {
        Lockstep cluster = new Way("fifo<9>(w, work)", "work=1").deploy();
        putJob(cluster, 1500);
        cluster.host(1).delayed = true;
        Service worker = confirming(cluster, "silent");
        worker.takeAll(9);
        cluster.run(4000);
        cluster.host(1).delayed = false;
        cluster.run(2500);

        assertThat(attempts(worker)).startsWith(1, 2, 2).doesNotContain(3);
    }

    @Test
    void aTakeThatConfirmsNeedNotBeShownItsTicket() {
        Lockstep cluster = new Way("transformer<\"[value.attempt]\">(w, work)", "work=0").deploy();
        Service worker = confirming(cluster, "silent");
        worker.takeAll(4);
        putJob(cluster, 5000);

        assertThat(worker.taken).extracting(Value::toString).containsExactly("[1]", "[2]", "[2]", "[2]");
    }

    @Test
    void aReaderOfCopiesMakesNoRetryCount() {
        Lockstep cluster = new Way("sync(w, work) fifo1(w, copy)", "work=0 copy=1").deploy();
        cluster.open("copy").takeAll(9);
        Service worker = confirming(cluster, "silent");
        worker.takeAll(4);
        putJob(cluster, 5000);

        assertThat(attempts(worker)).containsExactly(1, 2, 2, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sync(m, work)", "filter<\"true\">(m, work)"})
    void aReportThatIsLostLeavesTheRetryFree(String last) {
        Lockstep cluster = new Way("fifo1(w, m) " + last, "m=1 work=1").deploy();
        Service worker = confirming(cluster, "silent");
        worker.takeAll(3);
        putJob(cluster, 900);
        cluster.host(1).delayed = true;
        cluster.run(500);
        cluster.elect(1);
        Service next = confirming(cluster, "next");
        next.take();
        cluster.run(1000);

        assertThat(attempts(worker)).containsExactly(1, 2);
        assertThat(attempts(next)).containsExactly(2);
    }

    @Test
    void aChangeKeepsWhatIsKnownOfARetry() {
        Lockstep cluster = DIRECT.deploy();
        confirming(cluster, "silent").takeAll(2);
        putJob(cluster, 1500);
        cluster.change(FAR.definition(), FAR.shards()).finish();
        Service next = cluster.open("work");
        next.take();
        cluster.run(1500);

        assertThat(attempts(next)).containsExactly(2);
    }

    @Test
    void aTicketTellsThatTheLastLeaseRanOut() {
        Lockstep cluster = DIRECT.deploy();
        Service worker = confirming(cluster, "worker");
        worker.takeAll(3);
        putJob(cluster, 100);
        assertThat(ticket(worker)).matches("\\d+-[0-7].*");
        cluster.run(1000);
        assertThat(ticket(worker)).matches("\\d+-[89a-f].*");
        cluster.open("result").put(Value.json("{\"ticket\":\"" + ticket(worker) + "\",\"error\":0}"));
        cluster.run(100);

        assertThat(attempts(worker)).containsExactly(1, 2, 3);
        assertThat(ticket(worker)).matches("\\d+-[0-7].*");
    }

    private static Service confirming(Lockstep cluster, String client) {
        Service worker = cluster.open("work", client);
        worker.session.confirmRetries();
        return worker;
    }

    private static void putJob(Lockstep cluster, int thenMillis) {
        cluster.run(50);
        cluster.open("in").put(item(1));
        cluster.run(thenMillis);
    }

    private static List<Value> failures(Lockstep cluster) {
        Service failed = cluster.open("failed", "at-" + cluster.millis());
        failed.session.take(1, 0);
        cluster.run(20);
        return failed.taken;
    }

    private static List<Integer> attempts(Service worker) {
        return worker.taken.stream()
                .map(work -> Values.exactTree(work).findPath("attempt").asInt())
                .toList();
    }

    private static String ticket(Service worker) {
        return Values.exactTree(worker.taken.getLast()).findPath("ticket").asText();
    }

    private static Value renewal(String ticket) {
        return Value.json("{\"ticket\":\"" + ticket + "\",\"extend\":true}");
    }
}
