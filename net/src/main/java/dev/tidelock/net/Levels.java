package dev.tidelock.net;

/**
 * The levels of formats that a server names in its hello. A level stands for all that servers store and send each other, and a
 * release reads every level up to its newest.
 *
 * @param required what this server may have stored or may send, and so what its peers must be able to read
 * @param newest the highest that its release reads
 */
public record Levels(int required, int newest) {
    /** That of release 0.4.0, and of a folder or a catalog that names none. */
    public static final int FIRST = 1;

    /** That of release 0.5.0. This release writes no earlier one. */
    public static final int LEAST_WRITTEN = 2;

    /** That of release 0.6.0. From it on, the facts in logs are written by their types, and not as texts or signed numbers. */
    public static final int TYPED = 3;

    /** That of release 0.7.0. */
    public static final int FOURTH = 4;

    public static final Levels ONLY_FIRST = new Levels(FIRST, FIRST);

    public boolean canRead(Levels other) {
        return other.required <= newest;
    }

    /** Whether the server is of an earlier release, and works at a level that this one does not write. */
    public boolean areTooOld() {
        return required < LEAST_WRITTEN && newest <= LEAST_WRITTEN;
    }

    /** The least level at which the server's release runs. */
    public static int leastWrittenBy(int newest) {
        return Math.min(LEAST_WRITTEN, newest);
    }

    /** The required level never falls. */
    public Levels requiring(int level) {
        return new Levels(Math.max(required, level), newest);
    }
}
