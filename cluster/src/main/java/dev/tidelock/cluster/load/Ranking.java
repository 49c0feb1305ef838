package dev.tidelock.cluster.load;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.load.ServerLoad.PartLoad;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.query.BufferBacklogs;
import dev.tidelock.cluster.shard.query.BufferTotals;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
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

    /** Sums over the parts, all of which are null if the parts are not known. */
    private record Sums(@Nullable List<PartLoad> parts) {
        @Nullable
        Double rate(ToDoubleFunction<Traffic> figure) {
            if (parts == null) {
                return null;
            }
            double sum = parts.stream()
                    .map(PartLoad::traffic)
                    .filter(Objects::nonNull)
                    .mapToDouble(figure)
                    .sum();
            return Math.rint(sum * 10) / 10;
        }

        @Nullable
        Long held(ToLongFunction<BufferTotals> figure) {
            return parts == null
                    ? null
                    : parts.stream().map(PartLoad::buffers).mapToLong(figure).sum();
        }
    }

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
        Set<String> asked = Meter.holders(catalog);
        return new Top.Reply(
                catalog.deployments().stream()
                        .filter(deployment -> deployment.stage() != Deployment.Stage.STOPPED)
                        .map(ranking::connector)
                        .sorted(Top.greatestFirst(Top.ConnectorLoad::busierRate)
                                .thenComparing(Top.greatestFirst(Top.ConnectorLoad::stepsPerSecond))
                                .thenComparing(Top.greatestFirst(Top.ConnectorLoad::bufferedBytes)))
                        .toList(),
                catalog.members().stream()
                        .map(Enrolment::server)
                        .sorted(Server.IN_ORDER)
                        .map(server -> ranking.server(server, asked.contains(server.id())))
                        .sorted(Top.greatestFirst(Top.ServerLoad::stepsPerSecond))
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
        Sums sums =
                new Sums(found.isEmpty() ? null : found.stream().map(Run::part).toList());
        return new Top.ConnectorLoad(
                deployment.name(),
                sums.rate(Traffic::puts),
                sums.rate(Traffic::takes),
                sums.rate(Traffic::steps),
                sums.held(BufferTotals::items),
                sums.held(BufferTotals::bytes),
                sums.held(BufferTotals::deadLetters),
                found.stream()
                        .map(run -> run.part().buffers().fullness())
                        .max(Comparator.naturalOrder())
                        .orElse(null),
                BufferBacklogs.of(layout, found.stream().flatMap(run -> run.part().buffers().backlogs().stream())),
                found.stream().map(Run::server).distinct().toList(),
                found.stream().filter(run -> run.part().traffic() != null).count()
                        == layout.parts().size());
    }

    /** One that was not asked holds no copy, and so is known to run nothing. */
    private Top.ServerLoad server(Server server, boolean asked) {
        ServerLoad load = loads.get(server.id());
        Sums sums = load != null ? new Sums(load.parts()) : new Sums(asked ? null : List.of());
        return new Top.ServerLoad(
                server.id(),
                server.site(),
                sums.rate(Traffic::steps),
                rounded(load == null ? null : load.usage().cpu()),
                rounded(opinion.loads().get(server.machine())),
                rounded(opinion.speeds().get(server.machine())),
                sums.held(BufferTotals::items),
                sums.held(BufferTotals::bytes));
    }

    private static @Nullable Double rounded(@Nullable Double figure) {
        return figure == null ? null : Math.rint(figure * 1000) / 1000;
    }
}
