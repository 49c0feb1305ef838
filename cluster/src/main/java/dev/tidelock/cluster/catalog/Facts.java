package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** A table for each kind of {@link Fact}. It is immutable, and like its tables costs a delta only what that holds. */
@JsonDeserialize(using = Facts.Reader.class)
public final class Facts {
    public static final Facts NONE = new Facts(TreePMap.empty());

    private static final ImmutableMap<String, Fact<?, ?>> KINDS = Maps.uniqueIndex(Fact.all(), Fact::name);

    /** By the name of their kind. None is empty. */
    private final TreePMap<String, Table<?, ?>> tables;

    private Facts(TreePMap<String, Table<?, ?>> tables) {
        this.tables = tables;
    }

    @SuppressWarnings("unchecked") // Only `with` adds tables.
    public <K extends Comparable<K>, V> Table<K, V> table(Fact<K, V> fact) {
        Table<?, ?> table = tables.get(fact.name());
        return table == null ? Table.empty() : (Table<K, V>) table;
    }

    public <K extends Comparable<K>, V> @Nullable V get(Fact<K, V> fact, K key) {
        return table(fact).get(key);
    }

    public <K extends Comparable<K>, V> V getOr(Fact<K, V> fact, K key, V absent) {
        return Objects.requireNonNullElse(get(fact, key), absent);
    }

    boolean isEmpty() {
        return tables.isEmpty();
    }

    <K extends Comparable<K>, V> Facts with(Fact<K, V> fact, K key, long stamp, V value) {
        return with(fact, table(fact).with(key, stamp, value));
    }

    <K extends Comparable<K>, V> Facts with(Fact<K, V> fact, Table<K, V> table) {
        return new Facts(table.rows().isEmpty() ? tables.minus(fact.name()) : tables.plus(fact.name(), table));
    }

    /** The kinds of which there is a row. */
    Collection<Fact<?, ?>> kinds() {
        return Maps.filterKeys(KINDS, tables::containsKey).values();
    }

    /** The rows that were written after that version. */
    Facts since(long version) {
        Facts later = this;
        for (Fact<?, ?> fact : kinds()) {
            later = later.since(fact, version);
        }
        return later;
    }

    private <K extends Comparable<K>, V> Facts since(Fact<K, V> fact, long version) {
        return with(fact, table(fact).since(version));
    }

    Facts merge(Facts delta) {
        Facts merged = this;
        for (Fact<?, ?> fact : delta.kinds()) {
            merged = merged.merge(fact, delta);
        }
        return merged;
    }

    private <K extends Comparable<K>, V> Facts merge(Fact<K, V> fact, Facts delta) {
        return with(fact, table(fact).merge(delta.table(fact)));
    }

    @JsonValue
    private Map<String, Table<?, ?>> tables() {
        return tables;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Facts facts && tables.equals(facts.tables);
    }

    @Override
    public int hashCode() {
        return tables.hashCode();
    }

    @Override
    public String toString() {
        return tables.toString();
    }

    /** It refuses a kind that it does not know, which this server would otherwise erase. */
    static final class Reader extends JsonDeserializer<Facts> {
        @Override
        public Facts deserialize(JsonParser in, DeserializationContext context) throws IOException {
            Facts facts = NONE;
            for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
                Fact<?, ?> fact = KINDS.get(name);
                if (fact == null) {
                    return context.reportInputMismatch(this, "the fact '%s' needs a later release", name);
                }
                in.nextToken();
                facts = read(facts, fact, in, context);
            }
            return facts;
        }

        private static <K extends Comparable<K>, V> Facts read(
                Facts facts, Fact<K, V> fact, JsonParser in, DeserializationContext context) throws IOException {
            Table<K, V> table = context.readValue(in, context.getTypeFactory().constructType(fact.type()));
            return facts.with(fact, table);
        }
    }
}
