package dev.tidelock.cli.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.cli.proxy.Network.Link;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One connection to the proxy, from its request to the end of both of its directions. Runs on its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a closed channel, which is all a dialler can see.
final class Tunnel extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final String BASIC = "Basic ";

    private final FaultProxy proxy;
    private final Channel dialler;
    /** What to do when the network changes. */
    private Runnable resume = () -> {};

    Tunnel(FaultProxy proxy, Channel dialler) {
        this.proxy = proxy;
        this.dialler = dialler;
    }

    void networkChanged() {
        dialler.eventLoop().execute(() -> resume.run());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (request.method().equals(HttpMethod.POST) && request.uri().equals(FaultProxy.RELOAD_PATH)) {
            proxy.reload();
            answerAndClose(HttpResponseStatus.NO_CONTENT);
            return;
        }
        Map<InetSocketAddress, String> servers = proxy.network().serversByAddress();
        String from = userName(request);
        if (request.method().equals(HttpMethod.CONNECT) && servers.containsValue(from)) {
            for (Map.Entry<InetSocketAddress, String> server : servers.entrySet()) {
                // Compared as text, so that a request never makes the proxy look a name up.
                if (NetUtil.toSocketAddressString(server.getKey()).equals(request.uri())) {
                    begin(new Link(from, server.getValue()), server.getKey());
                    return;
                }
            }
        }
        answerAndClose(HttpResponseStatus.FORBIDDEN);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        proxy.forget(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void begin(Link link, InetSocketAddress target) {
        long delayNanos =
                proxy.network().delays().getOrDefault(link, Duration.ZERO).toNanos();
        // A handshake takes a round trip, and across a partition gets no answer at all.
        dialler.eventLoop()
                .schedule(
                        () -> {
                            resume = () -> connectUnlessBlocked(link, target, delayNanos);
                            resume.run();
                        },
                        2 * delayNanos,
                        TimeUnit.NANOSECONDS);
    }

    private void connectUnlessBlocked(Link link, InetSocketAddress target, long delayNanos) {
        if (proxy.isBlocked(link) || !dialler.isActive()) {
            return;
        }
        resume = () -> {};
        Bootstrap bootstrap = proxy.dialOn(dialler.eventLoop());
        ChannelFuture connected = bootstrap.connect(target);
        connected.addListener(_ -> {
            if (!connected.isSuccess()) {
                answerAndClose(HttpResponseStatus.BAD_GATEWAY);
            } else if (dialler.isActive()) {
                join(link, connected.channel(), delayNanos);
            } else {
                connected.channel().close();
            }
        });
    }

    private void join(Link link, Channel target, long delayNanos) {
        DelayLine forth = new DelayLine(dialler, target, delayNanos, () -> proxy.isBlocked(link));
        DelayLine back = new DelayLine(target, dialler, delayNanos, () -> proxy.isBlocked(link.reversed()));
        resume = () -> {
            forth.deliver();
            back.deliver();
            // Only now is a tunnel that closed during a partition rid of what it held.
            if (!dialler.isOpen() && !target.isOpen() && !proxy.isBlocked(link) && !proxy.isBlocked(link.reversed())) {
                proxy.forget(this);
            }
        };
        dialler.closeFuture().addListener(_ -> dialler.eventLoop().execute(resume));
        target.closeFuture().addListener(_ -> dialler.eventLoop().execute(resume));
        target.pipeline().addLast(back);
        dialler.pipeline().replace(this, "forth", forth);
        dialler.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
        dialler.pipeline().remove(HttpObjectAggregator.class);
        dialler.pipeline().remove(HttpServerCodec.class);
    }

    private void answerAndClose(HttpResponseStatus status) {
        dialler.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status))
                .addListener(ChannelFutureListener.CLOSE);
    }

    private static String userName(FullHttpRequest request) {
        String header = request.headers().get(HttpHeaderNames.PROXY_AUTHORIZATION, "");
        if (!header.startsWith(BASIC)) {
            return "";
        }
        return new String(Base64.getDecoder().decode(header.substring(BASIC.length())), UTF_8).split(":", 2)[0];
    }
}
