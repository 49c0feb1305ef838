package dev.tidelock.net.tcp;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Frames waiting for one connection. Channels take turns by the chunk, so a big frame delays only its own. */
final class Outbox {
    private static final int CHUNK_BYTES = 64 << 10;

    private final @Nullable Backlog[] backlogs = new Backlog[Frame.CHANNELS];
    private final ArrayDeque<Backlog> rotation = new ArrayDeque<>();
    private long waitingBytes;

    private static final class Backlog {
        final ArrayDeque<Frame> frames = new ArrayDeque<>();
        int sentOfFirst;
    }

    void add(Frame frame) {
        Backlog backlog = backlogs[frame.channel()];
        if (backlog == null) {
            backlog = new Backlog();
            backlogs[frame.channel()] = backlog;
        }
        if (backlog.frames.isEmpty()) {
            rotation.add(backlog);
        }
        backlog.frames.add(frame);
        waitingBytes += Frame.CHUNK_HEADER_BYTES + frame.payload().size();
    }

    /** Zero exactly when nothing waits. */
    long waitingBytes() {
        return waitingBytes;
    }

    /** Moves as much as fits into the buffer, which has room for more than a header or for all that waits. */
    void fill(ByteBuf buffer) {
        while (!rotation.isEmpty() && buffer.writableBytes() >= Frame.CHUNK_HEADER_BYTES) {
            Backlog backlog = rotation.remove();
            Frame frame = backlog.frames.element();
            int room = Math.min(CHUNK_BYTES, buffer.writableBytes() - Frame.CHUNK_HEADER_BYTES);
            int length = Math.min(room, frame.payload().size() - backlog.sentOfFirst);
            buffer.writeByte(frame.channel()).writeInt(frame.payload().size()).writeInt(length);
            frame.payload()
                    .substring(backlog.sentOfFirst, backlog.sentOfFirst + length)
                    .copyTo(buffer.internalNioBuffer(buffer.writerIndex(), length));
            buffer.writerIndex(buffer.writerIndex() + length);
            backlog.sentOfFirst += length;
            waitingBytes -= length;
            if (backlog.sentOfFirst == frame.payload().size()) {
                backlog.frames.remove();
                backlog.sentOfFirst = 0;
                waitingBytes -= Frame.CHUNK_HEADER_BYTES;
            }
            if (!backlog.frames.isEmpty()) {
                rotation.add(backlog);
            }
        }
    }

    void clear() {
        Arrays.fill(backlogs, null);
        rotation.clear();
        waitingBytes = 0;
    }
}
