package dev.tidelock.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class AdminJsonTest {
    @Test
    void shortStringsWeighWhatTheirObjectsTakeEvenIfTheTextBreaksOff() {
        var json = ByteString.copyFromUtf8("{\"connector\": {\"nodes\": [" + "\"a\",".repeat(10_000));
        assertThat(AdminJson.heapBytes(json)).isBetween(10_000 * 88L, 10_000 * 120L);
    }
}
