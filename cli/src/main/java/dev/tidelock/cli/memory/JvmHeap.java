package dev.tidelock.cli.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** HotSpot cannot be told a heap's size while it runs, but it can be told how much to leave free after a collection. */
final class JvmHeap implements HeapSizer.Heap {
    /** Collecting more would stop a server that has copies for too long. G1's next marking then grows the heap. */
    private static final long MOST_COLLECTED_BYTES = 64L << 20;

    private static final int IDLE_LEAST_FREE_PERCENT = 10;
    private static final int IDLE_MOST_FREE_PERCENT = 30;

    /** As the launcher sets it. */
    private static final int YOUNG_PERCENT = 40;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Runtime runtime = Runtime.getRuntime();

    @Override
    public long allocatedBytes() {
        return threads.getTotalThreadAllocatedBytes();
    }

    @Override
    public long sizeBytes() {
        return runtime.totalMemory();
    }

    @Override
    public void grow() {
        keepFree(100, 100);
        if (sizeBytes() - runtime.freeMemory() < MOST_COLLECTED_BYTES) {
            System.gc();
        }
    }

    @Override
    public void shrink() {
        keepFree(IDLE_LEAST_FREE_PERCENT, IDLE_MOST_FREE_PERCENT);
        System.gc();
    }

    /** What the young generation takes of the heap at its present size. */
    long youngBytes() {
        return Math.min(
                Long.parseLong(options.getVMOption("MaxNewSize").getValue()), sizeBytes() * YOUNG_PERCENT / 100);
    }

    private void keepFree(int leastPercent, int mostPercent) {
        // The JVM refuses a least that exceeds the most, even for a moment.
        options.setVMOption("MinHeapFreeRatio", "0");
        options.setVMOption("MaxHeapFreeRatio", Integer.toString(mostPercent));
        options.setVMOption("MinHeapFreeRatio", Integer.toString(leastPercent));
    }
}
