package dev.tidelock.compiler;

import com.google.common.collect.Maps;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Settings;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * A connector placed on shards.
 *
 * @param parts one for each shard that runs any of it, by rising shard id
 * @param portShards the shard of each port, with {@link Connector#DEAD_LETTER} if the connector has that port
 * @param regions how many synchronous regions the connector has as written; this count and the next include those
 *     that vanish when buffers are fused, and leave out the one that holds the dead letters
 * @param fragments how many pairs of a region and a shard there are
 * @param nodes where each of {@link Connector#nodes} runs, by the same index
 */
public record Plan(List<Part> parts, Map<String, Integer> portShards, int regions, int fragments, List<Place> nodes) {
    /** The region is numbered as in {@link dev.tidelock.model.Fragment#region}. */
    public record Place(int region, int shard) {}

    /** The same, with the parts on those shards after all others. */
    public Plan endingWith(Set<Integer> shards) {
        List<Part> ordered = parts.stream()
                .sorted(Comparator.comparing(part -> shards.contains(part.shard())))
                .toList();
        return new Plan(ordered, portShards, regions, fragments, nodes);
    }

    public Plan with(Settings settings) {
        return new Plan(
                parts.stream().map(part -> part.with(settings)).toList(), portShards, regions, fragments, nodes);
    }

    public Plan withFragments(UnaryOperator<Fragment> change) {
        return new Plan(
                parts.stream().map(part -> part.withFragments(change)).toList(), portShards, regions, fragments, nodes);
    }

    public Settings settings() {
        return parts.isEmpty() ? Settings.DEFAULT : parts.getFirst().settings();
    }

    /** A guess at how busy the part will keep its shard, in the unit of {@code ShardSlot.load}. */
    public static long load(Part part) {
        return part.fragments().stream()
                .mapToLong(fragment -> fragment.ends().stream()
                                .filter(end -> end.kind().port())
                                .count()
                        + fragment.cuts().size()
                        + 1)
                .sum();
    }

    /** The same plan for another deployment, with each shard replaced. No two may become one. */
    public Plan relabelled(String connector, long deployment, IntUnaryOperator shards) {
        return new Plan(
                parts.stream()
                        .map(part -> part.relabelled(connector, deployment, shards))
                        .sorted(Comparator.comparingInt(Part::shard))
                        .toList(),
                new LinkedHashMap<>(Maps.transformValues(portShards, shards::applyAsInt)),
                regions,
                fragments,
                nodes.stream()
                        .map(place -> new Place(place.region(), shards.applyAsInt(place.shard())))
                        .toList());
    }
}
