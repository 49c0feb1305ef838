package dev.tidelock.server.grpc;

import dev.tidelock.cluster.slow.ClientContact;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Notes that clients' bytes arrive, even for streams that are paused. It handles a listening socket, and all that it accepts. */
@ChannelHandler.Sharable
final class ClientActivity extends ChannelInboundHandlerAdapter {
    private final ClientContact contact;

    ClientActivity(ClientContact contact) {
        this.contact = contact;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object read) {
        if (read instanceof Channel accepted) {
            accepted.pipeline().addFirst(this);
        } else {
            contact.noteVisit();
        }
        context.fireChannelRead(read);
    }
}
