package dev.tidelock.cluster.shard.host;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How short of processor time this machine is, from 0 to 1. Messages and fsyncs cost far more than what they carry, so
 * under pressure a server waits a little to make fewer of them, which shortens the waits for a core by more. Any thread.
 */
final class Pressure {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The launcher sets it, because it tells each server of a shared machine that it has only its share. */
    private static final int MACHINE_CORES =
            Integer.getInteger("tidelock.machine.cores", Runtime.getRuntime().availableProcessors());

    // Work queues for a core when the idle cores are about as few as the square root of all of them.
    private static final double AMPLE_SLACK = 1.05;
    private static final double SCANT_SLACK = 0.75;

    private static final AtomicLong SAMPLED_AT_NANOS = new AtomicLong(System.nanoTime());
    private static volatile double level;

    private Pressure() {}

    /** It samples only when asked, so that an idle server pays nothing. */
    static double now() {
        long sampledAt = SAMPLED_AT_NANOS.get();
        long now = System.nanoTime();
        if (now - sampledAt > SAMPLE_NANOS && SAMPLED_AT_NANOS.compareAndSet(sampledAt, now)) {
            Thread.startVirtualThread(Pressure::sample);
        }
        return level;
    }

    /** The pressure on a machine whose cores are busy for that share of the time. */
    static double of(double busyShare, int cores) {
        double slack = (1 - busyShare) * Math.sqrt(cores);
        return Math.clamp((Math.min(AMPLE_SLACK, Math.sqrt(cores)) - slack) / (AMPLE_SLACK - SCANT_SLACK), 0, 1);
    }

    private static synchronized void sample() {
        double busyShare =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
        if (busyShare >= 0) {
            // Halfway only, since the level changes the load that it measures.
            level = (level + of(busyShare, MACHINE_CORES)) / 2;
        }
    }
}
