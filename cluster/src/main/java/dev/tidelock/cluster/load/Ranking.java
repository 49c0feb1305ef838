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
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums the servers' measurements by connector and by server, for {@code top}. */
public final class Ranking {
    private static final Duration SPAN = Duration.ofSeconds(2);

    /** What the balancer adds. The maps are by machine. */
    public record Opinion(Map<String, Double> loads, Map<String, Double> speeds, List<Top.Move> moves) {
        public static final Opinion NONE = new Opinion(Map.of(), Map.of(), List.of());
    }

    /** The servers' loads by their ids, which are all that a ranking needs beside the catalog. */
    public record Measurements(Map<String, ServerLoad> loads, Opinion opinion) {
        public static Measurements take(Calls calls, Catalog catalog, Opinion opinion) {
            return new Measurements(
                    Meter.survey(calls, catalog, SPAN, Meter.Scope.FLOWING_OR_HOLDING, Map.of()), opinion);
        }
    }

    private static final Comparator<Top.ConnectorLoad> BUSIEST_FIRST = Top.greatestFirst(Top.ConnectorLoad::busierRate)
            .thenComparing(Top.greatestFirst(Top.ConnectorLoad::stepsPerSecond))
            .thenComparing(Top.greatestFirst(Top.ConnectorLoad::bufferedBytes))
            .thenComparing(Top.ConnectorLoad::name);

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

    /** By shard, the server that has left its idle parts out. */
    private final Map<Integer, String> abridged = new HashMap<>();

    private final Catalog catalog;

    public Ranking(Catalog catalog, Measurements measurements) {
        this.catalog = catalog;
        loads = measurements.loads();
        opinion = measurements.opinion();
        loads.forEach((server, load) -> {
            load.parts().forEach(part -> runs.put(new Where(part.deployment(), part.shard()), new Run(server, part)));
            load.abridged().forEach(shard -> abridged.put(shard, server));
        });
    }

    /** Lists at most {@code size} of the wanted connectors. The idle ones follow the others, and cost only if they are shown. */
    public Top.Reply page(Predicate<String> wanted, int skip, int size) {
        List<Top.ConnectorLoad> busy = runs.keySet().stream()
                .map(Where::deployment)
                .distinct()
                .flatMap(id -> Stream.ofNullable(catalog.deployments().withLayout(id)))
                .filter(row -> wanted.test(row.name()))
                .map(this::connector)
                .filter(Ranking::isBusy)
                .sorted(BUSIEST_FIRST)
                .toList();
        Set<String> busyNames = busy.stream().map(Top.ConnectorLoad::name).collect(Collectors.toSet());
        List<String> idle = catalog.deployments().deployed().stream()
                .filter(wanted.and(name -> !busyNames.contains(name)))
                .toList();
        long end = (long) skip + size;
        long left = busy.size() + idle.size() - end;
        double putsLeft = busy.stream()
                .skip(end)
                .flatMap(load -> Stream.ofNullable(load.putsPerSecond()))
                .mapToDouble(Double::doubleValue)
                .sum();
        Set<String> asked = Meter.holders(catalog);
        return new Top.Reply(
                Stream.concat(
                                busy.stream().limit(end).skip(skip),
                                idle.stream()
                                        .limit(Math.max(0, end - busy.size()))
                                        .skip(Math.max(0, skip - busy.size()))
                                        .map(name -> connector(catalog.requireDeployed(name))))
                        .sorted(BUSIEST_FIRST)
                        .toList(),
                catalog.members().stream()
                        .map(Enrolment::server)
                        .sorted(Server.IN_ORDER)
                        .map(server -> server(server, asked.contains(server.id())))
                        .sorted(Top.greatestFirst(Top.ServerLoad::stepsPerSecond))
                        .toList(),
                catalog.balancing(),
                opinion.moves(),
                left > 0 ? new Top.Rest((int) left, putsLeft) : null);
    }

    private static boolean isBusy(Top.ConnectorLoad load) {
        return Stream.<@Nullable Number>of(
                        load.busierRate(), load.stepsPerSecond(), load.bufferedBytes(), load.deadLetters())
                .anyMatch(figure -> figure != null && figure.doubleValue() > 0);
    }

    /** Null if nothing is known of that part. */
    private @Nullable Run run(Deployment row, int shard) {
        Run listed = runs.get(new Where(row.layout().id(), shard));
        String server = abridged.get(shard);
        return listed != null || server == null
                ? listed
                : new Run(
                        server,
                        new PartLoad(
                                row.name(),
                                row.layout().id(),
                                shard,
                                Traffic.NONE,
                                null,
                                BufferTotals.of(row.layout(), List.of()),
                                null));
    }

    private Top.ConnectorLoad connector(Deployment deployment) {
        Layout layout = deployment.layout();
        List<Run> found = layout.shards().stream()
                .flatMap(shard -> Stream.ofNullable(run(deployment, shard)))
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
