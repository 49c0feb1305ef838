package dev.tidelock.automaton.cel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeysTest {
    @ParameterizedTest
    @ValueSource(strings = {"9007199254740993", "9007199254740993.0", "9.007199254740993e15"})
    void aLargeIdHasOneKeyHoweverItIsWritten(String id) {
        assertThat(new Keys("value[0]").of(Value.json("[" + id + ",9007199254740992]")))
                .isEqualTo("9007199254740993");
        assertThat(Keys.named(id)).isEqualTo("9007199254740993");
    }
}
