package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each sample is the backup that a release took in the first stage of faults/harness/mixed.py. Never replace one. */
class StoredBackupsTest {
    static List<Path> samples() throws IOException {
        return Samples.in("backups");
    }

    @ParameterizedTest
    @MethodSource("samples")
    void aReleasesBackupRestoresWhole(Path sample, @TempDir Path folder) throws IOException, InterruptedException {
        Samples.extract(sample, folder);

        try (TestCluster cluster = TestCluster.start(1)) {
            Cli cli = cluster.cli();
            cli.ok("restore", folder, "--site", "b=a", "--site", "c=a");

            for (String port : List.of("keep/out", "keep/due", "keep/across", "brief1/out")) {
                assertThat(cli.ok("take", port).lines()).as(port).containsExactly("1");
            }
            cli.ok("put", "keep/right", 1);
            assertThat(cli.ok("take", "keep/both").json().path("items")).hasToString("[1,1]");
            assertThat(cli.ok("take", "keep/done").json().path("value").asInt()).isOne();
            assertThat(cli.ok("take", "keep/work").json().path("job").asInt()).isOne();
        }
    }
}
