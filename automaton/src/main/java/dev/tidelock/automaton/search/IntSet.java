package dev.tidelock.automaton;

/** A set of small ints in the order of their arrival. Clearing it costs in proportion to its size. */
final class IntSet {
    private final boolean[] present;
    private final IntList members = new IntList();

    IntSet(int bound) {
        present = new boolean[bound];
    }

    /** Returns whether the member is new. */
    boolean add(int member) {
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

    int size() {
        return members.size();
    }

    int get(int index) {
        return members.get(index);
    }

    void clear() {
        while (!members.isEmpty()) {
            present[members.removeLast()] = false;
        }
    }
}
