package dev.tidelock.cli.command;

import dev.tidelock.bench.Bench;
import dev.tidelock.cli.Failure;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.HistoryChecker;
import dev.tidelock.verify.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Mixin
    Output output;

    record Result(long violations, List<Violation> details, List<String> undecided) {}

    @Override
    public Integer call() throws IOException {
        Findings findings = check(workload, histories);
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

    static Findings check(Path workload, List<Path> histories) throws IOException {
        try (var _ = Slow.saying("Checking")) {
            HistoryChecker checker = new HistoryChecker(Bench.connectors(workload));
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
