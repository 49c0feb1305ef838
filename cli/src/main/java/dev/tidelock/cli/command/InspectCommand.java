package dev.tidelock.cli.command;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.Transfers;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.model.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "inspect",
        header = {
            "List a connector's buffered items, cells, dead letters and uncollected outcomes.",
            "",
            "  tidelock inspect queue",
            "  tidelock inspect release --key MSKU-42",
            "  tidelock inspect queue --limit 1000 --json"
        },
        description = "Changes nothing. `tidelock take CONNECTOR/dead-letter` takes a dead letter, and"
                + " `tidelock collect` recovers the items of a client that is gone.")
final class InspectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "CONNECTOR", description = "The connector.")
    String connector;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "10",
            description = "The most items to show of each buffer. Default: ${DEFAULT-VALUE}")
    int limit;

    @Option(
            names = {"--key", "--from"},
            paramLabel = "KEY",
            description =
                    "List only what joins, jobs, mailboxes and pools hold for this key, and what logs hold from this offset on. Write a string of digits with JSON's quotation marks.")
    @Nullable
    String key;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        List<Inspect.Reply> replies;
        try (Tidelock connection = cluster.connect()) {
            replies = ask(ClusterOption.admin(connection));
        }
        Inspect.Reply first = replies.getFirst();
        boolean divided = !first.connector().equals(connector);
        Output.noteIfUnconfirmed(first.unconfirmed());
        if (output.json) {
            Object answer = divided ? ImmutableMap.of("connector", connector, "partitions", replies) : first;
            Output.line(Output.oneLine(Json.write(answer).toStringUtf8()));
        } else {
            for (Inspect.Reply reply : replies) {
                if (divided) {
                    Output.line("== " + reply.connector());
                }
                print(reply);
            }
        }
        if (key != null && !output.json && first.buffers().stream().anyMatch(InspectCommand::isLeftOut)) {
            Output.note(
                    "Only joins, jobs, mailboxes and pools have keys. To see what the other buffers hold, leave out --key.");
        }
        List<String> unreachable = replies.stream()
                .flatMap(reply -> reply.unreachable().stream())
                .distinct()
                .toList();
        unreachable.forEach(part -> Output.note("Left out: " + part));
        return unreachable.isEmpty() ? 0 : Failure.UNKNOWN;
    }

    /** A reply holds items, so the cluster gives one for each partition and none for them all. */
    private List<Inspect.Reply> ask(Transfers.Admin admin) {
        try {
            return List.of(whole(admin, connector));
        } catch (TidelockException e) {
            List<String> partitions = e.code() != TidelockException.Code.BAD_REQUEST
                    ? List.of()
                    : admin.call("status", new Status(connector), Status.Reply.class).connectors().stream()
                            .map(Status.ConnectorStatus::name)
                            .filter(name -> !name.equals(connector))
                            .toList();
            if (partitions.isEmpty()) {
                throw e;
            }
            return partitions.stream().map(name -> whole(admin, name)).toList();
        }
    }

    private Inspect.Reply whole(Transfers.Admin admin, String name) {
        Inspect.Reply reply = page(admin, name, null);
        while (reply.next() != null) {
            reply = joined(reply, page(admin, name, reply.next()));
        }
        return reply;
    }

    private static boolean isLeftOut(Inspect.BufferContent buffer) {
        return Objects.equals(buffer.searched(), false) && !Objects.equals(buffer.fill(), 0L);
    }

    private Inspect.Reply page(Transfers.Admin admin, String name, Inspect.@Nullable Rest after) {
        // Values come as text, and are printed as they stand: parsing one could change it.
        return admin.call("inspect", new Inspect(name, limit, true, key, after), Inspect.Reply.class);
    }

    private Inspect.Reply joined(Inspect.Reply first, Inspect.Reply more) {
        return new Inspect.Reply(
                first.connector(),
                Streams.zip(first.buffers().stream(), more.buffers().stream(), this::joined)
                        .toList(),
                first.cells(),
                first.deadLetters(),
                first.ports(),
                first.closedPorts(),
                Stream.concat(first.unreachable().stream(), more.unreachable().stream())
                        .distinct()
                        .toList(),
                first.unconfirmed() || more.unconfirmed(),
                more.next(),
                first.historyBytes());
    }

    private Inspect.BufferContent joined(Inspect.BufferContent first, Inspect.BufferContent more) {
        Stream<Inspect.Item> items = Stream.concat(first.items().stream(), more.items().stream());
        return new Inspect.BufferContent(
                first.name(),
                first.fill(),
                first.capacity(),
                (limit == 0 ? items : items.limit(limit)).toList(),
                first.itemsInGroups(),
                first.searched(),
                first.log(),
                first.contents());
    }

    private void print(Inspect.Reply reply) {
        List<Inspect.BufferContent> listed = reply.buffers().stream()
                .filter(buffer -> buffer.fill() == null || buffer.fill() > 0)
                .toList();
        long unknown = listed.stream().filter(buffer -> buffer.fill() == null).count();
        Output.line("%d of %s in use%s."
                .formatted(
                        listed.size() - unknown,
                        Output.count(reply.buffers().size(), "buffer"),
                        unknown == 0 ? "" : ", and " + unknown + " not known"));
        for (Inspect.BufferContent buffer : listed) {
            Object fill = buffer.fill() == null ? "an unknown number" : buffer.fill();
            String groups = buffer.itemsInGroups() == null
                    ? ""
                    : " groups, with " + Output.count(buffer.itemsInGroups(), "item");
            String states = buffer.contents() == null ? "" : " (" + buffer.contents() + ")";
            printItems(
                    "%s holds %s of %d%s%s".formatted(buffer.name(), fill, buffer.capacity(), groups, states), buffer);
        }
        if (key == null) {
            reply.cells().forEach(cell -> printItems(cell.name() + " holds 1 of 1", cell));
        }
        Long deadLetters = reply.deadLetters().fill();
        printItems(
                deadLetters == null ? "An unknown number of dead letters" : Output.count(deadLetters, "dead letter"),
                reply.deadLetters());
        if (reply.historyBytes() != null) {
            Output.line(HistoryCommand.size(reply.connector(), reply.historyBytes()));
        }
        var subscribers = new SubscriberTable();
        reply.buffers().forEach(buffer -> subscribers.add(reply.connector(), buffer.name(), buffer.log()));
        subscribers.print();
        List<Map.Entry<String, Inspect.Client>> clients = Stream.concat(
                        clientsAt(reply.ports(), ""), clientsAt(reply.closedPorts(), " (closed)"))
                .toList();
        Output.table("PORT,CLIENT,DONE,NEXT SEQ,KEPT OUTCOMES,WAITING", clients, entry -> {
            Inspect.Client client = entry.getValue();
            return new Object[] {
                entry.getKey(),
                client.client(),
                client.done(),
                client.nextSeq(),
                client.nextSeq() - client.done() - 1,
                client.waiting() + (client.missingSeq() == 0 ? "" : " (seq " + client.missingSeq() + " is missing)")
            };
        });
        if (!reply.unreachable().isEmpty()) {
            Output.line("Ports on shards that did not answer may have clients that are not listed.");
        }
    }

    private static Stream<Map.Entry<String, Inspect.Client>> clientsAt(List<Inspect.PortClients> ports, String remark) {
        return ports.stream()
                .flatMap(port -> port.clients().stream().map(client -> Map.entry(port.name() + remark, client)));
    }

    private void printItems(String heading, Inspect.BufferContent buffer) {
        List<Inspect.Item> items = buffer.items();
        if (key == null) {
            Output.line(heading + (items.isEmpty() ? "." : ", oldest first:"));
        } else if (!items.isEmpty()) {
            Output.line(heading + ", and for that key:");
        } else if (Objects.equals(buffer.searched(), true)) {
            Output.line(heading + ", and none was found for that key.");
        } else {
            Output.line(heading + (Objects.equals(buffer.fill(), 0L) ? "." : ", which were not searched."));
        }
        items.forEach(
                item -> Output.line("  " + Output.oneLine(item.value()) + (item.opaque() ? " (opaque bytes)" : "")));
        if (key == null && buffer.fill() != null && buffer.fill() > items.size()) {
            Output.line("  and " + (buffer.fill() - items.size()) + " more");
        }
    }
}
