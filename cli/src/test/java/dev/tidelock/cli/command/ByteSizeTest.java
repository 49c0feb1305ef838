package dev.tidelock.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ByteSizeTest {
    @ParameterizedTest
    @CsvSource({"7, 7", "7B, 7", "2kB, 2000", "500MB, 500000000", "64Mi, 67108864", "1.5GiB, 1610612736"})
    void decimalAndBinaryUnitsDiffer(String text, long bytes) {
        assertThat(new ByteSize().convert(text)).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "GiB", "5iB", "1e9", "9000PiB"})
    void anythingElseIsRefused(String text) {
        assertThatThrownBy(() -> new ByteSize().convert(text)).hasMessageContaining("such as 500MB");
    }
}
