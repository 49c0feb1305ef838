package dev.tidelock.automaton.search;

/** A set of small ints in the order of their arrival. Clearing it costs in proportion to its size. */
public final class IntSet {
    private final boolean[] present;
    private final IntList members = new IntList();

    public IntSet(int bound) {
        present = new boolean[bound];
    }

    /** Returns whether the member is new. */
    public boolean add(int member) {
        if (present[member]) {
            return false;
        }
        present[member] = true;
        members.add(member);
        return true;
    }

    boolean contains(int member) {
        return present[member];
    }

    public int size() {
        return members.size();
    }

    public int get(int index) {
        return members.get(index);
    }

    void clear() {
        while (!members.isEmpty()) {
            present[members.removeLast()] = false;
        }
    }
}
