package dev.tidelock.sim.semantics;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.reference.RandomConnectors;
import dev.tidelock.verify.reference.RandomConnectors.Feature;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Runs a property on seeded random connectors. {@code -Dcases=N} sets how many, and {@code -DfirstSeed=N} the first. */
final class Cases {
    /** Mixes that are rich in context dependence, since among all features two priorities seldom meet. */
    private static final List<Set<Feature>> MIXES = List.of(
            EnumSet.allOf(Feature.class),
            EnumSet.complementOf(EnumSet.of(Feature.FAILURES)),
            EnumSet.of(Feature.PRIORITY, Feature.LOSSY, Feature.SYNC_DRAIN, Feature.ROUTER, Feature.CYCLES),
            EnumSet.of(Feature.PRIORITY, Feature.FILTER, Feature.ASYNC_DRAIN, Feature.RULES),
            EnumSet.of(Feature.RULES, Feature.LOSSY, Feature.SYNC_DRAIN, Feature.FILTER, Feature.CYCLES));

    private final Map<String, Long> tally = new ConcurrentHashMap<>();

    void run(long usualCases, BiConsumer<Connector, Random> property) {
        runSeeds(usualCases, seed -> runOne(seed, property));
    }

    /** On {@linkplain RandomConnectors#generateMixed mixed} connectors. Those with keyed buffers or stamps need an engine, and are left out. */
    void runMixed(long usualCases, BiConsumer<Connector, Random> property) {
        runSeeds(usualCases, seed -> {
            Connector connector = RandomConnectors.generateMixed(seed);
            if (connector.channels().stream()
                    .noneMatch(channel -> channel.primitive() instanceof Primitive.Keyed
                            || channel.primitive() instanceof Primitive.Stamp)) {
                property.accept(connector, random(seed));
            }
        });
    }

    /** On connectors with bags and pools, and no other keyed buffers. */
    void runWithRacks(long usualCases, BiConsumer<Connector, Random> property) {
        runSeeds(usualCases, seed -> {
            Connector connector = RandomConnectors.generateWithRacks(seed);
            if (connector.channels().stream()
                    .noneMatch(channel -> channel.primitive() instanceof Primitive.Keyed keyed
                            && (!keyed.isRack() || keyed.cancels()))) {
                property.accept(connector, random(seed));
            }
        });
    }

    private static Random random(long seed) {
        return new Random(seed * 0x9E3779B97F4A7C15L);
    }

    private void runSeeds(long usualCases, LongConsumer check) {
        Queue<AssertionError> failures = new ConcurrentLinkedQueue<>();
        long first = Long.getLong("firstSeed", 0);
        LongStream.range(first, first + Long.getLong("cases", usualCases))
                .parallel()
                .forEach(seed -> {
                    try {
                        check.accept(seed);
                    } catch (RuntimeException | AssertionError e) {
                        failures.add(new AssertionError("seed " + seed + ": " + e.getMessage(), e));
                    }
                });
        System.out.println(new TreeMap<>(tally) + ", " + failures.size() + " failed");
        if (!failures.isEmpty()) {
            // The shortest account is of the simplest connector.
            throw Collections.min(
                    failures,
                    Comparator.comparingInt(failure -> failure.toString().length()));
        }
    }

    static void runOne(long seed, BiConsumer<Connector, Random> property) {
        property.accept(RandomConnectors.generate(seed, 9, MIXES.get((int) (seed % MIXES.size()))), random(seed));
    }

    void count(String event) {
        tally.merge(event, 1L, Long::sum);
    }

    Set<String> seen() {
        return tally.keySet();
    }
}
