package dev.tidelock.verify;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.List;

/** Counts events by time, in a fixed number of buckets that widen as the run goes on. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Timeline {
    private static final int BUCKETS = 128;

    private long[] counts = new long[BUCKETS];
    private int widthBits;

    /** Times before the origin count in the first bucket. */
    void add(long sinceOriginNs) {
        long time = Math.max(0, sinceOriginNs);
        while (time >> widthBits >= BUCKETS) {
            counts = widened(++widthBits - 1, widthBits);
        }
        counts[(int) (time >> widthBits)]++;
    }

    private long[] widened(int fromBits, int toBits) {
        long[] wide = new long[BUCKETS];
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            wide[(int) ((long) bucket >> (toBits - fromBits))] += counts[bucket];
        }
        return wide;
    }

    Timeline copy() {
        Timeline copy = new Timeline();
        copy.counts = counts.clone();
        copy.widthBits = widthBits;
        return copy;
    }

    /** The most by which the events of {@code ahead} outnumber those of {@code behind} at the end of a bucket. */
    static long greatestLead(List<Timeline> ahead, List<Timeline> behind) {
        int bits = Math.max(widestBits(ahead), widestBits(behind));
        long[] gains = total(ahead, bits);
        long[] losses = total(behind, bits);
        long lead = 0;
        long greatest = 0;
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            lead += gains[bucket] - losses[bucket];
            greatest = Math.max(greatest, lead);
        }
        return greatest;
    }

    private static int widestBits(List<Timeline> timelines) {
        return timelines.stream().mapToInt(line -> line.widthBits).max().orElse(0);
    }

    private static long[] total(List<Timeline> timelines, int bits) {
        long[] total = new long[BUCKETS];
        for (Timeline line : timelines) {
            long[] wide = line.widened(line.widthBits, bits);
            for (int bucket = 0; bucket < BUCKETS; bucket++) {
                total[bucket] += wide[bucket];
            }
        }
        return total;
    }
}
