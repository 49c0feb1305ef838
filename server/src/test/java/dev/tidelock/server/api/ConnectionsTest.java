package dev.tidelock.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.memory.SharedPool;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
    private final Connections connections = new Connections(new SharedPool(() -> 1 << 20), () -> 2);
    private final EmbeddedChannel listening = new EmbeddedChannel(connections);
    private final EmbeddedChannel first = connect();
    private final EmbeddedChannel second = connect();

    @Test
    void atTheLimitANewConnectionIsClosedUntilAnotherEnds() {
        assertThat(connect().isOpen()).isFalse();

        var _ = first.close();

        assertThat(connect().isOpen()).isTrue();
        assertThat(second.isOpen()).isTrue();
    }

    @Test
    void theLongestIdleMakesRoom() {
        Connections.setIdle(first, true);
        Connections.setIdle(second, true);
        Connections.setIdle(first, false);
        Connections.setIdle(first, true);

        assertThat(connect().isOpen()).isTrue();

        assertThat(first.isOpen()).isTrue();
        assertThat(second.isOpen()).isFalse();
    }

    private EmbeddedChannel connect() {
        var channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                var _ = context.close();
            }
        });
        listening.writeInbound(channel);
        return channel;
    }
}
