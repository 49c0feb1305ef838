package dev.tidelock.client.frames;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One numbered stream of a {@link Multiplexer}, with its own flow control in each direction. A small message that is wanted, or that the
 * socket has room for, is never queued. It belongs to the connection's thread.
 *
 * @param <M> what it receives
 */
public abstract class FramedStream<M> {
    /** What a queued message takes beyond its bytes. */
    private static final int QUEUED_BYTES = 64;

    private static final int NO_PART = -1;

    /** A busy stream's usual message fits, and so needs no buffer of its own on the heap. */
    private static final int SCRATCH_BYTES = 128 << 10;

    private static final FastThreadLocal<byte[]> SCRATCH = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[SCRATCH_BYTES];
        }
    };

    /** Who ended a stream. */
    public enum End {
        HERE,
        BY_PEER,
        WITH_CONNECTION
    }

    /** Writes a message. */
    @FunctionalInterface
    public interface Encoder<T> {
        void write(T message, CodedOutputStream out) throws IOException;
    }

    /**
     * What all streams of one end have in common.
     *
     * @param readyBytes a stream is {@linkplain #isReady ready} while less than this is queued
     * @param mostBytes of a message that it receives
     */
    public record Side<M>(Parser<M> parser, int sendWindow, int receiveWindow, int readyBytes, int mostBytes) {}

    final int id;

    private final Multiplexer connection;
    private final Side<M> side;

    /** Whole messages, of which the first may have been begun. Null in place of empty. */
    private @Nullable Queue<ByteBuf> unsent;

    /** Messages, each after its length. Null in place of empty. */
    private @Nullable ByteBuf unread;

    /** How much of the last unread message has come, or {@link #NO_PART} if it is whole. */
    private int partBytes = NO_PART;

    private long credit;
    private long unsentBytes;
    private int uncreditedBytes;
    private long wanted;
    private boolean enqueued;
    private boolean awaitsReady;
    private boolean delivering;
    private boolean deaf;
    private boolean ending;
    private boolean ended;

    protected FramedStream(Multiplexer connection, int id, Side<M> side) {
        this.connection = connection;
        this.id = id;
        this.side = side;
        this.credit = side.sendWindow();
    }

    protected abstract void onMessage(M message);

    /** It has become {@linkplain #isReady ready} again. */
    protected abstract void onReady();

    /** Called once, and last. It may be within a call of {@link #abort} or {@link #end}. */
    protected abstract void onEnd(End how);

    /** A message could not be read or handled. The stream is aborted next. */
    protected abstract void onFailure(Exception cause);

    /** A message is past the limit. No further one is delivered. */
    protected abstract void onTooLarge();

    /** A piece has come. */
    protected abstract void onArrival();

    /** It has begun or ceased to {@linkplain #holdsBuffers hold buffers}, or has filled more. */
    protected void onBuffers() {}

    /** Has the connection pass its frames on to it. */
    public final void register() {
        connection.add(this);
    }

    public final boolean isReady() {
        return unsentBytes < side.readyBytes() && !ended;
    }

    public final boolean holdsBuffers() {
        return unsent != null || unread != null;
    }

    /** Whether the peer lets nothing more be sent. */
    public final boolean isWindowShut() {
        return credit <= 0;
    }

    public final <T> void send(T message, int bytes, Encoder<T> encoder) {
        if (ended || ending) {
            return;
        }
        try {
            if (bytes <= Frames.PIECE_BYTES && unsent == null && credit > 0 && connection.isFree()) {
                byte[] scratch = inScratch(message, bytes, encoder);
                connection.begin(Frames.LAST, id, bytes).writeBytes(scratch, 0, bytes);
                credit -= Frames.HEADER_BYTES + bytes;
            } else {
                queue(message, bytes, encoder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <T> byte[] inScratch(T message, int bytes, Encoder<T> encoder) throws IOException {
        byte[] scratch = SCRATCH.get();
        encoder.write(message, CodedOutputStream.newInstance(scratch, 0, bytes));
        return scratch;
    }

    private <T> void queue(T message, int bytes, Encoder<T> encoder) throws IOException {
        if (unsent == null) {
            unsent = new ArrayDeque<>(2);
        }
        ByteBuf encoded = connection.channel().alloc().ioBuffer(bytes);
        unsent.add(encoded);
        if (bytes <= SCRATCH_BYTES) {
            encoded.writeBytes(inScratch(message, bytes, encoder), 0, bytes);
        } else {
            CodedOutputStream out = CodedOutputStream.newInstance(new ByteBufOutputStream(encoded), Frames.PIECE_BYTES);
            encoder.write(message, out);
            out.flush();
        }
        unsentBytes += bytes + QUEUED_BYTES;
        awaitsReady |= !isReady();
        enqueueIfDue();
        onBuffers();
    }

    private void enqueueIfDue() {
        if (!enqueued && unsent != null && credit > 0) {
            enqueued = true;
            connection.enqueue(this);
        }
    }

    /** Returns whether it could send another. It calls nobody back: {@link #afterPiece} does. */
    final boolean sendPiece() {
        if (unsent != null) {
            ByteBuf first = unsent.element();
            int bytes = Math.min(first.readableBytes(), Frames.PIECE_BYTES);
            boolean last = bytes == first.readableBytes();
            connection.begin(last ? Frames.LAST : Frames.PART, id, bytes).writeBytes(first, bytes);
            credit -= Frames.HEADER_BYTES + bytes;
            unsentBytes -= bytes + (last ? QUEUED_BYTES : 0);
            if (last) {
                unsent.remove().release();
                unsent = unsent.isEmpty() ? null : unsent;
            }
        }
        enqueued = unsent != null && credit > 0;
        return enqueued;
    }

    final void afterPiece() {
        if (unsent == null && !ended) {
            onBuffers();
        }
        if (ending && unsent == null) {
            abort();
        } else if (awaitsReady && isReady()) {
            awaitsReady = false;
            try {
                onReady();
            } catch (RuntimeException e) {
                fail(e);
            }
        }
    }

    final void grant(long bytes) {
        credit += bytes;
        enqueueIfDue();
    }

    /** Asks for so many more messages. None is delivered within this call. */
    public final void request(int count) {
        wanted += count;
        if (unread != null && !delivering) {
            connection.channel().eventLoop().execute(this::deliverUnread);
        }
    }

    final void receive(ByteBuf in, int offset, int bytes, boolean last) {
        uncreditedBytes += Frames.HEADER_BYTES + bytes;
        if (uncreditedBytes > side.receiveWindow() + Frames.HEADER_BYTES + Frames.PIECE_BYTES) {
            throw new CorruptedFrameException("a stream has sent more than its credit");
        }
        onArrival();
        if (deaf) {
            return;
        }
        if (last && unread == null && wanted > 0) {
            delivering = true;
            deliver(in, offset, bytes);
            delivering = false;
            giveCredit();
        } else if (Math.max(0, partBytes) + bytes > side.mostBytes()) {
            deaf = true;
            dropUnread();
            onTooLarge();
        } else {
            keep(in, offset, bytes, last);
            deliverUnread();
        }
    }

    private void keep(ByteBuf in, int offset, int bytes, boolean last) {
        if (unread == null) {
            unread = in.alloc().ioBuffer(last ? Integer.BYTES + bytes : 4 * Frames.PIECE_BYTES);
        }
        if (partBytes == NO_PART) {
            unread.writeInt(0);
            partBytes = 0;
        }
        unread.writeBytes(in, offset, bytes);
        partBytes += bytes;
        if (last) {
            unread.setInt(unread.writerIndex() - partBytes - Integer.BYTES, partBytes);
            partBytes = NO_PART;
        }
    }

    private void deliverUnread() {
        delivering = true;
        while (wanted > 0 && wholeBytes() > 0) {
            ByteBuf messages = requireNonNull(unread);
            int bytes = messages.readInt();
            int offset = messages.readerIndex();
            deliver(messages.skipBytes(bytes), offset, bytes);
        }
        delivering = false;
        if (unread != null && !unread.isReadable()) {
            dropUnread();
        } else if (unread != null) {
            unread.discardSomeReadBytes();
        }
        if (!ended) {
            giveCredit();
            onBuffers();
        }
    }

    /** Of the unread messages that have come whole. */
    private int wholeBytes() {
        return unread == null ? 0 : unread.readableBytes() - (partBytes == NO_PART ? 0 : Integer.BYTES + partBytes);
    }

    private void deliver(ByteBuf in, int offset, int bytes) {
        wanted--;
        try {
            CodedInputStream encoded;
            if (bytes <= SCRATCH_BYTES) {
                byte[] scratch = SCRATCH.get();
                in.getBytes(offset, scratch, 0, bytes);
                encoded = CodedInputStream.newInstance(scratch, 0, bytes);
            } else {
                // Given the buffer itself, protobuf would first copy all of it to a new array.
                encoded = CodedInputStream.newInstance(
                        new ByteBufInputStream(in.slice(offset, bytes)), Frames.PIECE_BYTES);
                encoded.pushLimit(bytes);
            }
            onMessage(side.parser().parseFrom(encoded));
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    /** A message that is wanted may be larger than the window, so its pieces count as read. */
    private void giveCredit() {
        int readBytes = uncreditedBytes - (unread == null || wanted > 0 ? 0 : unread.readableBytes());
        if (readBytes >= side.receiveWindow() / 4 && !ended) {
            uncreditedBytes -= readBytes;
            connection.begin(Frames.CREDIT, id, Integer.BYTES).writeInt(readBytes);
        }
    }

    private void fail(Exception cause) {
        onFailure(cause);
        abort();
    }

    /** Ends the stream once all that is queued has been sent. */
    public final void end() {
        ending = true;
        if (unsent == null) {
            abort();
        }
    }

    /** Ends the stream now, and drops what is queued. */
    public final void abort() {
        if (!ended) {
            connection.send(Frames.END, id);
            finish(End.HERE);
        }
    }

    final void finish(End how) {
        if (ended) {
            return;
        }
        ended = true;
        if (unsent != null) {
            unsent.forEach(ByteBuf::release);
            unsent = null;
        }
        dropUnread();
        connection.remove(this);
        onEnd(how);
    }

    private void dropUnread() {
        if (unread != null) {
            unread.release();
            unread = null;
        }
        partBytes = NO_PART;
    }
}
