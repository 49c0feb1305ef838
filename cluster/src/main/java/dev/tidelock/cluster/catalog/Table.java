package dev.tidelock.cluster.catalog;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An immutable map whose rows remember when they last changed. Rows are never deleted, so a delta is just rows. Versions
 * share their unchanged rows, or replaying a log of n deploys would take n² steps.
 */
public record Table<K extends Comparable<K>, V>(Map<K, Row<V>> rows) {
    /** {@code stamp} is the version of the catalog that wrote the value. */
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

    Table<K, V> since(long version) {
        Map<K, Row<V>> later = new TreeMap<>(rows);
        later.values().removeIf(row -> row.stamp() <= version);
        return new Table<>(later);
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** The rows that {@code other} lacks, or has from an earlier version. */
    Table<K, V> laterThan(Table<K, V> other) {
        Map<K, Row<V>> later = new TreeMap<>(rows);
        later.entrySet().removeIf(row -> row.getValue().stamp() <= other.stamp(row.getKey()));
        return new Table<>(later);
    }

    Table<K, V> merge(Table<K, V> delta) {
        return delta.rows.isEmpty() ? this : new Table<>(((TreePMap<K, Row<V>>) rows).plusAll(delta.rows));
    }

    Table<K, V> stamped(long version) {
        Map<K, Row<V>> copy = new TreeMap<>(rows);
        copy.replaceAll((_, row) -> new Row<>(version, row.value()));
        return new Table<>(copy);
    }
}
