package dev.tidelock.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.tidelock.keys.JsonScanner;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JsonScannerTest {
    private static final List<String> PLAIN = List.of(
            "{\"id\":\"0123456789abcdefghij\",\"a\":14,\"pad\":\"<=>?@ABCDEFGHIJKLMNOP[]^_`{|\"}",
            " {\n\"a\" : [1, -0.5e+3, true, false, null, {\"a\": {}}],\t\"b\":[] }\r",
            "{\"a\":1,\"é\":\"naïve 😀 \\\" \\\\ \\u00e9\\n and more\",\"a\":\"last\",\"ab\":0}",
            "[[], {}, \"\", 0, 10E2]",
            "\"\\ud800\"",
            "-12.5");
    private static final byte[] SIGNS = "\"\\{}[],: \n\u0000\u001f\u007f-+.eEu019atfné😀".getBytes(UTF_8);
    private static final byte[] NAME = {'a'};

    private final JsonParsers parsers = new JsonParsers(JsonParsers.MAX_DEPTH);
    private final ObjectMapper trees = new ObjectMapper();

    @Test
    void acceptsEverydayJson() {
        assertThat(PLAIN).allMatch(text -> JsonScanner.isPlain(text.getBytes(UTF_8)));
        assertThat(PLAIN.subList(0, 3)).allMatch(text -> JsonScanner.findField(text.getBytes(UTF_8), NAME) > 0);
    }

    @Test
    void leavesLimitsAndEscapedNamesToTheParser() {
        assertThat(List.of(
                        "[".repeat(100_000) + "]".repeat(100_000),
                        "1".repeat(1001),
                        "{\"" + "n".repeat(50_001) + "\":1}",
                        "{\"\\u0061\":1}"))
                .noneMatch(text -> JsonScanner.isPlain(text.getBytes(UTF_8)));
        assertThat(JsonScanner.findField("{\"a\":1,\"\\u0061\":2}".getBytes(UTF_8), NAME))
                .isEqualTo(JsonScanner.NOT_PLAIN);
    }

    @Test
    void agreesWithTheParserOnDamagedTexts() throws IOException {
        var random = new SplittableRandom(1);
        int plain = 0;
        for (int trial = 0; trial < 200_000; trial++) {
            ByteString text = ByteString.copyFromUtf8(PLAIN.get(random.nextInt(PLAIN.size())));
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                text = edit(text, random);
            }
            if (JsonScanner.isPlain(text.toByteArray())) {
                plain++;
                requireSameReading(text);
            }
        }
        assertThat(plain).isBetween(20_000, 100_000);
    }

    private static ByteString edit(ByteString text, SplittableRandom random) {
        int at = random.nextInt(text.size());
        byte[] added = {random.nextInt(4) == 0 ? (byte) random.nextInt() : SIGNS[random.nextInt(SIGNS.length)]};
        return text.substring(0, at)
                .concat(ByteString.copyFrom(added, 0, random.nextInt(2)))
                .concat(text.substring(at + random.nextInt(2)));
    }

    private void requireSameReading(ByteString text) throws IOException {
        byte[] bytes = text.toByteArray();
        try (JsonParser parser = parsers.of(bytes)) {
            boolean oneValue =
                    parser.nextToken() != null && parser.skipChildren().nextToken() == null;
            assertThat(oneValue && text.isValidUtf8()).as(text::toStringUtf8).isTrue();
        }
        int start = JsonScanner.findField(bytes, NAME);
        JsonNode found = start < 0 ? null : trees.readTree(bytes, start, JsonScanner.endOfValue(bytes, start) - start);
        assertThat(found).as(text::toStringUtf8).isEqualTo(trees.readTree(bytes).get("a"));
    }
}
