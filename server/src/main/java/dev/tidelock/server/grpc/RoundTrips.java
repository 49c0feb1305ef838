package dev.tidelock.server.grpc;

import com.google.common.cache.CacheBuilder;
import dev.tidelock.cluster.load.ClientLocator;
import dev.tidelock.net.Sockets;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.ConcurrentMap;

/** Keeps the quickest TCP handshake of each host that connects. It handles a listening socket, and any thread may ask. */
final class RoundTrips extends ChannelInboundHandlerAdapter {
    private final ConcurrentMap<InetAddress, Long> quickestNanos = CacheBuilder.newBuilder()
            .maximumSize(16_384)
            .expireAfterAccess(Duration.ofHours(1))
            .<InetAddress, Long>build()
            .asMap();

    private final ClientLocator clientLocator;

    RoundTrips(ClientLocator clientLocator) {
        this.clientLocator = clientLocator;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (accepted instanceof Channel channel && channel.remoteAddress() instanceof InetSocketAddress client) {
            long nanos = Sockets.roundTripNanos(channel);
            if (nanos > 0) {
                quickestNanos.merge(client.getAddress(), nanos, Math::min);
            }
        }
        context.fireChannelRead(accepted);
    }

    /** Counts the call's client in the audience of a part, until the result is run. */
    Runnable join(ServerCall<?, ?> call, String connector, int shard) {
        return call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR) instanceof InetSocketAddress client
                ? clientLocator.add(connector, shard, () -> quickestNanos.getOrDefault(client.getAddress(), 0L))
                : () -> {};
    }
}
