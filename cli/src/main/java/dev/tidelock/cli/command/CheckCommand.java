package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Port;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Connector;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "check",
        header = {
            "Compile a connector and look for deadlocks, without a cluster.",
            "",
            "  tidelock check examples/alternator.treo",
            "  tidelock check examples/hard/funnel.treo --param n=400 --json"
        })
final class CheckCommand implements Callable<Integer> {
    @Mixin
    ConnectorSource source;

    @Mixin
    Output output;

    record Result(String name, List<Port> ports, int channels, int regions, int fragments) {}

    @Override
    public Integer call() {
        Connector connector = source.compile();
        Plan plan = source.planWithoutCluster(connector);
        List<Port> ports = connector.ports().stream()
                .map(port -> Port.of(port.name(), port.operation()))
                .toList();
        Result result = new Result(source.name(), ports, connector.channels().size(), plan.regions(), plan.fragments());
        output.report(
                result, () -> Shape.print(result.name(), result.channels(), plan.regions(), plan.fragments(), ports));
        return 0;
    }
}
