package dev.tidelock.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptQuotaTest {
    private static final int WAITING = 100;

    @Test
    void aCycleAcceptsSeveralOfACrowdButNotAllIfEachIsSlowToSetUp() throws Exception {
        var firstCycle = new CompletableFuture<Integer>();
        try (var loop = ServerLoop.start();
                var sockets = Closer.create()) {
            Channel listener = Sockets.LISTENERS.newChannel();
            listener.config().setAutoRead(false);
            listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                private int accepted;

                @Override
                public void channelRead(ChannelHandlerContext context, Object connection) {
                    accepted++;
                    Uninterruptibles.sleepUninterruptibly(1, TimeUnit.MILLISECONDS);
                    ((Channel) connection).unsafe().closeForcibly();
                }

                @Override
                public void channelReadComplete(ChannelHandlerContext context) {
                    firstCycle.complete(accepted);
                }
            });
            loop.register(listener).sync();
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .sync();
            for (int i = 0; i < WAITING; i++) {
                sockets.register(new Socket()).connect(listener.localAddress());
            }

            listener.config().setAutoRead(true);

            assertThat(firstCycle.get(10, TimeUnit.SECONDS)).isBetween(AcceptQuota.LEAST, WAITING / 2);
        }
    }
}
