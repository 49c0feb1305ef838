package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.Installation;
import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens what each release stored. packaging/stored-sample makes the samples, and shows what they hold. */
class StoredSamplesTest {
    static List<Path> samples() throws IOException {
        try (Stream<Path> files = Files.list(Installation.home().resolve("cli/src/test/resources/stored"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("samples")
    void aReleasesDataStillOpens(Path sample, @TempDir Path folder) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "-C", folder.toString(), "-xzf", sample.toString()).start();
        assertThat(tar.waitFor()).isZero();
        Path data = folder.resolve("tidelock-data");
        Path layout = data.resolve("layout.json");
        int port = Layout.onFreePorts(1).port();
        Files.writeString(layout, Files.readString(layout).replaceFirst("(\"port\" *: *)[0-9]+", "$1" + port));
        Cli cli = new Cli().with("TIDELOCK_CLUSTER", "127.0.0.1:" + port);
        try {
            cli.ok("up", "--dir", data);
            assertThat(take(cli, "out", "--client=reader", "--seq=1")).containsExactly("1");
            cli.ok("put", "sample/in", "{\"n\": 3}", "--client=writer", "--seq=1");
            cli.ok("put", "sample/in", "{\"n\": 4}");
            assertThat(take(cli, "out", "--count=3")).containsExactly("2", "3", "4");
            assertThat(take(cli, "get")).containsExactly("\"cell\"");
            assertThat(take(cli, "dead-letter")).containsExactly("{\"bad\": 0}");
        } finally {
            cli.run("down", "--dir", data);
        }
        assertThat(cli.ok("bench", folder.resolve("load.yaml"), "--merge", folder.resolve("load.result"))
                        .json()
                        .path("putsPerSecond")
                        .asDouble())
                .isPositive();
    }

    private static List<String> take(Cli cli, String port, String... options) {
        Stream<String> command = Stream.of("take", "sample/" + port, "--timeout=1m");
        return cli.ok(Stream.concat(command, Stream.of(options)).toArray()).lines();
    }
}
