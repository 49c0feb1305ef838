package dev.tidelock.automaton.search;

/**
 * Which decisions a fact rests on, so that a failure undoes only a decision that had a part in it. A cause is an int:
 * {@link #NONE}, the negated level of one decision, or the number of a union of two causes.
 */
public final class Causes {
    public static final int NONE = 0;

    private static final int STRIDE = 3;

    // For each union: its two halves, and the last analysis that visited it.
    private final IntList unions = new IntList();
    private final IntList levelVisits = new IntList();
    private final IntList levels = new IntList();
    private final IntList stack = new IntList();
    private int analysis;
    private int blamedUpTo;

    static int decision(int level) {
        return -level;
    }

    int union(int left, int right) {
        if (left == right || right == NONE) {
            return left;
        }
        if (left == NONE) {
            return right;
        }
        unions.add(left);
        unions.add(right);
        unions.add(0);
        return unions.size() / STRIDE;
    }

    int mark() {
        return unions.size();
    }

    void undo(int mark) {
        unions.truncate(mark);
    }

    void reset() {
        unions.clear();
        levelVisits.clear();
        analysis = 0;
    }

    /** Forgets which levels were blamed. */
    void beginAnalysis() {
        analysis++;
        levels.clear();
        blamedUpTo = 0;
    }

    void blame(int cause) {
        stack.add(cause);
        while (!stack.isEmpty()) {
            int next = stack.removeLast();
            int at = (next - 1) * STRIDE;
            if (next < 0) {
                blameLevel(-next);
            } else if (next != NONE && unions.get(at + 2) != analysis) {
                unions.set(at + 2, analysis);
                stack.add(unions.get(at));
                stack.add(unions.get(at + 1));
            }
        }
    }

    void blameLevel(int level) {
        while (levelVisits.size() <= level) {
            levelVisits.add(0);
        }
        if (!blamed(level)) {
            levelVisits.set(level, analysis);
            levels.add(level);
        }
    }

    void blameUpTo(int level) {
        blamedUpTo = Math.max(blamedUpTo, level);
    }

    int blamedUpTo() {
        return blamedUpTo;
    }

    boolean blamed(int level) {
        return level <= blamedUpTo || (level < levelVisits.size() && levelVisits.get(level) == analysis);
    }

    void copyBlamedBelow(int level, IntList target) {
        target.clear();
        for (int i = 0; i < levels.size(); i++) {
            if (levels.get(i) < level) {
                target.add(levels.get(i));
            }
        }
    }
}
