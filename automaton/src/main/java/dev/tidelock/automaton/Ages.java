package dev.tidelock.automaton;

import java.util.Arrays;

/** Who has waited longest. What has no clock of its own goes behind all that were waiting when it was last served. */
final class Ages {
    /** The age of a terminal that is not waiting. */
    static final long NEVER = Long.MAX_VALUE;

    private final Circuit circuit;
    private final Ends ends;
    private final long[] floor;
    private final long[] serial;
    private long latest = Long.MIN_VALUE;
    private long serials;

    Ages(Circuit circuit, Ends ends) {
        this.circuit = circuit;
        this.ends = ends;
        floor = new long[circuit.atoms];
        serial = new long[circuit.atoms];
        Arrays.fill(floor, Long.MIN_VALUE);
        Arrays.setAll(serial, atom -> atom - circuit.atoms);
    }

    long since(int atom) {
        if (atom >= circuit.terminals) {
            return floor[atom];
        }
        if (atom >= circuit.ends || !ends.ready(atom)) {
            return NEVER;
        }
        long since = ends.since(atom);
        latest = Math.max(latest, since);
        return Math.max(since, floor[atom]);
    }

    /** The youngest age seen so far. */
    long latest() {
        return latest;
    }

    /** Orders atoms of equal age: the one served least recently has the smallest. */
    long serial(int atom) {
        return serial[atom];
    }

    long nextSerial() {
        return ++serials;
    }

    boolean before(int left, int right) {
        long leftSince = since(left);
        long rightSince = since(right);
        return leftSince != rightSince ? leftSince < rightSince : serial[left] < serial[right];
    }

    /**
     * Records that an origin has fired. A source that served a later client keeps the age of its first, and would
     * otherwise starve other sources for as long as that client is blocked.
     */
    void served(int atom, int mode) {
        floor[atom] = atom < circuit.terminals && mode == 0 ? Long.MIN_VALUE : latest;
        serial[atom] = nextSerial();
    }
}
