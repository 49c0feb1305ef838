package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WorkloadsTest {
    private static final String DEMO = "examples/demo.yaml";

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Cli cli = cluster.cli();

    WorkloadsTest() throws IOException, InterruptedException {}

    List<Path> hardWorkloads() throws IOException {
        try (Stream<Path> files = Files.list(Installation.home().resolve("examples/hard"))) {
            return files.filter(file -> file.toString().endsWith(".yaml"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("hardWorkloads")
    void aHardWorkloadBreaksNoPromise(Path workload) {
        assertClean(cli.ok("bench", workload, "--rate=200", "--warmup=0", "--duration=2s")
                .json());
    }

    @Test
    void verifyAcceptsARunsHistoryAndCatchesAChangedOne() throws IOException {
        Path history = cluster.directory().resolve("history.jsonl");
        JsonNode report = cli.ok("bench", DEMO, "--warmup=0", "--duration=2s", "--history", history)
                .json();
        assertClean(report);
        assertThat(report.path("negotiatedShare").asDouble()).isPositive();
        assertThat(cli.ok("verify", DEMO, history, "--json")
                        .json()
                        .path("violations")
                        .asInt(-1))
                .isZero();

        String text = Files.readString(history);
        String take = text.lines()
                .filter(line -> line.contains("/customs") && line.contains("completed"))
                .findFirst()
                .orElseThrow();
        Files.writeString(history, text.replace(take, take.replace("tonnes", "ounces")));
        assertThat(cli.run("verify", DEMO, history, "--json")
                        .exits(1)
                        .json()
                        .path("violations")
                        .asInt())
                .isPositive();
    }

    @Test
    void subscribersGetEveryItemAndAreThenForgotten() {
        Path workload = Installation.home().resolve("examples/topic/topic.yaml");
        Path history = cluster.directory().resolve("topic.jsonl");
        assertClean(cli.ok("bench", workload, "--rate=200", "--warmup=0", "--duration=1s", "--history", history)
                .json());
        cli.ok("verify", workload, history, "--fresh");
        assertThat(cli.ok("inspect", "topic", "--json")
                        .json()
                        .at("/buffers/0/log/subscribers")
                        .asInt(-1))
                .isZero();
    }

    @Test
    void scarceResourcesAreBookedAndComeBack() throws IOException {
        Path workload = Files.writeString(cluster.directory().resolve("booking.yaml"), """
                deploy: [{name: booking, connector: "%s", params: {stored: 1}}]
                load:
                  - {put: booking/ask, share: 1, keys: 2, fields: {size: [1, 2]}}
                  - {book: booking/booked, to: ["add[1]", "add[2]", "add[3]"], resources: 4, keys: 2, fields: {size: 2}}
                rate: 50
                """.formatted(
                        Installation.home().resolve("benchmarks/booking-loads/booking.treo")));
        JsonNode report =
                cli.ok("bench", workload, "--warmup=0", "--duration=1s").json();
        assertClean(report);
        assertThat(report.path("takesPerSecond").asDouble()).as("%s", report).isGreaterThan(4);
    }

    @Test
    void verifyKnowsThatTheLastItemOfADrainedRunIsLost() throws IOException {
        Path workload = Files.writeString(cluster.directory().resolve("last.yaml"), """
                deploy: [{name: last, connector: "%s"}]
                load: [{put: "last/in", share: 1.0}, {take: "last/out"}]
                rate: 50
                """.formatted(
                        Installation.home().resolve("examples/queue.treo")));
        Path history = cluster.directory().resolve("last.jsonl");
        cli.ok("bench", workload, "--warmup=0", "--duration=1s", "--history", history);
        cli.ok("verify", workload, history, "--fresh", "--arrival-bound=500ms");

        String text = Files.readString(history);
        String lastTake = text.lines()
                .filter(line -> line.contains("last/out") && line.contains("completed"))
                .toList()
                .getLast();
        String lost = text.replace(lastTake, lastTake.replaceFirst("\"completed\".*", "\"refused\"}"));
        Files.writeString(history, lost);
        assertThat(cli.run("verify", workload, history).exits(1).out()).contains("LOST");

        Files.writeString(history, lost.replace(",\"drained\":true", ""));
        assertThat(cli.run("verify", workload, history).out()).contains("0 violations");
        cli.run("verify", workload, history, "--drained").exits(1);
    }

    @Test
    void twoProcessesShareARunAndTheirResultsMerge() throws IOException {
        Path workload = Files.writeString(cluster.directory().resolve("parts.yaml"), """
                deploy: [{name: part, connector: "%s", copies: 4}]
                load: [{put: "part-*/in", share: 1.0}, {take: "part-*/out"}]
                rate: 200
                """.formatted(
                        Installation.home().resolve("examples/queue.treo")));
        Instant start = Instant.now().plusSeconds(15);
        List<Path> results = List.of(
                cluster.directory().resolve("1.result"), cluster.directory().resolve("2.result"));
        try (Cli.Running first = startPart(workload, "1/2", start, results.get(0));
                Cli.Running second = startPart(workload, "2/2", start, results.get(1))) {
            first.finish().exits(0);
            second.finish().exits(0);
        }
        assertClean(cli.ok("bench", workload, "--merge", results.get(0), results.get(1))
                .json());
    }

    private Cli.Running startPart(Path workload, String part, Instant start, Path result) {
        return cli.start(
                "bench",
                workload,
                "--seed=1",
                "--warmup=0",
                "--duration=2s",
                "--part=" + part,
                "--start-at=" + start,
                "--result=" + result);
    }

    private static void assertClean(JsonNode report) {
        assertThat(report.path("violations").asInt(-1)).as("%s", report).isZero();
        assertThat(report.path("unknown").asInt(-1)).as("%s", report).isZero();
        assertThat(report.path("putsPerSecond").asDouble()).as("%s", report).isPositive();
    }
}
