package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Undeploy;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore does to the cluster that gets it. */
class RestoreTargetTest {
    @TempDir
    Path directory;

    @Test
    void itErasesNoOutcomesOfAConnectorThatTheBackupLacks() throws IOException {
        try (var operator = new Operator(directory)) {
            TestCluster cluster = operator.cluster();
            Operator.WayBack restore = operator.backUpForThisCluster();
            cluster.deploy("payments", QUEUE);
            Backups.put(cluster, "payments", 1);
            cluster.admin().undeploy(new Undeploy("payments", true));

            assertThatThrownBy(restore::take).hasMessageContainingAll("payments", "--forget");

            cluster.admin().undeploy(new Undeploy("payments", true, true));
            restore.take();
        }
    }
}
