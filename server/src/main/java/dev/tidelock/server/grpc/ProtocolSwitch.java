package dev.tidelock.server.grpc;

import dev.tidelock.client.frames.Frames;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.InternalProtocolNegotiator;
import io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.InternalWriteBufferingAndExceptionHandlerUtils;
import io.grpc.netty.ProtocolNegotiationEvent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each new connection to gRPC or to {@link FramedSessions}, by the first bytes that its client sends within TLS. */
final class ProtocolSwitch implements InternalProtocolNegotiator.ProtocolNegotiator {
    /** As long as gRPC would wait. */
    private static final long SILENT_SECONDS = 120;

    private final InternalProtocolNegotiator.ProtocolNegotiator http2 = InternalProtocolNegotiators.serverPlaintext();
    private final @Nullable SslContext tls;
    private final Function<Channel, ChannelHandler> framed;

    ProtocolSwitch(@Nullable SslContext tls, Function<Channel, ChannelHandler> framed) {
        this.tls = tls;
        this.framed = framed;
    }

    @Override
    public AsciiString scheme() {
        return AsciiString.of(tls == null ? "http" : "https");
    }

    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpc) {
        return new FirstBytes(grpc);
    }

    @Override
    public void close() {
        http2.close();
    }

    private final class FirstBytes extends ChannelInboundHandlerAdapter {
        private final GrpcHttp2ConnectionHandler grpc;
        private @Nullable Future<?> patience;

        FirstBytes(GrpcHttp2ConnectionHandler grpc) {
            this.grpc = grpc;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            if (tls != null) {
                context.pipeline().addBefore(context.name(), null, tls.newHandler(context.alloc()));
            }
            Runnable close = () -> {
                var _ = context.close();
            };
            patience = context.executor().schedule(close, SILENT_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            if (patience != null) {
                patience.cancel(false);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof ProtocolNegotiationEvent)) {
                context.fireUserEventTriggered(event);
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (Frames.mayBePreface((ByteBuf) bytes)) {
                InternalWriteBufferingAndExceptionHandlerUtils.writeBufferingAndRemove(context.channel());
                context.pipeline().replace(this, null, framed.apply(context.channel()));
            } else {
                context.pipeline().replace(this, null, http2.newHandler(grpc));
                context.fireUserEventTriggered(InternalProtocolNegotiationEvent.getDefault());
            }
            context.fireChannelRead(bytes);
        }
    }
}
