package dev.tidelock.bench;

import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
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
    private final LongAdder takes = new LongAdder();

    void put(long waitedMicros) {
        putWaits.get().recordValue(waitedMicros);
    }

    void take() {
        takes.increment();
    }

    String line(long second, String phase) {
        Histogram waits = Tally.histogram();
        recorders.forEach(recorder -> waits.add(recorder.getIntervalHistogram()));
        return String.format(
                Locale.ROOT,
                "%4d s  %-7s %7d puts %8d takes   p50 %7.1f   p99 %7.1f   max %7.1f ms",
                second,
                phase,
                waits.getTotalCount(),
                takes.sumThenReset(),
                waits.getValueAtPercentile(50) / 1e3,
                waits.getValueAtPercentile(99) / 1e3,
                waits.getMaxValue() / 1e3);
    }
}
