package dev.tidelock.server.grpc;

import dev.tidelock.server.api.Intake;
import dev.tidelock.server.api.Intakes;
import dev.tidelock.server.api.Liveness;
import dev.tidelock.server.api.Receipt;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Dates calls, which may have lain in their sockets. It handles a listening socket. */
final class Receipts extends ChannelInboundHandlerAdapter {
    private final Liveness liveness;
    private final Intakes intakes;
    private final Map<SocketAddress, Intake> byClient = new ConcurrentHashMap<>();

    Receipts(Liveness liveness) {
        this.liveness = liveness;
        intakes = Intakes.rough(liveness);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (accepted instanceof Channel channel) {
            SocketAddress client = channel.remoteAddress();
            Intake intake = intakes.of(channel);
            channel.pipeline().addFirst(intake);
            byClient.put(client, intake);
            channel.closeFuture().addListener(_ -> byClient.remove(client, intake));
        }
        context.fireChannelRead(accepted);
    }

    /** For the call that is starting on this thread. The result is for when its request has been read. */
    Supplier<Receipt> of(ServerCall<?, ?> call) {
        Intake intake = byClient.get(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        return intake == null ? liveness::receipt : intake.begin();
    }
}
