package dev.tidelock.keys;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Gets the array behind a {@link ByteString}, which protobuf shows only to an output. */
public final class BackingArray extends ByteOutput {
    private byte @Nullable [] whole;

    private BackingArray() {}

    /** It is a copy unless the bytes are all of one array, so it must not be changed. */
    public static byte[] of(ByteString bytes) {
        var seen = new BackingArray();
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, seen);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return seen.whole != null && seen.whole.length == bytes.size() ? seen.whole : bytes.toByteArray();
    }

    @Override
    public void writeLazy(byte[] array, int offset, int length) {
        whole = length == array.length ? array : null;
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {}

    @Override
    public void write(byte one) {}

    @Override
    public void write(byte[] array, int offset, int length) {}

    @Override
    public void write(ByteBuffer buffer) {}
}
