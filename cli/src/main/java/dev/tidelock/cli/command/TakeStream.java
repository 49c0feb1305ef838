package dev.tidelock.cli.command;

import com.google.common.base.Joiner;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.Leftovers;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.TidelockException;
import dev.tidelock.model.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes items and writes each as a line of stdout. An item is acknowledged only after its line has been written, so
 * one that cannot be written stays in the cluster, under the client's name.
 */
final class TakeStream {
    static final long ENDLESS = Long.MAX_VALUE;

    private static final int TAKES_AHEAD_MAX = 2_048;

    /** After a signal, the items that were already taken are written for this long. A line may then take as long again. */
    private static final Duration SIGNAL_GRACE = Duration.ofSeconds(2);

    /** Unlike System.out, reports a closed pipe, and closing it ends a write that is blocked. */
    private final FileChannel stdout = new FileOutputStream(FileDescriptor.out).getChannel();

    private final PortReader reader;
    private final Events events;
    private final OperationOptions options;
    private final boolean keptOnly;
    private final long count;
    private final int partitions;
    /** Whether the outcomes stay kept, so that a repeat is to write the same lines. */
    private final boolean keeping;

    private final Map<Integer, WrittenItems> writtenItems = new HashMap<>();

    private volatile boolean outOfTime;
    private volatile boolean writing;
    private boolean outputClosed;
    private boolean metBytes;
    private long wanted;
    private long asked;
    private long written;
    private long unwritten;
    private long releasedSeq;
    // The span of the takes whose items are unwritten or whose outcomes are unknown. Refusals may lie within it.
    private long firstLeftSeq = Long.MAX_VALUE;
    private long lastLeftSeq;
    private long lastItemNanos = System.nanoTime();
    private Events.@Nullable Event setback;

    /** With {@code keptOnly}, {@code count} is the number of kept outcomes to read, of which some may be refusals. */
    TakeStream(
            PortReader reader, Events events, OperationOptions options, long count, boolean keptOnly, boolean keeping) {
        this.reader = reader;
        this.events = events;
        this.options = options;
        this.keptOnly = keptOnly;
        this.count = count;
        wanted = count;
        this.keeping = keeping;
        partitions = reader.partitionIndexes().size();
        if (partitions == 1) {
            releasedSeq = reader.doneAtOpen();
            var _ = keeping ? null : writtenAt(reader.partitionIndexes().getFirst());
        }
    }

    private WrittenItems writtenAt(int partition) {
        return writtenItems.computeIfAbsent(partition, _ -> new WrittenItems(reader.partition(partition)));
    }

    long written() {
        return written;
    }

    int run() throws InterruptedException {
        events.endOnSignal(this::hurry);
        if (count == ENDLESS) {
            reader.onSurplus(events.surplus());
        }
        ask(options.timeout);
        for (Events.Event event = events.next(); !(event instanceof Events.Ended); event = events.next()) {
            asked -= event instanceof Events.Surplus ? 0 : 1;
            switch (event) {
                case Events.Completed(var outcome) -> write(outcome);
                case Events.Surplus(var outcome) -> write(outcome);
                case Events.Refused refused -> onRefused(refused);
                case Events.Unknown unknown -> {
                    leave(unknown.seq());
                    stopAt(unknown);
                }
                default -> stopAt(event);
            }
            ask(timeLeft());
        }
        return conclude();
    }

    /** An unknown outcome matters more than anything else that went wrong. */
    private void stopAt(Events.Event event) {
        setback = setback instanceof Events.Unknown ? setback : event;
        events.end();
    }

    private void leave(long seq) {
        firstLeftSeq = Math.min(firstLeftSeq, seq);
        lastLeftSeq = Math.max(lastLeftSeq, seq);
    }

    private void hurry() {
        outOfTime = !events.isHandledWithin(SIGNAL_GRACE);
        if (!events.isHandledWithin(SIGNAL_GRACE) && writing) {
            try {
                stdout.close();
            } catch (IOException e) {
                Output.note("Cannot close the output: " + e.getMessage());
            }
        }
    }

    /**
     * Asks for few at first and more as items come, so that little is taken for a reader that soon goes away. Numbered
     * takes all go at once, so that a repeat asks for the same.
     */
    private void ask(@Nullable Duration timeout) {
        long ahead = options.seq != null ? wanted : Math.min(wanted, takesAhead());
        if (wanted == 0) {
            events.end();
        } else if (asked <= ahead / 2) {
            int more = (int) (ahead - asked);
            try {
                asked += events.unlessEnding(more, () -> reader.take(more, timeout, events)) ? more : 0;
            } catch (TidelockException ended) {
                setback = setback == null ? new Events.Rejected(0, ended) : setback;
                events.end();
            }
        }
    }

    /**
     * Kept refusals may reach the limit past {@code done} behind an item. A further take would then wait for room, which only
     * this thread can make, by writing that item.
     */
    private long takesAhead() {
        if (partitions > 1) {
            // With a take for each, no partition waits for its turn.
            return Math.min(TAKES_AHEAD_MAX, written + (options.client == null ? 1 : partitions));
        }
        long keptLeft = reader.nextSeqAtOpen() - 1 - releasedSeq;
        boolean mayFill = !keptOnly && keptLeft + TAKES_AHEAD_MAX > SessionOptions.KEPT_OUTCOMES;
        return mayFill ? 1 : Math.min(TAKES_AHEAD_MAX, written + 1);
    }

    private @Nullable Duration timeLeft() {
        Duration timeout = options.timeout;
        return timeout == null ? null : timeout.minusNanos(System.nanoTime() - lastItemNanos);
    }

    private void onRefused(Events.Refused refused) {
        Duration left = timeLeft();
        boolean itemsCameSince = options.seq == null && written > 0 && left != null && left.isPositive();
        if (keptOnly) {
            wanted--;
        } else if (setback != null && refused.passedAnItem()) {
            Output.note("refused (" + refused.reason() + ").");
        } else if (!itemsCameSince || !refused.wasAskedFor()) {
            setback = setback == null ? refused : setback;
            events.end();
        }
    }

    private void write(Outcome.Completed outcome) {
        if (!keeping && writtenAt(outcome.partition()).wasWrittenEarlier(outcome)) {
            release(outcome);
            wanted -= keptOnly ? 1 : 0;
        } else if (unwritten == 0 && !outOfTime && canRelease() && canShow(outcome) && tryToWrite(outcome)) {
            release(outcome);
            written++;
            wanted--;
        } else {
            unwritten++;
            leave(outcome.seq());
            events.end();
        }
    }

    /** Once the session is closing or has ended, the name's next run would get the item again. */
    private boolean canRelease() {
        return keeping || reader.isOpen();
    }

    /** Collected lines are meant to be put again, and a plain line would turn opaque bytes into JSON. */
    private boolean canShow(Outcome.Completed outcome) {
        metBytes = keptOnly && !options.output.json && outcome.item().opaque();
        return !metBytes;
    }

    private void release(Outcome.Completed outcome) {
        reader.acknowledge(outcome);
        releasedSeq = outcome.seq();
        lastItemNanos = System.nanoTime();
        if (!keeping) {
            writtenAt(outcome.partition()).add(outcome);
        }
    }

    private boolean tryToWrite(Outcome.Completed outcome) {
        String line = options.output.json
                ? Json.write(Answer.completed(reader, outcome)).toStringUtf8()
                : Answer.oneLine(outcome.item());
        ByteBuffer bytes = ByteBuffer.wrap((line + "\n").getBytes(StandardCharsets.UTF_8));
        writing = true;
        try {
            while (bytes.hasRemaining()) {
                stdout.write(bytes);
            }
        } catch (IOException closed) {
            outputClosed = !outOfTime;
        }
        writing = false;
        return !bytes.hasRemaining();
    }

    private int conclude() {
        boolean safe = noteWhatIsWritten();
        if (metBytes) {
            Output.note("The next item is opaque bytes, which only --json tells from JSON, as valueBase64.");
        }
        if (unwritten > 0) {
            Output.note("%sThe cluster keeps %s that could not be written. To get them: %s"
                    .formatted(
                            outputClosed ? "The output has closed. " : "",
                            // Not all kept outcomes have been read, so their items have not been counted.
                            keptOnly ? "the items" : Output.count(unwritten, "item"),
                            command(unwritten)));
        }
        Leftovers left = reader.leftovers();
        if (setback == null || (setback instanceof Events.Refused refused && refused.wasAskedFor())) {
            // A refusal would pass for an empty port.
            Events.Unknown doubt = left.unknown() > 0
                    ? new Events.Unknown(0, Output.count(left.unknown(), "take") + " got no answer", false, 0)
                    : null;
            setback = Stream.of(events.unaskedPartition(), doubt, setback)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        boolean strands = options.client == null && (unwritten > 0 || !left.isEmpty());
        if (strands && unwritten == 0 && !(setback instanceof Events.Unknown unknown && !unknown.displaced())) {
            Output.note("Items may be left under the name " + reader.client() + ". To get them: " + command(0));
        }
        int exitCode = switch (setback) {
            case Events.Unknown unknown ->
                options.reportUnknown(
                        "take",
                        reader,
                        unknown,
                        count == 1 && options.client == null && partitions == 1
                                ? options.repeat(reader, unknown.seq(), "take", port())
                                : command(count == ENDLESS ? ENDLESS : Math.max(1, wanted)));
            case Events.Rejected rejected ->
                throw strands ? Failure.unknown(String.valueOf(rejected.error().getMessage())) : rejected.error();
            case Events.Refused refused
            when (count != ENDLESS || !refused.wasAskedFor()) && unwritten == 0 && wanted > 0 ->
                options.reportRefused("take", reader, refused);
            case null, default -> unwritten > 0 || (count != ENDLESS && wanted > 0) ? Failure.REFUSED : 0;
        };
        boolean explained = setback instanceof Events.Unknown || (setback != null && count != ENDLESS);
        if (events.gaveUp() && wanted > 0 && !explained) {
            Output.note("Stopped after %s, because the cluster did not answer in time. More may be left."
                    .formatted(Output.count(written, "item")));
            exitCode = Failure.REFUSED;
        }
        return safe && !strands ? exitCode : Failure.UNKNOWN;
    }

    /** Returns false if the name's next run may write some lines again. */
    private boolean noteWhatIsWritten() {
        Throwable failure = events.closeFailure();
        // Closing a throwaway name reports nothing.
        boolean saved = failure == null && (options.client != null || events.isDoneSaved());
        try {
            for (WrittenItems items : writtenItems.values()) {
                items.conclude(saved);
            }
            if (failure != null) {
                Output.note(
                        failure.getMessage() + "\n  The next run on this machine skips the lines that were written.");
            }
            return true;
        } catch (IOException e) {
            Output.note("Cannot note which lines were written" + (saved ? ": " : ", so they may come again: ") + e);
            return saved;
        }
    }

    /** The partition's, if there is only one. */
    private String port() {
        return partitions == 1
                ? reader.partition(reader.partitionIndexes().getFirst()).port()
                : reader.port();
    }

    /** The command that goes on where this one stopped, for that many items. */
    private String command(long items) {
        boolean collects = keptOnly || options.client == null;
        List<String> words =
                new ArrayList<>(List.of(collects ? "collect" : "take", port(), "--client", reader.client()));
        if (metBytes || options.output.json) {
            words.add("--json");
        }
        if (collects) {
            words.addAll(options.client == null ? List.of("--erase") : keeping ? List.of("--keep") : List.of());
            return options.cluster.commandLine(words);
        }
        if (partitions > 1 && !options.partitions.isEmpty()) {
            words.addAll(List.of("--partition", Joiner.on(',').join(options.partitions)));
        }
        if (options.confirm) {
            words.add("--confirm");
        }
        long takes = items;
        if (options.seq != null) {
            words.addAll(List.of("--seq", Long.toString(firstLeftSeq)));
            takes = lastLeftSeq - firstLeftSeq + 1;
        }
        if (takes != 1) {
            words.addAll(takes == ENDLESS ? List.of("--follow") : List.of("--count", Long.toString(takes)));
        }
        return options.cluster.commandLine(words);
    }
}
