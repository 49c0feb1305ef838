package dev.tidelock.cluster.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The one stored definition of a connector's partitions. It has no name and no id, and its shards are numbered from 0, so all
 * partitions whose parts are cut alike have the same bytes.
 */
public record SharedDefinition(ByteString packed, List<Use> uses) {
    /** Whichever record brings those bytes, the heap has them once, and for as long as a layout needs them. */
    private static final Interner<ByteString> STORED = Interners.newWeakInterner();

    /**
     * What one layout puts in the blanks.
     *
     * @param shards by the number that stands for each
     */
    public record Use(long layout, String connector, List<Integer> shards, Intent intent) {}

    static SharedDefinition of(long layout, Definition definition) {
        Plan plan = definition.plan();
        List<Integer> shards = Stream.concat(
                        plan.nodes().stream().map(Plan.Place::shard),
                        plan.parts().stream().map(Part::shard))
                .distinct()
                .toList();
        Map<Integer, Integer> numbers = new HashMap<>();
        shards.forEach(shard -> numbers.put(shard, numbers.size()));
        Plan blank = plan.relabelled("", 0, shard -> requireNonNull(numbers.get(shard)));
        return new SharedDefinition(
                STORED.intern(Codec.pack(new Definition(definition.connector(), definition.placement(), blank))),
                List.of(new Use(layout, plan.parts().getFirst().connector(), shards, definition.intent())));
    }

    /** Joins those that have the same bytes. */
    static List<SharedDefinition> merged(Collection<SharedDefinition> all) {
        Map<ByteString, List<Use>> uses = new LinkedHashMap<>();
        all.forEach(each ->
                uses.computeIfAbsent(each.packed, _ -> new ArrayList<>()).addAll(each.uses));
        return uses.entrySet().stream()
                .map(entry -> new SharedDefinition(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** By layout, one that has only that use. */
    static Map<Long, SharedDefinition> byLayout(List<SharedDefinition> all) {
        Map<Long, SharedDefinition> single = new TreeMap<>();
        for (SharedDefinition each : all) {
            ByteString stored = STORED.intern(each.packed);
            each.uses.forEach(use -> single.put(use.layout(), new SharedDefinition(stored, List.of(use))));
        }
        return single;
    }

    /** That of its first use. */
    Definition filledIn() {
        Use use = uses.getFirst();
        Definition blank = Codec.unpack(packed, Definition.class);
        return new Definition(
                blank.connector(),
                blank.placement(),
                blank.plan().relabelled(use.connector(), use.layout(), use.shards()::get),
                use.intent());
    }
}
