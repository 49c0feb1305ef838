package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An immutable map whose rows remember when they last changed, and are indexed by that. Versions share their unchanged rows, so
 * taking a delta and merging one cost what the delta holds. All its orders are those of keys and stamps, and so alike in every JVM.
 */
public final class Table<K extends Comparable<K>, V> {
    /**
     * A value, and when it was written.
     *
     * @param stamp the version that wrote it
     */
    public record Row<V>(long stamp, V value) {}

    private final TreePMap<K, Row<V>> rows;

    /** Null until it is needed, which for most deltas is never. Threads that race build equal ones. */
    private volatile @Nullable Index<Long, K> byStamp;

    @JsonCreator
    public Table(@JsonProperty("rows") Map<K, Row<V>> rows) {
        this(rows instanceof TreePMap<K, Row<V>> shared ? shared : TreePMap.from(rows), null);
    }

    private Table(TreePMap<K, Row<V>> rows, @Nullable Index<Long, K> byStamp) {
        this.rows = rows;
        this.byStamp = byStamp;
    }

    public static <K extends Comparable<K>, V> Table<K, V> empty() {
        return new Table<>(Map.<K, Row<V>>of());
    }

    /** By rising key. */
    @JsonProperty
    public NavigableMap<K, Row<V>> rows() {
        return rows;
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

    /** The keys of the rows that were written after that version, by rising stamp. */
    public Stream<K> keysAfter(long version) {
        return byStamp().above(version);
    }

    /** The rows that were written after that version. */
    public Table<K, V> since(long version) {
        if (version <= 0) {
            return this;
        }
        Map<K, Row<V>> later = new TreeMap<>();
        keysAfter(version).forEach(key -> later.put(key, Objects.requireNonNull(rows.get(key))));
        return new Table<>(later);
    }

    /** The rows that changed after a version here, and not in the other table. */
    Map<K, Row<V>> changedAlone(Table<K, V> other, long version) {
        return Maps.filterKeys(since(version).rows, key -> other.stamp(key) <= version);
    }

    public Table<K, V> merge(Table<K, V> delta) {
        if (rows.isEmpty()) {
            return delta;
        }
        Table<K, V> merged = this;
        for (Map.Entry<K, Row<V>> row : delta.rows.entrySet()) {
            merged = merged.with(
                    row.getKey(), row.getValue().stamp(), row.getValue().value());
        }
        return merged;
    }

    public Table<K, V> with(K key, long stamp, V value) {
        return new Table<>(
                rows.plus(key, new Row<>(stamp, value)), unindexed(key).plus(stamp, key));
    }

    /** No delta tells of this, so whoever follows the table must learn it another way. */
    public Table<K, V> without(Collection<K> keys) {
        Table<K, V> rest = this;
        for (K key : keys) {
            rest = new Table<>(rest.rows.minus(key), rest.unindexed(key));
        }
        return rest;
    }

    /** Other values with the same stamps. */
    Table<K, V> map(UnaryOperator<V> change) {
        return new Table<>(Maps.transformValues(rows, row -> new Row<>(row.stamp(), change.apply(row.value()))));
    }

    private Index<Long, K> unindexed(K key) {
        Row<V> row = rows.get(key);
        return row == null ? byStamp() : byStamp().minus(row.stamp(), key);
    }

    private Index<Long, K> byStamp() {
        Index<Long, K> index = byStamp;
        if (index == null) {
            index = Index.empty();
            for (Map.Entry<K, Row<V>> row : rows.entrySet()) {
                index = index.plus(row.getValue().stamp(), row.getKey());
            }
            byStamp = index;
        }
        return index;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Table<?, ?> table && rows.equals(table.rows);
    }

    @Override
    public int hashCode() {
        return rows.hashCode();
    }

    @Override
    public String toString() {
        return rows.toString();
    }
}
