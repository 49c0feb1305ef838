package dev.tidelock.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "inspect",
        header = {
            "List a connector's buffered items, dead letters and uncollected outcomes.",
            "",
            "  tidelock inspect queue",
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

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        // The reply holds users' values as raw JSON, which --json must pass on digit for digit.
        String text = cluster.call("inspect", new Inspect(connector, limit));
        JsonNode reply = Json.MAPPER.readTree(text);
        if (output.json) {
            Output.line(text.replaceAll("[\r\n]", " "));
        } else {
            print(reply);
        }
        reply.path("unreachable").forEach(part -> Output.note("Left out: " + part.asText()));
        return reply.path("unreachable").isEmpty() ? 0 : Failure.UNKNOWN;
    }

    private static void print(JsonNode reply) {
        List<JsonNode> filled = reply.path("buffers")
                .valueStream()
                .filter(buffer -> buffer.path("fill").asLong() > 0)
                .toList();
        Output.line("%d of %s in use."
                .formatted(filled.size(), Output.count(reply.path("buffers").size(), "buffer")));
        for (JsonNode buffer : filled) {
            printItems(
                    "%s holds %s of %s"
                            .formatted(buffer.path("name").asText(), buffer.path("fill"), buffer.path("capacity")),
                    buffer);
        }
        JsonNode deadLetters = reply.path("deadLetters");
        printItems(Output.count(deadLetters.path("fill").asLong(), "dead letter"), deadLetters);
        List<Map.Entry<String, JsonNode>> clients = reply.path("ports")
                .valueStream()
                .flatMap(port -> port.path("clients")
                        .valueStream()
                        .map(client -> Map.entry(port.path("name").asText(), client)))
                .toList();
        Output.table("PORT,CLIENT,DONE,NEXT SEQ,KEPT OUTCOMES,WAITING", clients, entry -> {
            JsonNode client = entry.getValue();
            long done = client.path("done").asLong();
            long nextSeq = client.path("nextSeq").asLong();
            return new Object[] {
                entry.getKey(),
                client.path("client").asText(),
                done,
                nextSeq,
                nextSeq - done - 1,
                client.path("waiting")
            };
        });
    }

    private static void printItems(String heading, JsonNode buffer) {
        JsonNode items = buffer.path("items");
        Output.line(heading + (items.isEmpty() ? "." : ", oldest first:"));
        items.forEach(item -> Output.line("  " + item.path("value")));
        long hidden = buffer.path("fill").asLong() - items.size();
        if (hidden > 0) {
            Output.line("  and " + hidden + " more");
        }
    }
}
