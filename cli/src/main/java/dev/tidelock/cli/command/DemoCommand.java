package dev.tidelock.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.bench.Bench;
import dev.tidelock.bench.BenchOptions;
import dev.tidelock.bench.Report;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.Installation;
import dev.tidelock.cli.local.ClusterFolder.Server;
import dev.tidelock.cli.local.Layout;
import dev.tidelock.cli.local.LocalCluster;
import dev.tidelock.cli.local.TemporaryCluster;
import dev.tidelock.client.ClusterOptions;
import dev.tidelock.verify.Findings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "demo",
        header = {"Run a small workload through a server crash, and check the result.", "", "  tidelock demo"},
        description = "Uses a temporary folder and free ports, and leaves nothing behind.")
final class DemoCommand implements Callable<Integer> {
    private static final int SERVERS = 3;
    private static final Duration WARMUP = Duration.ofSeconds(2);
    private static final Duration CRASH_AFTER = Duration.ofSeconds(6);
    private static final Duration DURATION = Duration.ofSeconds(10);

    @Mixin
    Output output;

    record Result(String killed, long violations, List<String> undecided, JsonNode report) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        try (TemporaryCluster cluster = new TemporaryCluster(Layout.onFreePorts(SERVERS))) {
            try {
                return run(cluster);
            } catch (IOException | RuntimeException e) {
                if (cluster.isClosed()) {
                    // Ctrl-C took the cluster away.
                    return Failure.REFUSED;
                }
                throw e;
            }
        }
    }

    private int run(TemporaryCluster cluster) throws IOException, InterruptedException, ExecutionException {
        Output.note("1. Starting " + SERVERS + " servers, one at each of the sites a, b and c.");
        cluster.up(DemoCommand::detail);
        Server victim = cluster.servers().get(1);
        detail("Console: " + cluster.servers().getFirst().http());

        Output.note("2. Deploying a small Quaymark, and putting items to it.");
        FutureTask<Server> crash = new FutureTask<>(() -> {
            Thread.sleep(CRASH_AFTER);
            LocalCluster.kill(cluster.folder(), List.of(victim.id()));
            Output.note(
                    "3. Killed %s (pid %d) with kill -9. The clients carry on.".formatted(victim.id(), victim.pid()));
            return victim;
        });
        Path workload = Installation.home().resolve("examples/demo.yaml");
        Path history = cluster.folder().path().resolve("history.jsonl");
        Report report = Bench.run(new BenchOptions(workload, ClusterOptions.of(cluster.addresses()))
                .warmup(WARMUP)
                .duration(DURATION)
                .history(history)
                .progress(DemoCommand::detail)
                .onLoadStart(() -> Thread.ofPlatform().daemon().start(crash)));
        String killed = crash.get().id();

        Output.note("4. Checking every answer that the clients recorded against the promises.");
        Findings findings = VerifyCommand.check(Bench.checker(workload).fresh(true), List.of(history));
        Result result = new Result(
                killed, Math.max(report.violations(), findings.count()), findings.undecided(), report.fields());
        boolean kept = result.violations() == 0
                && findings.clean()
                && report.fields().path("unknown").asLong() == 0;
        output.report(result, () -> print(result, findings, kept));
        return kept ? 0 : Failure.REFUSED;
    }

    private static void print(Result result, Findings findings, boolean kept) {
        JsonNode report = result.report();
        Output.line("");
        Output.line("Puts a second      %.0f, of which %.0f%% were negotiated between servers"
                .formatted(
                        report.path("putsPerSecond").asDouble(),
                        100 * report.path("negotiatedShare").asDouble()));
        Output.line("A put's wait       %.1f ms typically, and %.0f ms at the longest, with the crash"
                .formatted(report.path("p50Ms").asDouble(), report.path("maxMs").asDouble()));
        Output.line("Refused, unknown   %d, %d"
                .formatted(
                        report.path("refused").asLong(), report.path("unknown").asLong()));
        VerifyCommand.printDetails(findings);
        Output.line("Violations         " + result.violations());
        Output.line("");
        Output.line(kept ? "Nothing was lost, doubled or reordered. Next, try: tidelock up" : "The demo FAILED.");
    }

    private static void detail(String line) {
        Output.note("   " + line);
    }
}
