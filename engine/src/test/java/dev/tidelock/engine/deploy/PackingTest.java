package dev.tidelock.engine.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackingTest {
    private static final int VALUES = 40;
    private static final int VALUE_BYTES = 20_000;
    private static final int PIECE_BYTES = 50_000;

    private final Random random = new Random(1);

    @Test
    void aValueIsSentOnceThoughEachBufferHasADifferentSelection() {
        long bytes =
                ship(values -> values.stream().filter(_ -> random.nextBoolean()).toList());

        assertThat(bytes).isLessThan((VALUES + 1L) * VALUE_BYTES);
    }

    @Test
    void buffersThatDisagreeOnTheOrderKeepTheirOwn() {
        long bytes = ship(values -> {
            List<Value> shuffled = new ArrayList<>(values);
            shuffled.addAll(values.subList(0, 3));
            Collections.shuffle(shuffled, random);
            return shuffled;
        });

        assertThat(bytes).isGreaterThan((long) VALUES * VALUE_BYTES);
    }

    @Test
    void noPieceLeavesAQueueEmpty() {
        List<Effect> queue = List.of(new Effect.OpenQueue(0, 0, "ann"), new Effect.Enqueue(0, 0, 0, Value.NULL));
        List<Effect> first = new ArrayList<>();

        RecordReader.read(new Packing(List.of(queue)).next(1), first::add);

        assertThat(first).isEqualTo(queue);
    }

    /** Checks the pieces' sizes and what 50 buffers get from them, and returns their sum. */
    private static long ship(UnaryOperator<List<Value>> selection) {
        List<Value> values = IntStream.range(0, VALUES)
                .mapToObj(number -> Value.json("\"" + number + "x".repeat(VALUE_BYTES) + "\""))
                .toList();
        values.forEach(Value::markShared);
        List<Iterable<Effect>> runs = new ArrayList<>();
        List<List<Effect>> arrived = new ArrayList<>();
        IntStream.range(0, 50).forEach(end -> {
            runs.add(selection.apply(values).stream()
                    .<Effect>map(value -> new Effect.Append(end, value))
                    .toList());
            arrived.add(new ArrayList<>());
        });
        long bytes = 0;
        for (Packing shipment = new Packing(runs); shipment.hasMore(); ) {
            ByteString piece = shipment.next(PIECE_BYTES);
            assertThat(piece.size()).isLessThan(PIECE_BYTES + 2 * VALUE_BYTES);
            RecordReader.read(
                    piece, effect -> arrived.get(((Effect.Append) effect).end()).add(effect));
            bytes += piece.size();
        }
        assertThat(arrived).isEqualTo(runs);
        return bytes;
    }
}
