package dev.tidelock.bench;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * What readers saw of one writer's items: when each was last taken, and which were taken after the load stopped.
 *
 * <p>To bound memory it times every {@code stride}th item, and doubles the stride when it is full. The choice depends
 * on the item alone, so readers in all processes time the same ones.
 */
final class Deliveries {
    /** The form that goes into a process's result. */
    record Saved(int writer, int stride, List<Integer> micros, List<Long> takenLate) {}

    private final int capacity;
    private final BitSet takenLate = new BitSet();
    private volatile int stride = 1;
    /** At {@code index / stride}, how long that item's last take came after it was due, or 0. */
    private int[] micros = new int[16];

    Deliveries(int capacity) {
        this.capacity = capacity;
    }

    void time(long index, long waitedMicros) {
        if ((index & (stride - 1)) == 0) {
            record(index, Math.clamp(waitedMicros, 1, Integer.MAX_VALUE));
        }
    }

    /** Indexes wrap at two billion, far above any backlog. */
    synchronized void takenAfterStop(long index) {
        takenLate.set((int) (index & Integer.MAX_VALUE));
    }

    /** How many of the writer's first {@code acknowledged} items were still to be taken when the load stopped. */
    synchronized long backlog(long acknowledged) {
        return takenLate.get(0, (int) (acknowledged & Integer.MAX_VALUE)).cardinality();
    }

    synchronized void addTo(Histogram histogram) {
        for (int waited : micros) {
            if (waited > 0) {
                histogram.recordValueWithCount(waited, stride);
            }
        }
    }

    synchronized Saved save(int writer) {
        return new Saved(
                writer,
                stride,
                Ints.asList(micros),
                takenLate.stream().asLongStream().boxed().toList());
    }

    synchronized void merge(Saved saved) {
        while (stride < saved.stride()) {
            thin();
        }
        for (int i = 0; i < saved.micros().size(); i++) {
            if (saved.micros().get(i) > 0) {
                record((long) i * saved.stride(), saved.micros().get(i));
            }
        }
        saved.takenLate().forEach(this::takenAfterStop);
    }

    private synchronized void record(long index, int waitedMicros) {
        while (index / stride >= capacity) {
            thin();
        }
        if (index % stride == 0) {
            int slot = (int) (index / stride);
            if (slot >= micros.length) {
                micros = Arrays.copyOf(micros, Math.min(capacity, slot * 2));
            }
            micros[slot] = Math.max(micros[slot], waitedMicros);
        }
    }

    private synchronized void thin() {
        int[] thinned = new int[micros.length];
        for (int slot = 0; slot < micros.length; slot += 2) {
            thinned[slot / 2] = micros[slot];
        }
        micros = thinned;
        stride = stride * 2;
    }
}
