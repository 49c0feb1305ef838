package dev.tidelock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Relays and earlier releases use the generated code, so the two must agree. */
class CargoTest {
    private final List<Value> items = List.of(
            Value.NULL,
            new Value(ByteString.EMPTY, true),
            new Value(ByteString.EMPTY, false),
            Value.json('"' + "é".repeat(200) + '"'),
            Value.copyOf(ByteString.copyFrom(new byte[300_000]), true));

    @Test
    void theGeneratedCodeReadsWhatItWrites() {
        Messages.Cargo read = Links.parse(Messages.Cargo.parser(), Cargo.encode(items));

        assertThat(read.getItemsList().stream().map(Wire::value)).containsExactlyElementsOf(items);
    }

    @Test
    void itReadsWhatTheGeneratedCodeWrites() {
        Messages.Cargo.Builder written = Messages.Cargo.newBuilder();
        items.forEach(item -> written.addItems(Wire.item(item)));

        assertThat(Cargo.decode(written.build().toByteString())).isEqualTo(items);
    }
}
