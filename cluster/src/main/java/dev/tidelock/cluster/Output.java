package dev.tidelock.cluster;

import dev.tidelock.net.environment.Time;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** The bulk of what this server sends: responses to gRPC clients, frames, and records to followers. Records count in full, even if others
 * forward their items. Any thread may call it. */
public final class Output {
    /**
     * The rate from which a reader is offered a feed. For measuring, 0 turns feeds off; the leader of a connector with
     * four readers then sends three times the bytes. See journal/follower-delivery.md.
     */
    public static final long HEAVY_READER_BYTES_PER_SECOND = Long.getLong("tidelock.feeds.bytesPerSecond", 3 << 20);

    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int FOLLOWERS = 2;

    private final LongSupplier recordBytes;
    private final LongAdder clientBytes = new LongAdder();
    private final LongAdder peerBytes = new LongAdder();
    private volatile long sampledAtNanos = Time.nanos();
    private volatile long bytesPerSecond;
    private long sampledBytes;

    /** {@code recordBytes} gives the total that this server has logged as a leader. */
    public Output(LongSupplier recordBytes) {
        this.recordBytes = recordBytes;
    }

    public void sentToClient(int bytes) {
        clientBytes.add(bytes);
        sampleIfDue();
    }

    /** For all but records. */
    public void sentToPeer(int bytes) {
        peerBytes.add(bytes);
    }

    public long clientBytes() {
        return clientBytes.sum();
    }

    public long bytesPerSecond() {
        sampleIfDue();
        return bytesPerSecond;
    }

    /** Sampling as it goes spares an idle server a timer. */
    private void sampleIfDue() {
        if (Time.nanos() - sampledAtNanos >= SAMPLE_NANOS) {
            sample();
        }
    }

    private synchronized void sample() {
        long elapsedNanos = Time.nanos() - sampledAtNanos;
        if (elapsedNanos >= SAMPLE_NANOS) {
            long bytes = clientBytes.sum() + peerBytes.sum() + FOLLOWERS * recordBytes.getAsLong();
            bytesPerSecond = (long) ((bytes - sampledBytes) * 1e9 / elapsedNanos);
            sampledBytes = bytes;
            sampledAtNanos += elapsedNanos;
        }
    }
}
