package dev.tidelock.sim.cluster;

import static dev.tidelock.model.Value.json;
import static dev.tidelock.sim.cluster.Booking.DIRECT;
import static dev.tidelock.sim.cluster.Booking.DOUBLED_TOTAL;
import static dev.tidelock.sim.cluster.Booking.QUEUED;
import static dev.tidelock.sim.cluster.Booking.binop;
import static dev.tidelock.sim.cluster.Booking.value;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which item is blamed when an expression that reads a request's and a pool's fails. */
class BlameTest {
    /** Channels from a and b to c, with a good and a bad item for each. */
    record Join(String channels, String goodA, String badA, String goodB, String badB) {}

    static Stream<Join> tellable() {
        return Stream.of(
                new Join(binop("{'ship': a.n, 'berth': b.n}"), "{'n': 1}", "{'m': 1}", "{'n': 2}", "{'m': 2}"),
                new Join(binop("a * b"), "2", "'2'", "3", "'3'"),
                new Join(binop("a < b"), "2", "null", "3", "[3]"),
                new Join(binop("a / b"), "0", "'x'", "3", "0"),
                new Join(binop("b[a]"), "0", "'x'", "[1]", "7"),
                new Join(binop("a.matches(b)"), "'x'", "1", "'x'", "'('"),
                new Join(binop("a.big ? b.n : b.never"), "{'big': true}", "{'big': 1}", "{'n': 2}", "{}"),
                new Join(binop("b.map(b, b.n * a.n)"), "{'n': 1}", "{}", "[{'n': 2}]", "[{'n': 2}, {}]"),
                new Join(
                        "binop<\"{'ship': a, 'berth': b}\">(a, b, pair) filter<\"value.ship.n < value.berth.n\">(pair, c)",
                        "{'n': 1}",
                        "{}",
                        "{'n': 2}",
                        "{'n': null}"),
                new Join(
                        "binop<\"[a, b]\">(a, b, pair) expect<\"value[0].n > 0 && value[1].n > 0\">(pair, c)",
                        "{'n': 1}",
                        "{'n': 0}",
                        "{'n': 2}",
                        "{'n': -2}"),
                new Join(
                        "binop<\"[a, b]\">(a, b, pair) transformer<\"value[0].n + value[1].n\">(pair, c)",
                        "{'n': 1}",
                        "{}",
                        "{'n': 2}",
                        "{'m': 2}"));
    }

    @ParameterizedTest
    @MethodSource("tellable")
    void badPutsLeaveThePoolAlone(Join join) {
        Booking booking = new Booking(DIRECT + join.channels());
        booking.free(join.goodB(), join.goodB());

        booking.request(join.badA(), 10);
        booking.request(join.goodA(), 2);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).hasSize(2);
    }

    @ParameterizedTest
    @MethodSource("tellable")
    void aBadItemInThePoolCostsNoPut(Join join) {
        Booking booking = new Booking(DIRECT + join.channels());
        booking.request(join.goodA(), 1);

        booking.free(join.badB(), join.goodB());

        assertThat(booking.deadLetters.taken).containsExactly(value(join.badB()));
        assertThat(booking.booked.taken).hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("tellable")
    void ofTwoBufferedItemsTheBadOneGoesThoughItIsYounger(Join join) {
        Booking booking = new Booking(QUEUED + join.channels());
        booking.request(join.goodA(), 1);

        booking.free(join.badB(), join.goodB());

        assertThat(booking.deadLetters.taken).containsExactly(value(join.badB()));
        assertThat(booking.booked.taken).hasSize(1);
    }

    @Test
    void anyNumberOfPutsThatLackAFieldCostNoItem() {
        Booking booking = new Booking(DIRECT + binop("a.n + b"));
        booking.free("1");

        booking.request("{}", 50);

        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "filter<\"value > 0\">(s, c)",
                "transformer<\"[value]\">(s, t) transformer<\"value[0] * 1\">(t, c)"
            })
    void aLaterExpressionShowsThatBadPutsAndABadItemWouldNotDoEither(String later) {
        Booking booking = new Booking(DIRECT + "binop<\"a + b\">(a, b, s) " + later);
        booking.free("1", "'x'");

        booking.request("'1'", 20);
        booking.request("10", 1);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).containsExactly(json("11"));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "5, 5", "10, 1", "1000, 300"})
    void norIfThePoolIsFullOrHasOneItemOrVeryMany(int places, int items) {
        Booking booking = new Booking("sync(request, a) fifo<" + places + ">(free, b) " + binop("a + b"));
        booking.free(Collections.nCopies(items, "1").toArray(String[]::new));

        booking.request("'1'", 50);
        booking.request("10", 1);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).containsExactly(json("11"));
    }

    /** Ways from free to b, each uncut and under four cuts. */
    static Stream<Arguments> pools() {
        return Stream.of(
                        "fifo1(free, b)",
                        "fifo<2>(free, b)",
                        "fifo<9>(free, b)",
                        "fifo1(free, x) fifo1(x, b)",
                        "syncfifo1(free, b)",
                        "fifo<2>(free, x) transformer<\"[value, 0][0]\">(x, b)",
                        "transformer<\"[value]\">(free, x) fifo1(x, y) transformer<\"value[0]\">(y, b)",
                        "filter<\"value == 2\">(free, x) filter<\"value != 2\">(free, y) fifo<9>(x, b) fifo<9>(y, b)",
                        "delay<\"5ms\", 2>(free, b)")
                .flatMap(pool -> Stream.of("", "free=1", "request=1", "free=2 b=1", "free=1 b=1")
                        .map(placement -> Arguments.of(pool, placement)));
    }

    @ParameterizedTest
    @MethodSource("pools")
    void whereverThePoolIsBadPutsCostItNothing(String pool, String placement) {
        Booking booking = new Booking("sync(request, a) " + pool + " " + binop("a + b"), placement);
        booking.free("1", "2", "3");

        booking.request("'1'", 40);
        booking.request("10", 3);
        booking.cluster.run(200);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).containsExactly(json("11"), json("12"), json("13"));
    }

    /** Each has one place, and adds a put to twice the item. */
    static Stream<String> keyedPools() {
        return Stream.of(
                        "sync(free, x[1]) sync(free, x[2]) join<\"0\", \"1d\", 1>(x[1..2], b, o) "
                                + binop("a + b.items[0] + b.items[1]"),
                        "jobs<\"\", \"1d\", 1, 1>(free, w, r, b, o) transformer<\"{'ticket': value.ticket, 'value': value.job + value.job}\">(w, r) "
                                + binop("a + b.value"))
                .map(pool -> "sync(request, a) syncdrain(o, o) " + pool);
    }

    @ParameterizedTest
    @MethodSource("keyedPools")
    void andOneThatIsFullOfGoodOnesKeepsThem(String pool) {
        Booking booking = new Booking(pool);
        booking.free("1", "2");

        booking.request("'x'", 40);

        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'n': null}"})
    void aKeyBlamesTheItemThatItReads(String bad) {
        Booking booking = new Booking(DIRECT + "binop<\"[a, b]\">(a, b, x[1]) sync(x[1], x[2]) "
                + "join<\"value[1].n\", \"1d\", 9>(x[1..2], c, late) syncdrain(late, late)");
        booking.request("1", 1);

        booking.free(bad, "{'n': 2}");

        assertThat(booking.deadLetters.taken).containsExactly(value(bad));
        assertThat(booking.booked.taken).hasSize(1);
    }

    @Test
    void aResultBlamesTheItemThatBroughtItsBadTicket() {
        Booking booking =
                new Booking(DIRECT + "binop<\"{'ticket': b, 'value': a}\">(a, b, r) filter<\"false\">(free, i) "
                        + "jobs<\"\", \"1d\", 1, 9>(i, c, r, c, c)");
        booking.request("1", 1);

        booking.free("'no ticket'");

        assertThat(booking.deadLetters.taken).containsExactly(value("'no ticket'"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "high=1", "low=1", "b=1", "high=1 low=2"})
    void aStepThatAPriorityForbidsCondemnsNothing(String placement) {
        Booking booking = new Booking(
                "filter<\"value\">(request, h) filter<\"!value\">(request, l) fifo1(h, high) fifo1(l, low) "
                        + "prioritymerger(high, low, a) fifo1(free, b) " + binop("a ? b.plug : b.yard"),
                placement);
        booking.request("false", 1);
        booking.request("true", 1);
        booking.cluster.run(100);

        booking.free("{'plug': 7}");
        booking.cluster.run(100);
        assertThat(booking.booked.taken).containsExactly(json("7"));

        booking.free("{'plug': 8}");
        booking.cluster.run(100);
        assertThat(booking.holders.blocked()).contains("free->b");
    }

    /** Each pool's item fails beside that request, and would do for another. */
    static Stream<Arguments> untellable() {
        return Stream.of(
                Arguments.of(binop("a + b"), "'1'", "1", "2"),
                Arguments.of(binop("a && b"), "true", "2", "false"),
                Arguments.of(binop("a ? b.plug : b.yard"), "false", "{'plug': 7}", "true"),
                Arguments.of(binop("a.map(x, x + b.n)"), "[1]", "{}", "[]"),
                Arguments.of(binop("a.substring(b)"), "'x'", "5", "'long text'"),
                Arguments.of(binop("b.?n.optMap(n, n + a).orValue(0)"), "'x'", "{'n': 1}", "2"),
                Arguments.of(binop("a.?n.orValue(b.n)"), "{}", "{}", "{'n': 1}"),
                Arguments.of(
                        "binop<\"[a, b]\">(a, b, p) filter<\"value[0]\">(p, x) transformer<\"value[1].plug\">(x, c) "
                                + "filter<\"!value[0]\">(p, y) transformer<\"value[1].yard\">(y, c)",
                        "false",
                        "{'plug': 7}",
                        "true"));
    }

    @ParameterizedTest
    @MethodSource("untellable")
    void anItemStaysIfAnotherPutWouldSuitIt(String channels, String unsuited, String item, String suited) {
        Booking booking = new Booking(DIRECT + channels);
        booking.free(item, unsuited);
        booking.request(unsuited, 30);
        assertThat(booking.requests.lastRefusal).contains("failed", "free->b");
        assertThat(booking.holders.blocked()).containsExactly("free->b");
        booking.request(suited, 1);
        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).hasSize(1);
        assertThat(booking.holders.blocked()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("untellable")
    void andWithoutAPutBothWait(String channels, String unsuited, String item, String suited) {
        Booking booking = new Booking(QUEUED + channels);
        booking.free(item);
        booking.request(unsuited, 1);
        booking.request(suited, 1);
        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.holders.blocked()).containsExactlyInAnyOrder("request->a", "free->b");
        booking.holders.setFirstAside("request->a");
        assertThat(booking.deadLetters.taken).containsExactly(value(unsuited));
        assertThat(booking.booked.taken).hasSize(1);
        assertThat(booking.holders.blocked()).isEmpty();
    }

    @Test
    void aGuardMayReadAnInputThatFlowsAfterTheOutput() {
        var cluster = new Lockstep("""
                (in, out) { fifo1(in, a) loop(a, back, x) transformer<"value.n">(x, back) sync(x, out) }
                loop(a?, b?, c!) { #RBA {a, b, c} b != 0, c = a }""", "");
        cluster.open("in").put(json("1"));
        cluster.open("out").take();
        cluster.run(10);
        assertThat(new Holders(cluster).blocked()).containsExactly("in->a");
    }

    @Test
    void aPutThatIsAtFaultByItselfBlocksNothing() {
        Booking booking = new Booking(DIRECT + binop("a.n + b"));
        booking.free("1");
        booking.request("{}", 1);
        assertThat(booking.requests.lastRefusal).contains("failed").doesNotContain("free->b");
        assertThat(booking.holders.blocked()).isEmpty();
    }

    @Test
    void aTableIsBlockedOnlyUntilAPutSuitsIt() {
        Booking booking = new Booking("sync(request, a) variable(free, b) " + binop("b[a]"));
        booking.free("{'x': 1}");
        booking.request("'y'", 1);
        assertThat(booking.holders.blocked()).hasSize(1);
        booking.request("'x'", 1);
        assertThat(booking.holders.blocked()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "m=1", "b=1", "m=1 a=2 booked=3"})
    void aLossyLosesNothingToAFailure(String placement) {
        Booking booking = new Booking("fifo<9>(request, m) lossy(m, a) fifo1(free, b) " + binop("a + b"), placement);
        booking.cluster.run(100);
        booking.free("'x'");
        booking.cluster.run(100);
        booking.request("1", 3);
        booking.cluster.run(100);
        assertThat(booking.holders.first("request->m").value()).isEqualTo(json("1"));
        assertThat(booking.holders.blocked()).containsExactlyInAnyOrder("request->m", "free->b");
    }

    @Test
    void aHighInputThatIsBlockedLetsTheLowOneFlow() {
        Booking booking = new Booking("fifo1(free, a) transformer<\"string(value)\">(free, t) fifo1(t, b) "
                + "binop<\"a + b\">(a, b, high) prioritymerger(high, request, c)");
        booking.free("1");
        booking.request("2", 1);
        assertThat(booking.booked.taken).containsExactly(json("2"));
        assertThat(booking.holders.blocked()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "request=1", "x=1 c=2"})
    void expectRefusesAPutWithItsTestAndPassesOthersUnchanged(String placement) {
        Booking booking = new Booking(
                "syncdrain(free, free) expect<\"value.n > 0 // positive\">(request, x) fifo1(x, c)", placement);
        booking.cluster.run(100);
        booking.request("{'n': 0}", 1);
        booking.cluster.run(50);
        assertThat(booking.requests.lastRefusal).isEqualTo("the item fails the test `value.n > 0 // positive`");
        booking.request("{}", 1);
        booking.cluster.run(50);
        assertThat(booking.requests.lastRefusal).startsWith("the expression `value.n > 0 // positive` failed");
        booking.request("{ 'n':  1.50 }", 1);
        booking.cluster.run(50);
        assertThat(booking.booked.taken).containsExactly(value("{ 'n':  1.50 }"));
    }

    @Test
    void aBadVariableCondemnsNoneOfTheItemsThatMeetIt() {
        Booking booking = new Booking("fifo<10>(request, a) variable(free, b) " + binop("a * b.rate"));
        booking.request("2", 3);

        booking.free("{'rat': 5}", "{'rate': 5}");

        assertThat(booking.deadLetters.taken).containsExactly(value("{'rat': 5}"));
        assertThat(booking.booked.taken).hasSize(3);
    }

    @Test
    void aTableStaysWhateverKeysAreSoughtInIt() {
        Booking booking = new Booking("sync(request, a) variable(free, b) " + binop("b[a]"));
        booking.free("{'x': 1, 'y': 2}");
        booking.request("'x'", 1);
        booking.free("{'z': 3}");

        booking.request("'y'", 50);
        booking.free("{}");
        booking.request("'y'", 1);

        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @Test
    void aRunningTotalIsNotBlamed() {
        Booking booking = new Booking("fifo1(request, a) sync(free, a) readwrite<\"b / a\">(c, a)");
        booking.free("1", "0");

        booking.request("1", 1);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.holders.blocked()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            int(value); '-'; [1]
            int(value); '-'; 1
            6 / int(value); 0; '3'
            """)
    void aFirstItemOutlastsBadPuts(String reader, String first, String bad) {
        Booking booking = new Booking(DOUBLED_TOTAL.replace("value * 2", reader));
        booking.free(first);

        booking.request(bad, 20);

        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            value.slice(0, 2); [1]; [2]; [1,2]
            value.substring(0, 2); 'a'; 'b'; 'ab'
            100.0 / (value - 1.0); 1.0; 2.0; 50.0
            math.sqrt(value); -1; 5; 2.0
            int(value); '-'; '1'; -1
            {2: 20, 3: 30}[value]; 1; 2; 30
            {3: {'n': 30}}[?value].orValue({}).n; 1; 2; 30
            {1: null, 3: 'trio'}[value] + '!'; 1; 2; 'trio!'
            {1: 'one', 3: 30}[value] + value; 1; 2; 33
            (value > 2 ? {'n': 3} : {}).n; 1; 2; 3
            value.map(x, size(value) > 1 ? {'n': x} : {}).map(x, x.n); [1]; [2]; [1,2]
            {1: {}, 3: {'n': 30}}[value]">(t, row) transformer<"value.n">(row, c) filter<"false; 1; 2; 30
            """)
    void aFirstItemStaysIfTheNextMayMendIt(String reader, String first, String second, String result) {
        Booking booking = new Booking(DOUBLED_TOTAL.replace("value * 2", reader));
        booking.free(first);

        booking.request(second, 1);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).contains(value(result));
    }
}
