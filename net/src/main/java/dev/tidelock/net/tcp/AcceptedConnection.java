package dev.tidelock.net.tcp;

import dev.tidelock.net.StallLog;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection that a peer dialled. Frames only arrive on it; all that goes back is a byte that says they do. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class AcceptedConnection extends Connection {
    private static final long HELLO_TIMEOUT_MILLIS = 10_000;
    private static final long RECEIPT_DELAY_MILLIS = 400;

    /** A server that has lost power and come back at another address leaves its old connection open but silent. */
    private static final long IN_USE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final StallLog STALLS = new StallLog("The thread that carries heartbeats");

    private final FrameReader reader = new FrameReader();
    private @Nullable Peer peer;
    private boolean receiptDue;
    private volatile long heardNanos = System.nanoTime();

    AcceptedConnection(NettyTransport transport) {
        super(transport, HELLO_TIMEOUT_MILLIS);
    }

    /** For any thread. */
    boolean isInUse() {
        return System.nanoTime() - heardNanos < IN_USE_NANOS;
    }

    @Override
    void greeted(ChannelHandlerContext context, Hello hello) throws IOException {
        // Answered even if the clusters differ, so that the dialler can say so.
        context.writeAndFlush(transport.hello(0).encode(context.alloc()));
        hello.requireCluster(transport.clusterId());
    }

    @Override
    void received(ChannelHandlerContext context, Hello hello, ByteBuf input) throws IOException {
        if (peer == null) {
            // Not at the hello: after a pause, the backlog is full of connections that the peer has given up.
            peer = transport.peer(hello.serverId());
            peer.accepted(this, context.channel(), hello);
        }
        peer.heardNanos = transport.loop().nowNanos();
        for (Frame frame = reader.next(input); frame != null; frame = reader.next(input)) {
            peer.deliver(this, frame);
        }
        if (!receiptDue) {
            receiptDue = true;
            heardNanos = System.nanoTime();
            context.executor().schedule(() -> sendReceipt(context), RECEIPT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sendReceipt(ChannelHandlerContext context) {
        STALLS.note(System.nanoTime() - heardNanos - TimeUnit.MILLISECONDS.toNanos(RECEIPT_DELAY_MILLIS));
        receiptDue = false;
        context.writeAndFlush(context.alloc().buffer(1).writeByte(0));
    }

    @Override
    void ended(String reason) {
        if (peer != null) {
            peer.acceptedConnectionEnded(this, reason);
        }
    }
}
