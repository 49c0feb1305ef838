package dev.tidelock.engine.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * When the items of one buffer came, for its {@link Items}. A stamp dates a span of items by its first. There are never more than
 * {@link #MOST}, because neighbours are merged where that makes the least difference to an age.
 */
final class Stamps {
    private static final int MOST = 256;

    // Side by side, and no object for each, since thousands of backlogs have millions of spans.
    private long[] ends = new long[1];
    private long[] epochMillis = new long[1];
    private int count;

    boolean isEmpty() {
        return count == 0;
    }

    long end() {
        return ends[count - 1];
    }

    long oldestMillis() {
        return epochMillis[0];
    }

    OptionalLong millisAt(long index) {
        int span = spanOf(index);
        return span < count ? OptionalLong.of(epochMillis[span]) : OptionalLong.empty();
    }

    void add(long end, long millis) {
        if (count == ends.length) {
            ends = Arrays.copyOf(ends, Math.min(2 * count, MOST + 1));
            epochMillis = Arrays.copyOf(epochMillis, ends.length);
        }
        ends[count] = end;
        epochMillis[count++] = millis;
        if (count > MOST) {
            int closest = 1;
            for (int i = 2; i < count; i++) {
                closest = errorOfMerging(i, millis) < errorOfMerging(closest, millis) ? i : closest;
            }
            ends[closest - 1] = ends[closest];
            remove(closest, closest + 1);
        }
    }

    void dropBefore(long index) {
        int first = spanOf(index);
        if (first > 0) {
            remove(0, first);
        }
    }

    /** The effects that date this range, once it has been added to the buffer at {@code end}. */
    List<Effect> describe(int end, long from, long to) {
        List<Effect> effects = new ArrayList<>();
        long dated = from;
        for (int span = 0; span < count; span++) {
            if (dated < Math.min(to, ends[span])) {
                dated = Math.min(to, ends[span]);
                effects.add(new Effect.Stamp(end, to - dated, epochMillis[span]));
            }
        }
        return effects;
    }

    /** It is {@link #count} if the item is later than all. */
    private int spanOf(long index) {
        int span = 0;
        while (span < count && ends[span] <= index) {
            span++;
        }
        return span;
    }

    private void remove(int from, int to) {
        System.arraycopy(ends, to, ends, from, count - to);
        System.arraycopy(epochMillis, to, epochMillis, from, count - to);
        count -= to - from;
    }

    /** By what share the age of a span's last item would be overstated, if it joined the span before it. */
    private double errorOfMerging(int span, long nowMillis) {
        long lastMillis = span + 1 < count ? epochMillis[span + 1] : nowMillis;
        return Math.abs(lastMillis - epochMillis[span - 1]) / (1.0 + Math.abs(nowMillis - lastMillis));
    }
}
