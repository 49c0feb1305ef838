package dev.tidelock.net;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * How many connections a listener accepts in a cycle. A failover brings thousands at once, when cycles are at their
 * longest, and Netty's native listener would take one. A fixed number will not do either: on a cold server, a hundred
 * handshakes take so long that it looks dead. Setting a connection up is slow where its handshake is, so time decides.
 */
final class AcceptQuota extends DefaultMaxMessagesRecvByteBufAllocator {
    static final int LEAST = 8;

    @Override
    @SuppressWarnings("deprecation") // Netty has no other way to give out its ExtendedHandle.
    public Handle newHandle() {
        return new MaxMessageHandle() {
            private int accepted;
            private long beganNanos;

            @Override
            public void reset(ChannelConfig config) {
                super.reset(config);
                accepted = 0;
                beganNanos = System.nanoTime();
            }

            @Override
            public boolean continueReading(UncheckedBooleanSupplier unused) {
                return ++accepted < LEAST || System.nanoTime() - beganNanos < ServerLoop.STRANDS_NANOS;
            }

            @Override
            public int guess() {
                return 0;
            }
        };
    }
}
