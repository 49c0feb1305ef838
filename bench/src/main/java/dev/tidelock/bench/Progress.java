package dev.tidelock.bench;

import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Counts what has happened since the last progress line. */
final class Progress {
    private final Queue<SingleWriterRecorder> recorders = new ConcurrentLinkedQueue<>();
    private final ThreadLocal<SingleWriterRecorder> putWaits = ThreadLocal.withInitial(() -> {
        SingleWriterRecorder recorder = new SingleWriterRecorder(2);
        recorders.add(recorder);
        return recorder;
    });
    private final Queue<AtomicLong> takeCounts = new ConcurrentLinkedQueue<>();
    private long takesReported;

    void put(long waitedMicros) {
        putWaits.get().recordValue(waitedMicros);
    }

    /** A count for one reader alone, which can thus add to it without an atomic instruction. */
    AtomicLong newTakeCount() {
        AtomicLong count = new AtomicLong();
        takeCounts.add(count);
        return count;
    }

    String line(long second, String phase) {
        Histogram waits = Tally.histogram();
        recorders.forEach(recorder -> waits.add(recorder.getIntervalHistogram()));
        long takes = takeCounts.stream().mapToLong(AtomicLong::get).sum() - takesReported;
        takesReported += takes;
        int rule = dev.tidelock.client.Trial.rule;
        // Three seconds each, in an order that turns round on every second pass.
        int slot = (int) (second / 3 % 12);
        dev.tidelock.client.Trial.rule = slot < 6 ? slot : 11 - slot;
        return String.format(
                Locale.ROOT,
                "%4d s  %-7s %7d puts %8d takes   p50 %7.1f   p99 %7.1f   max %7.1f ms rule %d %s",
                second,
                phase,
                waits.getTotalCount(),
                takes,
                waits.getValueAtPercentile(50) / 1e3,
                waits.getValueAtPercentile(99) / 1e3,
                waits.getMaxValue() / 1e3,
                rule,
                second % 3 == 1 ? "first" : "later");
    }
}
