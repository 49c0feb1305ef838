package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Turn;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An engine tells its host which bytes of its frames a record repeats. */
class QuotesTest {
    private static final int BATCH = 150;
    private static final int TICKS = 30;

    private final Map<Long, ByteString> cargoes = new HashMap<>();
    private long itemBytes;
    private long carriedBytes;
    private long quotedBytes;

    @Test
    void aBroadcastsRecordsQuoteTheCargoThatEachReadersShardGot() {
        stream(
                new Lockstep("(in, near, b, c) { sync(in, near) sync(in, b) sync(in, c) }", "in=0 near=0 b=1 c=2"),
                "near",
                "b",
                "c");

        assertThat((double) quotedBytes).isBetween(0.8 * itemBytes, 1.0 * itemBytes);
        assertThat(carriedBytes).isGreaterThan(2 * quotedBytes);
    }

    @Test
    void itemsThatWereLoggedBeforeTheyWereSentAreNoCargo() {
        stream(
                new Lockstep(
                        "(in, near, b) { fifo<1000>(in, hub) sync(hub, near) sync(hub, b) }", "in=0 hub=0 near=0 b=1"),
                "near",
                "b");

        assertThat(carriedBytes).isZero();
    }

    private void stream(Lockstep cluster, String... ports) {
        cluster.host(0).onTurn = this::check;
        Service in = cluster.open("in");
        var readers = Stream.of(ports).map(cluster::open).toList();
        readers.forEach(reader -> reader.takeAll(BATCH * TICKS));
        cluster.run(20);
        for (int tick = 0; tick < TICKS; tick++) {
            in.putAll(IntStream.range(tick * BATCH, (tick + 1) * BATCH)
                    .mapToObj(this::item)
                    .toList());
            cluster.run(4);
            readers.forEach(reader -> reader.session.done(reader.completions()));
        }
        cluster.run(50);
        assertThat(readers).allMatch(reader -> reader.completions() == BATCH * TICKS);
    }

    /** Their lengths take one byte or two, and some are too small to be quoted. */
    private Value item(int number) {
        Value item =
                new Value(ByteString.copyFromUtf8("\"" + number + "x".repeat(number % 7 * 61) + "\""), number % 3 == 0);
        itemBytes += item.size();
        return item;
    }

    private void check(Turn turn) {
        for (Turn.Frame frame : turn.frames()) {
            for (Turn.Cargo cargo : frame.cargoes()) {
                ByteString bytes = frame.bytes().substring(cargo.offset(), cargo.offset() + cargo.length());
                assertThat(cargoes.computeIfAbsent(cargo.number(), _ -> bytes)).isEqualTo(bytes);
                carriedBytes += bytes.size();
            }
        }
        for (Turn.Quotes quotes : turn.quotes()) {
            ByteString cargo = cargoes.get(quotes.cargo());
            for (int quote = 0; cargo != null && quote < quotes.count(); quote++) {
                int length = quotes.length(quote);
                int inRecord = quotes.recordOffset(quote);
                int inCargo = quotes.cargoOffset(quote);
                assertThat(requireNonNull(turn.record()).substring(inRecord, inRecord + length))
                        .isEqualTo(cargo.substring(inCargo, inCargo + length));
                quotedBytes += length;
            }
        }
    }
}
