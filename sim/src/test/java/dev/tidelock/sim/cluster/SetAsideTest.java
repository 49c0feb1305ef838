package dev.tidelock.sim.cluster;

import static dev.tidelock.engine.FirstItem.State.ABSENT;
import static dev.tidelock.engine.FirstItem.State.NO_DEAD_LETTERS;
import static dev.tidelock.engine.FirstItem.State.SET_ASIDE;
import static dev.tidelock.model.Value.json;
import static dev.tidelock.sim.cluster.Booking.DIRECT;
import static dev.tidelock.sim.cluster.Booking.DOUBLED_TOTAL;
import static dev.tidelock.sim.cluster.Booking.binop;
import static dev.tidelock.sim.cluster.Booking.value;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator sets aside the items that block a buffer or a cell. */
class SetAsideTest {
    @ParameterizedTest
    @MethodSource("dev.tidelock.sim.cluster.BlameTest#pools")
    void whereverThePoolIsItsBadItemsCanBeSetAside(String pool, String placement) {
        Booking booking = new Booking("sync(request, a) " + pool + " " + binop("a + b"), placement);
        booking.free("'x'", "'y'", "'z'");
        for (int bad = 0; bad < 3; bad++) {
            clearBlockage(booking, "1");
        }
        booking.free("2");
        booking.request("1", 1);
        booking.cluster.run(200);
        assertThat(booking.deadLetters.taken).hasSize(3);
        assertThat(booking.booked.taken).containsExactly(json("3"));
        assertThat(booking.holders.blocked()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("dev.tidelock.sim.cluster.BlameTest#keyedPools")
    void aKeyedBufferThatIsFullOfBadItemsThenLetsGoodOnesIn(String pool) {
        Booking booking = new Booking(pool);
        booking.free("'x'", "2");
        clearBlockage(booking, "1");
        booking.request("1", 1);
        assertThat(booking.booked.taken).containsExactly(json("5"));
    }

    @ParameterizedTest
    @MethodSource("dev.tidelock.sim.cluster.BlameTest#pools")
    void aBlockageThatOnlyPutsHaveShownOutlastsFailovers(String pool, String placement) throws IOException {
        Booking booking = new Booking("sync(request, a) " + pool + " " + binop("a + b"), placement);
        booking.free("'x'");
        booking.request("1", 1);
        booking.cluster.run(100);
        for (int shard : List.copyOf(booking.cluster.shards())) {
            booking.cluster.restart(shard);
            booking.cluster.run(500);
            assertThat(booking.holders.blocked()).hasSize(1);
        }

        assertThat(booking.holders.setFirstAside(booking.holders.blocked().getFirst()))
                .isEqualTo(SET_ASIDE);
        booking.cluster.run(100);
        assertThat(booking.holders.blocked()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("holdersAndPlacements")
    void andAChangeThatKeepsItsExpression(String holder, String placement) {
        String body = "(free, request, booked) { sync(request, a) " + holder + " %s fifo<%d>(c, booked) }";
        Lockstep cluster = new Lockstep(body.formatted(binop("a + b"), 9), placement);
        cluster.open("free").put(value("'x'"));
        cluster.run(50);
        cluster.open("request").put(value("1"));
        cluster.run(50);
        for (int places : List.of(10, 11)) {
            cluster.change(body.formatted(binop("a + b"), places), placement).finish();
            cluster.run(100);
            assertThat(new Holders(cluster).blocked()).hasSize(1);
        }

        cluster.open("request", "suiting").put(value("'y'"));
        cluster.run(100);
        assertThat(new Holders(cluster).blocked()).isEmpty();
    }

    static Stream<Arguments> holdersAndPlacements() {
        return Stream.of("fifo<9>(free, b)", "bag<9>(free, b)", "delay<\"1ms\", 9>(free, b)", "variable(free, b)")
                .flatMap(holder -> Stream.of("", "request=0 a=0 c=0 booked=0 free=1 b=1")
                        .filter(placement -> placement.isEmpty() || !holder.startsWith("bag"))
                        .map(placement -> Arguments.of(holder, placement)));
    }

    @Test
    void aBadJobThenKeepsNoGoodOneFromWork() {
        Booking booking = new Booking("sync(request, a) jobs<\"\", \"1d\", 1, 9>(free, b, r, o, o) syncdrain(o, o) "
                + "filter<\"false\">(free, r) " + binop("a + b.job"));
        booking.free("'x'", "2");
        clearBlockage(booking, "1");
        booking.request("1", 1);
        assertThat(booking.booked.taken).containsExactly(json("3"));
    }

    @Test
    void itemsComeFromTheDiskToBeSetAside() {
        Booking booking = new Booking("sync(request, a) fifo<99>(free, b) " + binop("a + b.n"));
        String item = "{'n': %s, 'pad': '" + "x".repeat(600_000) + "'}";
        booking.free(Collections.nCopies(30, item.formatted("'x'")).toArray(String[]::new));
        booking.free(item.formatted("2"));
        booking.cluster.elect(0);
        for (int bad = 0; bad < 30; bad++) {
            assertThat(booking.holders.setFirstAside("free->b")).isEqualTo(SET_ASIDE);
        }
        assertThat(booking.holders.first("free->b").value()).isEqualTo(value(item.formatted("2")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a=1", "booked=1", "a=1 t=1 c=2 booked=2", "free=1 request=2"})
    void aTotalThatBeganWithABadItemStartsAgain(String placement) {
        Booking booking = new Booking(DOUBLED_TOTAL, placement);
        booking.free("'x'");
        booking.cluster.run(100);
        assertThat(booking.deadLetters.taken).isEmpty();
        assertThat(booking.holders.blocked()).hasSize(1);
        clearBlockage(booking, "1");
        booking.request("1", 1);
        booking.cluster.run(100);
        assertThat(booking.deadLetters.taken).containsExactly(value("'x'"));
        assertThat(booking.booked.taken).contains(json("2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"fifo<9>(free, b)", "variable(free, b)"})
    void aRepeatSparesAnEqualItemThatHasComeSince(String pool) throws IOException {
        Booking booking = new Booking("sync(request, a) " + pool + binop("a + b"));
        booking.free("'x'");
        booking.request("1", 1);
        String holder = booking.holders.blocked().getFirst();
        String id = booking.holders.first(holder).id();
        booking.cluster.restart(0);
        assertThat(booking.holders.setAside(holder, id)).isEqualTo(SET_ASIDE);

        booking.cluster.open("free", "another").put(value("'x'"));
        booking.cluster.run(10);
        assertThat(booking.holders.setAside(holder, id)).isEqualTo(ABSENT);
        booking.cluster.restart(0);
        assertThat(booking.holders.setAside(holder, id)).isEqualTo(ABSENT);
        assertThat(booking.holders.first(holder).value()).isEqualTo(value("'x'"));
    }

    @Test
    void anItemThatHasFlowedMeanwhileDoesNotCostTheNext() {
        Booking booking = new Booking(DIRECT + binop("a + b"));
        booking.free("1", "2");
        String id = booking.holders.first("free->b").id();
        booking.request("1", 1);
        assertThat(booking.holders.setAside("free->b", id)).isEqualTo(ABSENT);
        assertThat(booking.deadLetters.taken).isEmpty();
    }

    @Test
    void aStreamOfRefusalsAcrossACutDoesNotKeepTheOperatorOut() {
        Booking booking = new Booking(DIRECT + binop("a + b"), "request=0 a=0 c=0 booked=0 free=1 b=1");
        booking.free("'x'");
        booking.cluster.spread(10);
        String id = booking.holders.first("free->b").id();
        booking.cluster.run(100, () -> booking.requests.put(json("1")));
        List<FirstItem> answers = new ArrayList<>();
        booking.holders.order("free->b", id, answers::add);
        booking.cluster.run(100, () -> booking.requests.put(json("1")));
        assertThat(answers).extracting(FirstItem::state).containsExactly(SET_ASIDE);
    }

    @Test
    void aRegionWithoutExpressionsHasNoDeadLetters() {
        Booking booking = new Booking("fifo1(free, b) syncdrain(b, b) fifo1(free, x) syncdrain(x, y) "
                + "filter<\"value > 0\">(request, z) fifo1(z, y) sync(y, c)");
        booking.free("1");
        assertThat(booking.holders.setFirstAside("free->x")).isEqualTo(NO_DEAD_LETTERS);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 150));
    }

    /**
     * Two queues get numbers, texts that suit only each other, and records that suit nothing. The operator sets aside each text that is
     * reported, and repeats its order through failovers.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void onlyItemsThatSuitNothingGoUnaskedAndAllGoodOnesLeaveInOrder(long seed) {
        var random = new SplittableRandom(seed);
        List<String> queues =
                List.of("fifo<30>(%s, %s)", "delay<\"3ms\", 30>(%s, %s)", "fifo1(%s, %2$sm) fifo<29>(%2$sm, %2$s)");
        String placement = Stream.of("request", "free", "a", "b", "c", "booked")
                .filter(_ -> random.nextBoolean())
                .map(node -> node + "=" + random.nextInt(3))
                .collect(Collectors.joining(" "));
        var cluster = new Lockstep(
                "(free, request, booked) { %s %s %s sync(c, booked) }"
                        .formatted(
                                queues.get(random.nextInt(3)).formatted("request", "a"),
                                queues.get(random.nextInt(3)).formatted("free", "b"),
                                binop("[a.n, b.n, a.n + b.n]")),
                placement);
        List<Value> unsuited = new ArrayList<>();
        List<Value> hopeless = new ArrayList<>();
        int pairs = 8;
        for (String port : List.of("request", "free")) {
            Service writer = cluster.open(port);
            for (int good = 0; good < pairs; good++) {
                // Lists on one side and texts on the other, so that no two bad items suit each other.
                String n = port.equals("free") ? "'%d'" : "[%d]";
                while (random.nextInt(3) == 0) {
                    boolean suitsSome = random.nextBoolean();
                    int id = unsuited.size() + hopeless.size();
                    Value bad = value((suitsSome ? "{'n': " + n + "}" : "{'m': %d}").formatted(id));
                    (suitsSome ? unsuited : hopeless).add(bad);
                    writer.put(bad);
                }
                writer.put(value("{'n': " + good + "}"));
            }
        }
        cluster.run(2000);

        Holders holders = new Holders(cluster);
        List<Value> booked = new ArrayList<>();
        List<Value> ordered = new ArrayList<>();
        for (int look = 0; booked.size() < pairs; look++) {
            assertThat(look).as(placement).isLessThan(100);
            Service reader = cluster.open("booked", "reader" + look);
            for (int take = 0; take < pairs; take++) {
                reader.poll(100);
                cluster.run(reader.completions() < take ? 0 : 200);
            }
            cluster.run(200);
            booked.addAll(reader.taken);
            for (String holder : holders.blocked()) {
                FirstItem first = holders.first(holder);
                if (unsuited.contains(first.value())) {
                    ordered.add(first.value());
                    holders.order(holder, first.id(), _ -> {});
                    cluster.run(random.nextInt(4));
                    if (random.nextBoolean()) {
                        cluster.elect(holders.shardOf(holder));
                    }
                    holders.setAside(holder, first.id());
                    cluster.run(1000);
                }
            }
        }

        Service letters = cluster.open("dead-letter");
        letters.takeAll(60);
        cluster.run(500);
        assertThat(booked)
                .containsExactlyElementsOf(LongStream.range(0, pairs)
                        .mapToObj(n -> json("[%d,%d,%d]".formatted(n, n, 2 * n)))
                        .toList());
        assertThat(ordered).containsExactlyInAnyOrderElementsOf(unsuited);
        assertThat(letters.taken).containsExactlyInAnyOrderElementsOf(Iterables.concat(unsuited, hopeless));
        assertThat(holders.blocked()).isEmpty();
    }

    /** A put is refused, and the operator sets aside what that has met. */
    private static void clearBlockage(Booking booking, String put) {
        booking.request(put, 1);
        booking.cluster.run(100);
        assertThat(booking.holders.setFirstAside(booking.holders.blocked().getFirst()))
                .isEqualTo(SET_ASIDE);
    }
}
