package dev.tidelock.compiler.place;

import static java.util.Objects.requireNonNull;

import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Racks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the shard of each keyed buffer, once its nodes have theirs. Such a buffer is never split. Those that one region feeds share a shard if they {@link #decidesItsInputs decide},
 * since each needs its own to be that region's {@linkplain Ranking root}.
 */
final class KeyedPlaces {
    private final Wiring wiring;
    private final Shards shards;
    private final int[] nodeShards;
    private final DisjointSets feeders;
    private final Map<Integer, Integer> joinShards = new HashMap<>();

    KeyedPlaces(Wiring wiring, Shards shards, int[] nodeShards) {
        this.wiring = wiring;
        this.shards = shards;
        this.nodeShards = nodeShards;
        feeders = new DisjointSets(wiring.regionCount);
        List<Channel> joins = wiring.keyedBuffers().stream()
                .filter(channel -> decidesItsInputs(channel.primitive()))
                .toList();
        joins.forEach(join -> join.inputs().forEach(node -> feeders.join(wiring.region(join), wiring.region(node))));
        joins.forEach(join -> joinShards.merge(feeders.find(wiring.region(join)), ownChoice(join), this::safer));
        Map<Integer, Channel> bags = new HashMap<>();
        for (Channel bag :
                joins.stream().filter(join -> Racks.isRack(join.primitive())).toList()) {
            int group = feeders.find(wiring.region(bag));
            Channel first = bags.computeIfAbsent(group, _ -> bag);
            if (shardOf(first) != shardOf(bag)) {
                throw new PlanException(
                        "bags that are cancelled or filled in one step must share a shard, but placement parts those at "
                                + first.origin() + " and " + bag.origin());
            }
            joinShards.put(group, shardOf(bag));
        }
    }

    /** Only a join's own shard can tell whether it has room for an item. A cancel needs the order of the steps at all inputs. */
    static boolean decidesItsInputs(Primitive buffer) {
        return buffer instanceof Primitive.Join || (buffer instanceof Primitive.Keyed keyed && keyed.cancels());
    }

    /** A port that a buffer serves by name goes where the buffer does, so that its region is not cut. */
    void moveServedPorts() {
        for (Channel channel : wiring.keyedBuffers()) {
            if (((Primitive.Keyed) channel.primitive()).servesByName()) {
                nodeShards[channel.outputs().getFirst()] = shardOf(channel);
            }
        }
    }

    int shardOf(Channel keyed) {
        if (Racks.isRack(keyed.primitive())) {
            return nodeShards[keyed.outputs().getFirst()];
        }
        return decidesItsInputs(keyed.primitive())
                ? requireNonNull(joinShards.get(feeders.find(wiring.region(keyed))))
                : ownChoice(keyed);
    }

    /** Beside its first reader, like a fifo's items. */
    private int ownChoice(Channel keyed) {
        return Stream.concat(keyed.outputs().stream(), keyed.inputs().stream())
                .map(node -> nodeShards[node])
                .reduce(this::safer)
                .orElseThrow();
    }

    private int safer(int first, int second) {
        return shards.isSiteDurable(first) && !shards.isSiteDurable(second) ? second : first;
    }
}
