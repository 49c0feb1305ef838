package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Puts each line of stdin, many at a time. One thread reads and submits; the command's thread counts outcomes. */
final class PutStream {
    /** A put weighs one unit, and one more for each 4 KiB, so that 8,192 puts or 32 MiB are under way at most. */
    private static final int WINDOW_UNITS = 8_192;

    private static final int UNIT_BYTES = 4_096;

    private record Sent(long line, int units) {}

    private final PortWriter writer;
    private final Events events;
    private final OperationOptions options;
    private final long fromLine;
    private final @Nullable NumberedInput numbered;
    private final Semaphore room = new Semaphore(WINDOW_UNITS);
    private final Map<Long, Sent> underWay = new ConcurrentHashMap<>();
    private volatile @Nullable RuntimeException error;
    private volatile long linesSent;
    private volatile boolean inputEnded;
    private long completed;
    private long refused;
    private long completedEarlier;
    private long unknown;
    private Events.@Nullable Unknown firstUnknown;
    private long unknownFromLine;

    PutStream(PortWriter writer, Events events, OperationOptions options, long fromLine) {
        this.writer = writer;
        this.events = events;
        this.options = options;
        this.fromLine = fromLine;
        numbered = options.seq == null ? null : new NumberedInput(writer, options.seq);
    }

    int run() throws InterruptedException {
        Thread.ofPlatform().daemon().name("stdin").start(this::submitAll);
        for (Events.Event event = events.next(); !(event instanceof Events.Ended); event = events.next()) {
            count(event);
        }
        Output.note(Output.count(completed, "put") + " completed"
                + (completedEarlier > 0 ? " (" + completedEarlier + " of them in an earlier run)" : "")
                + (refused > 0 ? ", " + refused + " refused" : "")
                + (unknown > 0 ? ", " + unknown + " unknown" : "")
                + (numbered != null && numbered.recognised() > 0
                        ? ", " + Output.count(numbered.recognised(), "line")
                                + " skipped because an earlier run completed them or reported them refused"
                        : "")
                + (inputEnded ? "." : ". Nothing after line " + linesSent + " was sent."));
        RuntimeException first = error;
        if (firstUnknown != null) {
            if (first != null) {
                Output.note("  " + first.getMessage());
            }
            Output.note(
                    "  From line %d on, outcomes are unknown: %s.".formatted(unknownFromLine, firstUnknown.reason()));
            Output.note(
                    firstUnknown.displaced()
                            ? OperationOptions.displaced(writer)
                            : "  Repeating it with the same input is safe: " + repeat(firstUnknown));
            return Failure.UNKNOWN;
        }
        if (first != null) {
            throw first;
        }
        return refused > 0 || !inputEnded ? Failure.REFUSED : 0;
    }

    private void count(Events.Event event) {
        Output output = options.output;
        switch (event) {
            case Events.Completed(var outcome) -> {
                completed++;
                completedEarlier += outcome.seq() < writer.nextSeqAtOpen() ? 1 : 0;
                output.report(Answer.completed(writer, outcome), () -> {});
                settle(outcome.seq());
            }
            case Events.Refused(long seq, String reason) -> {
                refused++;
                output.report(
                        Answer.refused(writer, seq, reason),
                        () -> Output.note("line %d was refused: %s".formatted(lineOf(seq), reason)));
                settle(seq);
            }
            case Events.Unknown outcome -> {
                if (firstUnknown == null) {
                    firstUnknown = outcome;
                    unknownFromLine = lineOf(outcome.seq());
                }
                unknown++;
                output.report(Answer.unknown(writer, outcome, repeat(firstUnknown)), () -> {});
                events.end();
                settle(outcome.seq());
            }
            case Events.Rejected(long seq, TidelockException rejection) -> {
                String message = "line " + lineOf(seq) + ": " + rejection.getMessage();
                fail(
                        switch (rejection.code()) {
                            case GONE, CONFLICT -> Failure.badInput(message + NumberedInput.otherInput(writer));
                            default -> new TidelockException(rejection.code(), message);
                        });
                events.end();
                settle(seq);
            }
            case Events.Ended _ -> {}
        }
    }

    /** A stream without {@code --seq} has said {@code done} for what it heard, so its repeat begins after that. */
    private String repeat(Events.Unknown first) {
        long line = numbered == null ? unknownFromLine : fromLine;
        long seq = numbered == null ? first.seq() : Objects.requireNonNull(options.seq);
        return line == 1
                ? options.repeat(writer, seq, "put", writer.port())
                : options.repeat(writer, seq, "put", writer.port(), "--from-line", Long.toString(line));
    }

    private long lineOf(long seq) {
        return Objects.requireNonNull(underWay.get(seq)).line();
    }

    private void settle(long seq) {
        room.release(Objects.requireNonNull(underWay.remove(seq)).units());
    }

    private void submitAll() {
        try {
            JsonLines lines = new JsonLines(System.in, fromLine);
            if (numbered != null) {
                numbered.skipWhatIsDone(lines);
            }
            for (Payload value = lines.next(); value != null; value = lines.next()) {
                if (!submit(value, lines.line())) {
                    return;
                }
            }
            inputEnded = true;
        } catch (IOException e) {
            fail(new UncheckedIOException(e));
        } catch (RuntimeException e) {
            fail(e);
        }
        // The lines before a bad one still get their chance.
        room.acquireUninterruptibly(WINDOW_UNITS);
        events.end();
    }

    private boolean submit(Payload value, long line) {
        int units = 1 + value.bytes().size() / UNIT_BYTES;
        if (writer.nextSeq() == writer.nextSeqAtOpen()) {
            // No new line is put until the cluster has found all the repeated ones to be the same.
            room.acquireUninterruptibly(WINDOW_UNITS);
            room.release(WINDOW_UNITS);
        }
        room.acquireUninterruptibly(units);
        try {
            return events.unlessEnding(1, () -> {
                if (numbered != null) {
                    numbered.beforePut(value);
                }
                underWay.put(writer.nextSeq(), new Sent(line, units));
                writer.put(value, options.timeout, events);
                linesSent = line;
            });
        } catch (TidelockException notSent) {
            room.release(units);
            throw notSent;
        }
    }

    private synchronized void fail(RuntimeException cause) {
        if (error == null) {
            error = cause;
        }
    }
}
