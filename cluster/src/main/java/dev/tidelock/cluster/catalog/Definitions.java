package dev.tidelock.cluster.catalog;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Packed definitions, by the id of their layout. Any thread may read it while one writes. */
public final class Definitions {
    private final Map<Long, ByteString> own = new ConcurrentHashMap<>();
    private final Map<Long, SharedDefinition> shared = new ConcurrentHashMap<>();

    public static Definitions of(CatalogMachine.Entry entry) {
        var definitions = new Definitions();
        definitions.addAll(entry);
        return definitions;
    }

    public boolean has(long layout) {
        return own.containsKey(layout) || shared.containsKey(layout);
    }

    /** Reads it anew each time, which for a large connector takes seconds and much memory. */
    public @Nullable Definition get(long layout) {
        SharedDefinition partition = shared.get(layout);
        if (partition != null) {
            return partition.filledIn();
        }
        ByteString packed = own.get(layout);
        return packed == null ? null : Codec.unpack(packed, Definition.class);
    }

    public SortedSet<Long> layouts() {
        return new TreeSet<>(Sets.union(own.keySet(), shared.keySet()));
    }

    /** Returns how many bytes it took to pack. */
    @CanIgnoreReturnValue
    public int put(long layout, Definition definition) {
        if (definition.plan().settings().partitioning() == null) {
            ByteString packed = Codec.pack(definition);
            own.put(layout, packed);
            return packed.size();
        }
        SharedDefinition partition = SharedDefinition.of(layout, definition);
        shared.put(layout, partition);
        return partition.packed().size();
    }

    void addAll(Definitions others) {
        own.putAll(others.own);
        shared.putAll(others.shared);
    }

    void addAll(CatalogMachine.Entry entry) {
        Map<Long, SharedDefinition> partitions = SharedDefinition.byLayout(entry.shared());
        // A restore that was given up may have left one of the other kind under the same id.
        own.putAll(entry.definitions());
        entry.definitions().keySet().forEach(shared::remove);
        shared.putAll(partitions);
        partitions.keySet().forEach(own::remove);
    }

    void remove(long layout) {
        own.remove(layout);
        shared.remove(layout);
    }

    boolean isEmpty() {
        return own.isEmpty() && shared.isEmpty();
    }

    CatalogMachine.Entry entryWith(Catalog catalog) {
        return new CatalogMachine.Entry(
                catalog, new TreeMap<>(own), SharedDefinition.merged(new TreeMap<>(shared).values()), Set.of());
    }
}
