package dev.tidelock.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class SocketsTest {
    @Test
    void bytesThatLieUnreadAreAsOldAsTheirWaitAndNoOlder() throws Exception {
        assumeTrue(Epoll.isAvailable());
        try (var loop = ServerLoop.start();
                var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel reader = new Bootstrap()
                    .group(loop)
                    .channel(Sockets.dialling())
                    .option(ChannelOption.AUTO_READ, false)
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(listener.getLocalSocketAddress())
                    .sync()
                    .channel();
            try (Socket writer = listener.accept()) {
                MILLISECONDS.sleep(200);
                long sentNanos = System.nanoTime();
                writer.getOutputStream().write(1);
                MILLISECONDS.sleep(200);

                long ageNanos = Sockets.sinceReceivedNanos(reader) - Sockets.JIFFY_NANOS;

                assertThat(ageNanos).isPositive().isLessThanOrEqualTo(System.nanoTime() - sentNanos);
            }
        }
    }
}
