package dev.tidelock.net.tcp;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What both ends of a connection do: wait a limited time for the other's hello, check it, and close on any error. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught.
abstract class Connection extends ByteToMessageDecoder {
    private static final long SLOW_HANDSHAKE_MILLIS = 8000;

    final NettyTransport transport;
    private final long helloTimeoutMillis;
    private @Nullable Hello hello;
    private @Nullable String failure;
    private boolean added;
    private boolean slowHandshakeAllowed;
    private @Nullable Future<?> timer;

    Connection(NettyTransport transport, long helloTimeoutMillis) {
        this.transport = transport;
        this.helloTimeoutMillis = helloTimeoutMillis;
    }

    abstract void greeted(ChannelHandlerContext context, Hello hello) throws IOException;

    abstract void received(ChannelHandlerContext context, Hello hello, ByteBuf input) throws IOException;

    /** Called once, also when the connection never came about. */
    abstract void ended(String reason);

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        added = true;
        transport.channels.add(context.channel());
        awaitHello(context, helloTimeoutMillis);
        // Deferred, because a refused connection closes before its cause is reported.
        context.channel().closeFuture().addListener(_ -> {
            Objects.requireNonNull(timer).cancel(false);
            context.executor().execute(() -> ended(Objects.requireNonNullElse(failure, "the connection closed")));
        });
    }

    /**
     * Waits longer once the socket is open. A server that many dial at once is slow to shake hands, and each that gave
     * up and dialled again would add to its queue.
     */
    final void allowSlowHandshake() {
        slowHandshakeAllowed = true;
    }

    private void awaitHello(ChannelHandlerContext context, long millis) {
        Runnable expire = () -> {
            if (hello == null && slowHandshakeAllowed && context.channel().isActive()) {
                slowHandshakeAllowed = false;
                awaitHello(context, SLOW_HANDSHAKE_MILLIS);
            } else if (hello == null) {
                fail(context, "it did not answer in time");
            }
        };
        timer = context.executor().schedule(expire, millis, TimeUnit.MILLISECONDS);
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
            throws IOException, GeneralSecurityException {
        if (failure != null) {
            input.skipBytes(input.readableBytes());
        } else if (hello != null) {
            hello.requireCluster(transport.clusterId());
            received(context, hello, input);
        } else {
            MutualTls.requireServerCertificate(context.pipeline());
            hello = Hello.decode(input);
            if (hello != null) {
                greeted(context, hello);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        explain(cause);
        context.close();
    }

    final boolean wasAdded() {
        return added;
    }

    final void explain(Throwable cause) {
        if (failure == null) {
            Throwable root = Throwables.getRootCause(cause);
            // Native sockets begin with the system call and its error number.
            failure = Objects.requireNonNullElse(root.getMessage(), "the connection closed")
                    .replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
        }
    }

    final void fail(ChannelHandlerContext context, String reason) {
        exceptionCaught(context, new IOException(reason));
    }
}
