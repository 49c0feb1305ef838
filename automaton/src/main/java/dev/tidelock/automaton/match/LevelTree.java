package dev.tidelock.automaton.match;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Things in the order of a key and then a number, each with a level. It finds the first of a key that reaches some level in logarithmic time,
 * and makes a {@link #snapshot} in constant time. It is a B-tree, since a binary tree's time went into cache misses.
 */
public final class LevelTree<T> {
    private static final int WIDTH = 32;

    /** An entry of a leaf is a thing. That of another node is a child, with the highest level in it and a place that is not after its first. */
    private static final class Node {
        /** Only the tree with this token may change it. */
        final Object owner;

        final boolean isLeaf;
        final long[] keys = new long[WIDTH];
        final long[] numbers = new long[WIDTH];
        final double[] levels = new double[WIDTH];
        final @Nullable Object[] contents = new Object[WIDTH];
        int size;

        Node(Object owner, boolean isLeaf) {
            this.owner = owner;
            this.isLeaf = isLeaf;
        }

        /** The last entry that is not after that place, or -1. */
        int floor(long key, long number) {
            int low = 0;
            int high = size;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (keys[middle] == key ? numbers[middle] <= number : keys[middle] < key) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low - 1;
        }

        Node child(int entry) {
            return (Node) requireNonNull(contents[entry]);
        }

        double highest(double bound) {
            double highest = Double.NEGATIVE_INFINITY;
            for (int entry = 0; entry < size && highest < bound; entry++) {
                highest = Math.max(highest, levels[entry]);
            }
            return highest;
        }

        void insert(int entry, long key, long number, double level, Object content) {
            copy(entry, this, entry + 1);
            keys[entry] = key;
            numbers[entry] = number;
            levels[entry] = level;
            contents[entry] = content;
        }

        void insert(int entry, Node child) {
            insert(entry, child.keys[0], child.numbers[0], child.highest(Double.POSITIVE_INFINITY), child);
        }

        void delete(int entry) {
            copy(entry + 1, this, entry);
            contents[size] = null;
        }

        /** The entries from that one on become the last of the target. */
        void copy(int from, Node target, int to) {
            int count = size - from;
            System.arraycopy(keys, from, target.keys, to, count);
            System.arraycopy(numbers, from, target.numbers, to, count);
            System.arraycopy(levels, from, target.levels, to, count);
            System.arraycopy(contents, from, target.contents, to, count);
            target.size = to + count;
        }

        /** Moves the upper half of a child to a new one. */
        void split(int entry) {
            Node lower = child(entry);
            Node upper = new Node(owner, lower.isLeaf);
            lower.copy(WIDTH / 2, upper, 0);
            lower.size = WIDTH / 2;
            Arrays.fill(lower.contents, WIDTH / 2, WIDTH, null);
            levels[entry] = lower.highest(levels[entry]);
            insert(entry + 1, upper);
        }
    }

    private Object token = new Object();
    private @Nullable Node root;

    public boolean isEmpty() {
        return root == null || root.size == 0;
    }

    /** A copy that another thread may read while this one changes. */
    public LevelTree<T> snapshot() {
        LevelTree<T> copy = new LevelTree<>();
        copy.root = root;
        token = new Object();
        return copy;
    }

    /** No other thing may have that number. */
    public void add(long key, long number, double level, T thing) {
        Node top = root == null ? new Node(token, true) : own(root);
        add(top, key, number, level, requireNonNull(thing));
        root = top;
        if (top.size == WIDTH) {
            root = new Node(token, false);
            root.insert(0, top);
            root.split(0);
        }
    }

    /** It must be there. */
    public void remove(long key, long number) {
        Node top = own(requireNonNull(root));
        remove(top, key, number);
        while (!top.isLeaf && top.size == 1) {
            top = top.child(0);
        }
        root = top;
    }

    /** The first of that key, above that number, with at least that level. */
    public @Nullable T first(long key, long aboveNumber, double leastLevel) {
        return root == null ? null : first(root, key, aboveNumber, key, leastLevel);
    }

    /** The first after that place, whatever its key and level. */
    public @Nullable T after(long key, long number) {
        return root == null ? null : first(root, key, number, Long.MAX_VALUE, Double.NEGATIVE_INFINITY);
    }

    @SuppressWarnings("unchecked") // Only add fills the leaves.
    private @Nullable T first(Node node, long key, long aboveNumber, long lastKey, double leastLevel) {
        int floor = node.floor(key, aboveNumber);
        for (int entry = node.isLeaf ? floor + 1 : Math.max(floor, 0);
                entry < node.size && node.keys[entry] <= lastKey;
                entry++) {
            if (node.levels[entry] >= leastLevel) {
                T found = node.isLeaf
                        ? (T) node.contents[entry]
                        : first(node.child(entry), key, aboveNumber, lastKey, leastLevel);
                if (found != null) {
                    return found;
                }
            }
        }
        return null;
    }

    /** It may leave the node full, for its parent to split. */
    private void add(Node node, long key, long number, double level, Object thing) {
        int entry = node.floor(key, number);
        if (node.isLeaf) {
            node.insert(entry + 1, key, number, level, thing);
            return;
        }
        if (entry < 0) {
            entry = 0;
            node.keys[0] = key;
            node.numbers[0] = number;
        }
        Node child = ownChild(node, entry);
        add(child, key, number, level, thing);
        node.levels[entry] = Math.max(node.levels[entry], level);
        if (child.size == WIDTH) {
            node.split(entry);
        }
    }

    private void remove(Node node, long key, long number) {
        int entry = node.floor(key, number);
        if (node.isLeaf) {
            node.delete(entry);
            return;
        }
        Node child = ownChild(node, entry);
        remove(child, key, number);
        node.levels[entry] = child.highest(node.levels[entry]);
        if (child.size == 0) {
            node.delete(entry);
        } else if (child.size < WIDTH / 4 && !tryMerge(node, entry)) {
            var _ = tryMerge(node, entry - 1);
        }
    }

    /** Joins a child with the next, if they leave room to grow. */
    private boolean tryMerge(Node node, int entry) {
        if (entry < 0
                || entry + 1 >= node.size
                || node.child(entry).size + node.child(entry + 1).size > WIDTH * 3 / 4) {
            return false;
        }
        Node lower = ownChild(node, entry);
        node.child(entry + 1).copy(0, lower, lower.size);
        node.levels[entry] = Math.max(node.levels[entry], node.levels[entry + 1]);
        node.delete(entry + 1);
        return true;
    }

    private Node ownChild(Node node, int entry) {
        Node child = node.child(entry);
        if (!child.owner.equals(token)) {
            child = own(child);
            node.contents[entry] = child;
        }
        return child;
    }

    private Node own(Node node) {
        if (node.owner.equals(token)) {
            return node;
        }
        Node copy = new Node(token, node.isLeaf);
        node.copy(0, copy, 0);
        return copy;
    }
}
