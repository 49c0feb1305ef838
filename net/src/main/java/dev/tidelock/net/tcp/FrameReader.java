package dev.tidelock.net.tcp;

import dev.tidelock.net.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Puts one connection's chunks together again, copying each byte once. */
final class FrameReader {
    private final @Nullable Message[] byChannel = new Message[Frame.CHANNELS];
    private @Nullable Message current;
    private int leftOfChunk;

    static final class Message {
        final int channel;
        final byte[] bytes;
        private int filled;

        private Message(int channel, int length) {
            this.channel = channel;
            bytes = new byte[length];
        }

        private int missing() {
            return bytes.length - filled;
        }
    }

    /** Consumes the receipts that come next, and returns whether that was all the input. */
    boolean skipReceipts(ByteBuf input) {
        while (current == null && input.isReadable() && input.getUnsignedByte(input.readerIndex()) == Frame.RECEIPT) {
            input.skipBytes(1);
        }
        return !input.isReadable();
    }

    /** The next whole message; or null, once it has consumed everything but an incomplete header. */
    @Nullable
    Message next(ByteBuf input) throws IOException {
        while (!skipReceipts(input) && (current != null || input.readableBytes() >= Frame.CHUNK_HEADER_BYTES)) {
            Message message = current != null ? current : readHeader(input);
            int length = Math.min(leftOfChunk, input.readableBytes());
            input.readBytes(message.bytes, message.filled, length);
            message.filled += length;
            leftOfChunk -= length;
            current = leftOfChunk > 0 ? message : null;
            if (message.missing() == 0) {
                byChannel[message.channel] = null;
                return message;
            }
        }
        return null;
    }

    private Message readHeader(ByteBuf input) throws IOException {
        int channel = input.readUnsignedByte();
        int messageBytes = input.readInt();
        leftOfChunk = input.readInt();
        if (messageBytes < 0 || messageBytes > Transport.MAX_MESSAGE_BYTES) {
            throw new IOException("it sent a message of " + messageBytes + " bytes");
        }
        Message message = byChannel[channel];
        if (message == null) {
            message = new Message(channel, messageBytes);
            byChannel[channel] = message;
        }
        if (leftOfChunk < 0 || leftOfChunk > message.missing()) {
            throw new IOException("it sent a chunk that does not fit its message");
        }
        return message;
    }
}
