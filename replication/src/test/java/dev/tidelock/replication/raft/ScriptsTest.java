package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With -Dscripts.rewrite it writes the transcripts; read the difference before you commit it. */
class ScriptsTest {
    static List<Path> scripts() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/raft"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("scripts")
    void theTranscriptIsAsWritten(Path script) throws IOException {
        String transcript = Scripts.transcript(script);
        assertThat(transcript).doesNotContain("FAILS");
        if (Boolean.getBoolean("scripts.rewrite")) {
            Files.writeString(script, transcript);
        }
        assertThat(script).hasContent(transcript);
    }
}
