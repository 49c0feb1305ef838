package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.e2e.Cli.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeployTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Cli cli = cluster.cli();

    DeployTest() throws IOException, InterruptedException {}

    @Test
    void theSameDeployTwiceChangesNothing() {
        cli.ok("deploy", "examples/queue.treo", "--name", "twice");
        cli.ok("put", "twice/in", 1);
        JsonNode again = cli.ok("deploy", "examples/queue.treo", "--name", "twice", "--json")
                .json();
        assertThat(again.path("changed").asBoolean(true)).isFalse();
        assertThat(buffer("twice").path("fill").asInt()).isEqualTo(1);
    }

    @Test
    void aChangeShowsItsDifferenceAsksAndKeepsItems() throws IOException {
        Path file = write("sized.treo", "import reo.fifo;\nsized<k>(in, out) { fifo<k>(in, out) }");
        cli.ok("deploy", file, "--param", "k=4");
        cli.pipe("1\n2\n3\n", "put", "sized/in").exits(0);

        Result unanswered = cli.run("deploy", file, "--param", "k=8").exits(1);
        assertThat(unanswered.err()).contains("8", "[y/N]", "--yes");
        cli.pipe("n\n", "deploy", file, "--param", "k=8").exits(1);
        assertThat(buffer("sized").path("capacity").asInt()).isEqualTo(4);

        cli.pipe("y\n", "deploy", file, "--param", "k=8").exits(0);
        assertThat(buffer("sized").path("capacity").asInt()).isEqualTo(8);
        cli.ok("deploy", file, "--param", "k=16", "--yes");

        write("sized.treo", "import reo.sync;\nsized(in, out) { sync(in, out) }");
        cli.run("deploy", file, "--yes").exits(1);
        assertThat(cli.ok("take", "sized/out", "--count", 3).lines()).containsExactly("1", "2", "3");
    }

    @Test
    void undeployRefusesWhileItemsAreUndelivered() {
        cli.ok("deploy", "examples/queue.treo", "--name", "busy");
        cli.ok("put", "busy/in", 1);
        cli.run("undeploy", "busy").exits(1);
        assertThat(buffer("busy").path("fill").asInt()).isEqualTo(1);
        assertThat(cli.ok("undeploy", "busy", "--force", "--json")
                        .json()
                        .path("dropped")
                        .asInt())
                .isEqualTo(1);
        cli.run("put", "busy/in", 2).exits(2);
    }

    @Test
    void statusListsHiddenFragmentsSinglyOnlyForTheConnectorAskedFor() {
        int fragments = cli.ok("deploy", "examples/quaymark/dispatch.treo", "--json")
                .json()
                .path("fragments")
                .asInt();
        assertThat(cli.ok("status", "dispatch", "--json").json().at("/connectors/0/fragments"))
                .hasSize(fragments);
        JsonNode summary = cli.ok("status", "--json")
                .json()
                .path("connectors")
                .valueStream()
                .filter(connector -> connector.path("name").asText().equals("dispatch"))
                .findFirst()
                .orElseThrow()
                .path("fragments");
        assertThat(summary)
                .filteredOn(fragment -> fragment.path("nodes").isEmpty())
                .hasSize(1);
        assertThat(summary.valueStream()
                        .mapToInt(fragment -> fragment.path("count").asInt())
                        .sum())
                .isEqualTo(fragments);
    }

    @Test
    void rulesCutARegionAndStatusShowsWhere() throws IOException {
        Path rules = write("apart.yaml", "- {nodes: left, site: b}\n- {nodes: right, site: c}\n");
        cli.ok("deploy", "examples/rendezvous.treo", "--name", "apart", "--placement", rules);
        JsonNode status = cli.ok("status", "apart", "--json", "--check").json();
        assertThat(status.path("servers")).hasSize(3);
        assertThat(status.at("/connectors/0/fragments"))
                .allSatisfy(fragment -> assertThat(fragment.path("copies")).hasSize(3))
                .anySatisfy(fragment -> assertThat(fragment.toString()).contains("\"left\"", "\"server\":\"s2\""))
                .anySatisfy(fragment -> assertThat(fragment.toString()).contains("\"right\"", "\"server\":\"s3\""));
        assertThat(cli.ok("status", "apart").out()).contains("Healthy", "s2", "left");
    }

    @Test
    void badFilesNameThePlaceAndTheCauseAndChangeNothing() throws IOException {
        Path typo = write("bad.treo", "import reo.sync;\nbad(in, out) {\n  synk(in, out)\n}");
        assertThat(cli.run("deploy", typo).exits(2).err()).contains("bad.treo:3:3", "synk", "sync");

        Path nowhere = write("nowhere.yaml", "- {nodes: in, site: a}\n- {nodes: out, site: mars}\n");
        Result refused = cli.run("deploy", "examples/queue.treo", "--name", "bad", "--placement", nowhere);
        assertThat(refused.exits(2).err()).contains("nowhere.yaml:2", "mars");

        assertThat(cli.run("deploy", "examples/queue.treo", "--name", "bad/name")
                        .exits(2)
                        .err())
                .contains("a connector's name has");
        assertThat(cluster.status().connectors())
                .noneMatch(connector -> connector.name().startsWith("bad"));
    }

    @Test
    void aProvenDeadlockNeedsForce() throws IOException {
        Path file = write("stuck.treo", OfflineCommandsTest.STUCK);
        assertThat(cli.run("deploy", file).exits(1).err()).contains("deadlock");
        cli.ok("deploy", file, "--force");
    }

    private JsonNode buffer(String connector) {
        return cli.ok("status", connector, "--json").json().at("/connectors/0/buffers/0");
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(cluster.directory().resolve(name), text);
    }
}
