package dev.tidelock.net.tcp;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Frames waiting for one connection. Channels take turns by the chunk, so a big frame delays only its own. */
final class Outbox {
    private static final int CHUNK_BYTES = 64 << 10;

    private final @Nullable Lane[] lanes = new Lane[Frame.CHANNELS];
    private final ArrayDeque<Lane> turns = new ArrayDeque<>();
    private long waitingBytes;

    private static final class Lane {
        final ArrayDeque<Frame> frames = new ArrayDeque<>();
        int sentOfFirst;
    }

    void add(Frame frame) {
        Lane lane = lanes[frame.channel()];
        if (lane == null) {
            lane = new Lane();
            lanes[frame.channel()] = lane;
        }
        if (lane.frames.isEmpty()) {
            turns.add(lane);
        }
        lane.frames.add(frame);
        waitingBytes += Frame.CHUNK_HEADER_BYTES + frame.payload().size();
    }

    /** Zero exactly when nothing waits. */
    long waitingBytes() {
        return waitingBytes;
    }

    /** Moves as much as fits into the buffer, which has room for more than a header or for all that waits. */
    void fill(ByteBuf buffer) {
        while (!turns.isEmpty() && buffer.writableBytes() >= Frame.CHUNK_HEADER_BYTES) {
            Lane lane = turns.remove();
            Frame frame = lane.frames.element();
            int room = Math.min(CHUNK_BYTES, buffer.writableBytes() - Frame.CHUNK_HEADER_BYTES);
            int length = Math.min(room, frame.payload().size() - lane.sentOfFirst);
            buffer.writeByte(frame.channel()).writeByte(frame.kind().code).writeLong(frame.requestId());
            buffer.writeInt(frame.payload().size()).writeInt(length);
            frame.payload()
                    .substring(lane.sentOfFirst, lane.sentOfFirst + length)
                    .copyTo(buffer.internalNioBuffer(buffer.writerIndex(), length));
            buffer.writerIndex(buffer.writerIndex() + length);
            lane.sentOfFirst += length;
            waitingBytes -= length;
            if (lane.sentOfFirst == frame.payload().size()) {
                lane.frames.remove();
                lane.sentOfFirst = 0;
                waitingBytes -= Frame.CHUNK_HEADER_BYTES;
            }
            if (!lane.frames.isEmpty()) {
                turns.add(lane);
            }
        }
    }

    void clear() {
        Arrays.fill(lanes, null);
        turns.clear();
        waitingBytes = 0;
    }
}
