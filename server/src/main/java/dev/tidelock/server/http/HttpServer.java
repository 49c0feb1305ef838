package dev.tidelock.server.http;

import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.net.Sockets;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.AnswerClaim;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.api.Outlet;
import dev.tidelock.server.api.Requester;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.security.CertificateWatch;
import dev.tidelock.server.security.Token;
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
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Listens for HTTP, or for HTTPS if the server has credentials. */
public final class HttpServer implements Closeable {
    private static final int IDLE_SECONDS = 300;

    /** {@link HttpConnection} stops reading long before, but what one read has brought is all decoded. */
    private static final int DECODED_REQUESTS = Integer.MAX_VALUE;

    private final ChannelGroup channels;
    private final int port;

    private HttpServer(ChannelGroup channels, int port) {
        this.port = port;
        this.channels = channels;
    }

    public static HttpServer start(
            InetSocketAddress address,
            @Nullable CertificateWatch certificate,
            Network network,
            Routes routes,
            AdminApi admin,
            Metrics metrics)
            throws IOException {
        SslContext tls = certificate == null ? null : certificate.forClients().build();
        ChannelGroup channels = new DefaultChannelGroup(network.threads().next(), true);
        ChannelFuture bound = new ServerBootstrap()
                .group(network.threads())
                .channelFactory(Sockets.LISTENERS)
                .handler(network.connections())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        var outlet = new Outlet();
                        var requester = new Requester(
                                channel.eventLoop(),
                                new AnswerClaim(MemoryPlan.ofServer().answers, outlet, () -> true, () -> {
                                    var _ = channel.close();
                                }));
                        channel.pipeline().addLast(outlet);
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                        }
                        var connection = new HttpConnection(network.connections(), routes, requester, admin, metrics);
                        channel.pipeline()
                                .addLast(
                                        connection.bulk,
                                        new IdleStateHandler(0, 0, IDLE_SECONDS),
                                        new HttpServerCodec(
                                                new HttpDecoderConfig().setMaxHeaderSize(Token.HEADER_BYTES),
                                                DECODED_REQUESTS),
                                        new HttpServerExpectContinueHandler(),
                                        new HttpServerKeepAliveHandler(),
                                        new ChunkedWriteHandler(),
                                        connection);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(bound.cause());
        }
        channels.add(bound.channel());
        return new HttpServer(channels, ((InetSocketAddress) bound.channel().localAddress()).getPort());
    }

    public int port() {
        return port;
    }

    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
    }
}
