package dev.tidelock.sim.cluster;

import dev.tidelock.engine.Turn;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/** Carries frames between shards, and loses, repeats, reorders and misdirects them on request. */
final class Network {
    private record Way(int from, int to) {}

    private final Clock clock;
    private final Pace pace;
    private final SplittableRandom random;
    private final Map<Integer, Shard> shards;
    private final Map<Way, Pipe> pipes = new HashMap<>();
    private final Set<Way> cut = new HashSet<>();
    private double mishapChance;
    private long digest;

    Network(Clock clock, Pace pace, SplittableRandom random, Map<Integer, Shard> shards) {
        this.clock = clock;
        this.pace = pace;
        this.random = random;
        this.shards = shards;
    }

    /** A hash of every frame and its time, which is equal in two runs only if they went alike. */
    long digest() {
        return digest;
    }

    void setMishapChance(double chance) {
        mishapChance = chance;
    }

    void cut(int from, int to) {
        cut.add(new Way(from, to));
    }

    void heal() {
        cut.clear();
    }

    void send(int from, Turn.Frame frame) {
        digest = 31 * (31 * digest + clock.nanos()) + frame.bytes().hashCode();
        Way way = new Way(from, frame.shard());
        Runnable deliver = () -> {
            if (!cut.contains(way)) {
                Optional.ofNullable(shards.get(way.to()))
                        .flatMap(Shard::someLeader)
                        .ifPresent(leader -> leader.receive(from, frame.bytes()));
            }
        };
        if (random.nextDouble() < mishapChance) {
            clock.after(
                    random.nextLong(random.nextBoolean() ? 20 * Clock.MILLISECOND : 500 * Clock.MILLISECOND), deliver);
        }
        if (random.nextDouble() >= mishapChance) {
            pipe(way).send(deliver);
        }
    }

    long roundTripNanos(int one, int other) {
        return pipe(new Way(one, other)).longestNanos()
                + pipe(new Way(other, one)).longestNanos();
    }

    private Pipe pipe(Way way) {
        return pipes.computeIfAbsent(way, _ -> pace.pipe(clock, random, 8));
    }
}
