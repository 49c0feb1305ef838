package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.TidelockException;
import dev.tidelock.model.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes items and writes each as a line of stdout. An item is acknowledged only after its line has been written, so
 * one that cannot be written stays in the cluster, under the client's name.
 */
final class TakeStream {
    static final long ENDLESS = Long.MAX_VALUE;

    private static final int TAKES_AHEAD_MAX = 2_048;

    /** Unlike System.out, reports a closed pipe. */
    private final OutputStream stdout = new FileOutputStream(FileDescriptor.out);

    private final PortReader reader;
    private final Events events;
    private final OperationOptions options;
    private final boolean keptOnly;
    private final long count;
    private long wanted;
    private long asked;
    private long written;
    private long unwritten;
    private long lastItemNanos = System.nanoTime();
    private Events.@Nullable Event setback;

    /** With {@code keptOnly}, {@code count} is the number of kept outcomes to read, of which some may be refusals. */
    TakeStream(PortReader reader, Events events, OperationOptions options, long count, boolean keptOnly) {
        this.reader = reader;
        this.events = events;
        this.options = options;
        this.keptOnly = keptOnly;
        this.count = count;
        wanted = count;
    }

    long written() {
        return written;
    }

    int run() throws InterruptedException {
        events.endOnSignal();
        ask(options.timeout);
        for (Events.Event event = events.next(); !(event instanceof Events.Ended); event = events.next()) {
            asked--;
            switch (event) {
                case Events.Completed(var outcome) -> write(outcome);
                case Events.Refused refused -> onRefused(refused);
                default -> {
                    // An unknown outcome matters more than anything else that went wrong.
                    setback = setback instanceof Events.Unknown ? setback : event;
                    events.end();
                }
            }
            ask(timeLeft());
        }
        return conclude();
    }

    /** Asks for few at first and more as items come, so that little is taken for a reader that soon goes away. */
    private void ask(@Nullable Duration timeout) {
        long ahead = Math.min(wanted, Math.min(TAKES_AHEAD_MAX, written + 1));
        if (wanted == 0) {
            events.end();
        } else if (asked <= ahead / 2) {
            int more = (int) (ahead - asked);
            try {
                asked += events.unlessEnding(() -> reader.take(more, timeout, events)) ? more : 0;
            } catch (TidelockException ended) {
                setback = setback == null ? new Events.Rejected(reader.nextSeq(), ended) : setback;
                events.end();
            }
        }
    }

    private @Nullable Duration timeLeft() {
        Duration timeout = options.timeout;
        return timeout == null ? null : timeout.minusNanos(System.nanoTime() - lastItemNanos);
    }

    private void onRefused(Events.Refused refused) {
        Duration left = timeLeft();
        boolean ofEarlierRun = options.seq == null && refused.seq() < reader.nextSeqAtOpen();
        boolean itemsCameSince = written > 0 && left != null && left.isPositive();
        if (keptOnly) {
            wanted--;
        } else if (!ofEarlierRun && !itemsCameSince) {
            setback = setback == null ? refused : setback;
            events.end();
        }
    }

    private void write(Outcome.Completed outcome) {
        if (unwritten == 0 && tryToWrite(outcome)) {
            reader.acknowledge(outcome.seq());
            written++;
            wanted--;
            lastItemNanos = System.nanoTime();
        } else {
            unwritten++;
            events.end();
        }
    }

    private boolean tryToWrite(Outcome.Completed outcome) {
        String line = options.output.json
                ? Json.write(Answer.completed(reader, outcome)).toStringUtf8()
                : Answer.oneLine(outcome.item());
        try {
            stdout.write((line + "\n").getBytes(StandardCharsets.UTF_8));
            return true;
        } catch (IOException closed) {
            return false;
        }
    }

    private int conclude() {
        String collect = options.cluster.commandLine(
                options.client == null
                        ? List.of("collect", reader.port(), "--client", reader.client(), "--erase")
                        : List.of(keptOnly ? "collect" : "take", reader.port(), "--client", reader.client()));
        if (unwritten > 0) {
            Output.note("The output has closed. The cluster keeps %s that could not be written. To get them: %s"
                    .formatted(Output.count(unwritten, "item"), collect));
        }
        return switch (setback) {
            case Events.Unknown unknown ->
                options.reportUnknown(
                        "take",
                        reader,
                        unknown,
                        count == 1 ? options.repeat(reader, unknown.seq(), "take", reader.port()) : collect);
            case Events.Rejected rejected -> throw rejected.error();
            case Events.Refused refused
            when count != ENDLESS && unwritten == 0 && wanted > 0 -> options.reportRefused("take", reader, refused);
            case null, default -> unwritten > 0 || (count != ENDLESS && wanted > 0) ? Failure.REFUSED : 0;
        };
    }
}
