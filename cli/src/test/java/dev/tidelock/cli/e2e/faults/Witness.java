package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.Cli.Running;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Watches a cluster from outside while faults happen: it runs the load, keeps the histories, and checks them. */
final class Witness {
    static final String QUAYMARK = "examples/quaymark/workload.yaml";
    static final String SMALL_QUAYMARK = "examples/demo.yaml";

    /** Seconds. Several faults in a row, on two cores, outlast the default limit of a test. */
    static final long TEST_LIMIT = 1200;

    /** A put completes only if the shards of all three sites have leaders, and these reach each other. */
    private static final String PROBE = """
            import reo.sync;
            import reo.fifo;
            probe(in, out) { sync(in, b) sync(b, c) fifo<100>(c, out) }
            """;

    private static final String PROBE_PLACES = "[{nodes: in, site: a}, {nodes: b, site: b}, {nodes: c, site: c}]";

    private final TestCluster cluster;
    private final String workload;
    private final List<Path> histories = new ArrayList<>();
    private final List<String> probes = new ArrayList<>();

    /** Something done to the cluster. */
    interface Fault {
        void happen() throws Exception;
    }

    Witness(TestCluster cluster, String workload) throws IOException {
        this.cluster = cluster;
        this.workload = workload;
        deploy("probe", PROBE, PROBE_PLACES);
    }

    void deploy(String name, String treo, String placement) throws IOException {
        Path file = Files.writeString(cluster.directory().resolve(name + ".treo"), treo);
        Path rules = Files.writeString(cluster.directory().resolve(name + ".yaml"), placement);
        cluster.cli().ok("deploy", file, "--placement", rules, "--yes", "--connect-timeout=2m");
    }

    /** Begins the fault a second into a run of the workload, and then checks that every put completed correctly. */
    void underLoad(String what, int seconds, Fault fault) throws Exception {
        Path history = cluster.directory().resolve("history-" + histories.size() + ".jsonl");
        histories.add(history);
        try (Running bench = cluster.cli()
                .start(
                        "bench",
                        workload,
                        "--rate=400",
                        "--warmup=0",
                        "--duration=" + seconds + "s",
                        "--history",
                        history)) {
            bench.awaitErr("measure");
            fault.happen();
            Cli.Result result = bench.finish();
            JsonNode report = result.exits(0).json();
            assertThat(report.path("drained").asBoolean()
                            && !report.has("errors")
                            && report.path("putsPerSecond").asDouble() > 0)
                    .as("a whole run after %s: %s", what, result)
                    .isTrue();
            assertThat(List.of("violations", "refused", "unknown", "unanswered"))
                    .allSatisfy(field -> assertThat(report.path(field).asInt(-1))
                            .as("%s after %s: %s", field, what, result)
                            .isZero());
        }
    }

    /** Waits for a step across all three sites. */
    void awaitProgress() {
        String item = Integer.toString(probes.size());
        cluster.cli().ok("put", "probe/in", item, "--timeout=2m", "--connect-timeout=2m");
        probes.add(item);
    }

    /** Waits until the status, as one server sees it, passes the assertions. */
    void awaitStatus(String server, Consumer<Status.Reply> assertions) {
        await().atMost(Cli.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(() -> assertions.accept(Json.MAPPER.treeToValue(
                        cluster.post(server, "status", "{}").body(), Status.Reply.class)));
    }

    void restartAndAwaitHealth() throws IOException, InterruptedException {
        cluster.restart();
        cluster.awaitHealthy();
    }

    /** Sends SIGTERM, as for a planned restart. */
    void stop(String server) {
        ProcessHandle.of(cluster.server(server).pid()).ifPresent(ProcessHandle::destroy);
        awaitExit(server);
    }

    void awaitExit(String server) {
        await().atMost(Cli.PATIENCE).until(() -> !isRunning(server));
    }

    boolean isRunning(String server) {
        return ProcessHandle.of(cluster.server(server).pid())
                .flatMap(process -> process.info().arguments())
                .isPresent();
    }

    /** Checks all runs as one history, so that an item which comes back in a later run is found too. */
    void verify() {
        List<Object> command = new ArrayList<>(List.of("verify", "--json", workload));
        command.addAll(histories);
        assertThat(cluster.cli().ok(command.toArray()).json().path("violations").asInt(-1))
                .isZero();
        assertHolds("probe", probes);
    }

    /** Empties a connector through its port {@code out}, which must give exactly these items. */
    void assertHolds(String connector, List<String> items) {
        String port = connector + "/out";
        assertThat(cluster.cli()
                        .ok("take", port, "--count", items.size(), "--timeout=2m")
                        .lines())
                .isEqualTo(items);
        cluster.cli().run("take", port, "--timeout=500ms").exits(1);
    }
}
