package dev.tidelock.compiler.place;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Need;
import dev.tidelock.model.Primitive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the shard of each keyed buffer, once its nodes have theirs. Such a buffer is never split. Those that one region feeds share a shard if they
 * {@linkplain Need#OWN_DECISIONS decide}, since each needs its own to be that region's {@linkplain Ranking root}. That shard is as durable as the most
 * durable of them asks, even if a bag's region must move there.
 */
final class KeyedPlaces {
    private final Wiring wiring;
    private final Shards shards;
    private final int[] nodeShards;
    private final DisjointSets feeders;
    private final Map<Integer, Integer> sharedShards = new HashMap<>();

    KeyedPlaces(Wiring wiring, Chains chains, Shards shards, int[] nodeShards) {
        this.wiring = wiring;
        this.shards = shards;
        this.nodeShards = nodeShards;
        feeders = new DisjointSets(wiring.regionCount);
        List<Channel> deciders = wiring.keyedBuffers().stream()
                .filter(KeyedPlaces::decidesItsInputs)
                .toList();
        deciders.forEach(
                buffer -> buffer.inputs().forEach(node -> feeders.join(wiring.region(buffer), wiring.region(node))));
        RackRegions racks = new RackRegions(wiring);
        DisjointSets rackGroups = racks.gather(chains, shards, nodeShards);
        List<Channel> bags =
                deciders.stream().filter(KeyedPlaces::liesWithItsRegion).toList();
        // A move only ever leaves a shard of one site for one of several, so this ends.
        for (boolean moved = true; moved; ) {
            moved = false;
            choose(deciders, bags);
            for (Channel bag : bags) {
                int shard = requireNonNull(sharedShards.get(groupOf(bag)));
                if (shards.safer(shardOf(bag), shard) != shardOf(bag)) {
                    racks.move(rackGroups, bag.outputs().getFirst(), shard, nodeShards);
                    moved = true;
                }
            }
        }
        requireTogether(bags);
    }

    /** A group goes to its bag, unless that would weaken another of its buffers. */
    private void choose(List<Channel> deciders, List<Channel> bags) {
        sharedShards.clear();
        for (Channel buffer : Iterables.concat(bags, deciders)) {
            sharedShards.merge(
                    groupOf(buffer), liesWithItsRegion(buffer) ? shardOf(buffer) : ownChoice(buffer), shards::safer);
        }
    }

    private void requireTogether(List<Channel> bags) {
        Map<Integer, Channel> firsts = new HashMap<>();
        for (Channel bag : bags) {
            Channel first = firsts.computeIfAbsent(groupOf(bag), _ -> bag);
            if (shardOf(first) != shardOf(bag)) {
                throw new PlanException(
                        "bags that are cancelled or filled in one step must share a shard, but placement parts those at "
                                + first.origin() + " and " + bag.origin());
            }
        }
    }

    private int groupOf(Channel decider) {
        return feeders.find(wiring.region(decider));
    }

    private static boolean decidesItsInputs(Channel buffer) {
        return !RegionNeeds.nodesWith(Need.OWN_DECISIONS, buffer).isEmpty();
    }

    private static boolean liesWithItsRegion(Channel buffer) {
        return !RegionNeeds.nodesWith(Need.NO_CUT, buffer).isEmpty();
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
        if (liesWithItsRegion(keyed)) {
            return nodeShards[keyed.outputs().getFirst()];
        }
        return decidesItsInputs(keyed) ? requireNonNull(sharedShards.get(groupOf(keyed))) : ownChoice(keyed);
    }

    /** Beside its first reader, like a fifo's items. */
    private int ownChoice(Channel keyed) {
        return Stream.concat(keyed.outputs().stream(), keyed.inputs().stream())
                .map(node -> nodeShards[node])
                .reduce(shards::safer)
                .orElseThrow();
    }
}
