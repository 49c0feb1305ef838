package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Leaders;
import dev.tidelock.cluster.shard.Queries;
import dev.tidelock.engine.Explanation;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One run of {@code why}: follows causes from a port up its region's tree, and on through full and empty buffers. */
final class Inquiry {
    private static final Duration ASK_PATIENCE = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final int BUFFERS_AT_ONCE = 64;

    private record EndAt(Layout.Place place, End.Kind kind, String name) {}

    private final Catalog catalog;
    private final Deployment deployment;
    private final Layout layout;
    private final Calls calls;
    private final LeaderCalls leaderCalls;
    private final Leaders leaders;

    Inquiry(Catalog catalog, Deployment deployment, Calls calls, LeaderCalls leaderCalls, Leaders leaders) {
        this.catalog = catalog;
        this.deployment = deployment;
        this.layout = deployment.layout();
        this.calls = calls;
        this.leaderCalls = leaderCalls;
        this.leaders = leaders;
    }

    List<Why.Cause> causes(String port) {
        Layout.PortPlace at = layout.ports().get(port);
        if (at == null) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND, "connector " + deployment.name() + " has no port '" + port + "'");
        }
        if (deployment.stage() != Deployment.Stage.RUNNING) {
            String text = "connector " + deployment.name() + " is "
                    + deployment.stage().word();
            return List.of(new Why.Cause("structure", deployment.name(), null, text));
        }
        Set<Explanation.Cause> causes = new LinkedHashSet<>();
        Set<EndAt> asked = new HashSet<>();
        Deadline deadline = Deadline.after(PATIENCE);
        List<EndAt> wave =
                List.of(new EndAt(at.place(), at.operation() == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE, port));
        while (!wave.isEmpty() && !deadline.passed()) {
            asked.addAll(wave);
            List<Explanation.Cause> found = calls.all(wave, this::explain).stream()
                    .flatMap(List::stream)
                    .toList();
            causes.addAll(found);
            wave = found.stream()
                    .flatMap(cause -> farEnd(cause).stream())
                    .filter(end -> !asked.contains(end))
                    .distinct()
                    .limit(BUFFERS_AT_ONCE)
                    .toList();
        }
        Census census = Census.take(catalog, calls, copiesOfUnreachable(causes), false);
        return causes.stream().map(cause -> word(cause, census)).distinct().toList();
    }

    /** Asks at the end's own shard, and then at each shard that sees more of its region. */
    private List<Explanation.Cause> explain(EndAt end) {
        Set<Explanation.Cause> known = new LinkedHashSet<>();
        Set<Integer> asked = new HashSet<>();
        for (int shard = end.place().shard(); shard != -1 && asked.add(shard); ) {
            var question =
                    new Queries.WhyOf(new Queries.PartOf(shard, layout.id()), end.place(), end.kind(), end.name());
            try {
                Explanation answer = leaderCalls.call(shard, Queries.WHY, question, ASK_PATIENCE);
                known.removeIf(cause -> cause.kind() != Explanation.Kind.HALF_CUT_OFF);
                known.addAll(answer.causes());
                shard = answer.askShard();
            } catch (ClusterException e) {
                known.add(new Explanation.Cause(Explanation.Kind.UNREACHABLE, shard, ""));
            }
        }
        return List.copyOf(known);
    }

    private Optional<EndAt> farEnd(Explanation.Cause cause) {
        Optional<Layout.BufferPlace> named = buffer(cause.name());
        return switch (cause.kind()) {
            case BUFFER_FULL -> named.map(buffer -> new EndAt(buffer.reader(), End.Kind.POP, buffer.name()));
            case BUFFER_EMPTY -> named.map(buffer -> new EndAt(buffer.writer(), End.Kind.PUSH, buffer.name()));
            default -> Optional.empty();
        };
    }

    private Optional<Layout.BufferPlace> buffer(String name) {
        return layout.buffers().stream()
                .filter(buffer -> buffer.name().equals(name))
                .findFirst();
    }

    private Set<String> copiesOfUnreachable(Set<Explanation.Cause> causes) {
        return causes.stream()
                .filter(cause -> cause.kind() == Explanation.Kind.UNREACHABLE)
                .flatMap(cause -> catalog.copies(cause.shard()).stream())
                .collect(Collectors.toSet());
    }

    private Why.Cause word(Explanation.Cause cause, Census census) {
        String kind = cause.kind().name().toLowerCase(Locale.ROOT).replace('_', '-');
        String name = cause.name();
        String server = leaders.lastKnown(cause.shard());
        Function<String, Why.Cause> saying = text -> new Why.Cause(kind, name, server, text);
        return switch (cause.kind()) {
            case NO_PUT -> saying.apply("no put is waiting at " + deployment.name() + "/" + name);
            case NO_TAKE -> saying.apply("no take is waiting at " + deployment.name() + "/" + name);
            case BUFFER_FULL -> saying.apply("buffer " + name + " is full");
            case BUFFER_EMPTY -> saying.apply("buffer " + name + " is empty");
            case IN_DOUBT -> saying.apply(name + " is held by a step that has not been decided");
            case OVER_LIMIT -> saying.apply(name + " holds as many bytes as it may, until items are taken and done");
            case STRUCTURE -> saying.apply(name);
            case HALF_CUT_OFF ->
                new Why.Cause(
                        "unreachable",
                        "shard " + cause.shard(),
                        server,
                        "the far half of buffer " + name + " is cut off from the near one");
            case UNREACHABLE -> unreachable(cause.shard(), census);
        };
    }

    private Why.Cause unreachable(int shard, Census census) {
        List<String> silent = catalog.copies(shard).stream()
                .filter(server -> !census.copies(shard).containsKey(server))
                .toList();
        String server = silent.isEmpty() ? leaders.lastKnown(shard) : silent.getFirst();
        String text = "shard " + shard + " cannot be reached: "
                + (silent.isEmpty()
                        ? "its neighbours do not hear its leader, " + server
                        : "no answer from server " + String.join(", ", silent));
        return new Why.Cause("unreachable", "shard " + shard, server, text);
    }
}
