package dev.tidelock.server.api;

import dev.tidelock.net.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that reads slowly from one that has stopped. It stands next to a connection's socket, to which large
 * answers are passed piece by piece as the client takes them in.
 */
public final class Outlet extends ChannelOutboundHandlerAdapter {
    /** Pings and heartbeats are smaller, and fit even if nobody reads. */
    private static final int PIECE_BYTES = 4 << 10;

    volatile long movedAtNanos = System.nanoTime();

    /** What the connection's answers hold of their pool. */
    final AtomicLong heldBytes = new AtomicLong();

    private volatile @Nullable Channel channel;

    /** A full socket takes more only when a third of its buffer has gone, which over a slow link is many seconds. */
    boolean hasMovedWithin(long nanos, long nowNanos) {
        Channel socket = channel;
        return nowNanos - movedAtNanos < nanos
                || (socket != null && !socket.isWritable() && Sockets.hasSentWithin(socket, nanos));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof ByteBuf piece && piece.readableBytes() >= PIECE_BYTES) {
            movedAtNanos = System.nanoTime();
        }
        var _ = context.write(message, promise);
    }
}
