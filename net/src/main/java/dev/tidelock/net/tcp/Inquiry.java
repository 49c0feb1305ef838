package dev.tidelock.net.tcp;

import dev.tidelock.net.Greeting;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A connection that only learns which server is at an address. */
final class Inquiry extends Connection {
    final CompletableFuture<String> serverId = new CompletableFuture<>();

    /** Completes even if the server is in another cluster. */
    final CompletableFuture<Greeting> greeting = new CompletableFuture<>();

    volatile boolean opened;

    private final String address;
    private final Consumer<String> onAnswer;

    Inquiry(NettyTransport transport, String address, Duration timeout, Consumer<String> onAnswer) {
        super(transport, timeout.toMillis());
        this.address = address;
        this.onAnswer = onAnswer;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws IOException {
        opened = true;
        sayHello(Hello.ONLY_ASKING);
    }

    @Override
    void greeted(Hello hello) throws IOException {
        greeting.complete(hello.greeting());
        transport.requireSuits(hello);
        onAnswer.accept(hello.serverId());
        serverId.complete(hello.serverId());
        close("it has been identified");
    }

    @Override
    void received(Hello hello, ByteBuf input) {
        throw new IllegalStateException("an inquiry closes at the hello");
    }

    @Override
    void ended(String reason) {
        var failure = new IOException("cannot reach " + address + ": " + reason);
        greeting.completeExceptionally(failure);
        serverId.completeExceptionally(failure);
    }
}
