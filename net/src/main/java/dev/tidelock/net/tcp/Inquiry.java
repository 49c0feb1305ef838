package dev.tidelock.net.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A connection that only learns which server is at an address. */
final class Inquiry extends Connection {
    final CompletableFuture<String> serverId = new CompletableFuture<>();
    private final String address;

    Inquiry(NettyTransport transport, String address, Duration timeout) {
        super(transport, timeout.toMillis());
        this.address = address;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws IOException {
        sayHello(Hello.ONLY_ASKING);
    }

    @Override
    void greeted(Hello hello) throws IOException {
        hello.requireCluster(transport.clusterId());
        transport.setAddress(hello.serverId(), address);
        serverId.complete(hello.serverId());
        close("it has been identified");
    }

    @Override
    void received(Hello hello, ByteBuf input) {
        throw new IllegalStateException("an inquiry closes at the hello");
    }

    @Override
    void ended(String reason) {
        serverId.completeExceptionally(new IOException("cannot reach " + address + ": " + reason));
    }
}
