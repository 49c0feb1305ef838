package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The durable state of a shard. Leaders, followers and recovery all change it through {@link #apply}. */
public final class Store {
    private static final int SNAPSHOT_RECORD_BYTES = 1 << 20;

    private final int shard;
    private final Map<Long, PartStore> parts = new LinkedHashMap<>();
    private @Nullable PartStore selected;
    private long stepLimit;
    private long installs;

    public Store(int shard) {
        this.shard = shard;
    }

    public int shard() {
        return shard;
    }

    public long stepLimit() {
        return stepLimit;
    }

    /** Counts the parts that were installed in this object. It is not saved. */
    public long installs() {
        return installs;
    }

    public Collection<PartStore> parts() {
        return parts.values();
    }

    public PartStore part(long deployment) {
        return requireNonNull(parts.get(deployment));
    }

    public void apply(Effect effect) {
        switch (effect) {
            case Effect.Select select -> selected = part(select.deployment());
            case Effect.ReserveSteps reserve -> stepLimit = reserve.limit();
            case Effect.Install install -> {
                installs++;
                selected = new PartStore(install);
                parts.put(install.part().deployment(), selected);
            }
            case Effect.Remove _ -> {
                parts.remove(requireNonNull(selected).part().deployment());
                selected = null;
            }
            default -> requireNonNull(selected).apply(effect);
        }
    }

    /** A copy that shares only immutable objects with this store. */
    public Store copy() {
        Store copy = new Store(shard);
        describe(copy::apply);
        return copy;
    }

    /** Writes the shard's number, then length-prefixed records, then an empty one. */
    public void writeTo(OutputStream stream) throws IOException {
        CodedOutputStream out = CodedOutputStream.newInstance(stream);
        out.writeUInt32NoTag(shard);
        List<Effect> effects = new ArrayList<>();
        describe(effects::add);
        RecordWriter record = new RecordWriter();
        for (Effect effect : effects) {
            if (record.size() > SNAPSHOT_RECORD_BYTES) {
                out.writeBytesNoTag(record.finish());
            }
            record.write(effect);
        }
        out.writeBytesNoTag(record.finish());
        out.writeBytesNoTag(ByteString.EMPTY);
        out.flush();
    }

    public static Store readFrom(InputStream stream) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(stream);
        Store store = new Store(in.readUInt32());
        for (ByteString record = in.readBytes(); !record.isEmpty(); record = in.readBytes()) {
            RecordReader.read(record, store::apply);
            in.resetSizeCounter();
        }
        return store;
    }

    private void describe(Consumer<Effect> out) {
        out.accept(new Effect.ReserveSteps(stepLimit));
        parts().forEach(part -> part.describe(out));
    }
}
