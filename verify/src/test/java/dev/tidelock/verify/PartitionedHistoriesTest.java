package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Violation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionedHistoriesTest {
    @TempDir
    Path folder;

    private int steps;
    private String connector = "import reo.fifo; c(put, take) { fifo<9>(put, take) }";

    @Test
    void eachPartitionHasItsOwnNumbersAndOrder() throws IOException {
        String first = put("c@0", 1, "{\"k\":\"a\"}")
                + put("c@1", 1, "{\"k\":\"b\"}")
                + put("c@1", 2, "{\"k\":\"b\",\"n\":2}");

        assertThat(check("k", 0, first + take("c@1", 1, "{\"k\":\"b\"}") + take("c@0", 1, "{\"k\":\"a\"}")))
                .isEmpty();
        assertThat(check("k", 0, first + take("c@1", 1, "{\"k\":\"b\",\"n\":2}") + take("c@1", 2, "{\"k\":\"b\"}")))
                .isNotEmpty();
        assertThat(check("k", 0, first + take("c@0", 1, "{\"k\":\"b\"}"))).contains(Kind.INVENTED);
    }

    @Test
    void aKeyHasOnePartitionInAnEpoch() throws IOException {
        String first = put("c@0", 1, "{\"k\":1}");
        String second = put("c@1", 1, "{\"k\":1.0}");

        assertThat(check("k", 0, first + second)).containsExactly(Kind.MISROUTED);
        assertThat(check("k", 0, first + second.replace("\"op\"", "\"epoch\":2,\"op\"")))
                .isEmpty();
        assertThat(check(null, 0, first + second)).containsExactly(Kind.MISROUTED);
        assertThat(check("j", 0, first)).containsExactly(Kind.MISROUTED);
    }

    @Test
    void aKnownCountPicksThePartition() throws IOException {
        List<List<Kind>> found =
                List.of(check("k", 2, put("c@0", 1, "{\"k\":1}")), check("k", 2, put("c@1", 1, "{\"k\":1}")));

        assertThat(found).containsExactlyInAnyOrder(List.of(), List.of(Kind.MISROUTED));
    }

    @Test
    void aBareKeyIsOneOnlyAtAPortThatTakesKeys() throws IOException {
        connector =
                "import reo.cancellablebag; c(put, take, cancel, gone) { cancellablebag<\"value.k\", 9>(put, take, cancel, gone) }";
        String item = put("c@0", 1, "{\"k\":1}");

        assertThat(check("k", 0, item + put("c@0", 1, "1").replace("/put", "/cancel")))
                .isEmpty();
        assertThat(check("k", 0, item + put("c@1", 1, "1").replace("/put", "/cancel")))
                .containsExactly(Kind.MISROUTED);
        assertThat(check("k", 0, put("c@0", 1, "1"))).contains(Kind.MISROUTED);
        assertThat(check(null, 0, put("c@0", 1, "1") + put("c@1", 1, "2"))).contains(Kind.MISROUTED);
    }

    @Test
    void aLineNamesItsPartition() throws IOException {
        String whole = put("c", 1, "{\"k\":1}");

        assertThat(check("k", 0, whole.replace("\"op\"", "\"partition\":3,\"op\"") + take("c@3", 1, "{\"k\":1}")))
                .isEmpty();
        assertThatThrownBy(() -> check("k", 0, whole)).hasMessageContaining("c has partitions");
    }

    private List<Kind> check(@Nullable String field, int count, String lines) throws IOException {
        Path source = Files.writeString(folder.resolve("c.treo"), connector);
        HistoryChecker checker = new HistoryChecker(Map.of("c", Treo.compile(source, List.of(), Map.of())));
        checker.partitioned("c", field, count).read(Files.writeString(folder.resolve("history.jsonl"), lines));
        return checker.check().violations().stream().map(Violation::kind).toList();
    }

    private String put(String connector, int seq, String value) {
        return line("put", connector, seq, value);
    }

    private String take(String connector, int seq, String value) {
        return line("take", connector, seq, value);
    }

    private String line(String op, String connector, int seq, String value) {
        steps++;
        return """
                {"op":"%s","port":"%s/%s","client":"x","seq":%d,"value":%s,"outcome":"completed","step":"%d","sentNs":%d,"answeredNs":%d}
                """.formatted(op, connector, op, seq, value, steps, 10 * steps, 10 * steps + 5);
    }
}
