package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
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
    /**
     * A value, and when it was written.
     *
     * @param stamp the version of the catalog that wrote it
     * @param firstStamp if that version only took it over from another history, the version that wrote it there
     */
    public record Row<V>(
            long stamp,
            V value,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long firstStamp) {
        Row(long stamp, V value) {
            this(stamp, value, null);
        }

        private long written() {
            return firstStamp == null ? stamp : firstStamp;
        }
    }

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

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** The rows that {@code other} lacks, or has from an earlier version. */
    Table<K, V> laterThan(Table<K, V> other) {
        Map<K, Row<V>> later = new TreeMap<>(rows);
        later.entrySet().removeIf(row -> {
            Row<V> rival = other.rows.get(row.getKey());
            return rival != null && row.getValue().written() <= rival.written();
        });
        return new Table<>(later);
    }

    /** A row that was taken over from one view leaves a later one in another, whose server has yet to be asked for it. */
    Table<K, V> merge(Table<K, V> delta) {
        Map<K, Row<V>> taken = Maps.filterEntries(delta.rows, row -> {
            Row<V> own = rows.get(row.getKey());
            return own == null
                    || row.getValue().firstStamp() == null
                    || row.getValue().written() >= own.written();
        });
        return delta.rows.isEmpty() ? this : new Table<>(((TreePMap<K, Row<V>>) rows).plusAll(taken));
    }

    Table<K, V> stamped(long version) {
        Map<K, Row<V>> copy = new TreeMap<>(rows);
        copy.replaceAll((_, row) -> new Row<>(version, row.value(), row.written()));
        return new Table<>(copy);
    }
}
