package dev.tidelock.sim.machine;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A run's random choices. */
public class Dice {
    public final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    public final boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    public final <T> T pick(Iterable<T> choices) {
        List<T> all = new ArrayList<>();
        choices.forEach(all::add);
        return all.get(random.nextInt(all.size()));
    }

    /** Up to so many milliseconds, with each order of magnitude from a thousandth of that as likely as the next. */
    public final long span(long maxMillis) {
        return (long) (maxMillis * MILLISECOND * StrictMath.pow(1000, -random.nextDouble()));
    }
}
