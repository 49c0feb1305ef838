package dev.tidelock.net.tcp;

import com.google.common.base.Throwables;
import dev.tidelock.net.BbrRenewal;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What both ends of a connection do: exchange hellos, get established in time, and close on any error. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught.
abstract class Connection extends ByteToMessageDecoder {
    private static final long SLOW_HANDSHAKE_MILLIS = 8000;

    /**
     * Enough to empty a socket. An allocator that replaces a channel's own reads only once, which would limit the link by the
     * length of the loop's cycle. See journal/waits-between-servers.md.
     */
    private static final int READS_IN_A_CYCLE = 16;

    final NettyTransport transport;

    /** The cluster that this side has named; null before its hello. */
    @Nullable
    String saidClusterId;

    private final long timeoutMillis;
    private @Nullable Hello hello;
    private @Nullable String failure;
    private @Nullable ChannelHandlerContext context;
    private boolean slowHandshakeAllowed;
    private @Nullable Future<?> timer;

    Connection(NettyTransport transport, long timeoutMillis) {
        this.transport = transport;
        this.timeoutMillis = timeoutMillis;
    }

    static void configure(Channel channel) {
        BbrRenewal.addIfNeeded(channel);
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config()
                .setWriteBufferWaterMark(new WriteBufferWaterMark(128 << 10, 512 << 10))
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 64 << 10, 256 << 10)
                        .maxMessagesPerRead(READS_IN_A_CYCLE));
    }

    abstract void greeted(Hello hello) throws IOException;

    abstract void received(Hello hello, ByteBuf input) throws IOException;

    /** Called once, also when the connection never came about. */
    abstract void ended(String reason);

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        this.context = context;
        transport.channels.add(context.channel());
        limit(context, timeoutMillis);
        // Deferred, because a refused connection closes before its cause is reported.
        context.channel().closeFuture().addListener(_ -> {
            Objects.requireNonNull(timer).cancel(false);
            context.executor().execute(() -> ended(Objects.requireNonNullElse(failure, "the connection closed")));
        });
        if (isClosed()) {
            context.close();
        }
    }

    final ChannelHandlerContext context() {
        return Objects.requireNonNull(context);
    }

    final void sayHello(long losses) throws IOException {
        say(transport.hello(losses, ""));
    }

    final void say(Hello own) throws IOException {
        saidClusterId = own.clusterId();
        context().writeAndFlush(own.encode(context().alloc()));
    }

    /** The other side has learned its cluster since its hello. */
    final void amendHello(String clusterId) throws IOException {
        hello = Objects.requireNonNull(hello).inCluster(clusterId);
        transport.requireSuits(hello);
    }

    /** Lifts the time limit. */
    final void establish() {
        Objects.requireNonNull(timer).cancel(false);
    }

    /**
     * Waits longer once the socket is open. A server that many dial at once is slow to shake hands, and each that gave
     * up and dialled again would add to its queue.
     */
    final void allowSlowHandshake() {
        slowHandshakeAllowed = true;
    }

    private void limit(ChannelHandlerContext context, long millis) {
        Runnable expire = () -> {
            if (hello == null && slowHandshakeAllowed && context.channel().isActive()) {
                slowHandshakeAllowed = false;
                limit(context, SLOW_HANDSHAKE_MILLIS);
            } else {
                close("it did not answer in time");
            }
        };
        timer = context.executor().schedule(expire, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
            throws IOException, GeneralSecurityException {
        if (isClosed()) {
            input.skipBytes(input.readableBytes());
        } else if (hello != null) {
            transport.requireSuits(hello);
            received(hello, input);
        } else {
            MutualTls.requireServerCertificate(context.pipeline());
            hello = Hello.decode(input);
            if (hello != null) {
                transport.noteLevel(hello);
                greeted(hello);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        explain(cause);
        context.close();
    }

    final boolean wasAdded() {
        return context != null;
    }

    final void explain(Throwable cause) {
        if (failure == null) {
            Throwable root = Throwables.getRootCause(cause);
            // Native sockets begin with the system call and its error number.
            failure = Objects.requireNonNullElse(root.getMessage(), "the connection closed")
                    .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
        }
    }

    final boolean isClosed() {
        return failure != null;
    }

    /** Nothing more is received. It may be called before there is a socket. */
    final void close(String reason) {
        if (failure == null) {
            failure = reason;
        }
        if (context != null) {
            context.close();
        }
    }
}
