package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    Path folder;

    @Test
    void aBackupWithAnyFileDamagedIsRefusedAndTheNextBackupMendsItsChunks() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(1)) {
            Cli cli = cluster.cli();
            cli.ok("deploy", "examples/queue.treo");
            cli.ok("put", "queue/in", 7);
            // An item that a change has handed on is not dated later, so the state stays as it is from here on.
            cli.ok("deploy", "examples/queue.treo", "--patience", "2s", "--yes");
            cli.run("backup", folder, "--verify").exits(1);
            cli.run("restore", folder.resolve("absent")).exits(2);
            cli.ok("backup", folder);
            assertThat(cli.ok("backup", folder, "--json")
                            .json()
                            .path("sentBytes")
                            .asLong())
                    .isZero();

            for (Path file : files("chunks")) {
                Files.writeString(file, "damaged");
            }
            new Cli().run("backup", folder, "--verify").exits(1);
            cli.ok("backup", folder);
            new Cli().ok("backup", folder, "--verify");

            assertThat(cli.run("restore", folder).exits(1).err()).contains("without connectors");
            cli.ok("undeploy", "queue", "--force");
            for (Path file : Iterables.concat(files("chunks"), files("backup-000003"))) {
                byte[] content = Files.readAllBytes(file);
                Files.write(file, Arrays.copyOf(content, content.length - 1));
                assertThat(cli.run("restore", folder).exits(1).err()).contains(file + " is damaged; nothing changed");
                Files.write(file, content);
            }
            assertThat(cli.ok("restore", "--abandon").out()).contains("No restore is unfinished");

            cli.ok("restore", folder);
            assertThat(cli.ok("take", "queue/out").lines()).containsExactly("7");
        }
    }

    @Test
    void onlyTheSitesThatRulesNameNeedNewNames() throws IOException, InterruptedException {
        Path backups = folder.resolve("backups");
        Path rules = Files.writeString(folder.resolve("rules.yaml"), "[{nodes: out, site: b}]");
        try (TestCluster old = TestCluster.start(3)) {
            old.cli().ok("deploy", "examples/queue.treo", "--placement", rules);
            old.cli().ok("put", "queue/in", 7);
            old.cli().ok("backup", backups);
        }
        try (TestCluster cluster = TestCluster.start(1)) {
            Cli cli = cluster.cli();
            assertThat(cli.run("restore", backups).exits(1).err()).contains("lacks: b.", "--site b=a");
            cli.run("restore", backups, "--site", "b=nowhere").exits(2);
            cli.run("restore", backups, "--site", "nowhere=a").exits(2);
            cli.ok("restore", backups, "--site", "b=a");

            Files.writeString(rules, "[{nodes: out, site: a}]");
            JsonNode again = cli.ok("deploy", "examples/queue.treo", "--placement", rules, "--json")
                    .json();
            assertThat(again.path("changed").asText()).isEqualTo("false");
            assertThat(cli.ok("take", "queue/out").lines()).containsExactly("7");
        }
    }

    @Test
    void aSessionFromBeforeARestoreIsEndedEvenInTheSameCluster() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(1);
                Tidelock client = cluster.connect()) {
            Cli cli = cluster.cli();
            cli.ok("deploy", "examples/queue.treo");
            PortWriter writer = client.writer("queue/in", "crane");
            var _ = writer.put(Payload.json("1"));
            cli.ok("backup", folder);
            var _ = writer.put(Payload.json("2"));
            cli.ok("undeploy", "queue", "--force");
            cli.ok("restore", folder);

            assertThatThrownBy(() -> writer.put(Payload.json("3"))).isInstanceOf(TidelockException.class);
            assertThat(client.writer("queue/in", "crane").put(Payload.json("2")).seq())
                    .isEqualTo(2);
            assertThat(cli.ok("take", "queue/out", "--follow", "--timeout", "1s")
                            .lines())
                    .containsExactly("1", "2");
        }
    }

    private List<Path> files(String prefix) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            List<Path> found = all.filter(path -> Files.isRegularFile(path)
                            && folder.relativize(path).toString().startsWith(prefix))
                    .toList();
            assertThat(found).isNotEmpty();
            return found;
        }
    }
}
