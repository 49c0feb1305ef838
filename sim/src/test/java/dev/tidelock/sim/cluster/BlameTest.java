package dev.tidelock.sim.cluster;

import static dev.tidelock.model.Value.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Value;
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
    private static final String DIRECT = "sync(request, a) fifo<10>(free, b) ";
    private static final String QUEUED = "fifo<10>(request, a) fifo<10>(free, b) ";
    private static final String DOUBLED_TOTAL =
            "sync(request, a) sync(free, a) readwrite<\"a + b\">(t, a) transformer<\"value * 2\">(t, c)";

    /** Channels from a and b to c, with a good and a bad item for each. */
    record Join(String channels, String goodA, String badA, String goodB, String badB) {}

    private static String binop(String expression) {
        return "binop<\"" + expression + "\">(a, b, c)";
    }

    static Stream<Join> tellable() {
        return Stream.of(
                new Join(binop("{'ship': a.n, 'berth': b.n}"), "{'n': 1}", "{'m': 1}", "{'n': 2}", "{'m': 2}"),
                new Join(binop("a * b"), "2", "'2'", "3", "'3'"),
                new Join(binop("a < b"), "2", "null", "3", "[3]"),
                new Join(binop("a / b"), "0", "'x'", "3", "0"),
                new Join(binop("a && b"), "true", "1", "true", "2"),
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

    @Test
    void opaqueBytesAreAtFault() {
        Booking booking = new Booking(DIRECT + binop("[a, b]"));
        Value bytes = new Value(ByteString.copyFromUtf8("x"), true);
        booking.request("1", 1);

        booking.pool.put(bytes);
        booking.free("2");

        assertThat(booking.deadLetters.taken).containsExactly(bytes);
        assertThat(booking.booked.taken).containsExactly(json("[1,2]"));
    }

    @Test
    void anItemThatOnlyDoesNotSuitThePutsGoesAfterTenOfThem() {
        Booking booking = new Booking(DIRECT + binop("a + b"));
        booking.free("'1'", "2");

        booking.request("1", 10);
        assertThat(booking.deadLetters.taken).isEmpty();
        booking.request("1", 1);

        assertThat(booking.deadLetters.taken).containsExactly(value("'1'"));
        assertThat(booking.booked.taken).containsExactly(json("3"));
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

    @Test
    void putsThatSuitNoItemOfThePoolCostNone() {
        Booking booking = new Booking(DIRECT + binop("a.n + b.n"));
        booking.free("{'n': 1}", "{'n': 2}", "{'n': 3}");

        booking.request("{'n': '1'}", 50);
        booking.request("{'n': 10}", 3);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).containsExactly(json("11"), json("12"), json("13"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fifo<10>(free, b)",
                "fifo<2>(free, b)",
                "filter<\"value == 2\">(free, x) filter<\"value != 2\">(free, y) fifo<9>(x, b) fifo<9>(y, b)"
            })
    void butBadItemsNeverKeepAGoodOneOut(String pool) {
        Booking booking = new Booking("sync(request, a) " + pool + " " + binop("a + b"));
        booking.free("'1'", "'1'");
        booking.request("1", 5);

        booking.free("2");
        booking.request("1", 22);

        assertThat(booking.booked.taken).containsExactly(json("3"));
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

    @Test
    void aBadItemDoesNotKeepOutAWriterWhoWillNotWait() {
        Booking booking = new Booking("sync(request, a) fifo1(free, b) " + binop("a + b"));
        booking.free("'1'");
        booking.pool.poll(0, json("2"));

        booking.request("1", 12);

        assertThat(booking.deadLetters.taken).containsExactly(value("'1'"));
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

    @ParameterizedTest
    @MethodSource("pools")
    void andItsBadItemsKeepNoGoodOneOut(String pool, String placement) {
        Booking booking = new Booking("sync(request, a) " + pool + " " + binop("a + b"), placement);
        booking.free("'x'", "'y'", "'z'", "2");

        booking.request("1", 45);
        booking.cluster.run(200);

        assertThat(booking.deadLetters.taken).hasSize(3);
        assertThat(booking.booked.taken).containsExactly(json("3"));
    }

    @Test
    void itemsOnDiskAreTriedToo() {
        Booking booking = new Booking("sync(request, a) fifo<99>(free, b) " + binop("a + b.n"));
        String item = "{'n': %s, 'pad': '" + "x".repeat(600_000) + "'}";
        booking.free(Collections.nCopies(30, item.formatted("'x'")).toArray(String[]::new));
        booking.request("1", 15);
        assertThat(booking.deadLetters.taken).isEmpty();

        booking.free(item.formatted("2"));
        booking.request("1", 5);

        assertThat(booking.deadLetters.taken).hasSize(1);
    }

    @Test
    void aFullJoinIsNotBlockedByItsBadGroup() {
        Booking booking = new Booking("sync(request, a) sync(free, x[1]) sync(free, x[2]) "
                + "join<\"value\", \"1d\", 1>(x[1..2], b, late) syncdrain(late, late) " + binop("a + b.key"));
        booking.free("'x'", "2");

        booking.request("1", 12);

        assertThat(booking.booked.taken).containsExactly(json("3"));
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
    void aKeyedBufferThatIsFullOfBadItemsLetsGoodOnesIn(String pool) {
        Booking booking = new Booking(pool);
        booking.free("'x'", "2");

        booking.request("1", 14);

        assertThat(booking.booked.taken).containsExactly(json("5"));
    }

    @ParameterizedTest
    @MethodSource("keyedPools")
    void andOneThatIsFullOfGoodOnesKeepsThem(String pool) {
        Booking booking = new Booking(pool);
        booking.free("1", "2");

        booking.request("'x'", 40);

        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @Test
    void anotherTypeInAnotherFieldSaysNothingOfAResult() {
        Booking booking = new Booking(keyedPools().toList().getLast().replace("value.job + value.job", "1"));
        booking.free("{'ref': 1}", "{'ref': 'x'}");

        booking.request("'x'", 40);

        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @Test
    void theLongestKeyCanBeForecastAndRead() {
        Booking booking = new Booking("sync(request, a) sync(free, x[1]) sync(free, x[2]) "
                + "join<\"value\", \"1d\", 1>(x[1..2], b, late) syncdrain(late, late) "
                + binop("a + (b.key == b.items[0] ? 1 : 0)"));
        booking.free("1", "7".repeat(1000));

        booking.request("'1'", 40);
        booking.request("10", 2);

        assertThat(booking.booked.taken).containsExactly(json("11"), json("11"));
    }

    @Test
    void whatWaitsAtAllInputsOfAJoinIsTriedTogether() {
        Booking booking = new Booking(keyedPools().findFirst().orElseThrow());
        booking.free("0.5", "2");

        booking.request("1", 14);

        assertThat(booking.booked.taken).containsExactly(json("5"));
    }

    @Test
    void badPutsCostAFullJoinNothing() {
        Booking booking = new Booking("sync(request, a) sync(free, x[1]) sync(free, x[2]) "
                + "join<\"value\", \"1d\", 2>(x[1..2], b, late) syncdrain(late, late) "
                + binop("a + b.key + b.items[1]"));
        booking.free("1", "2", "3");

        booking.request("'1'", 40);
        booking.request("10", 3);

        assertThat(booking.booked.taken).containsExactly(json("12"), json("14"), json("16"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void aBadJobKeepsNoGoodOneFromWork(int places) {
        Booking booking = new Booking("sync(request, a) jobs<\"0\", \"1d\", 1, " + places
                + ">(free, b, r, o, o) syncdrain(o, o) " + "filter<\"false\">(free, r) " + binop("a + b.job"));
        booking.free("'x'", "2");

        booking.request("1", 12);

        assertThat(booking.deadLetters.taken).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"'', 0", "free=1, 0", "'', 2000", "'', 30000"})
    void aLongRunOfBadItemsGoesForAGoodOneInItsMiddle(String placement, int padding) {
        Booking booking = new Booking("sync(request, a) fifo<9999>(free, b) " + binop("a + b.n"), placement);
        for (int i = 0; i < 1500; i++) {
            booking.pool.put(
                    value("{'n': %s, 'pad': '%s'}".formatted(i / 100 == 7 ? i : "'" + i + "'", "x".repeat(padding))));
            booking.cluster.run(2);
        }

        booking.request("1", 80);

        assertThat(booking.deadLetters.taken).hasSizeGreaterThanOrEqualTo(padding == 0 ? 5 : 1);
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
        assertThat(booking.deadLetters.taken).containsExactly(value("{'plug': 8}"));
    }

    @Test
    void aQueuedItemThatSuitsNoneOfThePoolCostsItOneAtMost() {
        Booking booking = new Booking(QUEUED + binop("a + b"));
        booking.free("1", "2", "3", "4");

        booking.request("'1'", 1);

        assertThat(booking.deadLetters.taken).containsExactly(json("1"), value("'1'"));
    }

    @Test
    void theLastSuccessTellsWhichOfTwoThatDoNotSuitIsAtFault() {
        Booking booking = new Booking(DIRECT + binop("a + b"));
        booking.free("1", "2", "'3'", "4");

        booking.request("10", 1);
        booking.request("'10'", 50);
        booking.request("10", 2);

        assertThat(booking.deadLetters.taken).containsExactly(value("'3'"));
        assertThat(booking.booked.taken).containsExactly(json("11"), json("12"), json("14"));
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

        assertThat(booking.deadLetters.taken).containsExactly(json("1"));
    }

    @Test
    void aRunningTotalOutlivesAFailureThatReadsNothingElse() {
        Booking booking = new Booking(
                "sync(request, a) sync(free, a) readwrite<\"a + b\">(t, a) transformer<\"6 / value\">(t, c)");
        booking.free("0");

        booking.request("2", 1);

        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.booked.taken).contains(json("3"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=1", "booked=1", "a=1 t=1 c=2 booked=2", "free=1 request=2"})
    void aBadFirstItemIsNoTotal(String placement) {
        Booking booking = new Booking(DOUBLED_TOTAL, placement);
        booking.free("'x'");
        booking.cluster.run(100);

        booking.request("1", 1);
        booking.cluster.run(100);

        assertThat(booking.deadLetters.taken).containsExactly(value("'x'"));
        assertThat(booking.booked.taken).contains(json("2"));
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
    @CsvSource(
            delimiter = ';',
            value = {"a * b; null; 3", "b / a; 0; 3", "[a[0] + b[0]]; []; [3]"})
    void norDoesItCostTheItemsThatAreAddedToIt(String sum, String bad, String good) {
        Booking booking = new Booking("fifo1(request, a) sync(free, a) readwrite<\"" + sum + "\">(c, a)");
        booking.free(bad);

        booking.request(good, 2);

        assertThat(booking.deadLetters.taken).containsExactly(json(bad));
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

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            value.x; {}
            value.x; 1
            value.x; null
            value[0]; 1
            value.map(x, x); 1
            value.slice(0, 2); 'a'
            value ? 1 : 2; 'a'
            value && true; 'a'
            value > 1; 'a'
            math.sqrt(value); 'a'
            size(value); 1
            value['x']; {}
            {2: 20, 3: 30}[value]; 'x'
            value.?n.orValue(0) * 2; {'n':'x'}
            value.map(box, {'short': 1}[box.size]); [{}]
            value.filter(box, box.id > 0).map(box, box.size); [{'id':1}]
            {'n': value.x}">(t, row) transformer<"value.n * 2">(row, c) filter<"false; {'x':'a'}
            """)
    void aFirstItemOfTheWrongShapeGoes(String reader, String first) {
        Booking booking = new Booking(DOUBLED_TOTAL.replace("value * 2", reader));

        booking.free(first);
        booking.cluster.run(100);

        assertThat(booking.deadLetters.taken).as(reader).containsExactly(value(first));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onceAnItemIsAddedTheTotalStays(int puts) {
        var cluster = new Lockstep("(free, request, c) { " + DOUBLED_TOTAL + " }", "c=1");
        Service writer = cluster.open("free");
        Service deadLetters = cluster.open("dead-letter");
        Collections.nCopies(puts, json("0.5")).forEach(writer::put);
        cluster.run(100);

        cluster.open("c").take();
        deadLetters.take();
        cluster.run(100);

        assertThat(deadLetters.taken).hasSize(puts == 1 ? 1 : 0);
    }

    private static Value value(String text) {
        return json(text.replace('\'', '"'));
    }

    private static final class Booking {
        final Lockstep cluster;
        final Service pool;
        final Service requests;
        final Service booked;
        final Service deadLetters;

        Booking(String channels) {
            this(channels, "");
        }

        Booking(String channels, String placement) {
            cluster = new Lockstep("(free, request, booked) { " + channels + " sync(c, booked) }", placement);
            pool = cluster.open("free");
            requests = cluster.open("request");
            booked = cluster.open("booked");
            deadLetters = cluster.open("dead-letter");
            for (int i = 0; i < 5; i++) {
                booked.take();
                deadLetters.take();
            }
        }

        void free(String... items) {
            for (String item : items) {
                pool.put(value(item));
                cluster.run(10);
            }
        }

        void request(String item, int times) {
            for (int i = 0; i < times; i++) {
                requests.put(value(item));
                cluster.run(10);
            }
        }
    }
}
