package dev.tidelock.engine.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of a {@link Chunk}: a version byte, and for each item whether it is opaque, its length as a varint, and its bytes.
 * Hosts call it off the engine's thread.
 *
 * <p>Every copy, of any later release, must make the same bytes when it applies an {@link Effect.Seal}. So this does not follow
 * {@link Format#VERSION}, and another layout needs another tag for that effect.
 */
public final class ChunkFormat {
    private static final byte VERSION = 1;

    private ChunkFormat() {}

    public static byte[] encode(List<Value> items) {
        int length = 1;
        for (Value item : items) {
            length += 1 + CodedOutputStream.computeUInt32SizeNoTag(item.size()) + item.size();
        }
        byte[] file = new byte[length];
        CodedOutputStream out = CodedOutputStream.newInstance(file);
        try {
            out.writeRawByte(VERSION);
            for (Value item : items) {
                out.writeBoolNoTag(item.opaque());
                out.writeBytesNoTag(item.bytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file;
    }

    /** Names the file that {@link #encode} made of these items. */
    public static Chunk describe(List<Value> items, byte[] file) {
        return Chunk.of(Hashing.sha256().hashBytes(file), items);
    }

    /** The caller has checked the file against its hash. No item keeps the array alive. */
    public static List<Value> decode(byte[] file) throws IOException {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(file).newCodedInput();
        in.enableAliasing(true);
        byte version = in.readRawByte();
        if (version != VERSION) {
            throw new IOException("a chunk has format " + version + ", and this release reads up to " + VERSION);
        }
        List<Value> items = new ArrayList<>();
        while (!in.isAtEnd()) {
            items.add(readItem(in));
        }
        return items;
    }

    /** Where each of the file's items begins, and last its length. */
    public static int[] bounds(byte[] file, int count) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(file);
        in.skipRawBytes(1);
        int[] bounds = new int[count + 1];
        for (int item = 0; item < count; item++) {
            bounds[item] = in.getTotalBytesRead();
            in.skipRawBytes(1);
            in.skipRawBytes(in.readRawVarint32());
        }
        bounds[count] = file.length;
        return bounds;
    }

    /** Of the bytes between two {@link #bounds}. */
    public static Value decodeItem(byte[] bytes) throws IOException {
        return readItem(CodedInputStream.newInstance(bytes));
    }

    private static Value readItem(CodedInputStream in) throws IOException {
        boolean opaque = in.readBool();
        return Value.copyOf(in.readBytes(), opaque);
    }
}
