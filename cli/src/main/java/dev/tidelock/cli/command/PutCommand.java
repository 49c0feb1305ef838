package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        header = {
            "Put a value, or a stream of them, to a port.",
            "",
            "  tidelock put queue/in '{\"order\": 1}'",
            "  tidelock put queue/in '\"hello\"' --timeout 5s",
            "  tidelock put queue/in < orders.jsonl",
            "  tidelock put queue/in --client import --seq 1 < orders.jsonl    safe to run again"
        },
        description = "Returns once the step is saved. While it waits, it says on stderr what for.")
final class PutCommand implements Callable<Integer> {
    private static final String STDIN = "-";

    @Parameters(index = "0", paramLabel = "CONNECTOR/PORT", description = "The port.")
    String port;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "JSON",
            description = "The value. Without it, each line of stdin is one.")
    String json = STDIN;

    @Option(names = "--from-line", paramLabel = "N", description = "Leave out the lines of stdin before this one.")
    long fromLine = 1;

    @Mixin
    OperationOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Payload value = json.equals(STDIN) ? null : JsonLines.parse(json, "the value");
        if (fromLine < 1 || (value != null && fromLine != 1)) {
            throw Failure.badInput("--from-line must be at least 1, and is only for stdin");
        }
        try (Tidelock cluster = options.connect()) {
            PortWriter whole = options.writer(cluster, port, value != null);
            if (value == null && whole.isPartitioned()) {
                return new PartitionedPuts(cluster, whole, options, fromLine).run();
            }
            PortWriter writer = value == null
                    ? options.streamWriter(
                            cluster, whole, whole.partitionIndexes().getFirst())
                    : whole.partition(whole.partitionOf(value));
            try (Events events = new Events(cluster, writer)) {
                // Cancelling would refuse a numbered stream's waiting lines for good, even if it is run again.
                if (value != null || options.seq == null) {
                    events.endOnSignal(() -> {});
                } else {
                    events.neverCancel();
                }
                return value == null
                        ? new PutStream(
                                        writer,
                                        events,
                                        options,
                                        new JsonLines(System.in, fromLine),
                                        fromLine,
                                        List.of(port))
                                .run()
                        : putOne(writer, events, value);
            }
        }
    }

    private int putOne(PortWriter writer, Events events, Payload value) throws InterruptedException {
        options.requireRoom(writer, 1);
        events.unlessEnding(1, () -> writer.put(value, options.timeout, events));
        return switch (events.next()) {
            case Events.Completed(var outcome) -> {
                options.output.report(
                        Answer.completed(writer, outcome), () -> Output.line("Completed in step " + outcome.stepId()));
                yield 0;
            }
            case Events.Refused refused -> options.reportRefused("put", writer, refused);
            case Events.Unknown unknown ->
                options.reportUnknown(
                        "put", writer, unknown, options.repeat(writer, unknown.seq(), "put", writer.port(), json));
            case Events.Rejected(var _, var error)
            when error.code() == TidelockException.Code.CONFLICT ->
                throw Failure.badInput(String.valueOf(error.getMessage()));
            case Events.Rejected rejected -> throw rejected.error();
            case Events.Ended _, Events.Surplus _ -> Failure.REFUSED;
        };
    }
}
