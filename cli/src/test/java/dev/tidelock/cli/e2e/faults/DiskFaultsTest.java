package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.Cli.Running;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.cluster.api.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Servers that come back with less than they had, or with a wrong clock. */
@Timeout(Witness.TEST_LIMIT)
class DiskFaultsTest {
    private static final String QUEUE = "import reo.fifo;\nqueue(in, out) { fifo<1000>(in, out) }";
    private static final int YEARS_AHEAD = 5;

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Cli cli = cluster.cli();
    private final Witness witness = new Witness(cluster, Witness.SMALL_QUAYMARK);

    DiskFaultsTest() throws IOException, InterruptedException {}

    @Test
    void aDamagedCopyCatchesUpWellEnoughToBeReliedOn() throws Exception {
        // Each fault but the first kills a server that the one before was repaired from.
        witness.underLoad("an empty disk and an old one", 12, () -> {
            cluster.kill("s2");
            Path backup = new Disk(cluster, "s2").backUp();
            witness.restartAndAwaitHealth();
            whileDown("s1", () -> cluster.wipe("s1"));
            whileDown("s2", () -> new Disk(cluster, "s2").restore(backup));
        });
        witness.underLoad("a torn log and a corrupted one", 8, () -> {
            whileDown("s3", new Disk(cluster, "s3")::tearLogs);
            whileDown("s1", new Disk(cluster, "s1")::corruptLogs);
        });
        assertThat(cluster.log("s1")).contains("is damaged");
        witness.underLoad("a skewed clock", 12, this::aClockRunsYearsAheadAndThenJumpsBack);
        witness.verify();
    }

    private void whileDown(String server, Witness.Fault fault) throws Exception {
        cluster.kill(server);
        witness.awaitProgress();
        fault.happen();
        witness.restartAndAwaitHealth();
    }

    private void aClockRunsYearsAheadAndThenJumpsBack() throws Exception {
        Path skew = Files.writeString(cluster.directory().resolve("skew"), "+" + YEARS_AHEAD + "y");
        cluster.kill("s2");
        cli.with("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
                .with("FAKETIME_TIMESTAMP_FILE", skew.toString())
                .with("FAKETIME_CACHE_DURATION", "1")
                .with("FAKETIME_DONT_FAKE_MONOTONIC", "1")
                .with("FAKETIME_FORCE_MONOTONIC_FIX", "0")
                .ok("up", "--dir", cluster.directory());
        List<String> lines = cluster.log("s2")
                .lines()
                .filter(line -> line.contains("listens on"))
                .toList();
        assertThat(Integer.parseInt(lines.getLast().substring(0, 4)))
                .as("the year on s2, for which the package libfaketime must be installed")
                .isGreaterThan(Year.now(ZoneOffset.UTC).getValue());
        witness.awaitStatus("s1", status -> assertThat(status.shards()).anyMatch(shard -> "s2".equals(shard.leader())));
        Files.writeString(skew, "-" + YEARS_AHEAD + "y");
        whileDown("s3", witness::awaitProgress);
    }

    @Test
    void twoCopiesThatLackAcknowledgedItemsWaitForTheThirdOrForAnOperator() throws Exception {
        witness.deploy("queue", QUEUE, "[{nodes: '*', site: a}]");
        List<String> items = IntStream.range(0, 500).mapToObj(Integer::toString).toList();
        cluster.kill("s2");
        Disk disk = new Disk(cluster, "s2");
        Path backup = disk.backUp();
        witness.restartAndAwaitHealth();

        cluster.kill("s3");
        cli.pipe(String.join("\n", items), "put", "queue/in").exits(0);
        // Paused, since `up` would start it if it were dead. Only s1 has the items now.
        cluster.pause("s1");
        cluster.kill("s2");
        disk.restore(backup);
        try (var _ = awaitWaitingForS1()) {
            cli.run("take", "queue/out", "--timeout=3s").exits(3);
        }
        cluster.kill("s1");
        witness.restartAndAwaitHealth();
        witness.assertHolds("queue", items);

        // This time s1 is gone for good. Both survivors kept their disks, so giving it up loses nothing.
        cli.pipe(String.join("\n", items), "put", "queue/in").exits(0);
        List<Status.ShardStatus> shards = cluster.status().shards();
        cluster.pause("s1");
        cluster.kill("s2", "s3");
        awaitWaitingForS1().close();
        cluster.kill("s1");
        cli.ok("recover", "--shard=0", "--from=s2", "--yes");
        shards.forEach(shard -> cli.ok("recover", "--shard", shard.id(), "--from=s2", "--yes"));
        witness.assertHolds("queue", items);
        cluster.wipe("s1");
        witness.restartAndAwaitHealth();
        witness.awaitProgress();
    }

    private Running awaitWaitingForS1() {
        Running up = cli.start("up", "--dir", cluster.directory());
        witness.awaitStatus("s2", status -> {
            assertThat(status.unavailable()).isEqualTo(1 + status.shards().size());
            assertThat(status.shards())
                    .allSatisfy(shard -> assertThat(shard.waitingFor())
                            .contains("the copy on s2, which waits for s1 to say how far the log goes")
                            .contains("the copy on s3, which waits for s1 to say how far the log goes"));
        });
        return up;
    }
}
