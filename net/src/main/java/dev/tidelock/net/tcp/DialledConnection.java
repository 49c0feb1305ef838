package dev.tidelock.net.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection that this server dialled. It closes itself if what it sends draws no receipt. One event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class DialledConnection extends Connection {
    private static final long RECEIPT_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final long MIN_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long GRACE_MILLIS = 100;
    private static final int WRITE_BYTES = 256 << 10;

    /** Called on the connection's event loop. */
    interface Listener {
        void opened(DialledConnection connection, Hello hello) throws IOException;

        default void writable() {}

        void ended(String reason);
    }

    private final Listener listener;
    private final long lostRepliesUpTo;
    private @Nullable ChannelHandlerContext open;
    private boolean awaitingReceipt;
    private long awaitingSinceNanos;
    private boolean watching;

    DialledConnection(NettyTransport transport, long timeoutMillis, long lostRepliesUpTo, Listener listener) {
        super(transport, timeoutMillis);
        this.lostRepliesUpTo = lostRepliesUpTo;
        this.listener = listener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws IOException {
        context.writeAndFlush(transport.hello(lostRepliesUpTo).encode(context.alloc()));
    }

    @Override
    void greeted(ChannelHandlerContext context, Hello hello) throws IOException {
        hello.requireCluster(transport.clusterId());
        open = context;
        listener.opened(this, hello);
    }

    @Override
    void received(ChannelHandlerContext context, Hello hello, ByteBuf receipts) {
        receipts.skipBytes(receipts.readableBytes());
        awaitingReceipt = false;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            // Not at once: this is called from inside a flush.
            context.executor().execute(listener::writable);
        }
    }

    @Override
    void ended(String reason) {
        open = null;
        listener.ended(reason);
    }

    void close(String reason) {
        if (open != null) {
            fail(open, reason);
        }
    }

    /** Writes what the connection has room for, with one flush. */
    void write(Outbox outbox) {
        ChannelHandlerContext context = open;
        if (context == null || outbox.waitingBytes() == 0) {
            return;
        }
        while (outbox.waitingBytes() > 0 && context.channel().isWritable()) {
            ByteBuf buffer = context.alloc().directBuffer((int) Math.min(WRITE_BYTES, outbox.waitingBytes()));
            outbox.fill(buffer);
            context.write(buffer, context.voidPromise());
        }
        context.flush();
        if (!awaitingReceipt) {
            awaitingReceipt = true;
            awaitingSinceNanos = System.nanoTime();
        }
        if (!watching) {
            watch(context, false);
        }
    }

    private void watch(ChannelHandlerContext context, boolean graceIsOver) {
        watching = awaitingReceipt;
        if (!watching) {
            return;
        }
        long limitNanos = RECEIPT_ALLOWANCE_NANOS + transport.stalls().patienceNanos(MIN_PATIENCE_NANOS);
        long leftNanos = awaitingSinceNanos + limitNanos - System.nanoTime();
        if (leftNanos > 0) {
            context.executor().schedule(() -> watch(context, false), leftNanos, TimeUnit.NANOSECONDS);
        } else if (graceIsOver) {
            close("the connection fell silent");
        } else {
            // If it was this process that stood still, the receipt is waiting to be read.
            context.executor().schedule(() -> watch(context, true), GRACE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
