package dev.tidelock.cluster.catalog;

import java.util.HashMap;
import java.util.Map;
import org.pcollections.TreePMap;

/**
 * Sums over the rows of {@link Deployments}. A row that is replaced is taken out as it was put in, so they never drift.
 *
 * @param shards only those for which something counts
 * @param partBytes of all parts, as {@link Footprint} reckons them
 * @param names that are undeployed, and keep something
 * @param nameBytes what every server keeps of those
 */
record Totals(TreePMap<Integer, OnShard> shards, long partBytes, int names, long nameBytes) {
    static final Totals NONE = new Totals(TreePMap.empty(), 0, 0, 0);

    /**
     * What one shard has.
     *
     * @param parts of the latest layouts, stopped ones too
     * @param bytes also of the parts that a change or a move is about to bring or to remove
     * @param neighbours by shard, how many of the parts share a cut wire or a buffer with it
     */
    record OnShard(int parts, long load, long bytes, TreePMap<Integer, Integer> neighbours) {
        static final OnShard NONE = new OnShard(0, 0, 0, TreePMap.empty());

        private OnShard count(Layout.PartPlace part, int sign) {
            TreePMap<Integer, Integer> next = neighbours;
            for (int neighbour : part.neighbours()) {
                int count = next.getOrDefault(neighbour, 0) + sign;
                next = count == 0 ? next.minus(neighbour) : next.plus(neighbour, count);
            }
            return new OnShard(parts + sign, load + sign * part.load(), bytes, next);
        }

        private OnShard plusBytes(long more) {
            return new OnShard(parts, load, bytes + more, neighbours);
        }
    }

    OnShard on(int shard) {
        return shards.getOrDefault(shard, OnShard.NONE);
    }

    Totals plus(Deployment row) {
        return count(row, 1);
    }

    Totals minus(Deployment row) {
        return count(row, -1);
    }

    private Totals count(Deployment row, int sign) {
        Totals next = this;
        for (Layout.PartPlace part : row.layout().parts()) {
            next = next.with(part.shard(), next.on(part.shard()).count(part, sign));
        }
        if (!row.isStopped()) {
            return next.countParts(row, sign);
        }
        // The number of those that keep nothing is bounded.
        return row.keepsNothing()
                ? next
                : new Totals(next.shards, partBytes, names + sign, nameBytes + sign * Footprint.ofName(row.layout()));
    }

    /** Both layouts of a change, and both places of a move, are in memory for a moment. */
    private Totals countParts(Deployment row, int sign) {
        Map<Integer, Long> own = Footprint.ofParts(row.layout());
        Map<Integer, Long> bytes = new HashMap<>(own);
        row.layouts().stream()
                .skip(1)
                .forEach(other ->
                        Footprint.ofParts(other).forEach((shard, more) -> bytes.merge(shard, more, Long::sum)));
        long all = bytes.values().stream().mapToLong(Long::longValue).sum();
        if (row.state() instanceof Moving move) {
            bytes.merge(move.trip().to(), own.getOrDefault(move.trip().from(), 0L), Long::sum);
        }
        Totals next = new Totals(shards, partBytes + sign * all, names, nameBytes);
        for (Map.Entry<Integer, Long> part : bytes.entrySet()) {
            next = next.with(part.getKey(), next.on(part.getKey()).plusBytes(sign * part.getValue()));
        }
        return next;
    }

    private Totals with(int shard, OnShard sums) {
        return new Totals(
                sums.equals(OnShard.NONE) ? shards.minus(shard) : shards.plus(shard, sums),
                partBytes,
                names,
                nameBytes);
    }
}
