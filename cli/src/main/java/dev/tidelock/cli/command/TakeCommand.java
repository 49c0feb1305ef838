package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "take",
        header = {
            "Take a value, or a stream of them, from a port.",
            "",
            "  tidelock take queue/out",
            "  tidelock take queue/out --count 100 > some.jsonl",
            "  tidelock take queue/out --follow --client billing | ./bill",
            "  tidelock take queue/out --follow --timeout 1s    all there is, until a second passes with no item"
        },
        description = "Prints one value a line. The cluster keeps each item until its line has been written.")
final class TakeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "CONNECTOR/PORT", description = "The port.")
    String port;

    @Option(
            names = {"-n", "--count"},
            paramLabel = "N",
            description = "How many items to take. Default: 1")
    long count = 1;

    @Option(
            names = {"-f", "--follow"},
            description = "Keep taking, until Ctrl-C or until --timeout passes with no item.")
    boolean follow;

    @Option(
            names = "--confirm",
            description = "For jobs: a retry counts only once the buffer's result port has had its ticket.")
    boolean confirm;

    @Mixin
    OperationOptions options;

    @Override
    public Integer call() throws InterruptedException {
        if (count < 1 || (follow && count != 1)) {
            throw Failure.badInput("--count must be at least 1, and cannot go with --follow");
        }
        if (options.seq != null && (follow || count > SessionOptions.MAX_WINDOW)) {
            throw Failure.badInput("the cluster keeps the outcomes of numbered takes, so --seq cannot go with --follow,"
                    + " or with a --count over " + SessionOptions.MAX_WINDOW);
        }
        long items = follow ? TakeStream.ENDLESS : count;
        try (Tidelock cluster = options.connect()) {
            options.confirm = confirm;
            PortReader reader = options.reader(cluster, port);
            if (options.seq != null && reader.partitionIndexes().size() > 1) {
                throw Failure.badInput(
                        "each partition of " + port + " has its own numbers, so --seq needs one --partition");
            }
            try (Events events = new Events(cluster, reader)) {
                options.requireRoom(reader, count);
                return new TakeStream(reader, events, options, items, false, options.seq != null).run();
            }
        }
    }
}
