package dev.tidelock.engine.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import org.junit.jupiter.api.Test;

class WireTest {
    @Test
    void offersOfASharedValueShareItsBytesAtEveryHop() {
        Value sent = Value.json("[1, 2, 3]");
        sent.markShared();

        Value first = Wire.offeredValue(Wire.item(sent));
        Value second = Wire.offeredValue(Wire.item(sent));

        assertThat(first).isEqualTo(sent);
        assertThat(second.bytes()).isSameAs(first.bytes());
        assertThat(Wire.item(first).getShared()).isTrue();
    }
}
