package dev.tidelock.cluster.shard.host;

import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.PerServer;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How short of processor time this machine is, from 0 to 1. Messages and fsyncs cost far more than what they carry, so
 * under pressure a server waits a little to make fewer of them, which shortens the waits for a core by more. Any thread.
 */
final class Pressure {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    // Work queues for a core when the idle cores are about as few as the square root of all of them.
    private static final double AMPLE_SLACK = 1.05;
    private static final double SCANT_SLACK = 0.75;

    private static final PerServer<Pressure> OF_SERVER = new PerServer<>(Pressure::new);

    private final AtomicLong sampledAtNanos = new AtomicLong(Time.nanos());
    private volatile double level;

    private Pressure() {}

    static Pressure ofServer() {
        return OF_SERVER.get();
    }

    /** It samples only when asked, so that an idle server pays nothing. */
    double now() {
        long sampledAt = sampledAtNanos.get();
        long now = Time.nanos();
        if (now - sampledAt > SAMPLE_NANOS && sampledAtNanos.compareAndSet(sampledAt, now)) {
            Threads.VIRTUAL.execute(this::sample);
        }
        return level;
    }

    /** The pressure on a machine whose cores are busy for that share of the time. */
    static double of(double busyShare, int cores) {
        double slack = (1 - busyShare) * Math.sqrt(cores);
        return Math.clamp((Math.min(AMPLE_SLACK, Math.sqrt(cores)) - slack) / (AMPLE_SLACK - SCANT_SLACK), 0, 1);
    }

    private synchronized void sample() {
        double busyShare = Environment.current().machineLoad();
        if (busyShare >= 0) {
            // Halfway only, since the level changes the load that it measures.
            level = (level + of(busyShare, Environment.current().machineCores())) / 2;
        }
    }
}
