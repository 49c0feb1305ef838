package dev.tidelock.model;

import java.util.Arrays;

/** Nodes that become one as the syncs between them are erased. Count every reader and writer before erasing any. */
public final class MergedNodes {
    private final int[] parent;

    // By the root of each merged node.
    private final int[] readers;
    private final int[] writers;

    public MergedNodes(int nodes) {
        parent = new int[nodes];
        readers = new int[nodes];
        writers = new int[nodes];
        Arrays.setAll(parent, node -> node);
    }

    public void addReader(int node) {
        readers[node]++;
    }

    public void addWriter(int node) {
        writers[node]++;
    }

    /** The node that stands for this one. */
    public int root(int node) {
        while (parent[node] != node) {
            parent[node] = parent[parent[node]];
            node = parent[node];
        }
        return node;
    }

    public boolean hasOneReaderAndOneWriter(int node) {
        return readers[root(node)] == 1 && writers[root(node)] == 1;
    }

    /**
     * Two nodes act as one if the sync between them is the second's only writer or the first's only reader. The last
     * sync of a cycle stays, as a loop, so that the cycle still has no origin.
     *
     * @return whether the sync is gone
     */
    public boolean eraseSync(int input, int output) {
        int from = root(input);
        int to = root(output);
        if (from == to || (writers[to] > 1 && readers[from] > 1)) {
            return false;
        }
        parent[to] = from;
        readers[from] += readers[to] - 1;
        writers[from] += writers[to] - 1;
        return true;
    }
}
