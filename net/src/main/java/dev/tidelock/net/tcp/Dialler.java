package dev.tidelock.net.tcp;

import com.google.common.net.HostAndPort;
import dev.tidelock.net.Sockets;
import dev.tidelock.net.TransportOptions;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.resolver.NoopAddressResolverGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Opens sockets to other servers: directly or through the proxy, with or without TLS. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends the connection, which reports it.
final class Dialler {
    /** Looking up a name blocks, which an event loop must not. */
    private static final ExecutorService RESOLVERS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("peer-resolver", true));

    private final TransportOptions options;
    private final @Nullable MutualTls tls;

    Dialler(TransportOptions options, @Nullable MutualTls tls) {
        this.options = options;
        this.tls = tls;
    }

    void dial(String address, EventLoop loop, Connection connection) {
        CompletableFuture.supplyAsync(() -> resolve(address), RESOLVERS)
                .whenCompleteAsync(
                        (target, failure) -> {
                            if (failure == null) {
                                connect(target, loop, connection);
                            } else {
                                connection.ended("'" + address + "' is not the HOST:PORT of a known host");
                            }
                        },
                        loop);
    }

    @SuppressWarnings("AddressSelection") // A server advertises a name that leads to it alone.
    private InetSocketAddress resolve(String address) {
        HostAndPort parsed = HostAndPort.fromString(address);
        if (options.proxy() != null) {
            return InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort());
        }
        var resolved = new InetSocketAddress(parsed.getHost(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new IllegalArgumentException(address);
        }
        return resolved;
    }

    private void connect(InetSocketAddress target, EventLoop loop, Connection connection) {
        var initializer = new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                Connection.configure(channel);
                if (options.proxy() != null) {
                    channel.pipeline().addLast(new HttpProxyHandler(options.proxy(), options.serverId(), ""));
                }
                if (tls != null) {
                    channel.pipeline().addLast(tls.dial(channel.alloc()));
                    // A proxy accepts the socket whether or not the server is there.
                    if (options.proxy() == null) {
                        connection.allowSlowHandshake();
                    }
                }
                channel.pipeline().addLast(connection);
            }
        };
        var connecting = new Bootstrap()
                .group(loop)
                .channel(Sockets.dialling())
                .resolver(NoopAddressResolverGroup.INSTANCE)
                .handler(initializer)
                .connect(target);
        connecting.addListener(result -> {
            if (!result.isSuccess()) {
                connection.explain(result.cause());
                if (!connection.wasAdded()) {
                    // There was no socket to be had, so there is none whose closing would report this.
                    loop.execute(() -> connection.ended(String.valueOf(result.cause())));
                }
            }
        });
    }
}
