package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.rpc.Waiting;
import java.io.Console;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "top",
        header = {
            "Show the live load, busiest first, and the balancer's moves.",
            "",
            "  tidelock top",
            "  tidelock top --by fill --once",
            "  tidelock top --json"
        },
        description = "On a terminal it goes on until Ctrl-C. Otherwise, and with --json, it reports once.")
final class TopCommand implements Runnable {
    private static final Duration REFRESH = Duration.ofSeconds(2);
    private static final String CLEAR_SCREEN = "\033[H\033[2J";
    private static final int SERVERS_SHOWN = 4;
    private static final int MOVES_SHOWN = 5;

    enum Order {
        LOAD,
        FILL
    }

    @Parameters(arity = "0..1", paramLabel = "CONNECTOR", description = "Rank only this connector, or its partitions.")
    @Nullable
    String named;

    @Option(names = "--by", paramLabel = "load|fill", description = "How to rank the tables. Default: load")
    Order order = Order.LOAD;

    @Option(names = "--rows", paramLabel = "N", description = "The most rows in a table. Default: 12")
    int rows = 12;

    @Option(
            names = "--match",
            paramLabel = "PATTERN",
            description = "Rank only the connectors with such names; * is a wildcard.")
    @Nullable
    String match;

    @Option(
            names = "--skip",
            paramLabel = "N",
            description = "Leave out the N busiest. A report has at most " + Pages.SIZE + " connectors.")
    int skip;

    @Option(names = "--once", description = "Report once, even on a terminal.")
    boolean once;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        if (rows < 1) {
            throw Failure.badInput("--rows must be at least 1");
        }
        if (named != null && match != null) {
            throw Failure.badInput("give either a connector or --match");
        }
        boolean live = !once && !output.json && onTerminal();
        while (true) {
            Top.Reply top = cluster.call("top", new Top(named == null ? match : named, skip), Top.Reply.class);
            System.out.print(live ? CLEAR_SCREEN : "");
            output.report(top, () -> print(top));
            if (!live) {
                return;
            }
            Waiting.sleep(REFRESH);
        }
    }

    @SuppressWarnings("SystemConsoleNull")
    private static boolean onTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    private void print(Top.Reply top) {
        Top.Rest rest = Objects.requireNonNullElse(top.rest(), new Top.Rest(0, 0));
        Output.line("%s%,.0f puts a second, on %s and %s. The balancer is %s."
                .formatted(
                        top.connectors().stream().allMatch(Top.ConnectorLoad::complete) ? "" : "At least ",
                        top.connectors().stream()
                                        .flatMap(connector -> Stream.ofNullable(connector.putsPerSecond()))
                                        .mapToDouble(Double::doubleValue)
                                        .sum()
                                + rest.putsPerSecond(),
                        Output.count(top.connectors().size() + rest.connectors(), "connector"),
                        Output.count(top.servers().size(), "server"),
                        top.balancing() ? "on" : "off"));
        Output.table(
                "CONNECTOR,PUTS/S,TAKES/S,STEPS/S,BUFFERED,BYTES,FULLEST,DEAD,SERVERS",
                ranked(top.connectors(), Top.greatestFirst(Top.ConnectorLoad::fill)),
                connector -> new Object[] {
                    connector.name(),
                    whole(connector.putsPerSecond()),
                    whole(connector.takesPerSecond()),
                    whole(connector.stepsPerSecond()),
                    whole(connector.bufferedItems()),
                    whole(connector.bufferedBytes()),
                    Output.percent(connector.fill()),
                    whole(connector.deadLetters()),
                    Output.some(connector.servers(), SERVERS_SHOWN) + (connector.complete() ? "" : " (incomplete)")
                });
        var backlogs = new BacklogTable();
        top.connectors().forEach(connector -> backlogs.add(connector.name(), connector.backlogs()));
        backlogs.print(rows);
        Output.table(
                "SERVER,SITE,STEPS/S,CPU,LOAD,SPEED,BUFFERED,BYTES",
                ranked(top.servers(), Top.greatestFirst(Top.ServerLoad::bufferedBytes)),
                server -> new Object[] {
                    server.id(),
                    server.site(),
                    whole(server.stepsPerSecond()),
                    Output.percent(server.cpu()),
                    Output.percent(server.load()),
                    Output.percent(server.speed()),
                    whole(server.bufferedItems()),
                    whole(server.bufferedBytes())
                });
        Output.table(
                "AGO,MOVE,FROM,TO,STATE,REASON",
                top.moves().stream().limit(Math.min(rows, MOVES_SHOWN)).toList(),
                move -> new Object[] {
                    whole(move.secondsAgo()) + "s",
                    move.connector() == null ? "the lead of shard " + move.shard() : move.connector(),
                    move.from(),
                    move.to(),
                    move.state(),
                    move.reason()
                });
    }

    private <T> List<T> ranked(List<T> byLoad, Comparator<T> fill) {
        return (order == Order.FILL ? byLoad.stream().sorted(fill) : byLoad.stream())
                .limit(rows)
                .toList();
    }

    private static @Nullable String whole(@Nullable Number figure) {
        return figure == null ? null : "%,.0f".formatted(figure.doubleValue());
    }
}
