package dev.tidelock.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JsonParsersTest {
    private final JsonParsers parsers = new JsonParsers(JsonParsers.MAX_DEPTH);

    /** A key that is still kept comes back as the same object. */
    @Test
    void keysAreForgottenAfterAFewMegabytes() throws IOException {
        String first = parse("key");
        assertThat(parse("key")).isSameAs(first);
        for (int i = 0; i < 100; i++) {
            assertThat(parse(i + "k".repeat(40_000))).startsWith(i + "k");
        }
        assertThat(parse("key")).isEqualTo(first).isNotSameAs(first);
    }

    private String parse(String key) throws IOException {
        try (JsonParser parser = parsers.of(ByteString.copyFromUtf8("{\"" + key + "\":1}"))) {
            parser.nextToken();
            return parser.nextFieldName();
        }
    }
}
