package dev.tidelock.sim.cluster;

import com.google.common.base.Throwables;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Runs seeds outside the tests. {@code Seeds FIRST COUNT} sums up a range, and {@code Seeds SEED} replays one and shows
 * its failure in full. It exits with 1 if any seed fails.
 */
public final class Seeds {
    private static final int FAILURES_SHOWN = 20;
    private static final int SEEDS_FOR_EACH_REPORT = 10_000;

    private final Map<String, Long> totals = new TreeMap<>();
    private final Map<Long, String> failures = new TreeMap<>();
    private long runs;
    private long decided;

    public static void main(String[] arguments) {
        launch(Simulation::run, arguments);
    }

    /** As {@link #main}, for any simulation that throws an {@link AssertionError} when a seed fails. */
    public static void launch(LongFunction<Simulation.Summary> simulation, String[] arguments) {
        if (arguments.length == 1) {
            System.out.println(simulation.apply(Long.parseLong(arguments[0])));
            return;
        }
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        Seeds seeds = new Seeds();
        for (long done = 0; done < count && !seeds.hasEnoughFailures(); done += SEEDS_FOR_EACH_REPORT) {
            if (done > 0) {
                System.err.printf("%d seeds so far; failed: %s%n", done, seeds.failures.keySet());
            }
            seeds.runAll(simulation, first + done, Math.min(SEEDS_FOR_EACH_REPORT, count - done));
        }
        System.out.println(seeds);
        System.exit(seeds.failures.isEmpty() ? 0 : 1);
    }

    static Seeds run(long first, long count) {
        return run(Simulation::run, first, count);
    }

    /** Stops early once it has enough failures to show. */
    public static Seeds run(LongFunction<Simulation.Summary> simulation, long first, long count) {
        Seeds seeds = new Seeds();
        seeds.runAll(simulation, first, count);
        return seeds;
    }

    private void runAll(LongFunction<Simulation.Summary> simulation, long first, long count) {
        LongStream.range(first, first + count).parallel().forEach(seed -> runOne(simulation, seed));
    }

    public synchronized Map<String, Long> totals() {
        return totals;
    }

    public synchronized Map<Long, String> failures() {
        return failures;
    }

    /** How many histories the checker settled in full. */
    synchronized long decided() {
        return decided;
    }

    @Override
    public synchronized String toString() {
        StringBuilder text = new StringBuilder(totals + "\n");
        failures.forEach((seed, cause) -> text.append("seed " + seed + " fails: " + cause + "\n"));
        return text + "%d of %d seeds failed; %d histories fully decided".formatted(failures.size(), runs, decided);
    }

    private void runOne(LongFunction<Simulation.Summary> simulation, long seed) {
        if (!hasEnoughFailures()) {
            try {
                note(simulation.apply(seed));
            } catch (AssertionError failure) {
                note(seed, failure);
            }
        }
    }

    private synchronized boolean hasEnoughFailures() {
        return failures.size() >= FAILURES_SHOWN;
    }

    private synchronized void note(Simulation.Summary summary) {
        runs++;
        decided += summary.decided() ? 1 : 0;
        World.addCounts(summary.counters(), totals);
    }

    private synchronized void note(long seed, AssertionError failure) {
        runs++;
        Throwable cause = Throwables.getRootCause(failure);
        String place = Arrays.stream(cause.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("dev.tidelock."))
                .findFirst()
                .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                .orElse("");
        failures.put(seed, place + ": " + cause);
        System.err.printf(
                "seed %d fails, after %d runs: %s%n",
                seed, runs, failures.get(seed).lines().findFirst().orElse(""));
    }
}
