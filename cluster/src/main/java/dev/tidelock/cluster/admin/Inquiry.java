package dev.tidelock.cluster.admin;

import com.google.common.collect.Streams;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.shard.query.BufferBacklogs;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One run of {@code why}: follows causes from a port up its region's tree, and on through full and empty buffers. */
final class Inquiry {
    private static final Duration ASK_PATIENCE = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final int BUFFERS_AT_ONCE = 64;

    private record EndAt(Layout.Place place, End.Kind kind, String name) {}

    private final Catalog catalog;
    private final Deployment deployment;
    private final Layout layout;
    private final Map<String, Layout.BufferPlace> buffers = new HashMap<>();
    private final Set<Integer> answered = new ConcurrentSkipListSet<>();
    private final Calls calls;
    private final LeaderCalls leaderCalls;
    private final Leaders leaders;

    Inquiry(Catalog catalog, Deployment deployment, Calls calls, LeaderCalls leaderCalls, Leaders leaders) {
        this.catalog = catalog;
        this.deployment = deployment;
        this.layout = deployment.layout();
        layout.buffers().forEach(buffer -> buffers.put(buffer.name(), buffer));
        this.calls = calls;
        this.leaderCalls = leaderCalls;
        this.leaders = leaders;
    }

    Why.Reply answer(String port, boolean unconfirmed) {
        String address = deployment.name() + "/" + port;
        Layout.PortPlace at = layout.ports().get(port);
        if (at == null) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND, "connector " + deployment.name() + " has no port '" + port + "'");
        }
        if (!deployment.isRunning()
                && !(deployment.state() instanceof Fetching || deployment.state() instanceof Moving)) {
            String text = "connector " + deployment.name() + " is " + deployment.word();
            return new Why.Reply(
                    address,
                    List.of(new Why.Cause("structure", deployment.name(), null, text)),
                    List.of(),
                    unconfirmed);
        }
        EndAt start = endAt(at, port);
        Set<Explanation.Cause> causes = new LinkedHashSet<>();
        Set<EndAt> reached = new HashSet<>(Set.of(start));
        List<EndAt> open = new ArrayList<>(List.of(start));
        for (Deadline deadline = Deadline.after(PATIENCE); !open.isEmpty() && !deadline.passed(); ) {
            List<EndAt> wave = open.subList(0, Math.min(open.size(), BUFFERS_AT_ONCE));
            List<Explanation.Cause> found = calls.all(List.copyOf(wave), this::explain).stream()
                    .flatMap(List::stream)
                    .toList();
            found = calls.all(found, this::unfold).stream()
                    .flatMap(List::stream)
                    .toList();
            wave.clear();
            causes.addAll(found);
            found.stream()
                    .flatMap(cause -> farEnd(cause).stream())
                    .filter(reached::add)
                    .forEach(open::add);
        }
        Wording wording = wording(causes, reached);
        List<Why.Cause> worded = new ArrayList<>(gatherings());
        worded.addAll(blockages(wording.ends(), causes, reached));
        worded.addAll(wording.of(port, causes));
        if (!open.isEmpty()) {
            String text =
                    "there may be more causes, behind buffer " + open.getFirst().name();
            worded.add(new Why.Cause("incomplete", open.getFirst().name(), null, text));
        }
        return new Why.Reply(
                address, worded, BufferBacklogs.ofEnds(layout, wording.ends().all().stream()), unconfirmed);
    }

    /** Those in the regions that the causes lead to. A keyed buffer's contents may wait at any output, so then all count. */
    private List<Why.Cause> blockages(EndCensus ends, Set<Explanation.Cause> causes, Set<EndAt> reached) {
        List<PartReport.Blockage> met = ends.blockages().stream()
                .filter(blockage -> causes.stream().anyMatch(Explanation.Cause::inside)
                        || reached.stream().anyMatch(end -> end.place().region() == blockage.region()))
                .distinct()
                .limit(Problems.MOST_HOLDERS)
                .toList();
        var holders = new Holders(deployment.name(), () -> catalog, calls, leaderCalls);
        Map<String, Optional<String>> advice = calls.answers(
                met.stream()
                        .flatMap(blockage -> blockage.holders().stream().limit(Problems.MOST_HOLDERS))
                        .distinct()
                        .toList(),
                holders::advice);
        return Stream.concat(
                        met.stream()
                                .map(blockage -> new Why.Cause(
                                        "blocked",
                                        blockage.holders().getFirst(),
                                        null,
                                        Problems.failure(deployment, blockage))),
                        advice.entrySet().stream()
                                .flatMap(holder -> holder.getValue().stream()
                                        .map(text -> new Why.Cause("suspect", holder.getKey(), null, text))))
                .distinct()
                .toList();
    }

    /** An engine does not know that its shard can commit nothing. */
    private List<Why.Cause> gatherings() {
        Census census = Census.take(catalog, calls, serversOf(answered));
        return answered.stream()
                .flatMap(shard -> census.awaitedGatherers(shard).stream()
                        .map(server -> new Why.Cause(
                                "unreachable",
                                "shard " + shard,
                                server,
                                "shard %d can save nothing until its copy on %s has fetched its backlogs, or another copy returns"
                                        .formatted(shard, server))))
                .toList();
    }

    private Set<String> serversOf(Set<Integer> shards) {
        return shards.stream().flatMap(shard -> catalog.copies(shard).stream()).collect(Collectors.toSet());
    }

    /** Asks at the end's own shard, and then at each shard that sees more of its region. */
    private List<Explanation.Cause> explain(EndAt end) {
        Set<Explanation.Cause> known = new LinkedHashSet<>();
        Set<Integer> asked = new HashSet<>();
        List<Explanation.Cause> insideFold = new ArrayList<>();
        String name = end.name();
        for (int shard = end.place().shard(); shard != -1 && asked.add(shard); ) {
            var question = new Queries.WhyOf(new Queries.PartOf(shard, layout.id()), end.place(), end.kind(), name);
            try {
                Explanation answer = leaderCalls.call(shard, Queries.WHY, question, ASK_PATIENCE);
                answered.add(shard);
                known.removeIf(cause -> cause.kind() != Explanation.Kind.HALF_CUT_OFF);
                known.addAll(answer.causes());
                known.addAll(insideFold);
                if (answer.fold() != null) {
                    insideFold.addAll(answer.causes());
                    name = answer.fold();
                }
                shard = answer.askShard();
            } catch (ClusterException e) {
                known.add(new Explanation.Cause(Explanation.Kind.UNREACHABLE, shard, ""));
            }
        }
        return List.copyOf(known);
    }

    /** Only a fold's own shard knows which of its ports are meant. */
    private List<Explanation.Cause> unfold(Explanation.Cause cause) {
        return Explanation.firstPortOf(cause.name())
                .filter(_ -> cause.kind() != Explanation.Kind.STRUCTURE)
                .map(layout.ports()::get)
                .map(at -> explain(endAt(at, cause.name())))
                .orElse(List.of(cause));
    }

    private static EndAt endAt(Layout.PortPlace at, String name) {
        return new EndAt(at.place(), at.operation() == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE, name);
    }

    private Optional<EndAt> farEnd(Explanation.Cause cause) {
        Optional<Layout.BufferPlace> named = cause.inside() ? Optional.empty() : buffer(cause.name());
        return switch (cause.kind()) {
            case BUFFER_FULL, OVER_LIMIT ->
                named.map(buffer -> new EndAt(buffer.reader(), End.Kind.POP, buffer.name()));
            case BUFFER_EMPTY -> named.map(buffer -> new EndAt(buffer.writer(), End.Kind.PUSH, buffer.name()));
            default -> Optional.empty();
        };
    }

    private Optional<Layout.BufferPlace> buffer(String name) {
        return Optional.ofNullable(buffers.get(Buffer.nameAt(name)));
    }

    /** A shard that sees an end through its offers knows that it is not ready, and only the end's own shard knows why. */
    private Wording wording(Set<Explanation.Cause> causes, Set<EndAt> reached) {
        Set<Integer> unreachable = causes.stream()
                .filter(cause -> cause.kind() == Explanation.Kind.UNREACHABLE)
                .map(Explanation.Cause::shard)
                .collect(Collectors.toSet());
        Census census = Census.take(catalog, calls, serversOf(unreachable));
        Set<Integer> owners = Streams.concat(
                        layout.buffers().stream()
                                .flatMap(buffer -> Stream.of(
                                        buffer.writer().shard(), buffer.reader().shard())),
                        answered.stream(),
                        causes.stream().map(Explanation.Cause::shard),
                        reached.stream().map(end -> end.place().shard()))
                .filter(shard ->
                        !unreachable.contains(shard) || census.leader(shard).isPresent())
                .collect(Collectors.toSet());
        return new Wording(
                deployment, catalog, leaders, new EndCensus(layout, owners, calls, leaderCalls, ASK_PATIENCE), census);
    }
}
