package dev.tidelock.bench;

import com.google.common.primitives.SignedBytes;

/**
 * Counts distinct step ids to within about 0.4%, in 64 KiB that merge across entries and processes (HyperLogLog, with
 * Ertl's estimator).
 *
 * <p>Threads share one without a lock. Registers are seldom written, and a write lost to a race is far below the error.
 */
final class StepCounter {
    private static final int INDEX_BITS = 16;
    private static final int WRITES_PER_FLOOR = 8192;

    private final byte[] registers = new byte[1 << INDEX_BITS];

    /** No register is lower, so most steps need no look at theirs, which has seldom stayed in the cache. */
    private int floor;

    private int writes;

    void add(long step) {
        long hash = (step ^ (step >>> 30)) * 0xbf58476d1ce4e5b9L;
        hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
        hash ^= hash >>> 31;
        int index = (int) hash & (registers.length - 1);
        int rank = Long.numberOfLeadingZeros(hash | registers.length) + 1;
        if (rank > floor && rank > registers[index]) {
            registers[index] = (byte) rank;
            if (++writes % WRITES_PER_FLOOR == 0) {
                floor = SignedBytes.min(registers);
            }
        }
    }

    byte[] registers() {
        return registers.clone();
    }

    void merge(byte[] others) {
        for (int i = 0; i < registers.length; i++) {
            registers[i] = (byte) Math.max(registers[i], others[i]);
        }
    }

    long estimate() {
        double size = registers.length;
        double sum = 0;
        int empty = 0;
        for (byte rank : registers) {
            if (rank == 0) {
                empty++;
            } else {
                sum += Math.scalb(1.0, -rank);
            }
        }
        if (empty == registers.length) {
            return 0;
        }
        double power = empty / size;
        double sigma = power;
        for (double weight = 1; power > 0; weight *= 2) {
            power *= power;
            sigma += power * weight;
        }
        return Math.round(size * size / (2 * Math.log(2)) / (size * sigma + sum));
    }
}
