package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @TempDir
    Path temporary;

    @Test
    void survivesACrashAndLeavesNothingBehind() {
        JsonNode result = cli().ok("demo", "--json").json();
        assertThat(result.path("killed").asText()).isEqualTo("s2");
        assertThat(result.path("violations").asInt(-1)).isZero();
        assertThat(result.at("/report/negotiatedShare").asDouble()).isPositive();
        assertNothingIsLeft();
    }

    @Test
    void cleansUpWhenInterrupted() {
        try (Cli.Running demo = cli().start("demo").awaitErr("2. Deploying")) {
            assertThat(demo.terminate().finish().err()).doesNotContain("\tat ");
        }
        assertNothingIsLeft();
    }

    private Cli cli() {
        return new Cli().with("TIDELOCK_JAVA_OPTS", "-Djava.io.tmpdir=" + temporary);
    }

    private void assertNothingIsLeft() {
        assertThat(temporary).isEmptyDirectory();
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(temporary.toString()));
    }
}
