package dev.tidelock.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class RoutingTest {
    private static final Pattern VECTOR = Pattern.compile("\\| `(.+)` \\| (\\d+) \\| (\\d+) \\| (\\d+) \\|");

    @Test
    void agreesWithTheManualsVectors() throws IOException {
        List<MatchResult> vectors = VECTOR.matcher(Files.readString(Path.of("../docs/routing.md")))
                .results()
                .toList();
        assertThat(vectors).hasSizeGreaterThan(10);
        for (MatchResult vector : vectors) {
            String key = vector.group(1);
            assertThat(KeyPath.WHOLE.hash(key.getBytes(UTF_8))).as(key).isEqualTo(Long.parseLong(vector.group(2)));
            // An escape in a name leaves the second to the parser.
            for (String item : List.of("{\"k\":" + key + "}", "{\"\\u006b\": " + key + "}")) {
                assertThat(partition(8, "k", item)).as(item).isEqualTo(Integer.parseInt(vector.group(3)));
                assertThat(partition(1000, "k", item)).as(item).isEqualTo(Integer.parseInt(vector.group(4)));
            }
        }
    }

    @Test
    void takesTheLastOfARepeatedNameAtEachLevel() {
        for (String tail : List.of("}", ",\"\\n\":[{\"a\":0}]}")) {
            assertThat(key("a.b", "{\"a\":{\"b\":1},\"a\":{\"b\":{},\"c\":[2],\"b\":\"\\u0078\"}" + tail))
                    .isEqualTo("x");
            assertThat(key("a.b", "{\"a\":{\"b\":1},\"a\":{\"c\":2}" + tail)).isEqualTo("none");
            assertThat(key("a.b", "{\"a\":{\"b\":1},\"a\":[{\"b\":2}]" + tail)).isEqualTo("none");
        }
    }

    @Test
    void findsNoKeyInAnythingElse() {
        assertThat(List.of(
                        "", "{}", "[1]", "7", "{\"k\":null}", "{\"k\":true}", "{\"k\":[1]}", "{\"k\":1", "{\"j\":1}"))
                .allMatch(item -> partition(8, "k", item) == Routing.NO_KEY);
        assertThat(new Routing(8, Routing.By.FIELD, "k").partitionOf("w", "{\"k\":1}".getBytes(UTF_8), true))
                .isEqualTo(Routing.NO_KEY);
    }

    @Test
    void spreadsKeysThatFollowAPattern() {
        for (IntFunction<String> key :
                List.<IntFunction<String>>of(n -> "" + n, n -> "" + n * 1024, n -> "\"k" + n + "\"")) {
            int[] counts = new int[16];
            for (int n = 0; n < 16_000; n++) {
                counts[partition(16, "k", "{\"k\":" + key.apply(n) + "}")]++;
            }
            assertThat(Arrays.stream(counts)).allMatch(count -> Math.abs(count - 1000) < 120);
        }
    }

    @Test
    void readsATicketsPartition() {
        Routing routing = new Routing(1024, Routing.By.TICKET, "");
        assertThat(routing.partitionOf("w", "{\"ticket\":\"7-0123456789abcd05-3000\"}".getBytes(UTF_8), false))
                .isEqualTo(0x105);
        assertThat(routing.partitionOf("w", "{\"ticket\":7}".getBytes(UTF_8), false))
                .isEqualTo(Routing.NO_KEY);
    }

    @Test
    void namesPartitions() {
        assertThat(PartitionNames.of("orders/out[1]", 3)).isEqualTo("orders@3/out[1]");
        assertThat(PartitionNames.indexOf("orders@30/in")).isEqualTo(30);
        assertThat(PartitionNames.wholeOf("orders@30/in")).isEqualTo("orders/in");
        assertThat(List.of("orders", "orders@", "orders@03", "orders/in@3"))
                .allMatch(name -> PartitionNames.indexOf(name) == PartitionNames.NONE);
    }

    private static int partition(int count, String field, String item) {
        return new Routing(count, Routing.By.FIELD, field).partitionOf("w", item.getBytes(UTF_8), false);
    }

    private static Object key(String field, String item) {
        Object key = KeyPath.of(field).key(item.getBytes(UTF_8));
        return key == null ? "none" : key;
    }
}
