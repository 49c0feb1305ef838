package dev.tidelock.cluster.shard.forward;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gets the arrays that a {@link ByteString} was joined from, which protobuf shows only to an output. */
final class Pieces extends ByteOutput {
    private final List<ByteBuffer> pieces = new ArrayList<>();

    private Pieces() {}

    /** They must not be changed. */
    static List<ByteBuffer> of(ByteString bytes) {
        var seen = new Pieces();
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, seen);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return seen.pieces;
    }

    @Override
    public void writeLazy(byte[] array, int offset, int length) {
        if (length > 0) {
            pieces.add(ByteBuffer.wrap(array, offset, length));
        }
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {
        write(buffer);
    }

    @Override
    public void write(byte one) {
        writeLazy(new byte[] {one}, 0, 1);
    }

    @Override
    public void write(byte[] array, int offset, int length) {
        writeLazy(Arrays.copyOfRange(array, offset, offset + length), 0, length);
    }

    @Override
    public void write(ByteBuffer buffer) {
        byte[] copy = new byte[buffer.remaining()];
        buffer.get(copy);
        writeLazy(copy, 0, copy.length);
    }
}
