package dev.tidelock.automaton.search;

/**
 * The seeds whose candidates lost to a rival. A rival can vanish unannounced, so every call looks at them again. Those
 * that only one priority merger holds back queue behind it, and one look at its high input serves for them all.
 */
final class Overruled {
    /** Reasons cost a whole region, so while other steps fire they are worked out only once in so many calls a seed. */
    private static final int PATIENCE_IN_CALLS = 64;

    /** Those that queue behind no merger. */
    final IntSet loose;

    private final Circuit circuit;
    private final Judge judge;
    private final Outlets outlets;
    private final IntSet mergers;
    private boolean contested;
    private boolean outranked;
    private boolean impatient;
    private long calls;

    Overruled(Circuit circuit, Judge judge, Outlets outlets) {
        this.circuit = circuit;
        this.judge = judge;
        this.outlets = outlets;
        loose = new IntSet(circuit.atoms);
        mergers = new IntSet(circuit.atoms);
    }

    /** Begins a call. Returns whether the seeds have waited so long that reasons should be worked out for them. */
    boolean resume(Seeds seeds) {
        int waiting = loose.size();
        for (int i = 0; i < mergers.size(); i++) {
            waiting += seeds.behind(mergers.get(i));
        }
        if (contested) {
            // A seed may lack an end just now, so reasons stay due until they have been worked out in vain.
            calls = impatient ? 0 : calls + 1;
            impatient = calls > (long) PATIENCE_IN_CALLS * Math.max(1, waiting);
        }
        if (impatient || waiting == loose.size()) {
            releaseAll(seeds);
        } else {
            releaseLoose(seeds);
            for (int i = 0; i < mergers.size(); i++) {
                seeds.changed(mergers.get(i));
            }
        }
        contested = false;
        outranked = false;
        return impatient;
    }

    void releaseAll(Seeds seeds) {
        releaseLoose(seeds);
        for (int i = 0; i < mergers.size(); i++) {
            seeds.release(mergers.get(i));
        }
        mergers.clear();
    }

    private void releaseLoose(Seeds seeds) {
        for (int i = 0; i < loose.size(); i++) {
            seeds.add(loose.get(i));
        }
        loose.clear();
    }

    /** Takes note of the rival that the judge has just found against this lossy or priority merger. */
    void noteRival(int atom) {
        contested = true;
        outranked |= circuit.kind[atom] == Kind.PRIORITY_MERGER && judge.rivalKnown();
    }

    void queue(int seed, int merger, Seeds seeds) {
        mergers.add(merger);
        seeds.queue(seed, merger);
    }

    /** Whether the seeds behind a priority merger are worth trying. */
    boolean lowMayFlow(int merger) {
        if (outlets.since(circuit.firstOutput[merger]) == Ages.NEVER) {
            return false;
        }
        if (judge.highMayFlow(merger) && !judge.isUndecided()) {
            noteRival(merger);
            return false;
        }
        return true;
    }

    /** Whether a seed has lost to a rival in this call. */
    boolean contested() {
        return contested;
    }

    /** Whether one has lost to a priority whose rival is sure to exist. */
    boolean outranked() {
        return outranked;
    }
}
