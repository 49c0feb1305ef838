package dev.tidelock.cluster.shard;

import java.util.concurrent.atomic.LongAdder;

/** Running totals over all the shards that this server has led. */
public final class Tally {
    final LongAdder terms = new LongAdder();
    final LongAdder engineFailures = new LongAdder();
    final LongAdder records = new LongAdder();
    final LongAdder recordBytes = new LongAdder();
    final LongAdder commitNanos = new LongAdder();
    final LongAdder turnNanos = new LongAdder();
    final LongAdder framesSent = new LongAdder();
    final LongAdder framesDropped = new LongAdder();

    public long turnNanos() {
        return turnNanos.sum();
    }
}
