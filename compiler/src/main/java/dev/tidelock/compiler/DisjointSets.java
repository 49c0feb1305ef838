package dev.tidelock.compiler;

import java.util.stream.IntStream;

/** Union-find over the numbers from 0. */
public final class DisjointSets {
    private final int[] parents;

    public DisjointSets(int size) {
        parents = IntStream.range(0, size).toArray();
    }

    public int find(int member) {
        int root = member;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    /** Joins two sets, and returns their new root: the smaller of the two roots. */
    public int join(int first, int second) {
        int one = find(first);
        int other = find(second);
        parents[Math.max(one, other)] = Math.min(one, other);
        return Math.min(one, other);
    }
}
