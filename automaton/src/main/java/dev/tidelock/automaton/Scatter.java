package dev.tidelock.automaton;

import com.google.common.hash.Hashing;

/** A row of scattered numbers that is the same in every run, so that a simulation can be replayed. */
public final class Scatter {
    private long place;

    public Scatter(int row) {
        place = (long) row << Integer.SIZE;
    }

    /** From 0 up to the bound, which is left out. */
    public int nextInt(int bound) {
        return Math.floorMod(Hashing.murmur3_32_fixed().hashLong(place++).asInt(), bound);
    }
}
