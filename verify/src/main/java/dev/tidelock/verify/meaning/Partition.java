package dev.tidelock.verify.meaning;

import java.util.stream.IntStream;

/** Disjoint sets of the numbers below a size. */
final class Partition {
    private final int[] parents;

    Partition(int size) {
        parents = IntStream.range(0, size).toArray();
    }

    int find(int member) {
        int at = member;
        while (parents[at] != at) {
            parents[at] = parents[parents[at]];
            at = parents[at];
        }
        return at;
    }

    void join(int one, int other) {
        parents[find(one)] = find(other);
    }
}
