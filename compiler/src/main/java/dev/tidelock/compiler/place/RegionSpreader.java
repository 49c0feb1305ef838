package dev.tidelock.compiler.place;

import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.ConnectorLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the regions that no rule touches. They gather into clusters along their buffers, the smallest buffers first,
 * because a split buffer passes only its capacity in each round trip. A cluster of a small connector goes to the
 * placed neighbour with which it shares most buffers, or else to the least loaded shard. The clusters of a large one
 * are bounded in size, as far as its small buffers allow, and dealt out.
 */
final class RegionSpreader {
    /** In channels and ports. A connector under twice this stays together. */
    private static final long MIN_SHARE = 1_000;

    /** Split across sites, a buffer with fewer places would pass under about 2,000 items a second. */
    private static final int MIN_PLACES_TO_SPLIT = 64;

    private static final class Cluster {
        final Map<Integer, Long> neighbours = new HashMap<>();
        boolean hasPort;
        boolean tiedToNeighbour;
        long weight;
        int shard = Planner.NOWHERE;
    }

    private record Bin(int shard, int preference, long weight) {}

    private final Wiring wiring;
    private final Chains chains;

    /** The fifos, and for each keyed buffer some that are too small to split, between its ends. */
    private final List<Chains.Chain> ties;

    private final Shards shards;
    private final int[] nodeShards;
    private final long[] weights;
    private final DisjointSets joined;
    private final SortedMap<Integer, Cluster> clusters = new TreeMap<>();

    /** Fills the gaps in {@code nodeShards}. */
    RegionSpreader(Wiring wiring, Chains chains, Shards shards, int[] nodeShards) {
        this.wiring = wiring;
        this.chains = chains;
        this.shards = shards;
        this.nodeShards = nodeShards;
        ties = new ArrayList<>(chains.all());
        for (Channel keyed : wiring.keyedBuffers()) {
            Wiring.ends(keyed)
                    .forEach(node ->
                            ties.add(new Chains.Chain(keyed.inputs().getFirst(), node, 1, List.of(), List.of())));
        }
        weights = new long[wiring.regionCount];
        joined = new DisjointSets(wiring.regionCount);
    }

    void placeTheRest(@Nullable Integer home) {
        int[] free = IntStream.range(0, nodeShards.length).filter(this::isFree).toArray();
        long total = weigh(free);
        boolean large = total >= 2 * MIN_SHARE;
        int shardCount = large
                ? (int) Math.min(total / MIN_SHARE, shards.matching(null, false).size())
                : 1;
        gather(Math.ceilDiv(total, shardCount));
        for (int node : free) {
            cluster(node).weight = weights[root(node)];
        }
        findNeighbours();
        List<Cluster> loose = new ArrayList<>();
        for (Cluster cluster : clusters.values()) {
            if (!cluster.neighbours.isEmpty() && (!large || cluster.tiedToNeighbour)) {
                joinNeighbour(cluster);
            }
            if (home != null && (cluster.shard == Planner.NOWHERE || !shards.isSiteDurable(cluster.shard))) {
                cluster.shard = home;
            }
            if (cluster.shard == Planner.NOWHERE) {
                loose.add(cluster);
            }
        }
        if (!loose.isEmpty()) {
            deal(loose, shardCount);
        }
        for (int node : free) {
            nodeShards[node] = cluster(node).shard;
        }
        for (Chains.Chain chain : chains.all()) {
            int shard = nodeShards[chain.to()];
            chain.inner().stream()
                    .filter(node -> nodeShards[node] == Planner.NOWHERE)
                    .forEach(node -> nodeShards[node] = shard);
        }
    }

    private long weigh(int[] free) {
        wiring.connector.channels().forEach(channel -> weights[wiring.region(channel)]++);
        wiring.connector.ports().forEach(port -> weights[wiring.region(port.node())]++);
        chains.all()
                .forEach(chain ->
                        weights[wiring.region(chain.to())] += chain.inner().size());
        return Arrays.stream(free)
                .map(wiring::region)
                .distinct()
                .mapToLong(region -> weights[region])
                .sum();
    }

    private void gather(long maxWeight) {
        List<Chains.Chain> tightestFirst = ties.stream()
                .filter(chain -> isFree(chain.from()) && isFree(chain.to()))
                .sorted(Comparator.comparing(chains::maySplit).thenComparingInt(Chains.Chain::capacity))
                .toList();
        for (Chains.Chain chain : tightestFirst) {
            int writer = root(chain.from());
            int reader = root(chain.to());
            long together = weights[writer] + weights[reader];
            if (writer != reader && (together <= maxWeight || !isWorthSplitting(chain))) {
                weights[joined.join(writer, reader)] = together;
            }
        }
    }

    private void findNeighbours() {
        for (Port port : wiring.connector.ports()) {
            if (isFree(port.node())) {
                cluster(port.node()).hasPort = true;
            }
        }
        for (Chains.Chain chain : ties) {
            if (isFree(chain.from()) != isFree(chain.to())) {
                boolean writerIsFree = isFree(chain.from());
                Cluster cluster = cluster(writerIsFree ? chain.from() : chain.to());
                cluster.tiedToNeighbour |= !isWorthSplitting(chain);
                long vote = chains.maySplit(chain) ? 1 : ConnectorLimits.CHANNELS;
                cluster.neighbours.merge(nodeShards[writerIsFree ? chain.to() : chain.from()], vote, Long::sum);
            }
        }
    }

    // Copies at one site are weaker, so they hold only what lies wholly between nodes that asked for them.
    private void joinNeighbour(Cluster cluster) {
        if (cluster.hasPort || !cluster.neighbours.keySet().stream().allMatch(shards::isSiteDurable)) {
            cluster.neighbours.keySet().removeIf(shards::isSiteDurable);
        }
        if (!cluster.neighbours.isEmpty()) {
            cluster.shard = shards.winner(cluster.neighbours);
        }
    }

    /** The heaviest cluster first, each to the shard that has been given least. */
    private void deal(List<Cluster> loose, int shardCount) {
        Queue<Bin> bins =
                new PriorityQueue<>(Comparator.comparingLong(Bin::weight).thenComparingInt(Bin::preference));
        for (ShardSlot slot : shards.matching(null, false).subList(0, shardCount)) {
            bins.add(new Bin(slot.id(), bins.size(), 0));
        }
        loose.sort(Comparator.comparingLong(cluster -> -cluster.weight));
        for (Cluster cluster : loose) {
            Bin lightest = bins.remove();
            cluster.shard = lightest.shard();
            bins.add(new Bin(lightest.shard(), lightest.preference(), lightest.weight() + cluster.weight));
        }
    }

    private boolean isWorthSplitting(Chains.Chain chain) {
        return chains.maySplit(chain) && chain.capacity() >= MIN_PLACES_TO_SPLIT;
    }

    private boolean isFree(int node) {
        return nodeShards[node] == Planner.NOWHERE && !chains.isInner(node);
    }

    private int root(int node) {
        return joined.find(wiring.region(node));
    }

    private Cluster cluster(int node) {
        return clusters.computeIfAbsent(root(node), _ -> new Cluster());
    }
}
