package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Value;
import org.junit.jupiter.api.Test;

class WeightTest {
    private static final int BYTES = 100_000;

    @Test
    void anItemCountsOnceThoughItsBufferHasTwoEndsAndSoDoesASavedPut() {
        Store store = Samples.store(Format.VERSION);
        long before = Weight.of(store);

        store.apply(new Effect.Select(2));
        store.apply(new Effect.Append(2, value()));
        assertThat(Weight.of(store) - before).isBetween((long) BYTES, BYTES + 1000L);

        store.apply(new Effect.Await(0, 0, 100, 100, new Effect.Terms(1000, 100, value())));
        assertThat(Weight.of(store) - before).isBetween(2L * BYTES - 1000, 2L * BYTES + 1000);
    }

    private static Value value() {
        return new Value(ByteString.copyFrom(new byte[BYTES]), true);
    }
}
