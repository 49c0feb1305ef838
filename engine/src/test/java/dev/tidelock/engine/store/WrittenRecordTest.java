package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WrittenRecordTest {
    private final RecordWriter writer = new RecordWriter();

    @Test
    void itsBytesHaveItsEffectsWhateverTheSizesOfTheValues() {
        for (int largest : new int[] {300_000, 0, 63, 64, 5000}) {
            List<Effect> effects = IntStream.rangeClosed(0, 40)
                    .<Effect>mapToObj(end -> new Effect.Append(end, text(end, end % 2 == 0 ? largest : end)))
                    .toList();
            WrittenRecord record = write(effects);
            List<Effect> read = new ArrayList<>();

            RecordReader.read(record.bytes(), read::add);

            assertThat(read).isEqualTo(effects);
            assertThat(ByteString.copyFrom(record.behind((byte) 7)))
                    .isEqualTo(ByteString.copyFrom(new byte[] {7}).concat(record.bytes()));
        }
    }

    @Test
    void aReplayCopiesNoBytesAndSharesObjectsOnlyWithinOneRecord() {
        Value value = text(0, 100);
        List<Value> first = replay(new Effect.Append(0, value), new Effect.Append(1, value));
        List<Value> second = replay(new Effect.Append(2, value));

        assertThat(first.getFirst()).isSameAs(first.getLast()).isNotSameAs(second.getFirst());
        assertThat(first.getFirst().isShared()).isTrue();
        assertThat(first.getFirst().bytes()).isSameAs(value.bytes());
        assertThat(second.getFirst().bytes()).isSameAs(value.bytes());
    }

    private List<Value> replay(Effect... effects) {
        List<Value> values = new ArrayList<>();
        write(List.of(effects)).replay(effect -> values.add(((Effect.Append) effect).value()));
        return values;
    }

    private WrittenRecord write(List<Effect> effects) {
        effects.forEach(writer::write);
        return new WrittenRecord(writer, effects);
    }

    private static Value text(int digit, int length) {
        return new Value(ByteString.copyFromUtf8(Integer.toString(digit % 10).repeat(length)), true);
    }
}
