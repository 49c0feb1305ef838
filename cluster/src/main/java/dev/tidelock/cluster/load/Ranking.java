package dev.tidelock.cluster.load;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.load.ServerLoad.PartLoad;
import dev.tidelock.cluster.rpc.Calls;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Sums the servers' measurements by connector and by server, for {@code top}. */
public final class Ranking {
    private static final Duration SPAN = Duration.ofSeconds(2);

    /** What the balancer adds. The maps are by machine. */
    public record Opinion(Map<String, Double> loads, Map<String, Double> speeds, List<Top.Move> moves) {
        public static final Opinion NONE = new Opinion(Map.of(), Map.of(), List.of());
    }

    private record Where(long deployment, int shard) {}

    private record Run(String server, PartLoad part) {}

    private final Map<String, ServerLoad> loads;
    private final Opinion opinion;
    private final Map<Where, Run> runs = new HashMap<>();

    private Ranking(Map<String, ServerLoad> loads, Opinion opinion) {
        this.loads = loads;
        this.opinion = opinion;
        loads.forEach((server, load) -> load.parts()
                .forEach(part -> runs.put(new Where(part.deployment(), part.shard()), new Run(server, part))));
    }

    public static Top.Reply take(Calls calls, Catalog catalog, Opinion opinion) {
        Ranking ranking = new Ranking(Meter.survey(calls, catalog, SPAN, Map.of()), opinion);
        return new Top.Reply(
                catalog.deployments().stream()
                        .filter(deployment -> deployment.stage() != Deployment.Stage.STOPPED)
                        .map(ranking::connector)
                        .sorted(Comparator.comparingDouble((Top.ConnectorLoad load) ->
                                        Math.max(load.putsPerSecond(), load.takesPerSecond()))
                                .thenComparingDouble(Top.ConnectorLoad::stepsPerSecond)
                                .thenComparingLong(Top.ConnectorLoad::bufferedBytes)
                                .reversed())
                        .toList(),
                catalog.members().stream()
                        .map(Enrolment::server)
                        .sorted(Server.IN_ORDER)
                        .map(ranking::server)
                        .sorted(Comparator.comparingDouble(Top.ServerLoad::stepsPerSecond)
                                .reversed())
                        .toList(),
                catalog.balancing(),
                opinion.moves());
    }

    private Top.ConnectorLoad connector(Deployment deployment) {
        Layout layout = deployment.layout();
        List<Run> found = layout.shards().stream()
                .map(shard -> runs.get(new Where(layout.id(), shard)))
                .filter(Objects::nonNull)
                .toList();
        List<PartLoad> parts = found.stream().map(Run::part).toList();
        return new Top.ConnectorLoad(
                deployment.name(),
                rate(parts, Traffic::puts),
                rate(parts, Traffic::takes),
                rate(parts, Traffic::steps),
                parts.stream().mapToLong(PartLoad::bufferedItems).sum(),
                parts.stream().mapToLong(PartLoad::bufferedBytes).sum(),
                parts.stream().mapToDouble(PartLoad::fill).max().orElse(0),
                found.stream().map(Run::server).distinct().toList(),
                found.size() == layout.parts().size());
    }

    private Top.ServerLoad server(Server server) {
        ServerLoad load = loads.get(server.id());
        List<PartLoad> parts = load == null ? List.of() : load.parts();
        return new Top.ServerLoad(
                server.id(),
                server.site(),
                rate(parts, Traffic::steps),
                rounded(load == null ? null : load.usage().cpu()),
                rounded(opinion.loads().get(server.machine())),
                rounded(opinion.speeds().get(server.machine())),
                parts.stream().mapToLong(PartLoad::bufferedItems).sum(),
                parts.stream().mapToLong(PartLoad::bufferedBytes).sum());
    }

    private static double rate(List<PartLoad> parts, ToDoubleFunction<Traffic> figure) {
        double sum = parts.stream()
                .map(PartLoad::traffic)
                .filter(Objects::nonNull)
                .mapToDouble(figure)
                .sum();
        return Math.rint(sum * 10) / 10;
    }

    private static @Nullable Double rounded(@Nullable Double figure) {
        return figure == null ? null : Math.rint(figure * 1000) / 1000;
    }
}
