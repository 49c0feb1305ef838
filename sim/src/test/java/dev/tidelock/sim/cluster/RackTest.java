package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools, bags, and waiting puts that cannot flow. */
final class RackTest {
    private static final String FITS = "b.kind == a.kind && b.size >= a.size";
    private static final String POOL =
            "(add, remove, ask, got) { pool<\"value.id\", \"%s\", 100000>(add, remove, ask, got) }";
    private static final String BOOKING = """
    (in, berth, truck, out) {
      %s(in, ask)
      pool<"value.id", "FITS", 100000>(berth, never, ask, b) pool<"value.id", "FITS", 100000>(truck, never, ask, t)
      binop<"[a.id, b.id]">(b, t, out)
    }""".replace("FITS", FITS);

    private static final String MATCHING =
            "(ask, berth, truck, out) { all<\"b.kind == a.kind && c.size >= a.size\">(ask, berth, truck, out) }"
                    + " all<test:string>(a?, b?, c?, out!) { #RBA {a, b, c, out} test(a, b, c), out = c }";

    private static Value thing(int id, String kind, int size) {
        return Value.json("{\"id\":%d,\"kind\":\"%s\",\"size\":%d}".formatted(id, kind, size));
    }

    private static List<String> why(Lockstep cluster, String port, End.Kind kind) {
        var admin = cluster.hostOf(port).engine.admin();
        PartReport part = admin.report().getFirst();
        int region = part.ends().stream()
                .filter(end -> end.name().equals(port))
                .findFirst()
                .orElseThrow()
                .region();
        List<Explanation.Cause> causes = new ArrayList<>();
        admin.why(part.deployment(), region, cluster.shardOf(port), kind, port, found -> causes.addAll(found.causes()));
        cluster.run(5);
        return causes.stream().map(Object::toString).toList();
    }

    /** Any other pair would fail on the same lack, also behind an expression or a guard that passes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "binop<\"[a, b]\">(b, t, out)",
                "binop<\"[a, b]\">(b, t, m) transformer<\"value[0]\">(m, out)",
                "both<\"a.size + b.size > 0\">(b, t, out)"
            })
    void bookingsThatNobodyReadsAreNotTriedInEveryPair(String joined) {
        Lockstep cluster = new Lockstep(
                BOOKING.formatted("bag<1000>").replace("binop<\"[a.id, b.id]\">(b, t, out)", joined)
                        + " both<test:string>(a?, b?, out!) { #RBA {a, b, out} test(a, b), out = a }",
                "");
        List<Value> things =
                IntStream.range(0, 60).mapToObj(id -> thing(id, "dry", 40)).toList();
        Stream.of("berth", "truck").forEach(port -> cluster.open(port).putAll(things));
        cluster.run(50);
        cluster.host(0).nanosPerReading = 20_000;
        cluster.open("in").putAll(things);
        cluster.run(50);
        Service reader = cluster.open("out");
        reader.takeAll(things.size());
        cluster.run(200);

        assertThat(cluster.count("searches_aside")).isZero();
        assertThat(reader.taken).hasSameSizeAs(things);
    }

    @Test
    void aPoolGivesItsOldestItemThatFitsThroughAFailoverARestartAndAChange() throws IOException {
        Lockstep cluster = new Lockstep(POOL.formatted(FITS), "");
        Service add = cluster.open("add");
        add.putAll(List.of(
                thing(1, "dry", 20),
                thing(2, "cold", 40),
                thing(3, "dry", 45),
                thing(4, "dry", 40),
                thing(5, "dry", 40)));
        cluster.open("remove").put(Value.json("4.0"));
        cluster.run(50);
        cluster.elect(0);
        cluster.run(50);
        cluster.restart(0);
        cluster.change(POOL.formatted("a.size <= b.size && a.kind == b.kind"), "")
                .finish();

        Service got = cluster.open("got");
        got.takeAll(4);
        cluster.open("ask")
                .putAll(List.of(thing(0, "dry", 40), thing(0, "dry", 40), thing(0, "dry", 10), thing(0, "dry", 10)));
        cluster.run(50);

        assertThat(got.taken).containsExactly(thing(3, "dry", 45), thing(5, "dry", 40), thing(1, "dry", 20));
    }

    @Test
    void aBagPassesNoItemOverForABufferThatAFarTakeHasEmptied() {
        Lockstep cluster = new Lockstep("""
                (request, truck, far, near, direct) {
                  bag<9>(request, ask) pool<"value", "true", 9>(truck, never, ask, got)
                  filter<"value > 0">(ask, x) fifo1(x, held) sync(held, far) sync(direct, far)
                  filter<"value == 0">(ask, y) fifo<9>(y, near)
                }""", "request=0 truck=0 near=0 x=0 held=0 far=1 direct=1");
        cluster.spread(40);
        Service trucks = cluster.open("truck");
        Service far = cluster.open("far");
        Service near = cluster.open("near");
        cluster.open("request").putAll(List.of(item(1), item(2), item(0)));
        trucks.put(item(7));
        near.takeAll(1);
        cluster.run(300);

        far.takeAll(1);
        cluster.runUntil(1000, () -> !far.taken.isEmpty());
        trucks.put(item(8));
        far.takeAll(1);
        cluster.run(500);
        assertThat(far.taken).containsExactly(item(1), item(2));
        assertThat(near.taken).isEmpty();

        trucks.put(item(9));
        cluster.run(500);
        assertThat(near.taken).containsExactly(item(0));
    }

    @Test
    void aBagPassesAnItemOverBesideAStreamOfFarPutsIntoAnother() {
        Lockstep cluster = new Lockstep("""
                (request, crane, far, gate, audit, out) {
                  bag<9>(request, ask) pool<"value", "true", 9>(crane, never, ask, got)
                  sync(far, t) sync(gate, t) fifo<999>(t, audit) bag<999>(t, truck)
                  filter<"value > 0">(ask, needy) filter<"value > 0">(truck, fit) syncdrain(truck, fit) syncdrain(needy, truck)
                  sync(needy, y) filter<"value == 0">(ask, y) fifo<9>(y, out) syncdrain(ask, y)
                }""", "request=0 crane=0 ask=0 truck=0 out=0 far=1 gate=1 t=1 audit=1");
        cluster.spread(40);
        Service far = cluster.open("far");
        Service cranes = cluster.open("crane");
        Service out = cluster.open("out");
        cluster.open("request").putAll(List.of(item(1), item(0)));
        out.takeAll(2);
        for (int wreck = 0; wreck < 100; wreck++) {
            far.put(item(0));
            if (wreck == 50) {
                cranes.put(item(7));
            }
            cluster.run(10);
        }
        assertThat(out.taken).containsExactly(item(0));
    }

    @Test
    void aLongSearchGivesNoYoungerItemOnceAnOlderOneCanFlow() {
        Lockstep cluster = new Lockstep("""
                (request, berth, truck, booked) {
                  bag<9>(request, ask) fifo<9>(ask, booked)
                  pool<"value", "a - b == 0", 9999>(berth, never, ask, b) pool<"value", "true", 9>(truck, never, ask, t)
                }""", "");
        Service berths = cluster.open("berth");
        berths.putAll(IntStream.range(1, 3000).mapToObj(id -> item(id)).toList());
        cluster.run(500);
        cluster.host(0).nanosPerReading = 100_000;
        cluster.open("request").putAll(List.of(item(0), item(2999)));
        Service booked = cluster.open("booked");
        booked.takeAll(2);
        cluster.run(200);

        cluster.host(0).jobsHeld = true;
        long searches = cluster.count("searches_aside");
        cluster.open("truck").put(item(1));
        cluster.run(20);
        assertThat(cluster.count("searches_aside")).isGreaterThan(searches);
        berths.put(item(0));
        cluster.run(20);
        cluster.host(0).jobsHeld = false;
        cluster.run(200);

        assertThat(booked.taken).containsExactly(item(0));
    }

    @Test
    void aLongSearchPassesNoHighPutThatANewItemFits() {
        Lockstep cluster = new Lockstep("""
                (high, low, berth, truck, booked) {
                  prioritymerger(high, low, ask) fifo<9>(ask, booked)
                  pool<"value", "a - b == 0", 9999>(berth, never, ask, b) pool<"value", "true", 9>(truck, never, ask, t)
                }""", "");
        Service berths = cluster.open("berth");
        berths.putAll(IntStream.range(1, 3000).mapToObj(id -> item(id)).toList());
        cluster.open("truck").put(item(1));
        Service booked = cluster.open("booked");
        booked.takeAll(2);
        cluster.run(500);
        cluster.host(0).nanosPerReading = 100_000;
        cluster.open("high").put(item(0));
        cluster.run(200);

        cluster.host(0).jobsHeld = true;
        cluster.open("low").put(item(2999));
        cluster.run(20);
        berths.put(item(0));
        cluster.run(20);
        cluster.host(0).jobsHeld = false;
        cluster.run(200);

        assertThat(booked.taken).containsExactly(item(0));
    }

    @Test
    void aPoolThatKeepsChangingOutdatesNoSearchTwice() {
        Lockstep cluster =
                new Lockstep(POOL.formatted("a.id in [b.id]").replace("ask, got) {", "in, got) { lossy(in, ask)"), "");
        Service add = cluster.open("add");
        add.putAll(IntStream.range(0, 3000).mapToObj(id -> thing(id, "dry", 1)).toList());
        cluster.open("got").take();
        cluster.run(500);
        cluster.host(0).nanosPerReading = 100_000;
        cluster.host(0).jobsHeld = true;
        Service in = cluster.open("in");
        in.put(thing(-1, "dry", 1));

        for (int id = 3000; id < 3005; id++) {
            cluster.run(10);
            add.put(thing(id, "dry", 1));
            cluster.run(10);
            cluster.host(0).runJobs();
        }

        assertThat(in.completions()).isEqualTo(1);
        cluster.host(0).jobsHeld = false;
        cluster.run(200);
        assertThat(add.completions()).isEqualTo(3005);
    }

    @Test
    void anIdThatIsHeldIsRefusedUntilItsItemHasLeft() {
        Lockstep cluster = new Lockstep(POOL.formatted("true"), "");
        Service add = cluster.open("add");
        add.putAll(List.of(thing(1, "a", 1), thing(1, "b", 2)));
        assertThat(add.hears()).containsExactly("1 completed", "2 refused");
        assertThat(add.lastRefusal).contains("holds an item with the id 1");

        Service remove = cluster.open("remove");
        remove.putAll(List.of(item(7), Value.json("[1]"), item(1)));
        assertThat(remove.hears()).containsExactly("1 completed", "2 refused", "3 completed");
        add.put(thing(1, "b", 2));
        assertThat(add.hears()).containsExactly("3 completed");
    }

    @Test
    void poolsChooseInTheOrderOfTheirDeclaration() {
        String pools =
                "pool<\"value\", \"true\", 9>(%s, never, ask, %s) pool<\"value\", \"true\", 9>(%s, never, ask, %s)";
        Map<String, String> expected =
                Map.of(pools.formatted("p", "x", "q", "y"), "[1,2]", pools.formatted("q", "y", "p", "x"), "[2,1]");
        expected.forEach((declared, booking) -> {
            Lockstep cluster = new Lockstep(
                    "(p, q, ask, out) { " + declared + " both<\"a != b\", \"[a, b]\">(x, y, out) }"
                            + " both<test:string, make:string>(a?, b?, c!) { #RBA {a, b, c} test(a, b), c = make(a, b) }",
                    "");
            Stream.of("p", "q").forEach(port -> cluster.open(port).putAll(List.of(item(1), item(2))));
            cluster.run(10);
            Service out = cluster.open("out");
            out.take();
            cluster.open("ask").put(item(0));
            cluster.run(10);

            assertThat(out.taken).containsExactly(Value.json(booking));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"sync", "bag<100000>"})
    void requestsThatNothingFitsAreTriedOnceAndThenOnlyForAnItemThatFits(String entry) {
        Lockstep cluster = new Lockstep(BOOKING.formatted(entry), "");
        Service berth = cluster.open("berth");
        Service truck = cluster.open("truck");
        Service good = cluster.open("in");
        Service out = cluster.open("out");
        out.takeAll(1000);
        berth.putAll(
                IntStream.range(-10, 0).mapToObj(id -> thing(id, "dry", 45)).toList());
        truck.put(thing(-1, "dry", 20));
        cluster.run(10);
        IntStream.range(0, 100)
                .forEach(client -> cluster.open("in", "unfit" + client).put(thing(0, "dry", 45)));
        cluster.run(10);

        for (int id = 0; id < 200; id++) {
            berth.put(thing(id, "dry", 45));
            truck.put(thing(id, "dry", 40));
            cluster.run(1);
            good.put(thing(0, "dry", 40));
            cluster.run(1);
        }
        cluster.run(10);

        assertThat(out.taken).hasSize(200);
        assertThat(cluster.count("sleeps")).isEqualTo(100);
        assertThat(why(cluster, "out", End.Kind.TAKE))
                .singleElement()
                .asString()
                .contains("nothing in the pool truck->t fits");

        truck.put(thing(999, "dry", 45));
        cluster.run(10);

        assertThat(out.taken.getLast()).isEqualTo(Value.json("[190,999]"));
        assertThat(cluster.count("sleeps")).as("one truck wakes one request").isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ask=0 berth=1 truck=2 out=0", "ask=1 berth=0 truck=0 out=2"})
    void putsThatNoWaitingPartnerSuitsSleepWhileOthersComeAndGo(String placement) {
        Lockstep cluster = new Lockstep(MATCHING, placement);
        List<Service> resources = new ArrayList<>();
        for (int id = 0; id < 60; id++) {
            resources.add(cluster.open(id % 2 == 0 ? "berth" : "truck", "resource" + id));
            resources.getLast().putAll(Collections.nCopies(20, thing(id, "dry", 40)));
        }
        IntStream.range(0, 20)
                .forEach(client -> cluster.open("ask", "unfit" + client).put(thing(0, "dry", 45)));
        Service out = cluster.open("out");
        out.takeAll(1000);
        Service good = cluster.open("ask");
        good.put(thing(0, "dry", 40));
        cluster.run(10);
        good.put(thing(0, "dry", 40));
        cluster.run(10);
        long settled = cluster.count("sleeps");

        cluster.run(placement.isEmpty() ? 300 : 1500, () -> good.keepOpen(1, thing(0, "dry", 40)));

        assertThat(out.taken).hasSizeGreaterThan(100);
        assertThat(cluster.count("sleeps") - settled)
                .as("only the two resources that each step uncovers")
                .isLessThanOrEqualTo(2L * out.taken.size());
    }

    /** Expected to fail across the cut, as the known issues say. */
    @Test
    void soDoThoseWhoseFiltersLeadToNoReader() {
        assertThat(sleepsOfPutsWithNoReader("")).isPositive();

        long acrossCut = sleepsOfPutsWithNoReader("in=1 m=0 x=0 y=0");
        assertThatThrownBy(() -> assertThat(acrossCut).isPositive()).isInstanceOf(AssertionError.class);
    }

    private static long sleepsOfPutsWithNoReader(String placement) {
        Lockstep cluster = new Lockstep(
                "(in, x, y) { sync(in, m) filter<\"value > 0\">(m, x) filter<\"value < 0\">(m, y) }", placement);
        IntStream.range(0, 20)
                .forEach(client -> cluster.open("in", "unfit" + client).put(Service.item(-1)));
        Service reader = cluster.open("x");
        reader.takeAll(100);
        Service good = cluster.open("in");
        cluster.run(100, () -> good.keepOpen(1, Service.item(1)));

        assertThat(reader.taken).isNotEmpty();
        return cluster.count("sleeps");
    }

    @Test
    void aFarPutThatSleepsIsTriedAgainWhenAnotherTakesItsSeqAndAfterAFailover() {
        Lockstep cluster = new Lockstep(MATCHING, "ask=1 berth=0 truck=0 out=0");
        cluster.open("berth").putAll(Collections.nCopies(2, thing(1, "dry", 40)));
        Service trucks = cluster.open("truck");
        trucks.put(thing(2, "dry", 40));
        Service out = cluster.open("out");
        out.takeAll(2);
        Service first = cluster.open("ask", "asker");
        first.put(thing(0, "dry", 45));
        cluster.run(50);
        assertThat(cluster.count("sleeps")).isPositive();

        first.session.close();
        cluster.open("ask", "asker").put(thing(0, "dry", 40));
        cluster.run(50);
        assertThat(out.taken).hasSize(1);

        trucks.put(thing(3, "dry", 40));
        cluster.open("ask", "other").put(thing(0, "dry", 45));
        cluster.run(50);
        cluster.elect(1);
        cluster.open("ask", "other").put(thing(0, "dry", 40));
        cluster.run(1500);
        assertThat(out.taken).hasSize(2);
    }

    @Test
    void theOneBehindItIsTriedOnceItHasHadItsVerdict() {
        Lockstep cluster = new Lockstep(MATCHING, "ask=1 berth=0 truck=0 out=0");
        cluster.open("berth").put(thing(1, "dry", 40));
        cluster.open("truck").put(thing(2, "dry", 40));
        cluster.open("out").take();
        Service asker = cluster.open("ask");
        cluster.run(50);

        asker.session.put(1, thing(0, "dry", 45), 20 * Clock.MILLISECOND);
        asker.session.put(2, thing(0, "dry", 40), 40 * Clock.MILLISECOND);
        cluster.run(100);

        assertThat(asker.hears()).containsExactly("1 refused", "2 completed");
    }

    @Test
    void whyNamesEachPoolThatARequestLacksAndThePairsOnWhichTheTestFails() {
        Lockstep cluster = new Lockstep(BOOKING.formatted("sync"), "");
        cluster.open("berth").put(thing(1, "cold", 45));
        cluster.open("truck").put(Value.json("{\"id\":1,\"kind\":\"dry\"}"));
        cluster.open("out").take();
        Service ask = cluster.open("in");
        ask.put(thing(0, "dry", 40));

        assertThat(ask.hears()).isEmpty();
        assertThat(why(cluster, "in", End.Kind.PUT))
                .satisfiesExactlyInAnyOrder(
                        cause -> assertThat(cause)
                                .contains("pool berth->b fits a waiting request")
                                .doesNotContain("failed"),
                        cause -> assertThat(cause).contains("pool truck->t fits a waiting request", "failed", "size"));
    }

    @Test
    void aSearchThatOutlastsItsTurnIsNoReasonToLoseOrRefuseARequest() {
        Lockstep cluster =
                new Lockstep(POOL.formatted("a.id in [b.id]").replace("ask, got) {", "in, got) { lossy(in, ask)"), "");
        Service add = cluster.open("add");
        add.putAll(IntStream.range(0, 3000).mapToObj(id -> thing(id, "dry", 1)).toList());
        Service got = cluster.open("got");
        got.take();
        cluster.run(50);
        cluster.host(0).nanosPerReading = Clock.MILLISECOND;
        cluster.host(0).jobsHeld = true;
        Service ask = cluster.open("in");
        ask.poll(0, thing(2999, "dry", 1));
        cluster.run(5);
        ask.poll(0, thing(2999, "dry", 1));
        cluster.run(200);
        assertThat(cluster.count("searches_aside")).isPositive();
        add.put(thing(3000, "dry", 1));
        cluster.run(5);
        cluster.host(0).jobsHeld = false;
        cluster.run(200);

        assertThat(got.taken).containsExactly(thing(2999, "dry", 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(in, out) { bag<1000>(in, out) }",
                "(in, ask, out) { pool<\"value.id\", \"true\", 1000>(in, never, ask, out) }"
            })
    void theirItemsCountTowardsMaxBytes(String definition) {
        Lockstep cluster = Lockstep.of(Scenario.compile(definition), "", new Settings(0, 2000L));
        Service in = cluster.open("in");
        for (int id = 0; id < 500; id++) {
            in.put(thing(id, "dry", 1));
            cluster.run(1);
        }
        cluster.run(100);

        assertThat(in.completions()).isBetween(50, 200);
    }

    @Test
    void aBagThatHasUsedUpItsMemoryLeavesSomeToThePoolsForWhichItWaits() {
        Lockstep cluster = new Lockstep(BOOKING.formatted("bag<100000>"), "");
        cluster.host(0).engine.admin().limitMemory(4 << 20, 0);
        Service in = cluster.open("in");
        cluster.run(1000, () -> in.keepOpen(20, thing(0, "dry", 45)));
        assertThat(in.completions()).isBetween(1000, 10_000);

        Service berth = cluster.open("berth");
        for (int id = 0; id < 1000; id++) {
            berth.put(thing(id, "dry", 45));
            cluster.run(1);
        }
        cluster.run(10);

        assertThat(berth.completions()).isEqualTo(1000);
    }

    @Test
    void placementMayNotCutTheirRegions() {
        assertThatThrownBy(() -> new Lockstep(POOL.formatted("true"), "add=0 got=1"))
                .hasMessageContaining("may not cut a region of pool<");
        assertThatThrownBy(() -> new Lockstep("(in, x, y) { bag<9>(in, x) sync(x, y) }", "x=0 y=1"))
                .hasMessageContaining("may not cut a region that reads bag<9>");
        assertThat(new Lockstep("(in, out) { bag<9>(in, out) }", "in=0 out=1").shards())
                .hasSize(2);
    }

    @Test
    void aPoolMayNotAskItself() {
        assertThatThrownBy(() -> new Lockstep(
                        "(add, in) { sync(in, ask) pool<\"value\", \"true\", 9>(add, never, ask, ask) }", ""))
                .hasMessageContaining("cannot lead to its own ask");
    }

    @Test
    void whatAPoolGivesComesBackOnlyThroughABuffer() {
        String source = "(in, ask, out) { sync(in, add) sync(got, out) %s(got, add)"
                + " pool<\"value\", \"true\", 9>(add, never, ask, got) }";
        assertThatThrownBy(() -> new Lockstep(source.formatted("sync"), ""))
                .hasMessageContaining("cannot lead to its own add");

        Lockstep cluster = new Lockstep(source.formatted("fifo1"), "");
        Service reader = cluster.open("out");
        reader.takeAll(2);
        cluster.open("in").put(Service.item(7));
        cluster.open("ask").putAll(List.of(Service.item(1), Service.item(2)));
        cluster.run(50);

        assertThat(reader.taken).containsExactly(Service.item(7), Service.item(7));
    }

    @Test
    void orUnderANewId() {
        Lockstep cluster = new Lockstep(
                "(in, ask, out) { sync(in, add) sync(got, out) transformer<\"value + 1\">(got, add)"
                        + " pool<\"value\", \"true\", 9>(add, never, ask, got) }",
                "");
        Service reader = cluster.open("out");
        reader.takeAll(2);
        cluster.open("in").put(Service.item(7));
        cluster.open("ask").putAll(List.of(Service.item(1), Service.item(2)));
        cluster.run(50);

        assertThat(reader.taken).containsExactly(Service.item(7), Service.item(8));
    }

    @Test
    void promisesHoldUnderFaults() {
        Seeds seeds = Seeds.run(Simulation::runRacks, 1, 240);

        assertThat(seeds.failures()).isEmpty();
        assertThat(seeds.decided()).isGreaterThan(180);
        assertThat(seeds.totals())
                .extractingByKeys("sleeps", "searches_aside", "redeploy", "move", "restore")
                .doesNotContain(0L);
    }
}
