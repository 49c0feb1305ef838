package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A store as a stream: the shard's number, an empty record, then length-prefixed records up to another empty one. Its
 * values are numbered through all the records, so one that many ends hold is written once.
 *
 * <p>The first layout lacks the leading empty record, and numbers each record's values afresh.
 */
final class Snapshots {
    /** In the first layout, equal values are made one again: all from this size on, and so many smaller ones. */
    private static final int WORTH_MERGING_BYTES = 256;

    private static final int SMALL_VALUES_MERGED = 1 << 18;

    private Snapshots() {}

    static void write(Store store, OutputStream stream) throws IOException {
        CodedOutputStream out = CodedOutputStream.newInstance(stream);
        out.writeUInt32NoTag(store.shard());
        out.writeBytesNoTag(ByteString.EMPTY);
        var records = new SnapshotRecords(record -> write(record, out, stream));
        try {
            store.describe(records::add);
            records.cut();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        out.writeBytesNoTag(ByteString.EMPTY);
        out.flush();
    }

    static Store read(InputStream stream, Spill spill, ChunkSink sink) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(stream);
        Store store = new Store(in.readUInt32());
        Consumer<Effect> apply = effect -> spill.apply(store, effect, sink);
        ByteString first = in.readBytes();
        ValueRing values = new ValueRing(0);
        Map<Value, Value> known = new HashMap<>();
        for (ByteString record = first.isEmpty() ? in.readBytes() : first; !record.isEmpty(); record = in.readBytes()) {
            if (first.isEmpty()) {
                spill.readNext(store, record, values, sink);
            } else {
                RecordReader.readReplacing(record, value -> merge(value, known), apply);
                spill.review(store, record.size());
            }
            in.resetSizeCounter();
        }
        return store;
    }

    /** Keeps one record in the heap at a time. The first layout is older than chunks. */
    static Set<Chunk> chunksOf(InputStream stream) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(stream);
        var _ = in.readUInt32();
        Set<Chunk> chunks = new LinkedHashSet<>();
        if (in.readBytes().isEmpty()) {
            for (ByteString record = in.readBytes(); !record.isEmpty(); record = in.readBytes()) {
                RecordReader.scan(record, effect -> chunks.addAll(effect.chunks()));
                in.resetSizeCounter();
            }
        }
        return chunks;
    }

    private static Value merge(Value value, Map<Value, Value> known) {
        Value equal = known.get(value);
        if (equal != null) {
            equal.markShared();
            return equal;
        }
        if (value.size() >= WORTH_MERGING_BYTES || known.size() < SMALL_VALUES_MERGED) {
            known.put(value, value);
        }
        return value;
    }

    private static void write(ByteString record, CodedOutputStream out, OutputStream stream) {
        try {
            out.writeBytesNoTag(record);
            out.flush();
            stream.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
