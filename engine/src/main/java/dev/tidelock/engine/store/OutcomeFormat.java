package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Lays outcomes out as the items of a chunk: the values of the takes, and then one opaque item with all the rest. That has for
 * each outcome a byte of flags, its step less the one before, and the fields that the flags name. An outcome is an
 * {@link Effect.Use} or an {@link Effect.TakeSealed}. Its end and lane are left out, so readers of one broadcast share a file.
 *
 * <p>As with {@link ChunkFormat}, every copy of any later release must make the same bytes.
 */
public final class OutcomeFormat {
    private static final int VALUE = 1;
    private static final int FINGERPRINT = 2;
    private static final int REFUSAL = 4;
    private static final int SEALED_ITEM = 8;

    private OutcomeFormat() {}

    /** Of outcomes that lie on shelves, the result keeps nothing in the heap while it waits for a writer. */
    public static List<Value> pack(List<Effect> outcomes) {
        return outcomes instanceof Rebuilt ? new Rebuilt<>(() -> packNow(outcomes)) : packNow(outcomes);
    }

    private static List<Value> packNow(List<Effect> outcomes) {
        List<Value> items = new ArrayList<>();
        Map<Chunk, Integer> sources = new HashMap<>();
        OutcomeChunk.sourcesOf(outcomes).forEach(source -> sources.put(source, sources.size()));
        ByteString.Output rest = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(rest);
        try {
            long step = 0;
            for (Effect outcome : outcomes) {
                if (outcome instanceof Effect.TakeSealed take) {
                    out.writeUInt32NoTag(SEALED_ITEM);
                    out.writeSInt64NoTag(take.step() - step);
                    out.writeUInt32NoTag(sources.getOrDefault(take.chunk(), 0));
                    out.writeUInt32NoTag(take.index());
                    step = take.step();
                } else {
                    Effect.Use use = (Effect.Use) outcome;
                    write(use, step, out, items);
                    step = use.step();
                }
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        items.add(new Value(rest.toByteString(), true));
        return items;
    }

    /** Their end and lane are 0. */
    public static List<Effect> unpack(OutcomeChunk sealed, List<Value> items) {
        return unpack(sealed.sources(), items);
    }

    static List<Effect> unpack(List<Chunk> sources, List<Value> items) {
        List<Effect> outcomes = new ArrayList<>(items.size());
        Iterator<Value> values = items.iterator();
        CodedInputStream in = items.getLast().bytes().newCodedInput();
        try {
            for (long step = 0; !in.isAtEnd(); ) {
                int flags = in.readUInt32();
                step += in.readSInt64();
                outcomes.add(
                        flags == SEALED_ITEM
                                ? new Effect.TakeSealed(0, 0, step, sources.get(in.readUInt32()), in.readUInt32())
                                : new Effect.Use(
                                        0,
                                        0,
                                        step,
                                        (flags & FINGERPRINT) == 0 ? 0 : in.readFixed64(),
                                        (flags & VALUE) == 0 ? null : values.next(),
                                        (flags & REFUSAL) == 0 ? null : in.readString()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return outcomes;
    }

    private static void write(Effect.Use use, long stepBefore, CodedOutputStream out, List<Value> items)
            throws IOException {
        out.writeUInt32NoTag((use.value() == null ? 0 : VALUE)
                | (use.fingerprint() == 0 ? 0 : FINGERPRINT)
                | (use.refusal() == null ? 0 : REFUSAL));
        out.writeSInt64NoTag(use.step() - stepBefore);
        if (use.fingerprint() != 0) {
            out.writeFixed64NoTag(use.fingerprint());
        }
        if (use.refusal() != null) {
            out.writeStringNoTag(use.refusal());
        }
        if (use.value() != null) {
            items.add(use.value());
        }
    }
}
