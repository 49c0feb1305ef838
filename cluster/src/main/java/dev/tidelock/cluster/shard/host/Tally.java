package dev.tidelock.cluster.shard.host;

import java.util.concurrent.atomic.LongAdder;

/** Running totals over all the shards that this server has led. */
public final class Tally {
    public final LongAdder terms = new LongAdder();
    public final LongAdder engineFailures = new LongAdder();
    public final LongAdder records = new LongAdder();
    public final LongAdder recordBytes = new LongAdder();
    public final LongAdder commitNanos = new LongAdder();
    public final LongAdder turnNanos = new LongAdder();
    public final LongAdder framesSent = new LongAdder();
    public final LongAdder framesDropped = new LongAdder();

    public long turnNanos() {
        return turnNanos.sum();
    }
}
