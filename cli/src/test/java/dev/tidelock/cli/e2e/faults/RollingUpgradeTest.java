package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidelock.cli.Installation;
import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.engine.store.Format;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Upgrades servers one at a time, under steps that cross a cut. The older release is this one, compiled with a lower
 * {@link Format#VERSION}: it reports that version, and cannot read a later record. It is not older in anything else.
 */
@Timeout(Witness.TEST_LIMIT)
class RollingUpgradeTest {
    private static final String FORMAT = "engine/src/main/java/dev/tidelock/engine/store/Format.java";
    /** The compiler copies the constant into these. */
    private static final List<String> ITS_USERS = List.of(
            "engine/src/main/java/dev/tidelock/engine/store/RecordReader.java",
            "cluster/src/main/java/dev/tidelock/cluster/control/Follower.java");

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    RollingUpgradeTest() throws IOException, InterruptedException {}

    @Test
    void pledgesBeginOnlyWhenTheLastServerReadsThem() throws Exception {
        Cli older = cluster.cli().with("TIDELOCK_CLASSPATH", compileWithout(Format.PLEDGES_VERSION));
        cluster.killAll();
        older.ok("up", "--dir", cluster.directory());
        Witness witness = new Witness(cluster, "examples/hard/handoff-cut.yaml");

        witness.underLoad("upgrading two of three", 10, () -> upgrade(witness, "s1", "s2"));
        witness.underLoad("running with both releases", 2, () -> {});
        assertThat(earlyVotes()).isZero();

        witness.underLoad("upgrading the last", 5, () -> upgrade(witness, "s3"));
        await().atMost(Cli.PATIENCE).pollInSameThread().until(() -> {
            witness.underLoad("the upgrade", 2, () -> {});
            return earlyVotes() > 0;
        });
        witness.awaitProgress();
        witness.verify();
    }

    private void upgrade(Witness witness, String... servers) throws IOException, InterruptedException {
        for (String server : servers) {
            witness.stop(server);
            witness.restartAndAwaitHealth();
            assertThat(cluster.log(server)).doesNotContain("this release reads up to");
        }
    }

    private double earlyVotes() throws IOException {
        double votes = 0;
        for (var server : cluster.servers()) {
            votes += cluster.metric(server.id(), "early_votes_total");
        }
        return votes;
    }

    /** Returns a class path. */
    private String compileWithout(int version) throws IOException {
        Path classes = Files.createDirectory(cluster.directory().resolve("older"));
        String source = Files.readString(Installation.home().resolve(FORMAT));
        String lowered = source.replace("int VERSION = " + Format.VERSION, "int VERSION = " + (version - 1));
        assertThat(lowered).isNotEqualTo(source);
        Path format = Files.writeString(classes.resolve("Format.java"), lowered);
        String current = System.getProperty("java.class.path");
        String[] arguments = Stream.concat(
                        Stream.of("-proc:none", "-cp", current, "-d", classes.toString(), format.toString()),
                        ITS_USERS.stream()
                                .map(file -> Installation.home().resolve(file).toString()))
                .toArray(String[]::new);
        assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
                .isZero();
        return classes + File.pathSeparator + current;
    }
}
