package dev.tidelock.sim.servers;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.sim.cluster.Seeds;
import dev.tidelock.sim.cluster.Simulation.Summary;
import dev.tidelock.sim.servers.operator.Story;
import dev.tidelock.sim.servers.world.World;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Runs whole clusters of the shipped servers, each under one seed. See {@link Seeds} for the arguments. */
public final class ClusterSimulation {
    /** A real thread may wake one of a run's while caches fill, or when two runs meet at a library's lock. */
    private static final int TRIES = 15;

    private static final Duration PAUSE = Duration.ofMillis(200);

    private static final PrintStream OUT = System.out;

    static {
        World.prepareJvm();
        Story.prepare();
    }

    private ClusterSimulation() {}

    /** What a thread of the run does. It returns what is judged after the run, and says whether all could be decided. */
    public interface Script {
        BooleanSupplier play(World world);
    }

    /** Call it before making a {@link World}. */
    public static void prepare() {}

    public static void main(String[] arguments) {
        Seeds.launch(seed -> run(seed, arguments.length == 1, Story::play), arguments);
    }

    /** Throws an {@link AssertionError} if the seed fails. */
    public static Summary run(long seed) {
        return run(seed, Story::play);
    }

    public static Summary run(long seed, Script script) {
        return run(seed, Boolean.getBoolean("sim.trace"), script);
    }

    /** With {@code tracing}, it shows the run's events and the servers' logs. */
    private static Summary run(long seed, boolean tracing, Script script) {
        String stray = null;
        Long failedAs = null;
        for (int tries = 0; tries < TRIES; tries++) {
            var world = new World(seed, tracing);
            if (tracing) {
                stampOutput(world);
            }
            List<BooleanSupplier> judge = new ArrayList<>();
            Throwable failure = world.run(() -> judge.add(script.play(world)));
            if (world.strayWake() != null) {
                stray = world.strayWake();
                Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(tries));
                world.trace("The run begins again, since a real thread has woken " + stray);
            } else if (failure == null) {
                world.counters.put("seconds", world.clock.nanos() / 1_000_000_000);
                return new Summary(world.digest(), judge.getFirst().getAsBoolean(), world.counters);
            } else if (tracing || Objects.equals(failedAs, world.digest())) {
                throw new AssertionError("seed " + seed, failure);
            } else {
                // A thread may have waited for a real one that has yet to wake it. A true failure comes again.
                failedAs = world.digest();
            }
        }
        throw new AssertionError("the seed does not decide all, as a real thread wakes " + stray);
    }

    private static void stampOutput(World world) {
        System.setOut(new PrintStream(OUT, true, StandardCharsets.UTF_8) {
            @Override
            public void println(String line) {
                OUT.printf("%8.3f %s%n", world.clock.nanos() / 1e9, line);
            }
        });
    }
}
