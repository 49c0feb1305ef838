package dev.tidelock.automaton.match;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.jspecify.annotations.Nullable;

/**
 * Things in the order of a key and then a number, each with a level. It finds the first of a key that reaches some level in logarithmic time,
 * and makes a {@link #snapshot} in constant time. It is a treap whose nodes know the highest level below them.
 */
public final class LevelTree<T> {
    private static final class Node<T> {
        /** Only the tree with this token may change it. */
        final Object owner;

        final long key;
        final long number;
        final double level;
        final T thing;
        double highest;

        @Nullable
        Node<T> left;

        @Nullable
        Node<T> right;

        Node(Object owner, long key, long number, double level, T thing) {
            this.owner = owner;
            this.key = key;
            this.number = number;
            this.level = level;
            this.thing = thing;
            highest = level;
        }

        /** The sign of that place, relative to this one. */
        int compare(long otherKey, long otherNumber) {
            return otherKey == key ? Long.compare(otherNumber, number) : Long.compare(otherKey, key);
        }

        long priority() {
            long bits = (number + 1) * 0x9e3779b97f4a7c15L;
            bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
            return (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        }

        @CanIgnoreReturnValue
        Node<T> summed() {
            double most = left != null && left.highest > level ? left.highest : level;
            highest = right != null && right.highest > most ? right.highest : most;
            return this;
        }
    }

    private Object token = new Object();
    private @Nullable Node<T> root;

    public boolean isEmpty() {
        return root == null;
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
        Node<T> added = new Node<>(token, key, number, level, thing);
        root = add(root, added, added.priority());
    }

    /** It must be there. */
    public void remove(long key, long number) {
        root = remove(requireNonNull(root), key, number);
    }

    /** The first of that key, above that number, with at least that level. */
    public @Nullable T first(long key, long aboveNumber, double leastLevel) {
        Node<T> found = first(root, key, aboveNumber, key, leastLevel);
        return found == null ? null : found.thing;
    }

    /** The first after that place, whatever its key and level. */
    public @Nullable T after(long key, long number) {
        Node<T> found = first(root, key, number, Long.MAX_VALUE, Double.NEGATIVE_INFINITY);
        return found == null ? null : found.thing;
    }

    private static <T> @Nullable Node<T> first(
            @Nullable Node<T> subtree, long key, long aboveNumber, long lastKey, double leastLevel) {
        Node<T> node = subtree;
        while (node != null && node.highest >= leastLevel) {
            if (node.compare(key, aboveNumber) >= 0) {
                node = node.right;
            } else if (node.key > lastKey) {
                node = node.left;
            } else {
                Node<T> earlier = first(node.left, key, aboveNumber, lastKey, leastLevel);
                if (earlier != null || node.level >= leastLevel) {
                    return earlier == null ? node : earlier;
                }
                node = node.right;
            }
        }
        return null;
    }

    private Node<T> add(@Nullable Node<T> subtree, Node<T> added, long priority) {
        if (subtree == null) {
            return added;
        }
        Node<T> node = own(subtree);
        node.highest = Math.max(node.highest, added.level);
        if (node.compare(added.key, added.number) < 0) {
            node.left = add(node.left, added, priority);
            if (added.equals(node.left) && priority > node.priority()) {
                node.left = added.right;
                added.right = node.summed();
                return added.summed();
            }
        } else {
            node.right = add(node.right, added, priority);
            if (added.equals(node.right) && priority > node.priority()) {
                node.right = added.left;
                added.left = node.summed();
                return added.summed();
            }
        }
        return node;
    }

    private @Nullable Node<T> remove(Node<T> subtree, long key, long number) {
        int side = subtree.compare(key, number);
        if (side == 0) {
            return join(subtree.left, subtree.right);
        }
        Node<T> node = own(subtree);
        if (side < 0) {
            node.left = remove(requireNonNull(node.left), key, number);
        } else {
            node.right = remove(requireNonNull(node.right), key, number);
        }
        return node.summed();
    }

    private @Nullable Node<T> join(@Nullable Node<T> left, @Nullable Node<T> right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        if (left.priority() > right.priority()) {
            Node<T> top = own(left);
            top.right = join(top.right, right);
            return top.summed();
        }
        Node<T> top = own(right);
        top.left = join(left, top.left);
        return top.summed();
    }

    private Node<T> own(Node<T> node) {
        if (node.owner.equals(token)) {
            return node;
        }
        Node<T> copy = new Node<>(token, node.key, node.number, node.level, node.thing);
        copy.left = node.left;
        copy.right = node.right;
        copy.highest = node.highest;
        return copy;
    }
}
