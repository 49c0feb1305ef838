package dev.tidelock.net.tcp;

import dev.tidelock.net.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Puts one connection's chunks together again, copying each byte once. */
final class FrameReader {
    private final @Nullable Partial[] byChannel = new Partial[Frame.CHANNELS];
    private @Nullable Partial current;
    private int leftOfChunk;

    private static final class Partial {
        final Frame frame;
        int filled;

        Partial(Frame frame) {
            this.frame = frame;
        }

        int missing() {
            return frame.array().length - filled;
        }
    }

    /** Consumes the receipts that come next, and returns whether that was all the input. */
    boolean skipReceipts(ByteBuf input) {
        while (current == null && input.isReadable() && input.getUnsignedByte(input.readerIndex()) == Frame.RECEIPT) {
            input.skipBytes(1);
        }
        return !input.isReadable();
    }

    /** The next whole frame; or null, once it has consumed everything but an incomplete header. */
    @Nullable
    Frame next(ByteBuf input) throws IOException {
        while (!skipReceipts(input) && (current != null || input.readableBytes() >= Frame.CHUNK_HEADER_BYTES)) {
            Partial partial = current != null ? current : readHeader(input);
            int length = Math.min(leftOfChunk, input.readableBytes());
            input.readBytes(partial.frame.array(), partial.filled, length);
            partial.filled += length;
            leftOfChunk -= length;
            current = leftOfChunk > 0 ? partial : null;
            if (partial.missing() == 0) {
                byChannel[partial.frame.channel()] = null;
                return partial.frame;
            }
        }
        return null;
    }

    private Partial readHeader(ByteBuf input) throws IOException {
        int channel = input.readUnsignedByte();
        Frame.Kind kind = Frame.Kind.of(input.readUnsignedByte());
        long requestId = input.readLong();
        int frameBytes = input.readInt();
        leftOfChunk = input.readInt();
        if (frameBytes < 0 || frameBytes > Transport.MAX_MESSAGE_BYTES) {
            throw new IOException("it sent a message of " + frameBytes + " bytes");
        }
        Partial partial = byChannel[channel];
        if (partial == null) {
            partial = new Partial(new Frame(channel, kind, requestId, new byte[frameBytes]));
            byChannel[channel] = partial;
        }
        if (leftOfChunk < 0 || leftOfChunk > partial.missing()) {
            throw new IOException("it sent a chunk that does not fit its message");
        }
        return partial;
    }
}
