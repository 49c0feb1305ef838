package dev.tidelock.verify;

import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * What the structure of a connector says of one kind of item that is put at one port.
 *
 * @param arrivals by take port; the item cannot reach the others
 * @param buffers the fifos that it can enter
 * @param drains whether it leaves every buffer in the end if takes wait at all its ports, whatever else is put
 */
record Route(Map<Integer, Arrival> arrivals, List<Share> shares, BitSet buffers, boolean drains) {
    /** More copies than are worth counting. */
    static final long MANY = 1 << 20;

    /** The lane without buffers. */
    static final long DIRECT = 0;

    /** Stands for several lanes. */
    static final long MIXED = 1;

    /**
     * How the item gets to one port.
     *
     * @param lane identifies the sequence of buffers on the way, or is {@link #DIRECT} or {@link #MIXED}
     * @param most how many copies can arrive, up to {@link #MANY}
     * @param altered whether a transformer or an automaton is on the way
     */
    record Arrival(long lane, long most, boolean altered) {
        boolean keepsOrder() {
            return lane != MIXED && most == 1 && !altered;
        }
    }

    /** Between them, {@code ports} get at least and at most so many copies of the item. */
    record Share(BitSet ports, long least, long most, boolean altered) {
        boolean exactlyOne() {
            return least == 1 && most == 1 && !altered;
        }
    }

    /** The lane to all of the share's ports, or {@link #MIXED}. */
    long lane(Share share) {
        return arrivals.entrySet().stream()
                .filter(arrival -> share.ports().get(arrival.getKey()))
                .mapToLong(arrival -> arrival.getValue().lane())
                .reduce(Route::meet)
                .orElse(MIXED);
    }

    static long meet(long lane, long other) {
        return lane == other ? lane : MIXED;
    }
}
