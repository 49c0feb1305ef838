package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.cluster.api.Status;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Copies that move: away from a dead server or a full disk, back again, and when an operator says so. */
@Timeout(Witness.TEST_LIMIT)
class MembershipTest {
    /** Four servers, with free ports for a fifth. */
    @AutoClose
    private final TestCluster cluster = TestCluster.start(
            Layout.of(4, Layout.onFreePorts(5).port()).withServerOptions(List.of("--replace-after=5s")));

    private final Cli cli = cluster.cli();
    private final Witness witness = new Witness(cluster, Witness.SMALL_QUAYMARK);

    MembershipTest() throws IOException, InterruptedException {}

    @Test
    void copiesMoveUnderLoad() throws Exception {
        try (Disk disk = new Disk(cluster, "s1")) {
            witness.underLoad("a server that stays away", 20, () -> {
                cluster.kill("s1");
                awaitNoCopyOn("s1");
                disk.replaceWithSmallOne();
                cluster.restart();
                awaitEveryServerLeading();
            });
            witness.underLoad("a full disk", 20, () -> {
                disk.fill();
                awaitNoCopyOn("s1");
                disk.makeRoom();
                awaitEveryServerLeading();
            });
            witness.underLoad("adding, draining and removing", 12, () -> {
                cli.ok("up", "--dir", cluster.directory(), "--servers=5");
                cli.ok("drain", "s2");
                awaitNoCopyOn("s2");
                cli.ok("remove", "s2");
                witness.awaitExit("s2");
            });
            witness.verify();
        }
    }

    private void awaitNoCopyOn(String server) {
        witness.awaitProgress();
        witness.awaitStatus("s3", status -> {
            assertThat(status.underReplicated()).as("%s", status.shards()).isZero();
            assertThat(status.shards()).noneMatch(shard -> shard.copies().contains(server));
        });
        witness.awaitProgress();
    }

    private void awaitEveryServerLeading() {
        witness.awaitStatus("s3", status -> {
            assertThat(status.underReplicated()).as("%s", status.shards()).isZero();
            assertThat(status.shards())
                    .map(Status.ShardStatus::leader)
                    .containsExactlyInAnyOrder("s1", "s2", "s3", "s4");
        });
    }
}
