package dev.tidelock.automaton.search;

import java.util.Arrays;

/** Who has waited longest. What has no clock of its own goes behind all that were waiting when it was last served. */
public final class Ages {
    /** The age of a terminal that is not waiting. */
    static final long NEVER = Long.MAX_VALUE;

    private final Circuit circuit;
    private final Ends ends;
    private final long[] floor;
    private final long[] serial;
    private final IntList deferred = new IntList();
    private long latest = Long.MIN_VALUE;
    private long serials;

    public Ages(Circuit circuit, Ends ends) {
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
        return before(left, 0, right, 0);
    }

    /** Orders origins, of which a source counts with the given client. */
    boolean before(int left, int leftChoice, int right, int rightChoice) {
        long leftSince = since(left, leftChoice);
        long rightSince = since(right, rightChoice);
        return leftSince != rightSince ? leftSince < rightSince : serial[left] < serial[right];
    }

    /**
     * Notes that none of a source's clients before this one can flow. If a rival is older than this one, the source has its
     * age until {@link #endDeferrals}. Returns whether it has so lost its turn.
     */
    boolean defer(int origin, int choice, long rivalSince) {
        if (choice == 0 || origin >= circuit.ends) {
            return false;
        }
        long since = since(origin, choice);
        if (since <= Math.max(rivalSince, since(origin))) {
            return false;
        }
        floor[origin] = since;
        deferred.add(origin);
        return true;
    }

    /** Gives the deferred sources their own ages back, since the next step may unblock their older clients. */
    void endDeferrals(IntSet changed) {
        while (!deferred.isEmpty()) {
            int source = deferred.removeLast();
            floor[source] = Long.MIN_VALUE;
            changed.add(source);
        }
    }

    /** Records that an origin has fired. */
    void served(int atom) {
        if (atom >= circuit.terminals) {
            floor[atom] = latest;
        }
        serial[atom] = nextSerial();
    }

    private long since(int atom, int choice) {
        if (choice == 0 || atom >= circuit.ends || !ends.ready(atom)) {
            return since(atom);
        }
        long since = ends.since(atom, choice);
        latest = Math.max(latest, since);
        return since;
    }
}
