package dev.tidelock.server.api;

import dev.tidelock.net.Sockets;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Makes the {@link Intake} of each of a listener's connections. */
public final class Intakes {
    private static final Duration EXACT_PERIOD = Duration.ofMillis(4);

    /** An {@linkplain #exact exact} date may be so much too late: by a wait that it does not see, and by the kernel's coarse clock. */
    public static final long UNSEEN_NANOS = Pulse.lagNanos(EXACT_PERIOD) + Sockets.JIFFY_NANOS;

    private final Liveness liveness;
    private final Duration period;
    private final boolean exact;
    private final Map<EventExecutor, Pulse> pulses = new ConcurrentHashMap<>();

    private Intakes(Liveness liveness, Duration period, boolean exact) {
        this.liveness = liveness;
        this.period = period;
        this.exact = exact;
    }

    /** It sees any wait of over 10 ms. */
    public static Intakes exact(Liveness liveness) {
        return new Intakes(liveness, EXACT_PERIOD, true);
    }

    /** It sees any wait of over 50 ms, and costs a busy connection next to nothing. */
    public static Intakes rough(Liveness liveness) {
        return new Intakes(liveness, Duration.ofMillis(20), false);
    }

    /** The channel need not have a thread yet, and must not have sent anything. */
    public Intake of(Channel channel) {
        return new Intake(
                channel,
                () -> pulses.computeIfAbsent(channel.eventLoop(), thread -> new Pulse(thread, period)),
                liveness,
                exact);
    }
}
