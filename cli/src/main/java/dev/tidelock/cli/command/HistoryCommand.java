package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cli.backup.Transfers;
import dev.tidelock.client.Tidelock;
import dev.tidelock.cluster.api.History;
import dev.tidelock.model.Json;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "history",
        header = {
            "Print the steps that a connector has recorded, oldest first.",
            "",
            "  tidelock history release --key 'MSKU 123' --since 1d",
            "  tidelock history release --step 800000000036 --json",
            "  tidelock history release --trim 7d"
        },
        description = "It needs `deploy --history`. TIME is of RFC 3339, or an age such as 1d. If a shard cannot be"
                + " asked, it says so and exits with 3.")
final class HistoryCommand implements Runnable {
    @Parameters(paramLabel = "CONNECTOR", description = "The connector. A name with partitions stands for them all.")
    String connector;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "Only the steps in which a value has this key at the field of `deploy --history-key`.")
    @Nullable
    String key;

    @Option(names = "--step", paramLabel = "ID", description = "Only this step.")
    @Nullable
    String step;

    @Option(names = "--since", paramLabel = "TIME", description = "Only the steps from this time on.")
    @Nullable
    String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Only the steps up to this time.")
    @Nullable
    String until;

    @Option(
            names = "--trim",
            paramLabel = "TIME",
            description = "Drop the steps from before this time, and print none.")
    @Nullable
    String trim;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    private long printed;

    @Override
    public void run() {
        if (trim == null) {
            try (Tidelock connection = cluster.connect()) {
                printAll(ClusterOption.admin(connection));
            }
            return;
        }
        if (Stream.of(key, step, since, until).anyMatch(Objects::nonNull)) {
            throw Failure.badInput("--trim drops all steps before its time, and goes with no other choice of steps");
        }
        History.Trimmed trimmed =
                cluster.call("history-trim", new History.Trim(connector, trim), History.Trimmed.class);
        output.report(trimmed, () -> Output.line(connector + " has no step from before " + trimmed.before() + "."));
    }

    static String size(String connector, long bytes) {
        return "The history of %s has %s.".formatted(connector, Output.count(bytes, "byte"));
    }

    /** A history may be far larger than this heap, so even its JSON is printed page by page. */
    private void printAll(Transfers.Admin admin) {
        // Values come as text, and are printed as they stand: parsing one could change it.
        History request = new History(connector, key, step, since, until, null, History.MOST_STEPS, true);
        History.Page page = admin.call("history", request, History.Page.class);
        if (output.json) {
            System.out.print("{\"steps\":[");
        }
        try {
            print(page);
            while (page.next() != null && !System.out.checkError()) {
                page = admin.call("history", request.following(page), History.Page.class);
                print(page);
            }
        } finally {
            if (output.json) {
                System.out.println(page.next() == null ? "]}" : "],\"incomplete\":true}");
            }
        }
        if (printed == 0 && !output.json) {
            Output.note("No step was found.");
        }
    }

    private void print(History.Page page) {
        StringBuilder text = new StringBuilder();
        for (History.Step each : page.steps()) {
            if (output.json) {
                text.append(printed == 0 ? "" : ",")
                        .append(Output.oneLine(Json.write(each).toStringUtf8()));
            } else {
                text.append(inWords(each)).append('\n');
            }
            printed++;
        }
        Output.text(text.toString());
    }

    private String inWords(History.Step each) {
        return each.operations().stream()
                .map(this::inWords)
                .collect(Collectors.joining(", ", each.at() + " " + each.step() + ": ", ""));
    }

    private String inWords(History.Entry entry) {
        String port = entry.port().startsWith(connector + "/")
                ? entry.port().substring(connector.length() + 1)
                : entry.port().substring(connector.length());
        String what = entry.buffer() == null
                ? "%s %s by %s #%d".formatted(entry.op(), port, entry.client(), entry.seq())
                : "set aside from " + entry.buffer();
        return what + " " + (entry.omitted() ? "(too large)" : Output.oneLine(entry.value()));
    }
}
