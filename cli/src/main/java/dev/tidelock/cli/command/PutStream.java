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
    private final long firstSeq;
    private final Semaphore room = new Semaphore(WINDOW_UNITS);
    private final Map<Long, Sent> underWay = new ConcurrentHashMap<>();
    private volatile @Nullable RuntimeException error;
    private volatile long linesSent;
    private volatile boolean inputEnded;
    private long completed;
    private long refused;
    private long settledEarlier;
    private long unknown;

    PutStream(PortWriter writer, Events events, OperationOptions options) {
        this.writer = writer;
        this.events = events;
        this.options = options;
        firstSeq = writer.nextSeq();
    }

    int run() throws InterruptedException {
        Thread.ofPlatform().daemon().name("stdin").start(this::submitAll);
        String repeat = options.repeat(writer, firstSeq, "put", writer.port());
        for (Events.Event event = events.next(); !(event instanceof Events.Ended); event = events.next()) {
            count(event, repeat);
        }
        Output.note(Output.count(completed, "put") + " completed"
                + (refused > 0 ? ", " + refused + " refused" : "")
                + (unknown > 0 ? ", " + unknown + " unknown" : "")
                + (settledEarlier > 0
                        ? ", " + settledEarlier
                                + " skipped because an earlier run completed them or reported them refused"
                        : "")
                + (inputEnded ? "." : ". Nothing after line " + linesSent + " was sent."));
        if (unknown > 0) {
            Output.note("  Repeating it with the same input is safe: " + repeat);
            return Failure.UNKNOWN;
        }
        RuntimeException first = error;
        if (first != null) {
            throw first;
        }
        return refused > 0 || !inputEnded ? Failure.REFUSED : 0;
    }

    private void count(Events.Event event, String repeat) {
        Output output = options.output;
        switch (event) {
            case Events.Completed(var outcome) -> {
                settle(outcome.seq());
                completed++;
                output.report(Answer.completed(writer, outcome), () -> {});
            }
            case Events.Refused(long seq, String reason) -> {
                long line = settle(seq);
                refused++;
                output.report(
                        Answer.refused(writer, seq, reason),
                        () -> Output.note("line %d was refused: %s".formatted(line, reason)));
            }
            case Events.Unknown(long seq, String reason) -> {
                settle(seq);
                unknown++;
                output.report(Answer.unknown(writer, seq, reason, repeat), () -> {});
                events.end();
            }
            case Events.Rejected(long seq, TidelockException rejection) -> {
                long line = settle(seq);
                if (rejection.code() == TidelockException.Code.GONE) {
                    settledEarlier++;
                } else {
                    fail(new TidelockException(rejection.code(), "line " + line + ": " + rejection.getMessage()));
                    events.end();
                }
            }
            case Events.Ended _ -> {}
        }
    }

    private long settle(long seq) {
        Sent sent = Objects.requireNonNull(underWay.remove(seq));
        room.release(sent.units());
        return sent.line();
    }

    private void submitAll() {
        try {
            JsonLines lines = new JsonLines(System.in);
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
        room.acquireUninterruptibly(units);
        try {
            return events.unlessEnding(() -> {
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
