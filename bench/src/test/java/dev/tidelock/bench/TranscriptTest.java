package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.verify.Findings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TranscriptTest {
    private static final long NO_END = Long.MAX_VALUE;
    private static final long MILLIS = 1_000_000;

    /** The second item is lost although a take had waited for 5 s. */
    private static final String PUTS = line("put", 1, 1, 1000) + line("put", 2, 2, 5000) + line("put", 3, 3, 6000);

    private static final String TAKES = line("take", 1, 1, 0, 1001) + line("take", 2, 3, 0, 6001);

    @TempDir
    Path folder;

    @Test
    void aWrongLossCountsOnlyBeforeTheEndAndTheEndIsReported() throws IOException {
        assertThat(check(part("a", PUTS, NO_END), part("b", TAKES, NO_END)).count())
                .isOne();

        Findings cut = check(part("a", PUTS, 4000 * MILLIS), part("b", TAKES, NO_END));
        assertThat(cut.violations()).isEmpty();
        assertThat(cut.undecided()).singleElement().asString().contains("operations only");
    }

    @Test
    void onlyDifferentMachinesMayDisagreeAboutTheTime() throws IOException {
        Transcript.Saved put = part("a", line("put", 1, 1, 1000), NO_END);
        String early = line("take", 1, 1, 950);

        assertThat(check(put, part("b", early, NO_END)).clean()).isTrue();
        assertThat(check(put, part("a", early, NO_END)).count()).isPositive();
    }

    @Test
    void aConnectorThatHeldItemsIsNotJudged() throws IOException {
        Findings findings =
                check(new Transcript.Saved("a", Set.of("c"), Set.of(), NO_END, (PUTS + TAKES).getBytes(UTF_8)));

        assertThat(findings.violations()).isEmpty();
        assertThat(findings.undecided()).singleElement().asString().contains("earlier run");
    }

    private Findings check(Transcript.Saved... parts) throws IOException {
        Files.writeString(folder.resolve("c.treo"), "import reo.lossy; c(put, take) { lossy(put, take) }");
        Path file = Files.writeString(
                folder.resolve("load.yaml"),
                "{deploy: [{name: c, connector: c.treo}], load: [{put: c/put, window: 1}]}");
        try (Transcript transcript = new Transcript(WorkloadFile.read(file), true)) {
            for (Transcript.Saved part : parts) {
                transcript.merge(part);
            }
            return requireNonNull(transcript.check(_ -> true).get("c"));
        }
    }

    private static Transcript.Saved part(String clock, String lines, long endNs) {
        return new Transcript.Saved(clock, Set.of("c"), Set.of("c"), endNs, lines.getBytes(UTF_8));
    }

    private static String line(String op, int seq, int item, long sentMs) {
        return line(op, seq, item, sentMs, sentMs + 1);
    }

    private static String line(String op, int seq, int item, long sentMs, long answeredMs) {
        return """
                {"op": "%s", "port": "c/%s", "client": "x", "seq": %d, "value": %d, "step": "%d", "outcome": "completed",
                 "sentNs": %d, "answeredNs": %d}
                """.formatted(op, op, seq, item, item, sentMs * MILLIS, answeredMs * MILLIS);
    }
}
