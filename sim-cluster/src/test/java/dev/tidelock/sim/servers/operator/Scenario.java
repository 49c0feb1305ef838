package dev.tidelock.sim.servers.operator;

import dev.tidelock.sim.servers.ClusterSimulation;
import dev.tidelock.sim.servers.world.Machine;
import dev.tidelock.sim.servers.world.Mix;
import dev.tidelock.sim.servers.world.World;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Plays a script on a healthy cluster of a1, b1 and c1, where nothing fails unless the script says so. */
final class Scenario {
    private static final int SEEDS = 3;
    private static final long JOINING_NANOS = TimeUnit.SECONDS.toNanos(3);

    private Scenario() {}

    /** Under several seeds, which choose only speeds and the order of threads. */
    static void play(Consumer<Stage> script) {
        play(mix -> mix.servers == 3, script);
    }

    /** On clusters of another size. */
    static void play(Predicate<Mix> size, Consumer<Stage> script) {
        playOn(size.and(mix -> !mix.beginsAtEarlierLevel), script);
    }

    /** As before {@code upgrade --finish}. */
    static void playAtEarlierLevel(Consumer<Stage> script) {
        playOn(mix -> mix.servers == 3 && mix.beginsAtEarlierLevel, script);
    }

    private static void playOn(Predicate<Mix> size, Consumer<Stage> script) {
        ClusterSimulation.prepare();
        LongStream.iterate(1, seed -> seed + 1)
                .filter(seed -> size.and(Scenario::isPlain).test(new World(seed, false).mix))
                .limit(SEEDS)
                .forEach(seed -> ClusterSimulation.run(seed, world -> {
                    var stage = new Stage(world);
                    // An operator who looks before all have joined is advised to do with three copies.
                    stage.cluster.machines().forEach(Machine::start);
                    world.sleep(JOINING_NANOS);
                    var _ = new Healing(stage).run();
                    script.accept(stage);
                    stage.cluster.machines().forEach(Machine::checkForBugs);
                    return () -> true;
                }));
    }

    private static boolean isPlain(Mix mix) {
        return !mix.faulty && !mix.bulky;
    }
}
