package dev.tidelock.cli.command;

import com.google.common.collect.Lists;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Puts lines to one port or partition, many at a time. One thread reads and submits; the command's thread counts outcomes. */
final class PutStream {
    /** A put weighs one unit, and one more for each 4 KiB, so that 8,192 puts or 32 MiB are under way at most. */
    private static final int WINDOW_UNITS = 8_192;

    private static final int UNIT_BYTES = 4_096;

    private record Sent(long line, int units) {}

    private final PortWriter writer;
    private final Events events;
    private final OperationOptions options;
    private final Lines lines;
    private final long fromLine;

    /** How a command names where these lines go. */
    private final List<String> place;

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

    PutStream(
            PortWriter writer,
            Events events,
            OperationOptions options,
            Lines lines,
            long fromLine,
            List<String> place) {
        this.lines = lines;
        this.place = place;
        this.writer = writer;
        this.events = events;
        this.options = options;
        this.fromLine = fromLine;
        numbered = options.seq == null ? null : new NumberedInput(writer, options.seq);
    }

    int run() throws InterruptedException {
        putAll();
        Output.note(summary(List.of(this)) + (inputEnded ? "." : ". Nothing after line " + linesSent + " was sent."));
        if (noteUnknown()) {
            return Failure.UNKNOWN;
        }
        RuntimeException first = error;
        if (first != null) {
            throw first;
        }
        return refused > 0 || !inputEnded ? Failure.REFUSED : 0;
    }

    /** Returns once the session has ended. */
    void putAll() throws InterruptedException {
        Thread.ofPlatform().daemon().name("lines").start(this::submitAll);
        for (Events.Event event = events.next(); !(event instanceof Events.Ended); event = events.next()) {
            count(event);
        }
    }

    static String summary(List<PutStream> streams) {
        Function<ToLongFunction<PutStream>, Long> sum =
                figure -> streams.stream().mapToLong(figure).sum();
        long earlier = sum.apply(stream -> stream.completedEarlier);
        long refused = sum.apply(stream -> stream.refused);
        long unknown = sum.apply(stream -> stream.unknown);
        long skipped = sum.apply(stream -> stream.numbered == null ? 0 : stream.numbered.recognised());
        return Output.count(sum.apply(stream -> stream.completed), "put") + " completed"
                + (earlier > 0 ? " (" + earlier + " of them in an earlier run)" : "")
                + (refused > 0 ? ", " + refused + " refused" : "")
                + (unknown > 0 ? ", " + unknown + " unknown" : "")
                + (skipped > 0
                        ? ", " + Output.count(skipped, "line")
                                + " skipped because an earlier run completed them or reported them refused"
                        : "");
    }

    /** Says what is in doubt, and how to settle it. Returns whether anything is. */
    boolean noteUnknown() {
        if (firstUnknown == null) {
            return false;
        }
        RuntimeException first = error;
        if (first != null) {
            Output.note("  " + first.getMessage());
        }
        Output.note("  From line %d on, outcomes are unknown: %s.".formatted(unknownFromLine, firstUnknown.reason()));
        Output.note(
                firstUnknown.displaced()
                        ? OperationOptions.displaced(writer)
                        : "  Repeating it with the same input is safe: " + repeat(firstUnknown));
        return true;
    }

    boolean isInDoubt() {
        return firstUnknown != null;
    }

    boolean hasRefusals() {
        return refused > 0;
    }

    /** Whether each of its lines has completed or been refused. */
    boolean isFinished() {
        return inputEnded && error == null && !isInDoubt();
    }

    long linesSent() {
        return linesSent;
    }

    @Nullable
    RuntimeException error() {
        return error;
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
            case Events.Refused refusal -> {
                refused++;
                output.report(
                        Answer.refused(writer, refusal),
                        () -> Output.note(
                                "line %d was refused: %s".formatted(lineOf(refusal.seq()), refusal.reason())));
                settle(refusal.seq());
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
            case Events.Ended _, Events.Surplus _ -> {}
        }
    }

    /** A stream without {@code --seq} has said {@code done} for what it heard, so its repeat begins after that. */
    private String repeat(Events.Unknown first) {
        long line = numbered == null ? unknownFromLine : fromLine;
        long seq = numbered == null ? first.seq() : Objects.requireNonNull(options.seq);
        List<String> words = Lists.newArrayList("put");
        words.addAll(place);
        if (line != 1) {
            words.addAll(List.of("--from-line", Long.toString(line)));
        }
        return options.repeat(writer, seq, words.toArray(String[]::new));
    }

    private long lineOf(long seq) {
        return Objects.requireNonNull(underWay.get(seq)).line();
    }

    private void settle(long seq) {
        room.release(Objects.requireNonNull(underWay.remove(seq)).units());
    }

    private void submitAll() {
        try {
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
