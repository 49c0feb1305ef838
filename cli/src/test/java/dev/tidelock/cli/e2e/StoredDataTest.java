package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts a server on each data folder that an earlier release left. {@code formats/make-sample} made them. */
class StoredDataTest {
    private final int port = Layout.onFreePorts(1).port();
    private final Cli cli = new Cli().with("TIDELOCK_CLUSTER", "127.0.0.1:" + port);

    @TempDir
    Path folder;

    static List<Path> samples() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/formats"))) {
            return files.filter(file -> file.toString().endsWith(".tar.gz")).toList();
        }
    }

    @AfterEach
    void stop() {
        cli.run("down", "--dir", folder);
    }

    @ParameterizedTest
    @MethodSource("samples")
    void itHasItsConnectorsItemsAndOutcomes(Path sample) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "-xzf", sample.toString(), "-C", folder.toString()).start();
        assertThat(tar.waitFor()).isZero();
        cli.ok("up", "--dir", folder, "--port", port, "--servers", 1);

        assertThat(cli.ok("take", "queue/out", "--client", "depot", "--seq", 1).lines())
                .containsExactly("{\"order\": 1}");
        cli.ok("put", "queue/in", "\"in the snapshot\"", "--client", "shop", "--seq", 2);
        assertThat(cli.run("put", "queue/in", "\"another\"", "--client", "shop", "--seq", 3)
                        .err())
                .contains("another value");
        cli.ok("put", "queue/in", "\"new\"", "--client", "shop", "--seq", 4);
        assertThat(cli.ok("take", "queue/out", "--count", 3).lines())
                .containsExactly("\"in the snapshot\"", "\"in the log\"", "\"new\"");
    }
}
