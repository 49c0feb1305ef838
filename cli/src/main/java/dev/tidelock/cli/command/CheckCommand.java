package dev.tidelock.cli.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidelock.automaton.deadlock.Deadlocks;
import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Separability;
import dev.tidelock.model.Connector;
import dev.tidelock.treo.Treo;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "check",
        header = {
            "Compile a connector and look for deadlocks, without a cluster.",
            "",
            "  tidelock check examples/alternator.treo",
            "  tidelock check examples/hard/funnel.treo --param n=400 --json"
        },
        description =
                "The exit code is 1 for a proven deadlock, or for a connector that would mean something else in its --partitions.")
final class CheckCommand implements Callable<Integer> {
    private static final int PORTS_SHOWN = 20;

    @Mixin
    ConnectorSource source;

    @Mixin
    PartitionOptions partitions;

    @Mixin
    Output output;

    /** A way into a deadlock, and what the buffers and cells then hold. */
    record Deadlock(List<String> path, boolean shortest, List<String> state) {}

    /** {@code verdict} is "none", "proven" or "undecided": an empty {@code deadlocks} does not say which. {@code notSeparable} is null without partitions. */
    record Result(
            String name,
            List<Port> ports,
            int channels,
            int regions,
            int fragments,
            List<Deadlock> deadlocks,
            String verdict,
            List<String> neverFire,
            List<String> warnings,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<String> notSeparable) {}

    @Override
    public Integer call() {
        Treo.Compiled compiled = source.compileWithWarnings();
        Connector connector = compiled.connector();
        Plan plan = source.planWithoutCluster(connector);
        List<Port> ports = connector.ports().stream()
                .map(port -> Port.of(port.name(), port.operation()))
                .toList();
        Deadlocks.Report found = Deadlocks.analyse(plan.parts());
        boolean proven = found.verdict() == Deadlocks.Verdict.PROVEN;
        List<String> objections = partitions.asked(source.name()) == null
                ? null
                : new Separability(connector, partitions.key).objections();
        Result result = new Result(
                source.name(),
                ports,
                connector.plainChannelCount(),
                plan.regions(),
                plan.fragments(),
                proven ? List.of(new Deadlock(found.path(), found.shortest(), found.state())) : List.of(),
                found.verdict().name().toLowerCase(Locale.ROOT),
                found.neverFire(),
                Stream.concat(compiled.warnings().stream(), found.warnings().stream())
                        .toList(),
                objections);
        boolean refused = objections != null && !objections.isEmpty() && !partitions.independent;
        output.report(result, () -> {
            Shape.print(result.name(), result.channels(), plan.regions(), plan.fragments(), ports);
            print(found);
            result.warnings().forEach(warning -> Output.line("warning: " + warning));
            if (objections != null) {
                Output.line(
                        objections.isEmpty()
                                ? "Partitions: each key is served as it would be without them."
                                : refused
                                        ? "Partitions: it would mean something else, which --independent accepts:"
                                        : "Partitions: independent, so that:");
                objections.forEach(objection -> Output.line("  " + objection));
            }
        });
        return proven || refused ? Failure.REFUSED : 0;
    }

    private static void print(Deadlocks.Report found) {
        switch (found.verdict()) {
            case NONE -> Output.line("Deadlocks: none.");
            case UNDECIDED -> Output.line("Deadlocks: undecided. The search found none, but could not rule one out.");
            case PROVEN -> printDeadlock(found);
        }
        if (!found.neverFire().isEmpty()) {
            Output.line("warning: these ports can never fire: " + Output.some(found.neverFire(), PORTS_SHOWN));
        }
    }

    private static void printDeadlock(Deadlocks.Report found) {
        List<String> path = found.path();
        Output.line("Deadlock: nothing can fire, though every port has a request, "
                + (path.isEmpty()
                        ? "from the start."
                        : found.shortest() ? "after these steps (the fewest):" : "after these steps:"));
        for (int step = 0; step < path.size(); step++) {
            Output.line("  %d. %s".formatted(step + 1, path.get(step)));
        }
        found.state().forEach(content -> Output.line("  Then " + content));
    }
}
