package dev.tidelock.compiler.place;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Need;
import dev.tidelock.model.Primitive;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the shard of each buffer that is not split, once all nodes have theirs. Such a buffer is <i>tied</i> to each of its regions that may
 * not be cut, and to each whose {@linkplain Ranking root} it must be. All that is tied together shares a shard, which is at a single site
 * only if none of it asks for more. The regions that may not be cut move there, whatever their rules say.
 */
final class BufferPlaces {
    private final Wiring wiring;
    private final Shards shards;
    private final int[] nodeShards;
    private final RegionNeeds needs;

    /** Of regions. */
    private final DisjointSets ties;

    private final Map<Integer, Integer> tiedShards = new HashMap<>();

    /** For each keyed buffer that is tied, one of its regions. */
    private final IdentityHashMap<Channel, Integer> tiedTo = new IdentityHashMap<>();

    private final Set<Chains.Chain> split = Sets.newIdentityHashSet();

    /** It moves nodes. */
    BufferPlaces(Wiring wiring, Chains chains, Shards shards, int[] nodeShards, int level) {
        this.wiring = wiring;
        this.shards = shards;
        this.nodeShards = nodeShards;
        needs = chains.needs();
        ties = new DisjointSets(wiring.regionCount);
        chains.all().stream().filter(chains::maySplit).forEach(split::add);
        splitWhereAsked(chains, level);
        List<Channel> keyed = wiring.keyedBuffers();
        for (Channel buffer : keyed) {
            List<Integer> nodes = Stream.concat(
                            RegionNeeds.nodesWith(Need.OWN_DECISIONS, buffer).stream(),
                            Wiring.ends(buffer).stream().filter(needs::forbidsCut))
                    .toList();
            nodes.forEach(node -> tie(nodes.getFirst(), node));
            nodes.stream().findFirst().ifPresent(node -> tiedTo.put(buffer, wiring.region(node)));
        }
        List<Chains.Chain> tiedChains = chains.all().stream()
                .filter(chain -> !isSplit(chain) && needs.forbidsCut(anchor(chain)))
                .toList();
        tiedChains.stream()
                .filter(chain -> needs.forbidsCut(chain.to()))
                .forEach(chain -> tie(anchor(chain), chain.to()));

        // The first wish of a group stands, unless a later one is safer.
        int[] uncut =
                IntStream.range(0, nodeShards.length).filter(needs::forbidsCut).toArray();
        IntStream.of(uncut).forEach(node -> wish(wiring.region(node), nodeShards[node]));
        keyed.stream()
                .filter(buffer -> tiedTo.containsKey(buffer) && !isRack(buffer))
                .forEach(buffer -> wish(requireNonNull(tiedTo.get(buffer)), ownChoice(buffer)));
        tiedChains.forEach(chain -> wish(wiring.region(anchor(chain)), nodeShards[chain.to()]));

        IntStream.of(uncut).forEach(node -> nodeShards[node] = tiedShard(wiring.region(node)));
        // A port that a buffer serves by name goes where the buffer does, so that its region is not cut.
        keyed.stream()
                .filter(buffer -> ((Primitive.Keyed) buffer.primitive()).servesByName())
                .forEach(buffer -> nodeShards[buffer.outputs().getFirst()] = shardOf(buffer));
        // A region that has moved may have left the site of a fifo's other end.
        splitWhereAsked(chains, level);
    }

    /** If not, it lies on {@link #shardOf one shard}. */
    boolean isSplit(Chains.Chain chain) {
        return split.contains(chain);
    }

    int shardOf(Channel keyed) {
        Integer region = tiedTo.get(keyed);
        return region == null ? ownChoice(keyed) : tiedShard(region);
    }

    /** For one that is not split, which must survive whatever its reader does. It cuts the region of each end that lies elsewhere. */
    int shardOf(Chains.Chain whole) {
        return shards.safer(nodeShards[anchor(whole)], nodeShards[whole.to()]);
    }

    private void splitWhereAsked(Chains chains, int level) {
        if (level >= AskedSplits.LEVEL && split.size() < chains.all().size()) {
            AskedSplits asked = new AskedSplits(wiring, chains, nodeShards, shards::onlySite);
            chains.all().stream()
                    .filter(chain -> asked.applyTo(chain.from(), chain.to()))
                    .forEach(split::add);
        }
    }

    private int anchor(Chains.Chain whole) {
        if (needs.forbidsCut(whole.from()) || needs.forbidsCut(whole.to())) {
            return needs.forbidsCut(whole.from()) ? whole.from() : whole.to();
        }
        return needs.needsExactRoom(whole.from()) ? whole.from() : whole.to();
    }

    private void tie(int node, int other) {
        ties.join(wiring.region(node), wiring.region(other));
    }

    private void wish(int region, int shard) {
        tiedShards.merge(ties.find(region), shard, shards::safer);
    }

    private int tiedShard(int region) {
        return requireNonNull(tiedShards.get(ties.find(region)));
    }

    /** Its region's rules are its own. */
    private static boolean isRack(Channel buffer) {
        return !RegionNeeds.nodesWith(Need.NO_CUT, buffer).isEmpty();
    }

    /** Beside its first reader, like a fifo's items. */
    private int ownChoice(Channel keyed) {
        return Stream.concat(keyed.outputs().stream(), keyed.inputs().stream())
                .map(node -> nodeShards[node])
                .reduce(shards::safer)
                .orElseThrow();
    }
}
