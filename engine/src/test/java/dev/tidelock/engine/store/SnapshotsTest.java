package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
    private static final int BUFFER = 3;
    private static final int REPEATS = 50;

    @ParameterizedTest
    @ValueSource(ints = {3, 1_200_000})
    void aValueThatTheFirstLayoutRepeatsIsOneObjectAndIsThenWrittenOnce(int size) throws IOException {
        ByteString.Output first = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(first);
        out.writeUInt32NoTag(Samples.SHARD);
        RecordWriter record = new RecordWriter();
        Store before = Samples.store(1);
        before.describe(record::write);
        for (int repeat = 0; repeat < REPEATS; repeat++) {
            record.write(new Effect.Append(BUFFER, Value.json("" + repeat)));
            record.write(new Effect.Append(BUFFER, noise(size)));
            out.writeBytesNoTag(record.finish());
        }
        out.writeBytesNoTag(ByteString.EMPTY);
        out.flush();

        ByteString.Output second = ByteString.newOutput();
        Store.readFrom(first.toByteString().newInput()).copy().writeTo(second);
        assertThat(second.size()).isLessThan(size + 10_000);

        Items items = items(Store.readFrom(second.toByteString().newInput()));
        long start = items(before).end();
        assertThat(items.end()).isEqualTo(start + 2 * REPEATS);
        assertThat(items.at(start + 1)).isEqualTo(noise(size));
        for (int repeat = 0; repeat < REPEATS; repeat++) {
            assertThat(items.at(start + 2L * repeat)).isEqualTo(Value.json("" + repeat));
            assertThat(items.at(start + 2L * repeat + 1)).isSameAs(items.at(start + 1));
        }
    }

    @Test
    void valuesAroundTheSizeOfAPieceAreReadWhole() {
        IntStream.of(0, (256 << 10) - 1, 256 << 10, 360 << 10, (360 << 10) + 1, 2 << 20)
                .forEach(size -> {
                    RecordWriter record = new RecordWriter();
                    record.write(new Effect.Append(BUFFER, noise(size)));
                    Value[] read = new Value[1];
                    RecordReader.read(record.finish(), effect -> read[0] = ((Effect.Append) effect).value());
                    assertThat(read[0]).isEqualTo(noise(size)).hasSameHashCodeAs(noise(size));
                });
    }

    private static Items items(Store store) {
        return store.part(2).ends().get(BUFFER).items();
    }

    private static Value noise(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return new Value(ByteString.copyFrom(bytes), true);
    }
}
