package dev.tidelock.server.http;

import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.security.ServerCredentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP, or for HTTPS if the server has credentials. */
public final class HttpServer implements Closeable {
    private static final int IDLE_SECONDS = 300;
    private static final int HEADER_BYTES = 32 << 10;

    private final ChannelGroup channels;

    private HttpServer(ChannelGroup channels) {
        this.channels = channels;
    }

    public static HttpServer start(
            InetSocketAddress address,
            @Nullable ServerCredentials credentials,
            Network network,
            Routes routes,
            AdminApi admin,
            Metrics metrics)
            throws IOException {
        SslContext tls = credentials == null ? null : credentials.tls().build();
        ChannelGroup channels = new DefaultChannelGroup(network.threads().next(), true);
        ChannelFuture bound = new ServerBootstrap()
                .group(network.threads())
                .channel(network.channelType())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new IdleStateHandler(0, 0, IDLE_SECONDS),
                                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(HEADER_BYTES)),
                                        new HttpServerExpectContinueHandler(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpConnection(routes, routes.budget, admin, metrics));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(bound.cause());
        }
        channels.add(bound.channel());
        return new HttpServer(channels);
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }
}
