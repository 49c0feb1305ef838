package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.e2e.Cli.Result;
import dev.tidelock.cli.local.ClusterFolder;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.cli.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that start, stop and reshape a local cluster. */
class LocalClusterTest {
    private final int port = Layout.onFreePorts(5).port();
    private final Cli cli = new Cli().with("TIDELOCK_CLUSTER", "127.0.0.1:" + port);

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        cli.run("down", "--dir", folder);
    }

    @Test
    void upRestartsOnlyWhatIsMissingAndDownKeepsTheData() throws IOException {
        cli.ok("up", "--dir", folder, "--port", port, "--sites", "x,y,z");
        JsonNode first = servers();
        assertThat(first.findValuesAsText("site")).containsExactly("x", "y", "z");
        assertThat(first.at("/1/address").asText()).isEqualTo("127.0.0.1:" + (port + 3));
        assertThat(first.at("/1/http").asText()).isEqualTo("http://127.0.0.1:" + (port + 4));
        assertThat(Path.of(first.at("/1/dataDir").asText())).startsWith(folder);
        assertThat(Path.of(first.at("/1/log").asText())).exists();
        cli.ok("deploy", "examples/queue.treo");
        cli.ok("put", "queue/in", 1);

        ProcessHandle.of(first.at("/1/pid").asLong()).orElseThrow().destroyForcibly();
        cli.ok("up", "--dir", folder);
        assertThat(servers().at("/0/pid")).isEqualTo(first.at("/0/pid"));
        assertThat(servers().at("/1/pid")).isNotEqualTo(first.at("/1/pid"));
        assertThat(cli.run("up", "--dir", folder, "--sites", "a").exits(2).err())
                .contains("x,y,z");
        assertThat(cli.run("fault", "heal", "--dir", folder).exits(2).err()).contains("--faults");

        assertThat(cli.ok("down", "--dir", folder, "--json").json().get("stopped"))
                .hasSize(3);
        cli.run("status", "--connect-timeout", "200ms").exits(3);
        cli.ok("up", "--dir", folder);
        assertThat(cli.ok("take", "queue/out").lines()).containsExactly("1");
    }

    @Test
    void theFirstServersAddressAlsoLeadsToTheOthersWhileTheyRun() throws Exception {
        String first = "127.0.0.1:" + port;
        ClusterFolder local = ClusterFolder.create(folder);
        assertThat(LocalCluster.addressesWith(first, local)).containsExactly(first);

        cli.ok("up", "--dir", folder, "--port", port);
        LocalCluster.kill(local, List.of("s1", "s2"));

        assertThat(LocalCluster.addressesWith(first, local)).containsExactly(first, "127.0.0.1:" + (port + 6));
        assertThat(LocalCluster.addressesWith("127.0.0.1:0", local)).containsExactly("127.0.0.1:0");
    }

    @Test
    void aCopiedFolderRunsBesideItsOriginalOnOtherPorts(@TempDir Path copy) throws Exception {
        cli.ok("up", "--dir", folder, "--port", port, "--servers", 1);
        cli.ok("deploy", "examples/queue.treo");
        cli.ok("put", "queue/in", 1);
        assertThat(cli.run("up", "--dir", folder, "--port", port + 3).exits(2).err())
                .contains("tidelock down");
        cli.ok("down", "--dir", folder);
        assertThat(new ProcessBuilder("cp", "-a", folder + "/.", copy.toString())
                        .start()
                        .waitFor())
                .isZero();
        cli.ok("up", "--dir", folder, "--port", 0);
        try {
            assertThat(cli.run("up", "--dir", copy, "--port", 0).exits(1).err()).contains("adopt");
            String address = Cli.json(Files.readString(copy.resolve("cluster.json")))
                    .at("/servers/0/address")
                    .asText();
            cli.ok("adopt", "--yes", "--cluster", address);
            assertThat(cli.ok("take", "queue/out", "--cluster", address).lines())
                    .containsExactly("1");
        } finally {
            cli.run("down", "--dir", copy);
        }
        assertThat(cli.ok("take", "queue/out").lines()).containsExactly("1");
    }

    @Test
    void aRunningClusterOfOneGainsServers() {
        cli.ok("up", "--dir", folder, "--port", port, "--servers", 1);
        cli.ok("up", "--dir", folder, "--servers", 3);
        assertThat(cli.ok("status", "--cluster", "127.0.0.1:" + port, "--json")
                        .json()
                        .get("servers"))
                .hasSize(3);
    }

    @Test
    void downLeavesAloneAProcessThatNowHasAnOldPid() throws IOException {
        cli.ok("up", "--dir", folder, "--port", port, "--servers", 1);
        cli.ok("down", "--dir", folder);
        Process bystander = new ProcessBuilder("sleep", "300").start();
        try {
            Path file = folder.resolve("cluster.json");
            Files.writeString(
                    file, Files.readString(file).replaceAll("\"pid\" *: *[0-9]+", "\"pid\": " + bystander.pid()));
            assertThat(cli.ok("down", "--dir", folder, "--json").json().get("stopped"))
                    .isEmpty();
            assertThat(bystander.isAlive()).isTrue();
        } finally {
            bystander.destroy();
        }
    }

    @Test
    void aPutAcrossAPartitionIsUnknownAndItsRepeatFiresOnce() {
        cli.ok("up", "--dir", folder, "--port", port, "--rtt", "a-b=4ms,a-c=10ms,b-c=12ms");
        cli.ok("deploy", "examples/queue.treo");
        try (Cli.Running put = cli.start("put", "queue/in", "--timeout", "1s", "--json")) {
            put.send("1\n").awaitOut("completed");
            cli.ok("fault", "partition", "a", "b,s3", "--dir", folder);
            cli.ok("fault", "partition", "b", "c", "--one-way", "--dir", folder);
            Result unknown = put.feed("2\n").finish().exits(3);
            cli.ok("fault", "heal", "--dir", folder);

            List<String> repeat = List.of(unknown.json().path("repeat").asText().split(" "));
            assertThat(unknown.err()).contains(String.join(" ", repeat));
            cli.pipe("1\n2\n", repeat.subList(1, repeat.size()).toArray()).exits(0);
        }
        assertThat(cli.ok("take", "queue/out", "--follow", "--timeout", "2s").lines())
                .containsExactly("1", "2");
        assertThat(cli.run("fault", "partition", "a", "mars", "--dir", folder)
                        .exits(2)
                        .err())
                .contains("mars");
    }

    @Test
    void aHubStaysAwayFromARemoteSiteEvenIfThatIsTheLeastLoaded(@TempDir Path files) throws IOException {
        Path placement = Files.writeString(
                files.resolve("placement.yaml"),
                "[{nodes: customs, site: a}, {nodes: berth, site: b}, {nodes: carrier, site: c}]");
        cli.ok("up", "--dir", folder, "--port", port, "--rtt", "a-b=2ms,a-c=60ms,b-c=60ms");
        for (String name : List.of("one", "two", "three")) {
            cli.ok("deploy", "examples/quaymark/manifest.treo", "--name", name, "--placement", placement);
        }

        assertThat(cli.ok("status", "--json").json().findParents("nodes"))
                .filteredOn(fragment -> fragment.get("nodes").toString().contains("\"hub\""))
                .extracting(fragment -> fragment.get("server").asText())
                .hasSize(3)
                .containsOnly("s1", "s2");
    }

    @Test
    void aServerCanBeAddedAndAnotherDrainedAndRemoved() {
        cli.ok("up", "--dir", folder, "--port", port, "--sites", "a");
        cli.ok("deploy", "examples/queue.treo");
        cli.ok("put", "queue/in", 1);
        cli.ok("up", "--dir", folder, "--servers", 4);

        cli.ok("drain", "s2");
        assertThat(cli.ok("status", "--json").json().findValues("copies"))
                .filteredOn(JsonNode::isArray)
                .isNotEmpty()
                .allSatisfy(
                        copies -> assertThat(copies.toString()).contains("s4").doesNotContain("s2"));
        cli.ok("remove", "s2");
        assertThat(cli.ok("status", "--json").json().path("servers").findValuesAsText("id"))
                .containsExactlyInAnyOrder("s1", "s3", "s4");
        cli.ok("down", "--dir", folder);
        assertThat(cli.ok("up", "--dir", folder).err()).contains("s2 was removed", "Ready, with 3 servers");
        assertThat(cli.ok("take", "queue/out").lines()).containsExactly("1");
    }

    @Test
    void badOptionsStartNothing() throws IOException {
        assertThat(cli.run("up", "--dir", folder, "--rtt", "a-d=4ms").exits(2).err())
                .contains("a-d");
        assertThat(cli.run("up", "--dir", folder, "--servers", 0).exits(2).err())
                .contains("--servers");
        try (var _ = new ServerSocket(port + 4, 1, InetAddress.getLoopbackAddress())) {
            assertThat(cli.run("up", "--dir", folder, "--port", port).exits(2).err())
                    .contains("port " + (port + 4));
        }
        assertThat(folder.resolve("cluster.json")).doesNotExist();
    }

    private JsonNode servers() throws IOException {
        return Cli.json(Files.readString(folder.resolve("cluster.json"))).path("servers");
    }
}
