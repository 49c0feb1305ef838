package dev.tidelock.client.frames;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection that carries {@link FramedStream}s. All that they send before the thread has run its waiting tasks leaves in
 * one write. Streams with more than the socket takes have a piece each in turn. It belongs to the connection's thread.
 */
public abstract class Multiplexer extends ChannelDuplexHandler {
    private static final int WRITE_BYTES = 64 << 10;
    private static final int LEAST_BUFFER_BYTES = 256;

    /** Pieces wait for the socket, so only a peer that asks for pongs or refusals and does not read can pass this. */
    private static final int MOST_UNWRITTEN_BYTES = 1 << 20;

    private final IntObjectMap<FramedStream<?>> streams = new IntObjectHashMap<>(2);
    private final Queue<FramedStream<?>> waiting = new ArrayDeque<>(0);
    private final Runnable flusher = this::flush;

    private @Nullable ChannelHandlerContext context;
    private @Nullable ByteBuf unread;
    private @Nullable ByteBuf unwritten;
    private boolean flushDue;
    private boolean greeted;
    private boolean closedHere;

    /** The peer's preface has come. */
    protected abstract void onGreeted();

    /** A frame that is for the connection, or opens a stream. */
    protected abstract void onControl(int type, int stream, ByteBuf payload);

    /** For each pong. */
    protected abstract int pongNumber();

    /** No stream is left. */
    protected abstract void onIdle();

    public final Channel channel() {
        return context().channel();
    }

    public final int streams() {
        return streams.size();
    }

    protected final @Nullable FramedStream<?> stream(int id) {
        return streams.get(id);
    }

    /** Whether this end closed the connection, or found it broken by the peer's own fault. */
    public final boolean wasClosedHere() {
        return closedHere;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    protected final void sendPreface() {
        Frames.writePreface(room(Frames.PREFACE_BYTES));
    }

    /** Sends a frame ahead of all pieces that wait. */
    public final void send(int type, int stream, byte[] payload) {
        begin(type, stream, payload.length).writeBytes(payload);
    }

    public final void send(int type, int stream) {
        begin(type, stream, 0);
    }

    /** Returns the buffer to which the caller must add the payload. */
    final ByteBuf begin(int type, int stream, int payloadBytes) {
        return room(Frames.HEADER_BYTES + payloadBytes)
                .writeInt(type << 24 | payloadBytes)
                .writeInt(stream);
    }

    /** Whether a piece may go now without passing another stream's. */
    final boolean isFree() {
        return waiting.isEmpty() && channel().isWritable();
    }

    final void add(FramedStream<?> stream) {
        streams.put(stream.id, stream);
    }

    final void remove(FramedStream<?> stream) {
        streams.remove(stream.id);
        if (streams.isEmpty()) {
            onIdle();
        }
    }

    /** The stream has a piece to send, and the credit for it. */
    final void enqueue(FramedStream<?> stream) {
        waiting.add(stream);
        flushSoon();
    }

    private ByteBuf room(int bytes) {
        if (unwritten != null && unwritten.readableBytes() + bytes > WRITE_BYTES) {
            write();
        }
        if (unwritten == null) {
            unwritten =
                    context().alloc().ioBuffer(waiting.isEmpty() ? Math.max(bytes, LEAST_BUFFER_BYTES) : WRITE_BYTES);
            flushSoon();
        }
        return unwritten;
    }

    private void write() {
        ByteBuf frames = unwritten;
        unwritten = null;
        if (frames != null && channel().isActive()) {
            var unused = context().write(frames, context().voidPromise());
        } else if (frames != null) {
            frames.release();
        }
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            context().executor().execute(flusher);
        }
    }

    private void flush() {
        while (!waiting.isEmpty() && channel().isWritable()) {
            FramedStream<?> next = waiting.element();
            boolean more = next.sendPiece();
            waiting.remove();
            if (more) {
                waiting.add(next);
            }
            next.afterPiece();
        }
        write();
        flushDue = false;
        context().flush();
        if (!channel().isWritable() && channel().isActive() && channel().bytesBeforeWritable() > MOST_UNWRITTEN_BYTES) {
            close();
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext ignored) {
        if (channel().isWritable() && !waiting.isEmpty()) {
            flushSoon();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext ignored, Object read) {
        ByteBuf in = unread == null
                ? (ByteBuf) read
                : ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context().alloc(), unread, (ByteBuf) read);
        unread = null;
        try {
            if (greeted || readPreface(in)) {
                readFrames(in);
            }
        } finally {
            if (in.isReadable() && channel().isActive()) {
                unread = in.refCnt() == 1 ? in.discardSomeReadBytes() : in;
            } else {
                in.release();
            }
        }
    }

    private boolean readPreface(ByteBuf in) {
        if (!Frames.mayBePreface(in)) {
            throw new CorruptedFrameException("the peer speaks another protocol");
        }
        greeted = in.isReadable(Frames.PREFACE_BYTES);
        if (greeted) {
            in.skipBytes(Frames.PREFACE_BYTES);
            onGreeted();
        }
        return greeted;
    }

    private void readFrames(ByteBuf in) {
        while (in.isReadable(Frames.HEADER_BYTES) && !closedHere) {
            int start = in.readerIndex();
            int type = in.getUnsignedByte(start);
            int bytes = in.getUnsignedMedium(start + 1);
            int id = in.getInt(start + Integer.BYTES);
            if (bytes > (type == Frames.PART || type == Frames.LAST ? Frames.PIECE_BYTES : Frames.MOST_BYTES)) {
                throw new CorruptedFrameException("a frame has " + bytes + " bytes");
            }
            if (!in.isReadable(Frames.HEADER_BYTES + bytes)) {
                onPartOfFrame(id);
                return;
            }
            in.skipBytes(Frames.HEADER_BYTES + bytes);
            readFrame(type, id, in, start + Frames.HEADER_BYTES, bytes);
        }
    }

    /** Some bytes of a frame for that stream have come. On a slow link, the rest may take long. */
    protected void onPartOfFrame(int stream) {}

    private void readFrame(int type, int id, ByteBuf in, int offset, int bytes) {
        FramedStream<?> stream = streams.get(id);
        switch (type) {
            case Frames.PART, Frames.LAST -> {
                if (stream != null) {
                    stream.receive(in, offset, bytes, type == Frames.LAST);
                }
            }
            case Frames.END -> {
                if (stream != null) {
                    stream.finish(FramedStream.End.BY_PEER);
                }
            }
            case Frames.CREDIT -> {
                if (stream != null) {
                    stream.grant(in.slice(offset, bytes).readUnsignedInt());
                }
            }
            case Frames.PING -> begin(Frames.PONG, 0, Integer.BYTES).writeInt(pongNumber());
            default -> onControl(type, id, bytes == 0 ? Unpooled.EMPTY_BUFFER : in.slice(offset, bytes));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext ignored) {
        if (unread != null) {
            unread.release();
            unread = null;
        }
        waiting.clear();
        List.copyOf(streams.values()).forEach(stream -> stream.finish(FramedStream.End.WITH_CONNECTION));
    }

    public final void close() {
        var unused = channel().close();
    }

    @Override
    public final void close(ChannelHandlerContext ignored, ChannelPromise promise) {
        closedHere |= channel().isActive();
        write();
        context().flush();
        var unused = context().close(promise);
    }

    private ChannelHandlerContext context() {
        return requireNonNull(context);
    }
}
