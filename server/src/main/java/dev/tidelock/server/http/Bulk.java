package dev.tidelock.server.http;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.Connections;
import dev.tidelock.server.security.Token;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import java.util.function.IntSupplier;

/**
 * Makes a connection count as several {@link Connections} if it holds more than one is taken to: the decoder keeps room for the
 * longest headers that it has seen, and each pipelined request is kept until its turn. It stands before the decoder.
 */
final class Bulk extends ChannelInboundHandlerAdapter {
    /** A request that waits behind another, with the part of its body that is free. */
    private static final int PIPELINED_BYTES = 4 << 10;

    private final Connections connections;
    private final SharedPool.Claim claim;
    private final IntSupplier requests;
    private int undecodedBytes;
    private int longestHeadBytes;
    private int places;

    Bulk(Connections connections, IntSupplier requests) {
        this.connections = connections;
        this.claim = connections.newClaim();
        this.requests = requests;
    }

    void decoded(HttpObject part) {
        undecodedBytes = 0;
        if (part instanceof HttpRequest head) {
            int bytes = head.uri().length();
            for (var fields = head.headers().iteratorCharSequence(); fields.hasNext(); ) {
                var field = fields.next();
                bytes += field.getKey().length() + field.getValue().length();
            }
            longestHeadBytes = Math.max(longestHeadBytes, bytes);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (bytes instanceof ByteBuf piece) {
            // The decoder keeps no more. Past that, or after any malformed request, it drops all that comes.
            undecodedBytes = Math.min(Token.HEADER_BYTES, undecodedBytes + piece.readableBytes());
        }
        context.fireChannelRead(bytes);
        review(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        review(context);
    }

    private void review(ChannelHandlerContext context) {
        // Buffers grow by doubling.
        long bytes = 2L * Math.max(undecodedBytes, longestHeadBytes)
                + (long) PIPELINED_BYTES * Math.max(0, requests.getAsInt() - 1);
        int wanted = context.channel().isActive() ? (int) (bytes / Connections.PLACE_BYTES) : 0;
        if (wanted == places) {
            return;
        }
        if (wanted < places) {
            claim.hold(wanted * Connections.PLACE_BYTES);
            places = wanted;
        } else if (connections.tryHold(claim, wanted * Connections.PLACE_BYTES)) {
            places = wanted;
        } else {
            var _ = context.close();
        }
    }
}
