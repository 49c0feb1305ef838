package dev.tidelock.cli.command;

import com.google.common.collect.Streams;
import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Status.ConnectorStatus;
import dev.tidelock.cluster.api.Status.ShardStatus;
import dev.tidelock.cluster.catalog.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "status",
        header = {
            "Show the servers, their health and the connectors.",
            "",
            "  tidelock status",
            "  tidelock status queue",
            "  tidelock status --match 'orders-*'",
            "  tidelock status --check --json"
        })
final class StatusCommand implements Callable<Integer> {
    private static final int NAMES_SHOWN = 6;

    @Parameters(
            arity = "0..1",
            paramLabel = "CONNECTOR",
            description = "Show this connector's fragments and buffers, or list its partitions.")
    @Nullable
    String connector;

    @Option(
            names = "--match",
            paramLabel = "PATTERN",
            description = "List only the connectors with such names; * is a wildcard.")
    @Nullable
    String match;

    @Option(names = "--all", description = "List every connector, and not only the first " + Pages.SIZE + ".")
    boolean allPages;

    @Option(names = "--shards", description = "List every shard, not only those that wait for something.")
    boolean allShards;

    @Option(
            names = "--check",
            description =
                    "Exit with 1 unless every shard has a leader and all its copies, no server is slow, has met a bug or has unusable certificate files, all refuse the same tokens, no copy that was set aside is left to dismiss, and no connector has a problem.")
    boolean check;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        if (connector != null && match != null) {
            throw Failure.badInput("give either a connector or --match");
        }
        Status.Reply status = ask();
        Output.noteIfUnconfirmed(status.unconfirmed());
        output.report(status, () -> print(status));
        return check && !(healthy(status) && problems(status).isEmpty()) ? Failure.REFUSED : 0;
    }

    private Status.Reply ask() {
        Status.Reply first = cluster.call("status", new Status(connector, match, null), Status.Reply.class);
        List<ConnectorStatus> connectors = new ArrayList<>(first.connectors());
        Status.Rest rest = first.rest();
        while (allPages && rest != null) {
            Status.Reply next = cluster.call("status", new Status(null, match, rest.after()), Status.Reply.class);
            connectors.addAll(next.connectors());
            rest = next.rest();
        }
        return new Status.Reply(
                first.answeredBy(),
                first.level(),
                first.copies(),
                first.servers(),
                first.underReplicated(),
                first.unavailable(),
                first.catalog(),
                first.shards(),
                connectors,
                first.unconfirmed(),
                first.setAside(),
                first.problems(),
                rest);
    }

    private static boolean healthy(Status.Reply status) {
        return status.unavailable() == 0 && status.underReplicated() == 0;
    }

    private static List<String> problems(Status.Reply status) {
        return Streams.concat(
                        status.problems().stream(),
                        bugsMet(status).stream(),
                        slowServers(status).stream(),
                        failedRenewals(status).stream(),
                        status.connectors().stream().flatMap(connector -> connector.problems().stream()),
                        Stream.ofNullable(status.rest()).flatMap(rest -> rest.problems().stream()))
                .toList();
    }

    private static List<String> bugsMet(Status.Reply status) {
        return status.servers().stream()
                .flatMap(server -> Stream.ofNullable(server.bugs())
                        .map(bugs -> "server %s has met %s; report its log, and restart it. The latest: %s"
                                .formatted(
                                        server.id(),
                                        Output.count(bugs.count(), "unexpected exception"),
                                        bugs.latest())))
                .toList();
    }

    private static List<String> slowServers(Status.Reply status) {
        return status.servers().stream()
                .filter(server -> server.reason() != null)
                .map(server -> "server " + server.id() + " is slow, since " + server.reason())
                .toList();
    }

    private static List<String> failedRenewals(Status.Reply status) {
        return status.servers().stream()
                .flatMap(server -> Stream.ofNullable(server.certificate())
                        .map(Status.Certificate::problem)
                        .filter(Objects::nonNull)
                        .map(problem -> "server " + server.id()
                                + " keeps its earlier certificate, and may not start again: " + problem))
                .toList();
    }

    private static String headline(Status.Reply status) {
        long moving = Stream.concat(Stream.of(status.catalog()), status.shards().stream())
                .filter(Status.ShardStatus::onlyMoving)
                .count();
        if (status.unavailable() > 0 || status.underReplicated() > moving) {
            return "Degraded: %s unavailable, %d under-replicated."
                    .formatted(Output.count(status.unavailable(), "shard"), status.underReplicated() - moving);
        }
        if (moving > 0) {
            return "Moving: %s on the way to other servers, and none is short of a copy."
                    .formatted(Output.count(moving, "shard"));
        }
        if (!status.setAside().isEmpty()) {
            return "Degraded: the shards run, but a copy that was set aside holds what its shard lacks.";
        }
        if (!status.problems().isEmpty()) {
            return "Degraded: the shards are whole, but the servers have a problem.";
        }
        if (!bugsMet(status).isEmpty()) {
            return "Degraded: the shards are whole, but a server has met a bug.";
        }
        if (!slowServers(status).isEmpty()) {
            return "Degraded: the shards are whole, but a server is slow.";
        }
        if (!failedRenewals(status).isEmpty()) {
            return "Degraded: the shards are whole, but a server cannot use its certificate's files.";
        }
        return problems(status).isEmpty()
                ? "Healthy: every shard has a leader, and every copy has caught up."
                : "Degraded: the shards are whole, but a connector has a problem.";
    }

    private void print(Status.Reply status) {
        Output.line(headline(status));
        problems(status).forEach(problem -> Output.line("  " + problem));
        if (status.servers().stream()
                .anyMatch(server -> server.newestLevel() != null && server.newestLevel() > status.level())) {
            Output.line("  An upgrade is under way: `tidelock upgrade` says what is left.");
        }
        if (status.copies() != Shard.COPIES) {
            Output.line("  The cluster keeps " + status.copies() + " copies.");
        }
        long full = status.connectors().stream()
                .flatMap(each -> each.backlogs().stream())
                .filter(backlog -> backlog.limit() == BufferBacklog.Limit.PLACES)
                .count();
        if (full > 0) {
            Output.line("  No place is left in " + Output.count(full, "buffer")
                    + ", so writers wait: see the backlogs below.");
        }
        Output.table("SERVER,SITE,MACHINE,ADDRESS,HTTP,VERSION,STATE", status.servers(), server -> new Object[] {
            server.id(),
            server.site(),
            server.machine(),
            server.address(),
            server.http(),
            server.version(),
            (server.up() ? "up" : "down") + (server.state().equals("active") ? "" : ", " + server.state())
        });
        List<ShardStatus> shards = Stream.concat(Stream.of(status.catalog()), status.shards().stream())
                .filter(shard -> allShards || shard.waitingFor() != null)
                .toList();
        Output.table("SHARD,LEADER,COPIES,WAITING FOR", shards, shard -> new Object[] {
            shard.id() == status.catalog().id() ? shard.id() + " (catalog)" : shard.id(),
            shard.leader(),
            String.join(", ", shard.copies()),
            shard.waitingFor()
        });
        Output.table("CONNECTOR,STATE,PORTS,FRAGMENTS,BUFFERED,SERVERS", status.connectors(), StatusCommand::summary);
        if (status.rest() != null) {
            Output.line("And %s, which --all lists, and --match chooses among."
                    .formatted(Output.count(status.rest().connectors(), "more connector")));
        }
        status.connectors().stream()
                .filter(each -> each.name().equals(connector))
                .forEach(StatusCommand::printParts);
        var backlogs = new BacklogTable();
        status.connectors().forEach(each -> backlogs.add(each.name(), each.backlogs()));
        backlogs.print(connector == null ? BacklogTable.USUAL_ROWS : Integer.MAX_VALUE);
        if (connector != null) {
            var subscribers = new SubscriberTable();
            status.connectors()
                    .forEach(each -> each.buffers()
                            .forEach(buffer -> subscribers.add(each.name(), buffer.name(), buffer.log())));
            subscribers.print();
        }
    }

    private static Object[] summary(ConnectorStatus connector) {
        Long buffered = connector.bufferedItems();
        List<String> servers = connector.fragments().stream()
                .map(Status.FragmentStatus::server)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return new Object[] {
            connector.name(),
            connector.state(),
            connector.ports().size(),
            connector.fragments().stream()
                    .mapToInt(Status.FragmentStatus::count)
                    .sum(),
            buffered != null && connector.buffers().stream().allMatch(buffer -> buffer.fill() != null)
                    ? buffered
                    : (buffered == null || buffered == 0 ? "not known" : buffered + " or more"),
            Output.some(servers, NAMES_SHOWN)
        };
    }

    private static @Nullable Object fill(Status.BufferStatus buffer) {
        return buffer.groups() && buffer.fill() != null && buffer.items() != null
                ? Output.count(buffer.fill(), "group") + " with " + Output.count(buffer.items(), "item")
                : buffer.fill();
    }

    private static void printParts(ConnectorStatus connector) {
        if (connector.historyBytes() != null) {
            Output.line("\n" + HistoryCommand.size(connector.name(), connector.historyBytes()));
        }
        Output.table("REGION,SHARD,SERVER,COPIES,NODES", connector.fragments(), fragment -> new Object[] {
            fragment.region(),
            fragment.shard(),
            fragment.server(),
            String.join(", ", fragment.copies()),
            Output.some(fragment.nodes(), NAMES_SHOWN)
        });
        Output.table("BUFFER,FILL,CAPACITY,FULL", connector.buffers(), buffer ->
                new Object[] {buffer.name(), fill(buffer), buffer.capacity(), Output.percent(buffer.fullness())});
    }
}
