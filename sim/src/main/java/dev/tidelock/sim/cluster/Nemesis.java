package dev.tidelock.sim.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** Strikes at random. Each run draws its own mix of faults, so that some runs have few kinds and go deep in those. */
final class Nemesis {
    private final World world;
    private final SplittableRandom random;
    private final List<Shard> shards;
    private final List<Runnable> faults = new ArrayList<>();
    private final long meanGapNanos;
    private boolean active = true;

    Nemesis(World world, SplittableRandom random) {
        this.world = world;
        this.random = random;
        this.shards = List.copyOf(world.shards.values());
        this.meanGapNanos = (20 + random.nextLong(200)) * Clock.MILLISECOND;
        for (Runnable fault : List.<Runnable>of(
                this::crash, this::crash, this::depose, this::pause, this::cut, this::disconnect, this::garble)) {
            if (random.nextBoolean()) {
                faults.add(fault);
            }
        }
        if (!faults.isEmpty()) {
            strikeLater();
        }
    }

    void stop() {
        active = false;
        world.network.setMishapChance(0);
        world.network.heal();
    }

    /** Cuts the shards into two sides, both ways or one, and returns the sides. */
    List<Set<Integer>> partition() {
        Set<Integer> one = new TreeSet<>();
        Set<Integer> other = new TreeSet<>();
        world.shards.keySet().forEach(shard -> (random.nextBoolean() ? one : other).add(shard));
        boolean bothWays = random.nextBoolean();
        for (int from : one) {
            for (int to : other) {
                world.network.cut(from, to);
                if (bothWays) {
                    world.network.cut(to, from);
                }
            }
        }
        return List.of(one, other);
    }

    private void strikeLater() {
        world.clock.after(random.nextLong(2 * meanGapNanos), () -> {
            if (active) {
                pick(faults).run();
                strikeLater();
            }
        });
    }

    private void crash() {
        pick(shards).changeLeader(0, millisUpTo(100));
    }

    private void depose() {
        pick(shards).changeLeader(millisUpTo(300), millisUpTo(30));
    }

    private void pause() {
        pick(shards).leader().ifPresent(leader -> leader.pause(millisUpTo(random.nextBoolean() ? 100 : 900)));
    }

    private void cut() {
        world.network.heal();
        if (random.nextBoolean()) {
            partition();
        }
    }

    private void disconnect() {
        if (!world.clients.isEmpty()) {
            pick(world.clients).disconnect();
        }
    }

    private void garble() {
        world.network.setMishapChance(random.nextBoolean() ? 0 : random.nextDouble(0.2));
    }

    private long millisUpTo(int most) {
        return random.nextLong(most * Clock.MILLISECOND);
    }

    private <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
