package dev.tidelock.cli.command;

import dev.tidelock.bench.Bench;
import dev.tidelock.bench.BenchOptions;
import dev.tidelock.bench.Report;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.memory.HeapToucher;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench",
        header = {
            "Deploy and drive a workload, and check every answer.",
            "",
            "  tidelock bench examples/quaymark/workload.yaml --rate 5000",
            "",
            "With several processes, each runs its part from the same instant; then merge their results:",
            "  tidelock bench load.yaml --seed 7 --part 1/2 --start-at $T --result 1.result",
            "  tidelock bench load.yaml --seed 7 --part 2/2 --start-at $T --result 2.result",
            "  tidelock bench load.yaml --merge 1.result 2.result"
        },
        description = "Progress goes to stderr, and the report to stdout as one line of JSON. The exit code is 1 if a"
                + " promise was broken.")
final class BenchCommand implements Callable<Integer> {
    /** From this rate on a run is sure to use the whole young generation, which is then touched during the deploys. */
    private static final double HEAVY_RATE = 20_000;

    private static final Pattern PART = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");
    private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(30);

    @Parameters(paramLabel = "WORKLOAD", description = "A workload file.")
    Path workload;

    @Option(names = "--rate", paramLabel = "R", description = "Puts a second, in all. Default: the workload's.")
    @Nullable
    Double rate;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            defaultValue = "30s",
            description = "How long to measure. Default: ${DEFAULT-VALUE}")
    Duration duration;

    @Option(
            names = "--warmup",
            paramLabel = "TIME",
            defaultValue = "10s",
            description = "How long to run before that. Default: ${DEFAULT-VALUE}")
    Duration warmup;

    @Option(names = "--seed", paramLabel = "N", description = "Picks hot connectors and items. Default: a new one.")
    @Nullable
    Long seed;

    @Option(names = "--reshuffle", paramLabel = "TIME", description = "Draw the hot connectors afresh this often.")
    @Nullable
    Duration reshuffle;

    @Option(names = "--history", paramLabel = "FILE", description = "Record every request and answer, for `verify`.")
    @Nullable
    Path history;

    @Option(names = "--part", paramLabel = "I/N", description = "Be process I of N: of all, or of those at --site.")
    String part = "1/1";

    @Option(names = "--site", paramLabel = "SITE", description = "Drive only the clients at this site.")
    @Nullable
    String site;

    @Option(
            names = "--start-at",
            paramLabel = "INSTANT",
            description = "When the warm-up begins: Unix seconds, or such as 2030-01-31T12:00:00Z.")
    @Nullable
    String startAt;

    @Option(names = "--result", paramLabel = "FILE", description = "Save this process's result, for --merge.")
    @Nullable
    Path result;

    @Option(names = "--merge", arity = "1..*", paramLabel = "FILE", description = "Run nothing; merge these results.")
    List<Path> results = new ArrayList<>();

    @Option(names = "--json", description = "Accepted; the report is always JSON.")
    boolean json;

    @Mixin
    ClusterOption cluster;

    @Override
    public Integer call() {
        Report report = results.isEmpty() ? run() : Bench.merge(workload, results);
        Output.line(report.json());
        return report.violations() > 0 ? Failure.REFUSED : 0;
    }

    private Report run() {
        boolean heavy = rate != null && rate >= HEAVY_RATE;
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            var heap = HeapToucher.ofProcess();
            heap.awaitLoad(() -> heavy);
            heap.touch();
        });
        return Bench.run(options());
    }

    private BenchOptions options() {
        Matcher share = PART.matcher(part);
        if (!share.matches()) {
            throw Failure.badInput("--part is '" + part + "', but must be I/N, such as 2/3");
        }
        return new BenchOptions(workload, cluster.options(CONNECT_PATIENCE))
                .rate(rate)
                .duration(duration)
                .warmup(warmup)
                .seed(seed)
                .reshuffle(reshuffle)
                .history(history)
                .part(Integer.parseInt(share.group(1)), Integer.parseInt(share.group(2)))
                .site(site)
                .startAt(startAt == null ? null : instant(startAt))
                .result(result)
                .progress(Output::note);
    }

    private static Instant instant(String text) {
        try {
            return text.matches("[0-9]{1,11}") ? Instant.ofEpochSecond(Long.parseLong(text)) : Instant.parse(text);
        } catch (DateTimeParseException e) {
            throw Failure.badInput(
                    "--start-at is '" + text + "', but must be Unix seconds, or such as 2030-01-31T12:00:00Z");
        }
    }
}
