package dev.tidelock.net;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.concurrent.TimeUnit;

/**
 * How many connections a listener accepts in a cycle. A failover brings thousands at once, when cycles are at their
 * longest, and Netty's native listener would take one. A fixed number will not do either: on a cold server, a hundred
 * handshakes take so long that it looks dead. Setting a connection up is slow where its handshake is, so time decides.
 * A loop whose cycles are long with the clients that it has gives new ones as much time, or they would give up and dial again.
 */
final class AcceptQuota extends DefaultMaxMessagesRecvByteBufAllocator {
    static final int LEAST = 8;

    private static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    @Override
    @SuppressWarnings("deprecation") // Netty has no other way to give out its ExtendedHandle.
    public Handle newHandle() {
        return new MaxMessageHandle() {
            private int accepted;
            private long latestNanos = System.nanoTime();
            private long untilNanos;
            private boolean leftSome;

            @Override
            public void reset(ChannelConfig config) {
                super.reset(config);
                accepted = 0;
                long nowNanos = System.nanoTime();
                long awayNanos = leftSome ? nowNanos - latestNanos : 0;
                untilNanos = nowNanos + Math.clamp(awayNanos, ServerLoop.STRANDS_NANOS, MOST_NANOS);
                leftSome = false;
            }

            @Override
            public boolean continueReading(UncheckedBooleanSupplier unused) {
                latestNanos = System.nanoTime();
                leftSome = ++accepted >= LEAST && latestNanos - untilNanos >= 0;
                return !leftSome;
            }

            @Override
            public int guess() {
                return 0;
            }
        };
    }
}
