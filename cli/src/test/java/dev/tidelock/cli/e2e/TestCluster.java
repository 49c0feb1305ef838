package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tidelock.cli.local.ClusterFolder.Server;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.cli.local.LocalCluster;
import dev.tidelock.cli.local.Partitions;
import dev.tidelock.cli.local.TemporaryCluster;
import dev.tidelock.client.Tidelock;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.model.Json;
import dev.tidelock.net.Bugs;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A cluster of real server processes on free ports, with the ways to use it and to hurt it. Servers are s1, s2, ... at
 * the sites a, b, c in turn.
 *
 * <pre>{@code
 * try (TestCluster cluster = TestCluster.start(3)) {
 *     cluster.cli().ok("deploy", "examples/queue.treo");
 *     cluster.kill("s2");
 *     cluster.cli().ok("put", "queue/in", 7);
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final TemporaryCluster cluster;

    /** An answer over HTTP. */
    public record Reply(int status, JsonNode body) {}

    /** Work on a cluster's folder before its first start. */
    public interface Preparation {
        void fill(Path directory) throws IOException, InterruptedException;
    }

    private TestCluster(Layout layout) throws IOException {
        cluster = new TemporaryCluster(layout);
    }

    public static TestCluster start(int servers) throws IOException, InterruptedException {
        return start(Layout.onFreePorts(servers));
    }

    /** Allows {@link #partition}. */
    public static TestCluster startWithFaults(int servers) throws IOException, InterruptedException {
        return start(Layout.onFreePorts(servers).withProxy(Map.of()));
    }

    public static TestCluster start(Layout layout) throws IOException, InterruptedException {
        return start(layout, _ -> {}, false);
    }

    /** Adopts the folders that {@code preparation} has copied into the cluster's. */
    public static TestCluster adopt(Layout layout, Preparation preparation) throws IOException, InterruptedException {
        return start(layout, preparation, true);
    }

    private static TestCluster start(Layout layout, Preparation preparation, boolean adopts)
            throws IOException, InterruptedException {
        TestCluster started = new TestCluster(layout);
        try {
            preparation.fill(started.directory());
            if (adopts) {
                assertThatThrownBy(started::restart).hasMessageContaining("tidelock adopt");
                started.cli().ok("adopt", "--yes");
            }
            started.restart();
            return started;
        } catch (IOException | InterruptedException | RuntimeException e) {
            started.close();
            throw e;
        }
    }

    /** The command line, pointed at this cluster. */
    public Cli cli() {
        return new Cli().with("TIDELOCK_CLUSTER", addresses());
    }

    /** A Java client, which the caller closes. */
    public Tidelock connect() {
        return Tidelock.connect(addresses());
    }

    public String addresses() {
        return cluster.addresses();
    }

    /** The cluster's folder, for {@code --dir} and for a test's own files. */
    public Path directory() {
        return cluster.folder().path();
    }

    public List<Server> servers() {
        return cluster.servers();
    }

    public Server server(String id) {
        return servers().stream()
                .filter(server -> server.id().equals(id))
                .findFirst()
                .orElseThrow();
    }

    /** Calls {@code POST /v1/METHOD} at one server. */
    public Reply post(String server, String method, String json) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(server(server).http() + "/v1/" + method))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
        return new Reply(response.statusCode(), Cli.json(response.body()));
    }

    /** A metric without labels, named without its prefix. One that the server does not show yet is 0. */
    public double metric(String server, String name) throws IOException {
        try (InputStream page =
                URI.create(server(server).http() + "/metrics").toURL().openStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("tidelock_" + name + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .sum();
        }
    }

    public Status.Reply status() throws IOException {
        try (Tidelock client = connect()) {
            return Json.MAPPER.readValue(client.admin().call("status", "{}"), Status.Reply.class);
        }
    }

    /** Waits until every shard has a leader and every copy has caught up. */
    public void awaitHealthy() {
        await().atMost(Cli.PATIENCE).ignoreExceptions().untilAsserted(() -> {
            Status.Reply status = status();
            assertThat(status.unavailable() + status.underReplicated())
                    .as("%s", status.shards())
                    .isZero();
        });
    }

    /** Does what kill -9 does, to all the named servers at once. */
    public void kill(String... ids) throws InterruptedException {
        LocalCluster.kill(cluster.folder(), List.of(ids));
    }

    public void killAll() throws InterruptedException {
        kill(servers().stream().map(Server::id).toArray(String[]::new));
    }

    /** Starts whichever servers are not running, and waits until the cluster serves. */
    public void restart() throws IOException, InterruptedException {
        cluster.up(_ -> {});
    }

    public void pause(String id) throws IOException, InterruptedException {
        signal("STOP", id);
    }

    public void resume(String id) throws IOException, InterruptedException {
        signal("CONT", id);
    }

    /** Empties the data folder of a server that is not running. */
    public void wipe(String id) throws IOException {
        MoreFiles.deleteDirectoryContents(Path.of(server(id).dataDir()), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Takes the arguments of {@code fault partition}. */
    public void partition(String side, String otherSide, boolean oneWay) throws IOException {
        Partitions.add(cluster.folder(), List.of(side.split(",")), List.of(otherSide.split(",")), oneWay);
    }

    public void heal() throws IOException {
        Partitions.heal(cluster.folder());
    }

    public String log(String id) throws IOException {
        return Files.readString(Path.of(server(id).log()));
    }

    /** Keeps the servers' logs under target/e2e-logs, since a failed test needs them. */
    @Override
    public void close() throws IOException {
        try (cluster) {
            Path kept = Files.createDirectories(
                    Path.of("target", "e2e-logs").resolve(directory().getFileName()));
            for (Server server : servers()) {
                if (Files.exists(Path.of(server.log()))) {
                    Files.copy(Path.of(server.log()), kept.resolve(server.id() + ".log"));
                }
            }
            try (Stream<Path> logs = Files.list(kept)) {
                assertThat(logs)
                        .allSatisfy(log -> assertThat(Files.readAllLines(log, StandardCharsets.ISO_8859_1).stream()
                                        .filter(line -> line.contains(Bugs.MARK)))
                                .as("unexpected exceptions in %s", log)
                                .isEmpty());
            }
        }
    }

    private void signal(String name, String id) throws IOException, InterruptedException {
        Process kill = new ProcessBuilder(
                        "bash", "-c", "kill -" + name + " " + server(id).pid())
                .start();
        assertThat(kill.waitFor()).as("kill -%s %s", name, id).isZero();
    }
}
