package dev.tidelock.bench;

import dev.tidelock.keys.KeyHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of an entry's field {@code key}: all of them, or one partition's. They come in turn, or are drawn with a skew. */
final class Keys {
    /** As many as can be skewed or divided, which takes a table of them. */
    static final int MAX_LISTED = 10_000_000;

    final int count;

    /** Of all the entry's items. */
    final double share;

    private final int first;
    private final @Nullable Double zipf;

    /** Where its keys stand among all, busiest first. Null if it has all. */
    private final int @Nullable [] ranks;

    private final double weight;

    /** Null unless they are skewed. */
    private final @Nullable AliasTable draws;

    private final Map<Integer, List<Keys>> divisions = new HashMap<>();

    Keys(int count, int first, @Nullable Double zipf) {
        this(count, first, zipf, null, 0);
    }

    private Keys(int count, int first, @Nullable Double zipf, int @Nullable [] ranks, double wholeWeight) {
        this.count = count;
        this.first = first;
        this.zipf = zipf;
        this.ranks = ranks;
        if (zipf == null) {
            weight = size();
            draws = null;
        } else {
            double[] weights = IntStream.range(0, size())
                    .mapToDouble(place -> Math.pow(rank(place) + 1, -zipf))
                    .toArray();
            weight = Arrays.stream(weights).sum();
            draws = new AliasTable(
                    IntStream.range(0, size()).map(place -> key(rank(place))).toArray(), weights);
        }
        share = ranks == null ? 1 : weight / wholeWeight;
    }

    boolean areDrawn() {
        return zipf != null;
    }

    synchronized Keys of(int partition, int partitions) {
        return divisions.computeIfAbsent(partitions, this::divide).get(partition);
    }

    /** The key of the item with that number. */
    int next(long number, SplittableRandom random) {
        return draws == null ? key(rank((int) (number % size()))) : draws.draw(random);
    }

    private List<Keys> divide(int partitions) {
        List<IntStream.Builder> members = IntStream.range(0, partitions)
                .mapToObj(_ -> IntStream.builder())
                .toList();
        for (int rank = 0; rank < count; rank++) {
            members.get(KeyHash.partition(KeyHash.of(key(rank)), partitions)).add(rank);
        }
        return members.stream()
                .map(own -> new Keys(count, first, zipf, own.build().toArray(), weight))
                .toList();
    }

    private int size() {
        return ranks == null ? count : ranks.length;
    }

    private int rank(int place) {
        return ranks == null ? place : ranks[place];
    }

    private int key(int rank) {
        return (int) (((long) first + rank) % count);
    }
}
