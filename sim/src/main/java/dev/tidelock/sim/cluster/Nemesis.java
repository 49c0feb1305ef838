package dev.tidelock.sim.cluster;

import dev.tidelock.model.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Strikes at random. Each run draws its own mix of faults, so that some runs have few kinds and go deep in those. */
final class Nemesis {
    private static final List<Consumer<Client>> CLIENT_TROUBLES = List.of(
            Client::disconnect, Client::vanish, Client::die, Client::cancel, Client::repeatElsewhere, Client::retire);

    /** Few runs withdraw a saved request, so those moments are aimed at more often. */
    private static final List<String> MOMENTS = Moments.all().stream()
            .flatMap(moment -> Collections.nCopies(moment.startsWith("withdrawal") ? 4 : 1, moment).stream())
            .toList();

    private final World world;
    private final SplittableRandom random;
    private final List<Runnable> faults = new ArrayList<>();
    private final long meanGapNanos;
    private boolean active = true;

    Nemesis(World world, SplittableRandom random, Scenario scenario) {
        this.world = world;
        this.random = random;
        this.meanGapNanos = (20 + random.nextLong(200)) * Clock.MILLISECOND;
        for (Runnable fault : List.<Runnable>of(
                this::crash,
                this::trip,
                this::trip,
                this::tripAtNamedMoment,
                this::depose,
                this::pause,
                this::stallLog,
                this::stallLogAndFall,
                this::cut,
                this::garble,
                this::troubleClient,
                this::troubleClient)) {
            if (random.nextBoolean()) {
                faults.add(fault);
            }
        }
        if (scenario.isBroadcast()) {
            faults.addAll(Collections.nCopies(3, this::delayShare));
            faults.add(() -> world.tripwire.arm(random.nextInt(6), millisUpTo(300), "LOOK"));
        }
        if (scenario.isGate()) {
            faults.add(() -> world.tripwire.arm(random.nextInt(4), millisUpTo(100), pick(Moments.ofBallots())));
        }
        if (scenario.isStream()) {
            faults.addAll(Collections.nCopies(3, this::loseEarlyVotes));
        }
        if (random.nextInt(4) == 0) {
            faults.add(world.operator::redeploy);
        }
        if (random.nextInt(3) == 0) {
            faults.addAll(Collections.nCopies(3, () -> world.operator.move(true)));
        }
        if (random.nextInt(4) == 0) {
            garble();
        }
        if (!faults.isEmpty()) {
            strikeLater();
        }
    }

    void stop() {
        active = false;
        world.tripwire.disarm();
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
        someLeader().ifPresent(leader -> leader.fall(0, millisUpTo(100)));
    }

    /** Most of the time nothing is in flight, so this waits for one of the next moments of a round. */
    private void trip() {
        world.tripwire.arm(random.nextInt(30), random.nextBoolean() ? 0 : millisUpTo(300));
    }

    /** Rare moments are seldom among the next few. */
    private void tripAtNamedMoment() {
        world.tripwire.arm(0, random.nextBoolean() ? 0 : millisUpTo(300), pick(MOMENTS));
    }

    private void depose() {
        someLeader().ifPresent(leader -> leader.fall(millisUpTo(300), millisUpTo(30)));
    }

    private void pause() {
        someLeader().ifPresent(leader -> leader.pause(millisUpTo(random.nextBoolean() ? 100 : 900)));
    }

    private void stallLog() {
        someLeader().ifPresent(leader -> leader.stallLog(millisUpTo(random.nextBoolean() ? 100 : 500)));
    }

    /** The leader runs far ahead of its log before it falls. */
    private void stallLogAndFall() {
        someLeader().ifPresent(leader -> {
            long stallNanos = millisUpTo(150);
            leader.stallLog(2 * stallNanos);
            world.clock.after(stallNanos, () -> {
                if (active && leader.isInOffice()) {
                    leader.fall(random.nextBoolean() ? 0 : millisUpTo(300), millisUpTo(30));
                }
            });
        });
    }

    /** A put begins a round, and takes come while one of its shares is held up. */
    private void delayShare() {
        someLeader().ifPresent(leader -> leader.pause(millisUpTo(500)));
        for (Client client : world.clients) {
            long delayNanos = client.port.operation() == Operation.PUT ? 0 : millisUpTo(1000);
            world.clock.after(delayNanos, () -> client.issue(active && random.nextBoolean() ? 1 : 0));
        }
    }

    /** A leader falls with its log behind, another is slow to vote on the same rounds, and a third falls in the recovery. */
    private void loseEarlyVotes() {
        someLeader().ifPresent(leader -> {
            leader.stallLog(200 * Clock.MILLISECOND);
            // A cancel leaves refusals that the log lacks.
            world.clients.stream().filter(_ -> random.nextBoolean()).forEach(Client::cancel);
            long pauseNanos = millisUpTo(40);
            world.clock.after(pauseNanos, () -> {
                if (active && random.nextBoolean()) {
                    someLeader().ifPresent(slow -> slow.pause(millisUpTo(200)));
                }
            });
            world.clock.after(pauseNanos + millisUpTo(80), () -> {
                if (active && leader.isInOffice()) {
                    leader.fall(random.nextBoolean() ? 0 : millisUpTo(300), millisUpTo(10));
                    world.tripwire.arm(random.nextInt(8), millisUpTo(100), pick(List.of("RECOVERY", "COPIES")));
                }
            });
        });
    }

    private Optional<Leadership> someLeader() {
        return pick(List.copyOf(world.shards.values())).leader();
    }

    private void cut() {
        world.network.heal();
        if (random.nextBoolean()) {
            partition();
        }
    }

    private void troubleClient() {
        if (!world.clients.isEmpty()) {
            pick(CLIENT_TROUBLES).accept(pick(world.clients));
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
