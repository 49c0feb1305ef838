package dev.tidelock.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Monitor;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Stands between the threads that log and standard error, which blocks while its reader stalls. Only a thread of its own writes there.
 * When it is full it drops its oldest lines, since the latest say why a server stops.
 */
public final class LogBuffer extends OutputStream {
    static final int MOST_BYTES = 1 << 20;

    /** A reader that has stalled must not keep a process from ending. */
    private static final Duration LAST_WAIT = Duration.ofSeconds(3);

    private static final LongAdder ALL_DROPPED = new LongAdder();

    private final PrintStream sink;
    private final Monitor monitor = new Monitor();

    // Guarded by monitor.
    private final ByteArrayOutputStream unfinished = new ByteArrayOutputStream();
    private final Queue<byte[]> lines = new ArrayDeque<>();
    private long bytes;
    private long dropped;
    private boolean writing;

    private final Monitor.Guard hasLines = monitor.newGuard(() -> !lines.isEmpty());
    private final Monitor.Guard isWritten = monitor.newGuard(() -> lines.isEmpty() && !writing);

    LogBuffer(PrintStream sink) {
        this.sink = sink;
        Thread.ofPlatform().name("log").daemon().start(this::writeForEver);
    }

    /** Takes over standard error, where all of the process's loggers write. */
    public static LogBuffer install() {
        var buffer = new LogBuffer(System.err);
        System.setErr(new PrintStream(buffer, true, UTF_8));
        return buffer;
    }

    static long droppedLines() {
        return ALL_DROPPED.sum();
    }

    @Override
    public void write(int character) {
        write(new byte[] {(byte) character}, 0, 1);
    }

    @Override
    public void write(byte[] text, int offset, int length) {
        monitor.enter();
        try {
            for (int at = offset; at < offset + length; at++) {
                if (text[at] == '\n') {
                    endLine();
                } else if (unfinished.size() < MOST_BYTES / 2) {
                    unfinished.write(text[at]);
                }
            }
        } finally {
            monitor.leave();
        }
    }

    /** For a process that is about to end. Returns whether all lines are out. */
    public boolean awaitWritten() {
        if (!monitor.enterWhenUninterruptibly(isWritten, LAST_WAIT)) {
            return false;
        }
        monitor.leave();
        return true;
    }

    private void endLine() {
        unfinished.write('\n');
        lines.add(unfinished.toByteArray());
        bytes += unfinished.size();
        unfinished.reset();
        while (bytes > MOST_BYTES) {
            bytes -= lines.remove().length;
            dropped++;
            ALL_DROPPED.increment();
        }
    }

    private void writeForEver() {
        while (true) {
            sink.writeBytes(nextLine());
            sink.flush();
        }
    }

    private byte[] nextLine() {
        monitor.enter();
        try {
            writing = false;
            monitor.waitForUninterruptibly(hasLines);
            writing = true;
            if (dropped > 0) {
                String notice = "WARN " + dropped + " lines are missing here, since the log was not read in time\n";
                dropped = 0;
                return notice.getBytes(UTF_8);
            }
            bytes -= lines.element().length;
            return lines.remove();
        } finally {
            monitor.leave();
        }
    }
}
