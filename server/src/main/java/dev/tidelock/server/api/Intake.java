package dev.tidelock.server.api;

import com.google.common.base.Suppliers;
import dev.tidelock.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Dates a connection's requests, which may have lain in its socket while their client moved on. It stands next to the
 * socket, and knows two things. A request came after the last time when none of it was there. And one that ends with
 * the connection's latest byte came when the kernel says, which dates no other. In doubt a request is the older.
 */
public final class Intake extends ChannelDuplexHandler {
    /** Of a longer request, the end may have waited with the client until the start was read. */
    private static final int WINDOW_BYTES = 32 << 10;

    private static final long ROUGH_COUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Channel channel;
    private final Supplier<Pulse> pulse;
    private final Liveness liveness;

    /** Whether the kernel is asked what is unread at each read and each write, or only after some of the reads. */
    private final boolean exact;

    private long readBytes;
    private long burstStartBytes;

    /** All that is still unread came after this. */
    private long unreadSinceNanos;

    /** At that time, no more than so many bytes had come. */
    private long countedNanos;

    private long countedBytes;

    /** Whether the thread has been waiting for bytes since {@link #listeningNanos}, and has had none. */
    private boolean listening;

    private long listeningNanos;
    private boolean atLastByte;

    Intake(Channel channel, Supplier<Pulse> pulse, Liveness liveness, boolean exact) {
        this.exact = exact;
        this.channel = channel;
        this.pulse = Suppliers.memoize(pulse::get);
        this.liveness = liveness;
        unreadSinceNanos = Sockets.areDated(channel)
                ? System.nanoTime() - Sockets.sinceMadeNanos(channel)
                : liveness.receipt().arrivedNanos();
        countedNanos = unreadSinceNanos;
    }

    /** To be called as a request's head is read, and the result as its end is. */
    public Supplier<Receipt> begin() {
        long readNanos = System.nanoTime();
        long longestNanos = mayHaveLain() ? readNanos - unreadSinceNanos : 0;
        long startBytes = burstStartBytes;
        boolean mayBeLate = liveness.receipt().mayBeLate();
        return () -> {
            long ageNanos = longestNanos;
            if (atLastByte && readBytes - startBytes <= WINDOW_BYTES) {
                long sinceReadNanos = System.nanoTime() - readNanos;
                long latestNanos = Sockets.sinceReceivedNanos(channel);
                if (Sockets.receivedBytes(channel) == readBytes && !liveness.mayHaveWaitedOutside(latestNanos)) {
                    ageNanos = Math.clamp(latestNanos + Sockets.JIFFY_NANOS - sinceReadNanos, 0, ageNanos);
                }
            }
            return new Receipt(readNanos - ageNanos, mayBeLate);
        };
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        pulse.get().join();
        var _ = channel.closeFuture().addListener(_ -> pulse.get().leave());
        context.fireChannelActive();
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (!listening) {
            listening = true;
            listeningNanos = System.nanoTime();
        }
        context.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (listening && pulse.get().sweptNanos() - listeningNanos > 0) {
            unreadSince(pulse.get().sweptNanos());
        }
        listening = false;
        ByteBuf bytes = (ByteBuf) message;
        readBytes += bytes.readableBytes();
        if (!bytes.isReadable() || !mayHaveLain()) {
            context.fireChannelRead(bytes);
            return;
        }
        // The decoders do not say where a request ends, so the last byte goes alone.
        context.fireChannelRead(bytes.readRetainedSlice(bytes.readableBytes() - 1));
        atLastByte = true;
        context.fireChannelRead(bytes);
        atLastByte = false;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        listening = false;
        burstStartBytes = readBytes;
        count();
        context.fireChannelReadComplete();
    }

    /** What the client sends once it has an answer is then known to be newer than the answer, however busy the thread is. */
    @Override
    public void flush(ChannelHandlerContext context) {
        if (burstStartBytes == readBytes && exact && Sockets.areDated(channel)) {
            count();
        }
        context.flush();
    }

    /**
     * The end of a read does not show that the socket is empty, since the thread may have stood still in between. And a
     * long pipeline may never be read to its end, so a count is kept until the reading has passed it.
     */
    private void count() {
        if (readBytes < countedBytes) {
            return;
        }
        unreadSince(countedNanos);
        long now = System.nanoTime();
        if (!Sockets.areDated(channel)) {
            unreadSince(liveness.receipt().arrivedNanos());
        } else if (exact || now - countedNanos > ROUGH_COUNT_NANOS) {
            countedNanos = now;
            countedBytes = Sockets.receivedBytes(channel);
            if (readBytes >= countedBytes) {
                unreadSince(countedNanos);
            }
        }
    }

    /** What a thread reads while it runs freely counts as new. */
    private boolean mayHaveLain() {
        return System.nanoTime() - unreadSinceNanos > pulse.get().lagNanos();
    }

    private void unreadSince(long nanos) {
        if (nanos - unreadSinceNanos > 0) {
            unreadSinceNanos = nanos;
        }
    }
}
