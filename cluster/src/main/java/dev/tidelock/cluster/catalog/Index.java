package dev.tidelock.cluster.catalog;

import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** An immutable, sorted multimap from a property of rows to their keys. */
record Index<P extends Comparable<P>, K extends Comparable<K>>(TreePMap<P, TreePSet<K>> groups) {
    static <P extends Comparable<P>, K extends Comparable<K>> Index<P, K> empty() {
        return new Index<>(TreePMap.<P, TreePSet<K>>empty());
    }

    Index<P, K> plus(P property, K key) {
        return new Index<>(groups.plus(property, group(property).plus(key)));
    }

    Index<P, K> minus(P property, K key) {
        TreePSet<K> rest = group(property).minus(key);
        return new Index<>(rest.isEmpty() ? groups.minus(property) : groups.plus(property, rest));
    }

    Set<K> get(P property) {
        return group(property);
    }

    /** The keys that have a greater property. */
    Stream<K> above(P property) {
        return groups.tailMap(property, false).values().stream().flatMap(Set::stream);
    }

    private TreePSet<K> group(P property) {
        return groups.getOrDefault(property, TreePSet.empty());
    }
}
