package dev.tidelock.sim.servers.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.BackupAdmin;
import dev.tidelock.cluster.ClusterAdmin;
import dev.tidelock.sim.cluster.Seeds;
import dev.tidelock.sim.servers.ClusterSimulation;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 1);
    private static final long SEEDS = Long.getLong("sim.seeds", 500);

    @Test
    void everySeedHoldsAndEveryKindIsDrawn() {
        Seeds seeds = Seeds.run(ClusterSimulation::run, FIRST, SEEDS);
        System.out.println(seeds);
        assertThat(seeds.failures())
                .as("replay one with: sim/seeds cluster SEED")
                .isEmpty();
        assertThat(seeds.totals().keySet())
                .containsAll(Kind.all().stream().map(Kind::event).toList())
                .contains(
                        "conversion to 3 begins",
                        "conversion to 5 begins",
                        "disk is replaced",
                        "disk is replaced in an ordeal",
                        "generation has ended",
                        "job is done in a partition",
                        "partitions are divided anew",
                        "put is sent to its partition",
                        "put lacks its key",
                        "put wins against a new division",
                        "file is damaged",
                        "leader is killed after a write",
                        "history is changed",
                        "history is restored",
                        "history is searched",
                        "history outlives an undeploy",
                        "history outlives its partitions",
                        "level is raised",
                        "log is changed",
                        "log is restored",
                        "mailbox is changed",
                        "mailbox is restored",
                        "pool is changed",
                        "pool is restored",
                        "item is unclaimed",
                        "name is retired",
                        "share is deferred",
                        "cancellable buffer is changed",
                        "order is cancelled",
                        "extension is refused",
                        "subscriber seeks",
                        "power fails in a disk call",
                        "restore ends",
                        "restore goes to a new cluster",
                        "restore is interrupted");
        assertThat(seeds.totals().keySet())
                .as("each method of the admin API has succeeded; a new one needs a constant in Command")
                .containsAll(Stream.of(ClusterAdmin.class, BackupAdmin.class)
                        .flatMap(api -> Stream.of(api.getMethods()))
                        .map(Method::getName)
                        .filter(name -> !name.equals("during"))
                        .map(name -> Desk.REPLY + name)
                        .toList());
    }

    /** The summary has a digest of every message and its time. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSeedReplaysExactlyInAnotherJvm(long seed) throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@jvm.options",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ClusterSimulation.class.getName(),
                        Long.toString(seed))
                .redirectErrorStream(true)
                .start();
        List<String> lines = other.inputReader(UTF_8).lines().toList();
        assertThat(lines.getLast()).endsWith(ClusterSimulation.run(seed).toString());
    }
}
