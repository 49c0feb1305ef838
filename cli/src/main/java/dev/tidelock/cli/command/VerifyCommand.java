package dev.tidelock.cli.command;

import dev.tidelock.bench.Bench;
import dev.tidelock.cli.Failure;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.HistoryChecker;
import dev.tidelock.verify.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        header = {
            "Check recorded histories against the promises, without a cluster.",
            "",
            "  tidelock bench examples/hard/handoff.yaml --rate 1000 --history run.jsonl",
            "  tidelock verify examples/hard/handoff.yaml run.jsonl"
        },
        description = "The exit code is 1 if a promise was broken, and 3 if none was but some could not be settled.")
final class VerifyCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "WORKLOAD", description = "The workload file that was run.")
    Path workload;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "HISTORY", description = "All of the run's histories.")
    List<Path> histories;

    @Option(
            names = "--fresh",
            description = "The connectors had never fired before, so their tokens were where they start.")
    boolean fresh;

    @Option(
            names = "--drained",
            description =
                    "At the end the cluster was healthy and every reader waited until nothing more came, so a missing item is lost. Histories from bench say this themselves.")
    boolean drained;

    @Option(
            names = "--arrival-bound",
            paramLabel = "TIME",
            description =
                    "How long a request may have been on its way, when judging a lossy channel or a priority. Default: 2s")
    Duration arrivalBound = HistoryChecker.DEFAULT_ARRIVAL_BOUND;

    @Mixin
    Output output;

    record Result(long violations, List<Violation> details, List<String> undecided) {}

    @Override
    public Integer call() throws IOException {
        HistoryChecker checker =
                Bench.checker(workload).fresh(fresh).drained(drained).arrivalBound(arrivalBound);
        Findings findings = check(checker, histories);
        output.report(new Result(findings.count(), findings.violations(), findings.undecided()), () -> {
            printDetails(findings);
            Output.line(Output.count(findings.count(), "violation"));
        });
        return findings.count() > 0 ? Failure.REFUSED : findings.clean() ? 0 : Failure.UNKNOWN;
    }

    static void printDetails(Findings findings) {
        findings.violations()
                .forEach(found -> Output.line("%s (%d): %s".formatted(found.kind(), found.count(), found.text())));
        findings.undecided().forEach(open -> Output.line("undecided: " + open));
    }

    static Findings check(HistoryChecker checker, List<Path> histories) throws IOException {
        try (var _ = Slow.saying("Checking")) {
            for (Path history : histories) {
                try {
                    checker.read(history);
                } catch (IllegalArgumentException e) {
                    throw Failure.badInput(String.valueOf(e.getMessage()));
                }
            }
            return checker.check();
        }
    }
}
