package dev.tidelock.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes each request and its answer as a line of JSON, with times in nanoseconds since 1970. */
final class History implements AutoCloseable {
    private final Path file;
    private final OutputStream out;
    private @Nullable IOException failure;
    private volatile boolean drained;

    private long roomBytes;
    private volatile long endNs = Long.MAX_VALUE;

    /** Once about {@code limitBytes} are written, the history ends: it takes only requests that were sent before then. */
    History(Path file, long limitBytes) {
        roomBytes = limitBytes;
        this.file = file;
        try {
            out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20);
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    /** From now on refusals are marked, which tells a checker that an item still missing is lost and not just late. */
    void noteDrained() {
        drained = true;
    }

    /** When it reached its limit, or {@link Long#MAX_VALUE}. */
    long endNs() {
        return endNs;
    }

    /** One client's lines, in each of some histories. */
    static final class Log {
        private final List<History> histories;
        private final String opening;
        private final Timeline timeline;

        Log(List<History> histories, String operation, String port, String client, Timeline timeline) {
            this.histories = histories;
            this.timeline = timeline;
            opening = "{\"op\":\"" + operation + "\",\"port\":" + TextNode.valueOf(port) + ",\"client\":"
                    + TextNode.valueOf(client) + ",\"seq\":";
        }

        void add(Outcome outcome, @Nullable Payload value, long sentNanos, long answeredNanos) {
            for (History history : histories) {
                if (timeline.toEpochNanos(sentNanos) <= history.endNs) {
                    add(history, outcome, value, sentNanos, answeredNanos);
                }
            }
        }

        private void add(
                History history, Outcome outcome, @Nullable Payload value, long sentNanos, long answeredNanos) {
            StringBuilder line = new StringBuilder(256).append(opening).append(outcome.seq());
            line.append(",\"sentNs\":").append(timeline.toEpochNanos(sentNanos));
            line.append(",\"answeredNs\":").append(timeline.toEpochNanos(answeredNanos));
            switch (outcome) {
                case Outcome.Completed completed ->
                    line.append(",\"outcome\":\"completed\",\"step\":\"")
                            .append(completed.stepId())
                            .append('"');
                case Outcome.Refused _ ->
                    line.append(",\"outcome\":\"refused\"").append(history.drained ? ",\"drained\":true" : "");
                case Outcome.Unknown _ -> line.append(",\"outcome\":\"unknown\"");
            }
            if (value != null) {
                line.append(value.opaque() ? ",\"opaque\":true,\"value\":" : ",\"value\":");
            }
            history.write(line.toString().getBytes(UTF_8), value == null ? new byte[0] : oneLine(value), timeline);
        }
    }

    /** In JSON a raw line break can only be white space. */
    private static byte[] oneLine(Payload value) {
        byte[] bytes = value.bytes().toByteArray();
        if (value.opaque()) {
            return ('"' + Base64.getEncoder().encodeToString(bytes) + '"').getBytes(UTF_8);
        }
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = bytes[i] == '\n' || bytes[i] == '\r' ? (byte) ' ' : bytes[i];
        }
        return bytes;
    }

    private synchronized void write(byte[] fields, byte[] value, Timeline timeline) {
        roomBytes -= fields.length + value.length;
        if (roomBytes < 0 && endNs == Long.MAX_VALUE) {
            endNs = timeline.toEpochNanos(timeline.now());
        }
        try {
            if (failure == null) {
                out.write(fields);
                out.write(value);
                out.write('}');
                out.write('\n');
            }
        } catch (IOException e) {
            failure = e;
        }
    }

    @Override
    public synchronized void close() {
        try (out) {
            if (failure != null) {
                throw failure;
            }
        } catch (IOException e) {
            throw cannotWrite(e);
        }
    }

    private WorkloadException cannotWrite(IOException cause) {
        return new WorkloadException("cannot write the history " + file + ": " + cause);
    }
}
