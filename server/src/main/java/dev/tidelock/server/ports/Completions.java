package dev.tidelock.server.ports;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;
import static com.google.protobuf.CodedOutputStream.computeUInt64SizeNoTag;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.CodedOutputStream;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Response;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The completed operations of one response, in as few runs as they allow. The thread of an engine or a copy adds them, at the cost of
 * a number and a reference each, and then hands them over. A network thread encodes them as {@link Completed}s without building any.
 */
public final class Completions {
    /** With one largest value on top, a response stays under the 4 MiB that gRPC clients accept by default. */
    public static final int RESPONSE_BYTES = 1 << 20;

    public static final int BYTES_PER_ANSWER = 32;

    /** From this size on, a response's cost is in its bytes, and waiting for more saves nothing. */
    public static final int GATHERED_BYTES = 64 << 10;

    private static final int TAG_BYTES = 1;
    private static final int FLAG_BYTES = TAG_BYTES + 1;
    private static final int SPARE_CAPACITY = 8;
    private static final int MOST_FIRST_CAPACITY = 1024;
    private static final long[] NO_STEPS = {};
    private static final Value[] NO_ITEMS = {};

    private final int firstCapacity;
    private long[] steps = NO_STEPS;
    private Value[] items = NO_ITEMS;
    private @Nullable Run first;
    private @Nullable Run last;
    private int count;
    private int itemBytes;
    private long lowestSeq = Long.MAX_VALUE;
    private long highestSeq;
    private boolean unlogged;

    public Completions() {
        this(SPARE_CAPACITY);
    }

    private Completions(int firstCapacity) {
        this.firstCapacity = firstCapacity;
    }

    /** Empty ones for the same stream's next response, which is likely to be as large. */
    public Completions next() {
        return new Completions(SPARE_CAPACITY + Math.min(MOST_FIRST_CAPACITY, count + count / 4));
    }

    public void markUnlogged() {
        unlogged = true;
    }

    /** See {@link dev.tidelock.engine.Caller#unlogged}. */
    public boolean isUnlogged() {
        return unlogged;
    }

    /** {@code item} is null for a put. */
    public void add(long seq, long step, boolean negotiated, @Nullable Value item) {
        Run run = last;
        if (run == null || !run.continuesWith(seq, negotiated, item)) {
            run = begin(new Run(seq, negotiated, item));
        }
        if (count == steps.length) {
            steps = Arrays.copyOf(steps, Math.max(firstCapacity, 2 * count));
        }
        if (item != null) {
            items = items.length > count ? items : Arrays.copyOf(items, steps.length);
            items[count] = item;
            itemBytes += item.size();
            run.valueBytes += fieldBytes(item.size());
        }
        steps[count++] = step;
        run.length++;
        highestSeq = Math.max(highestSeq, seq);
    }

    public int count() {
        return count;
    }

    public int itemBytes() {
        return itemBytes;
    }

    /** No less than they take when encoded. */
    public int mostBytes() {
        return itemBytes + count * BYTES_PER_ANSWER;
    }

    public long lowestSeq() {
        return lowestSeq;
    }

    public long highestSeq() {
        return highestSeq;
    }

    int encodedBytes() {
        int bytes = 0;
        for (Run run = first; run != null; run = run.next) {
            bytes += fieldBytes(run.encodedBytes());
        }
        return bytes;
    }

    /** Writes them as fields of a {@link Response}. */
    void writeTo(CodedOutputStream out) throws IOException {
        for (Run run = first; run != null; run = run.next) {
            out.writeTag(Response.COMPLETED_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
            out.writeUInt32NoTag(run.encodedBytes());
            run.writeTo(out);
        }
    }

    void addTo(Response.Builder response) {
        for (Run run = first; run != null; run = run.next) {
            response.addCompleted(run.toMessage());
        }
    }

    private Run begin(Run run) {
        if (last == null) {
            first = run;
        } else {
            last.next = run;
        }
        last = run;
        lowestSeq = Math.min(lowestSeq, run.firstSeq);
        return run;
    }

    private static int fieldBytes(int contentBytes) {
        return TAG_BYTES + computeUInt32SizeNoTag(contentBytes) + contentBytes;
    }

    private final class Run {
        final int start = count;
        final long firstSeq;
        final boolean negotiated;
        final boolean takes;
        final boolean opaque;
        int length;
        int valueBytes;

        @Nullable
        Run next;

        Run(long firstSeq, boolean negotiated, @Nullable Value item) {
            this.firstSeq = firstSeq;
            this.negotiated = negotiated;
            takes = item != null;
            opaque = item != null && item.opaque();
        }

        boolean continuesWith(long seq, boolean wasNegotiated, @Nullable Value item) {
            return seq == firstSeq + length
                    && wasNegotiated == negotiated
                    && (item == null ? !takes : takes && item.opaque() == opaque);
        }

        int encodedBytes() {
            int flagBytes = (opaque ? FLAG_BYTES : 0) + (negotiated ? FLAG_BYTES : 0);
            return TAG_BYTES
                    + computeUInt64SizeNoTag(firstSeq)
                    + fieldBytes(Long.BYTES * length)
                    + valueBytes
                    + flagBytes;
        }

        void writeTo(CodedOutputStream out) throws IOException {
            out.writeUInt64(Completed.FIRST_SEQ_FIELD_NUMBER, firstSeq);
            out.writeTag(Completed.STEPS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
            out.writeUInt32NoTag(Long.BYTES * length);
            for (int index = start; index < start + length; index++) {
                out.writeFixed64NoTag(steps[index]);
            }
            for (int index = start; takes && index < start + length; index++) {
                out.writeTag(Completed.VALUES_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED);
                items[index].writeTo(out);
            }
            if (opaque) {
                out.writeBool(Completed.OPAQUE_FIELD_NUMBER, true);
            }
            if (negotiated) {
                out.writeBool(Completed.NEGOTIATED_FIELD_NUMBER, true);
            }
        }

        Completed.Builder toMessage() {
            var message = Completed.newBuilder()
                    .setFirstSeq(firstSeq)
                    .setOpaque(opaque)
                    .setNegotiated(negotiated);
            for (int index = start; index < start + length; index++) {
                message.addSteps(steps[index]);
                if (takes) {
                    message.addValues(items[index].bytes());
                }
            }
            return message;
        }
    }
}
