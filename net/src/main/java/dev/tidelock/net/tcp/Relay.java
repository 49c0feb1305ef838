package dev.tidelock.net.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;

/**
 * Joins two servers that cannot dial each other. It dials the target for the caller, passes on their hellos, and then
 * copies bytes both ways. To them it is one connection, with the same order, losses and signs of life as any other.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class Relay extends Connection {
    private final Connection caller;
    private final Hello callersHello;

    private Relay(Connection caller, Hello callersHello) {
        super(caller.transport, PeerConnection.DIAL_TIMEOUT_MILLIS);
        this.caller = caller;
        this.callersHello = callersHello;
    }

    /** The caller names a server and no address, so it can reach only those that this one is connected to. */
    static void open(Connection caller, Hello hello) throws IOException {
        String address = caller.transport.steadyAddress(hello.target());
        if (address == null) {
            throw new IOException("server " + hello.target() + " is out of reach from here too");
        }
        var relay = new Relay(caller, hello);
        caller.context().channel().closeFuture().addListener(_ -> relay.close("its caller has hung up"));
        caller.transport.dial(address, relay);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws IOException {
        say(callersHello);
    }

    @Override
    void greeted(Hello hello) throws IOException {
        if (!caller.context().channel().isActive()) {
            throw new IOException("its caller has hung up");
        }
        caller.say(hello);
        splice(caller, this);
        splice(this, caller);
    }

    private static void splice(Connection source, Connection sink) {
        source.establish();
        source.context()
                .pipeline()
                .replace(source, null, new Copier(sink.context().channel()));
    }

    @Override
    void received(Hello hello, ByteBuf input) {
        throw new IllegalStateException("a relay stops decoding at the hello");
    }

    @Override
    void ended(String reason) {
        caller.context().channel().close();
    }

    /** Each side is read only while the other has room. */
    private static final class Copier extends ChannelInboundHandlerAdapter {
        private final Channel other;

        Copier(Channel other) {
            this.other = other;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            other.writeAndFlush(bytes, other.voidPromise());
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            other.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            other.close();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
