package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;

/** A record together with the effects that it was written from, which its writer's own copy applies unparsed. */
public final class WrittenRecord {
    private static final int TAG_BYTES = 1;

    private final byte[] array;
    private final ValueTable values;
    private final List<Effect> effects;

    /** Finishes the record that the writer has made of these effects. */
    public WrittenRecord(RecordWriter writer, List<Effect> effects) {
        this.values = writer.values();
        this.array = writer.finish(TAG_BYTES);
        this.effects = effects;
    }

    public ByteString bytes() {
        return UnsafeByteOperations.unsafeWrap(array, TAG_BYTES, array.length - TAG_BYTES);
    }

    /** The tag and then the bytes, without a copy. */
    public byte[] behind(byte tag) {
        array[0] = tag;
        return array;
    }

    /**
     * Gives what {@link RecordReader#read} would. Readers share a value only within one record, and {@link Sharing}
     * counts on that for every copy that may lead. So a shared value of an earlier record is wrapped afresh, around the same bytes.
     */
    public void replay(Consumer<Effect> out) {
        if (values.areAllNew()) {
            effects.forEach(out);
            return;
        }
        IdentityHashMap<Value, Value> fresh = new IdentityHashMap<>(0);
        for (Effect effect : effects) {
            if (effect instanceof Effect.Use use
                    && use.value() != null
                    && use.value().isShared()) {
                Value value = use.value();
                out.accept(new Effect.Use(
                        use.end(), use.lane(), use.step(), use.fingerprint(), wrap(value, fresh), use.refusal()));
            } else if (effect instanceof Effect.Run run) {
                List<Value> items = new ArrayList<>(run.items());
                items.replaceAll(item -> item.isShared() ? wrap(item, fresh) : item);
                out.accept(new Effect.Run(
                        run.firstStep(),
                        run.count(),
                        run.stride(),
                        run.source(),
                        run.sinks(),
                        run.fingerprints(),
                        items));
            } else if (effect instanceof Effect.Append(int end, Value value) && value.isShared()) {
                out.accept(new Effect.Append(end, wrap(value, fresh)));
            } else {
                out.accept(effect);
            }
        }
    }

    private Value wrap(Value value, IdentityHashMap<Value, Value> fresh) {
        if (!values.mayBeInEarlierRecord(value)) {
            return value;
        }
        Value wrapped = fresh.get(value);
        if (wrapped == null) {
            wrapped = value.twin();
            fresh.put(value, wrapped);
        } else {
            wrapped.markShared();
        }
        return wrapped;
    }
}
