package dev.tidelock.net.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A connection that carries messages both ways, once its {@link Peer} has adopted it. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class PeerConnection extends Connection {
    static final long DIAL_TIMEOUT_MILLIS = 1500;
    private static final long ACCEPT_TIMEOUT_MILLIS = 10_000;
    private static final int WRITE_BYTES = 256 << 10;

    /** Each has over half a megabyte, so together they fill the largest socket. */
    private static final int FLUSHES_AT_A_TIME = 8;

    private final FrameReader reader = new FrameReader();
    private final boolean dialled;
    private @Nullable Peer peer;
    private boolean relayed;

    private PeerConnection(NettyTransport transport, long timeoutMillis, @Nullable Peer peer) {
        super(transport, timeoutMillis);
        this.peer = peer;
        dialled = peer != null;
    }

    static PeerConnection to(Peer peer, NettyTransport transport) {
        return new PeerConnection(transport, DIAL_TIMEOUT_MILLIS, peer);
    }

    /** For dialling a {@link Relay}, which has to dial in its turn. */
    static PeerConnection relayedTo(Peer peer, NettyTransport transport) {
        var connection = new PeerConnection(transport, 2 * DIAL_TIMEOUT_MILLIS, peer);
        connection.relayed = true;
        return connection;
    }

    boolean isRelayed() {
        return relayed;
    }

    static PeerConnection accepted(NettyTransport transport) {
        return new PeerConnection(transport, ACCEPT_TIMEOUT_MILLIS, null);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws IOException {
        if (dialled && peer != null) {
            say(transport.hello(peer.losses(), relayed ? peer.id : ""));
        }
    }

    @Override
    void greeted(Hello hello) throws IOException {
        if (peer != null) {
            transport.requireSuits(hello);
            peer.greeted(this, hello);
        } else if (hello.losses() == Hello.ONLY_ASKING || !transport.suits(hello)) {
            // Answered even if the clusters or levels differ, so that the dialler can say so and hang up.
            sayHello(Hello.ONLY_ASKING);
            if (hello.losses() != Hello.ONLY_ASKING) {
                transport.refused(hello);
            }
        } else if (!hello.target().isEmpty() && !hello.target().equals(transport.serverId())) {
            Relay.open(this, hello);
        } else {
            relayed = !hello.target().isEmpty();
            peer = transport.peer(hello.serverId());
            peer.greeted(this, hello);
            sayHello(peer.losses());
        }
    }

    @Override
    void received(Hello hello, ByteBuf input) throws IOException {
        if (peer == null) {
            throw new IOException("it sent messages uninvited");
        }
        peer.arrived(this, hello, !reader.skipReceipts(input));
        for (FrameReader.Message message; !isClosed() && (message = reader.next(input)) != null; ) {
            if (message.channel == Hello.AMENDMENT_CHANNEL) {
                amendHello(new String(message.bytes, UTF_8));
            } else {
                transport.dispatch(peer.id, message.channel, message.bytes);
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (peer != null && context.channel().isWritable()) {
            peer.flushSoon();
        }
    }

    @Override
    void ended(String reason) {
        if (peer != null) {
            peer.ended(this, reason);
        }
    }

    /** Writes what the socket has room for. What is left must wait for the loop's next flush, which may be a turn away. */
    void write(Outbox outbox) {
        sayAmendment();
        ChannelHandlerContext context = context();
        int flushes = 0;
        do {
            while (canWrite(outbox)) {
                ByteBuf buffer = context.alloc().directBuffer((int) Math.min(WRITE_BYTES, outbox.waitingBytes()));
                outbox.fill(buffer);
                context.write(buffer, context.voidPromise());
            }
            context.flush();
        } while (++flushes < FLUSHES_AT_A_TIME && canWrite(outbox));
    }

    private boolean canWrite(Outbox outbox) {
        return outbox.waitingBytes() > 0 && context().channel().isWritable();
    }

    /** Ahead of all else, or two servers that met with no cluster would go on talking once they had joined different ones. */
    private void sayAmendment() {
        String clusterId = transport.clusterId();
        if (saidClusterId != null && !saidClusterId.equals(clusterId)) {
            saidClusterId = clusterId;
            var amendment = new Outbox();
            amendment.add(new Frame(Hello.AMENDMENT_CHANNEL, ByteString.copyFromUtf8(clusterId)));
            ByteBuf buffer = context().alloc().directBuffer((int) amendment.waitingBytes());
            amendment.fill(buffer);
            context().write(buffer, context().voidPromise());
        }
    }

    void writeReceipt() {
        ChannelHandlerContext context = context();
        context.writeAndFlush(context.alloc().directBuffer(1).writeByte(Frame.RECEIPT), context.voidPromise());
    }
}
