package dev.tidelock.cluster.catalog;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An immutable map whose rows remember when they last changed. Only {@link Pruning} deletes any, so a delta is just rows.
 * Versions share their unchanged rows, or replaying a log of n deploys would take n² steps.
 */
public record Table<K extends Comparable<K>, V>(Map<K, Row<V>> rows) {
    /**
     * A value, and when it was written.
     *
     * @param stamp the version of the catalog that wrote it
     */
    public record Row<V>(long stamp, V value) {}

    public Table {
        rows = rows instanceof TreePMap ? rows : TreePMap.from(rows);
    }

    static <K extends Comparable<K>, V> Table<K, V> empty() {
        return new Table<>(Map.<K, Row<V>>of());
    }

    public @Nullable V get(K key) {
        Row<V> row = rows.get(key);
        return row == null ? null : row.value();
    }

    /** 0 if there is no such row. */
    public long stamp(K key) {
        Row<V> row = rows.get(key);
        return row == null ? 0 : row.stamp();
    }

    /** The values, by rising key. */
    public Stream<V> stream() {
        return rows.values().stream().map(Row::value);
    }

    /** The rows from that key on, by rising key. */
    Stream<Map.Entry<K, Row<V>>> startingAt(K key) {
        return ((TreePMap<K, Row<V>>) rows).tailMap(key).entrySet().stream();
    }

    Table<K, V> since(long version) {
        Map<K, Row<V>> later = new TreeMap<>(rows);
        later.values().removeIf(row -> row.stamp() <= version);
        return new Table<>(later);
    }

    /** The rows that changed after a version here, and not in the other table. */
    Map<K, Row<V>> changedAlone(Table<K, V> other, long version) {
        return Maps.filterKeys(since(version).rows, key -> other.stamp(key) <= version);
    }

    Table<K, V> merge(Table<K, V> delta) {
        return delta.rows.isEmpty() ? this : new Table<>(((TreePMap<K, Row<V>>) rows).plusAll(delta.rows));
    }

    Table<K, V> without(BiPredicate<K, Row<V>> unwanted) {
        List<K> keys = rows.entrySet().stream()
                .filter(row -> unwanted.test(row.getKey(), row.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return new Table<>(((TreePMap<K, Row<V>>) rows).minusAll(keys));
    }

    /** Other values with the same stamps. */
    Table<K, V> map(UnaryOperator<V> change) {
        return new Table<>(Maps.transformValues(rows, row -> new Row<>(row.stamp(), change.apply(row.value()))));
    }
}
