package dev.tidelock.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Starts a connection's congestion control afresh every few seconds of sending, if that is BBR. Once its measure of the round trip is 10 s old,
 * BBR sends only four packets a round trip for 200 ms, which would set the p99 of every busy link. Connections to peers and gRPC clients have one.
 * See journal/congestion-control.md.
 */
public final class BbrRenewal extends ChannelOutboundHandlerAdapter {
    /** Linux's level, number and length for it. */
    static final RawUnixChannelOption TCP_CONGESTION = new RawUnixChannelOption("TCP_CONGESTION", 6, 13, 16);

    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final String algorithm;
    private long renewedNanos;

    private BbrRenewal(String algorithm) {
        this.algorithm = algorithm;
    }

    public static void addIfNeeded(Channel channel) {
        try {
            String algorithm = algorithmOf(channel);
            if (algorithm.startsWith("bbr")) {
                channel.pipeline().addFirst(new BbrRenewal(algorithm));
            }
        } catch (ChannelException _) {
            // The socket has closed, or the system does not say.
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        renewedNanos = context.executor().ticker().nanoTime();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        long nowNanos = context.executor().ticker().nanoTime();
        if (nowNanos - renewedNanos >= PERIOD_NANOS) {
            renewedNanos = nowNanos;
            // Only a change resets it. Linux lets any process choose Reno, and its default.
            choose(context.channel(), "reno");
            choose(context.channel(), algorithm);
        }
        context.flush();
    }

    /** Empty unless the socket is Linux's own. */
    static String algorithmOf(Channel channel) {
        ByteBuffer name = channel.config().getOption(TCP_CONGESTION);
        return name == null ? "" : US_ASCII.decode(name.clear()).toString().trim();
    }

    static void choose(Channel channel, String algorithm) {
        try {
            channel.config()
                    .setOption(
                            TCP_CONGESTION,
                            ByteBuffer.allocate(TCP_CONGESTION.length()).put(0, algorithm.getBytes(US_ASCII)));
        } catch (ChannelException _) {
            // The socket has closed, which its writes will show.
        }
    }
}
