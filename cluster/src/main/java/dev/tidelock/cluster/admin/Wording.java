package dev.tidelock.cluster.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.LogStatus;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.shard.query.BufferBacklogs;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.PartReport.ClientReport;
import dev.tidelock.engine.PartReport.EndReport;
import dev.tidelock.engine.StorageLimit;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the causes that an {@link Inquiry} found into words, made exact by what the ends and servers say of themselves.
 *
 * @param census of the copies of the shards that could not be reached
 */
record Wording(Deployment deployment, Catalog catalog, Leaders leaders, EndCensus ends, Census census) {
    private static final int CLIENTS_NAMED = 10;

    List<Why.Cause> of(String port, Collection<Explanation.Cause> causes) {
        int shard =
                requireNonNull(deployment.layout().ports().get(port)).place().shard();
        List<Why.Cause> worded = new ArrayList<>(heldBack(port, shard));
        turnsClientsAway(port, shard).ifPresent(worded::add);
        for (Explanation.Cause cause : causes) {
            List<Why.Cause> exact = switch (cause.kind()) {
                // The sink of a lossy looks held while it cannot tell whether a take waits.
                case NO_PUT, NO_TAKE, OVER_LIMIT, IN_DOUBT -> heldBack(cause.name(), cause.shard());
                case BUFFER_FULL ->
                    isOverLimit(cause.name()) ? List.of(overLimit(cause.name(), cause.shard())) : List.of();
                case UNREACHABLE -> asleep(ends.whyAsleep(cause.shard()));
                case HALF_CUT_OFF -> asleep(ends.whyAsleep(cause.name()));
                default -> List.of();
            };
            worded.addAll(exact.isEmpty() ? List.of(word(cause)) : exact);
            turnsClientsAway(cause.name(), cause.shard()).ifPresent(worded::add);
        }
        Problems.outsideSite(catalog, deployment)
                .forEach(text -> worded.add(new Why.Cause(Why.OUTSIDE_SITE, deployment.name(), null, text)));
        return worded.stream().distinct().toList();
    }

    private List<Why.Cause> asleep(Optional<String> cause) {
        return cause.map(text -> new Why.Cause("structure", deployment.name(), null, text)).stream()
                .toList();
    }

    private Optional<Why.Cause> turnsClientsAway(String port, int shard) {
        return Optional.ofNullable(ends.port(port))
                .map(EndReport::closedToNewClients)
                .map(cause -> new Why.Cause(
                        "port-full", port, leaders.lastKnown(shard), Problems.fullPort(deployment, port, cause)));
    }

    /** What keeps the requests at a port from counting. */
    private List<Why.Cause> heldBack(String port, int shard) {
        EndReport end = ends.port(port);
        if (end == null) {
            return List.of();
        }
        List<ClientReport> early =
                end.clients().stream().filter(client -> client.missingSeq() > 0).toList();
        String operation = end.kind() == End.Kind.PUT ? "put" : "take";
        String server = leaders.lastKnown(shard);
        List<Why.Cause> causes = new ArrayList<>();
        for (ClientReport client : Iterables.limit(early, CLIENTS_NAMED)) {
            String text = "a %s of client %s at %s waits for its seq %d, which has not arrived"
                    .formatted(operation, client.client(), place(port), client.missingSeq());
            causes.add(new Why.Cause("earlier-seq", port, server, text, client.client()));
        }
        int rest = early.size() - causes.size();
        if (rest > 0) {
            String text = "a %s of %d more %s at %s waits for an earlier seq, which has not arrived"
                    .formatted(operation, rest, rest == 1 ? "client" : "clients", place(port));
            causes.add(new Why.Cause("earlier-seq", port, server, text));
        }
        if (end.overLimit()) {
            causes.add(overLimit(port, shard));
        }
        return causes;
    }

    /** The reading half of a split buffer that is over its limit grants no credit, so the writing half looks full. */
    private boolean isOverLimit(String buffer) {
        return isOverLimit(ends.get(End.Kind.PUSH, buffer)) || isOverLimit(ends.get(End.Kind.POP, buffer));
    }

    private boolean isAllOnItsWay(String buffer) {
        EndReport reading = ends.get(End.Kind.POP, buffer);
        Long fill = ends.fill(buffer);
        return reading != null && reading.waiting() == 0 && fill != null && fill > 0;
    }

    private static boolean isOverLimit(@Nullable EndReport end) {
        return end != null && end.overLimit();
    }

    private Why.Cause overLimit(String name, int shard) {
        Optional<StorageLimit> ofHistory = Stream.of(End.Kind.PUT, End.Kind.TAKE)
                .flatMap(kind -> Stream.ofNullable(ends.get(kind, name)))
                .flatMap(port -> Stream.ofNullable(port.storageLimit()))
                .findFirst();
        if (ofHistory.isPresent()) {
            return new Why.Cause(
                    "over-limit", name, leaders.lastKnown(shard), Problems.historyFull(deployment, ofHistory.get()));
        }
        Optional<String> stored = Stream.of(End.Kind.PUSH, End.Kind.POP)
                .flatMap(kind -> Stream.ofNullable(ends.get(kind, name)))
                .flatMap(end -> Stream.ofNullable(BufferBacklogs.side(end)))
                .min(BufferBacklog.WORST_FIRST)
                .flatMap(backlog -> Problems.heldBack(deployment, backlog));
        String text = deployment.layout().ports().containsKey(name)
                ? "a client of " + place(name)
                        + " keeps as many bytes as it may, until it says done or its shard has room"
                : name + " holds as many bytes as it may, until items are taken from it or from others on its shard";
        return new Why.Cause("over-limit", name, leaders.lastKnown(shard), stored.orElse(text));
    }

    /** What the keyed buffer with that end holds, if anything. */
    private Optional<String> contents(String end) {
        return ends.contents(Buffer.nameAt(end));
    }

    /** For a log that a subscriber holds back, the end of a sentence about it. */
    private String laggard(String end) {
        return Optional.ofNullable(LogStatus.of(ends.get(End.Kind.POP, Buffer.nameAt(end)), 1))
                .flatMap(log -> log.laggard().filter(first -> first.offset() < log.next()))
                .map(slowest ->
                        "; subscriber %s is furthest behind, at offset %d: let it take, `seek` it on, or `forget` it"
                                .formatted(slowest.client(), slowest.offset()))
                .orElse("");
    }

    private String place(String port) {
        return deployment.name() + "/" + port;
    }

    private Why.Cause word(Explanation.Cause cause) {
        String kind = cause.kind().name().toLowerCase(Locale.ROOT).replace('_', '-');
        String name = cause.name();
        String server = leaders.lastKnown(cause.shard());
        Function<String, Why.Cause> saying = text -> new Why.Cause(kind, name, server, text);
        return switch (cause.kind()) {
            case NO_PUT -> saying.apply("no put is waiting at " + place(name));
            case NO_TAKE -> saying.apply("no take is waiting at " + place(name));
            case BUFFER_FULL ->
                saying.apply("buffer " + Buffer.nameAt(name) + " is full"
                        + contents(name).map(held -> " (" + held + ")").orElse("") + laggard(name));
            case BUFFER_EMPTY ->
                saying.apply(contents(name)
                        .map(held -> "buffer " + name + " has nothing to give yet (" + held + ")")
                        .orElse("buffer " + Buffer.nameAt(name)
                                + (isAllOnItsWay(name)
                                        ? " has items, but none has reached its reader's shard"
                                        : " is empty")));
            case BUFFER_UNREAD -> saying.apply("the next item of buffer " + name + " has yet to be read from the disk");
            case IN_DOUBT -> saying.apply(name + " is held by a step that has not been decided");
            case OVER_LIMIT -> overLimit(name, cause.shard());
            case STRUCTURE -> saying.apply(name);
            case HALF_CUT_OFF ->
                new Why.Cause(
                        "unreachable",
                        "shard " + cause.shard(),
                        server,
                        "the far half of buffer " + name + " is cut off from the near one");
            case UNREACHABLE -> unreachable(cause.shard());
        };
    }

    /** A silent follower is no cause while the shard has a leader and a majority. */
    private Why.Cause unreachable(int shard) {
        List<String> copies = catalog.copies(shard);
        List<String> silent = copies.stream()
                .filter(server -> !census.copies(shard).containsKey(server))
                .toList();
        String leader = census.leader(shard).orElse(null);
        String server;
        String reason;
        if (leader != null && 2 * silent.size() < copies.size()) {
            server = leader;
            reason = "its neighbours do not hear its leader, " + leader;
        } else if (silent.isEmpty()) {
            server = leaders.lastKnown(shard);
            reason = "its copies have yet to elect a leader";
        } else {
            server = silent.getFirst();
            reason = "no answer from server " + String.join(", ", silent);
        }
        return new Why.Cause(
                "unreachable", "shard " + shard, server, "shard " + shard + " cannot be reached: " + reason);
    }
}
