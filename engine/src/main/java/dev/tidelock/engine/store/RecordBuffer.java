package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.tidelock.model.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** The bytes of one record. Values stay where they are until its length is known, so each is copied once. */
final class RecordBuffer {
    /** Anything shorter is cheaper to copy twice than to keep track of. */
    private static final int LEAST_DEFERRED_BYTES = 64;

    /** The buffer of a larger record is not kept for the next. */
    private static final int USUAL_BYTES = 8 << 20;

    /** Bytes that belong before the field at {@code offset}. */
    private record Deferred(int offset, Value bytes) {}

    private static final class Fields extends ByteArrayOutputStream {
        void copy(int from, int to, byte[] target, int at) {
            System.arraycopy(buf, from, target, at, to - from);
        }

        void empty() {
            buf = buf.length > USUAL_BYTES ? new byte[0] : buf;
            reset();
        }
    }

    private final Fields fields = new Fields();

    /** For all but what goes through {@link #write}. */
    final CodedOutputStream out = CodedOutputStream.newInstance(fields);

    private final List<Deferred> deferred = new ArrayList<>();
    private int deferredBytes;

    /** The stream's count when the record began. It may wrap round, as the count does. */
    private int start;

    int size() {
        return out.getTotalBytesWritten() - start + deferredBytes;
    }

    void writeBytes(ByteString bytes) throws IOException {
        write(new Value(bytes, true));
    }

    void write(Value bytes) throws IOException {
        if (!defers(bytes)) {
            bytes.writeTo(out);
        } else {
            out.writeUInt32NoTag(bytes.size());
            deferred.add(new Deferred(out.getTotalBytesWritten() - start, bytes));
            deferredBytes += bytes.size();
        }
    }

    static boolean defers(Value bytes) {
        return bytes.size() >= LEAST_DEFERRED_BYTES;
    }

    /** Gives each with the offset that it will have in the record. */
    void forEachDeferred(ObjIntConsumer<Value> action) {
        int before = 0;
        for (Deferred next : deferred) {
            action.accept(next.bytes(), next.offset() + before);
            before += next.bytes().size();
        }
    }

    /** Returns the record behind so many free bytes, and begins the next. */
    byte[] finish(int headroom) {
        try {
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] record = new byte[headroom + size()];
        int from = 0;
        int at = headroom;
        for (Deferred next : deferred) {
            fields.copy(from, next.offset(), record, at);
            at += next.offset() - from;
            from = next.offset();
            next.bytes().copyTo(record, at);
            at += next.bytes().size();
        }
        fields.copy(from, fields.size(), record, at);
        fields.empty();
        deferred.clear();
        deferredBytes = 0;
        start = out.getTotalBytesWritten();
        return record;
    }
}
