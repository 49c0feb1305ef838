package dev.tidelock.cluster.balance;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.Map;

/** How much more or less each machine's work really takes than is reckoned, compared with the other machines. */
final class Corrections {
    private static final double SMOOTHING_SECONDS = 15;

    /** Below this many cores, the ratio of two figures is noise. */
    private static final double TELLING_CORES = 0.1;

    /** As shares of the reckoning. A machine that cannot keep up uses less than it needs, so less is taken off. */
    private static final double MOST_ADDED = 0.6;

    private static final double MOST_TAKEN = 0.15;

    /** This much of an error may belong to parts, and would leave with them. Chasing it only causes more moves. */
    private static final double IGNORED = 0.07;

    private final Map<String, Double> errors = new HashMap<>();

    /** By machine, as factors. So a part that is tried on a slow processor weighs more there. */
    Map<String, Double> all() {
        return Map.copyOf(Maps.transformValues(errors, error -> 1 + error - Math.clamp(error, -IGNORED, IGNORED)));
    }

    /** Both are cores by machine. */
    void note(Map<String, Double> reckoned, Map<String, Double> measured, double seconds) {
        Map<String, Double> ratios = new HashMap<>();
        measured.forEach((machine, used) -> {
            double expected = reckoned.getOrDefault(machine, 0.0);
            if (used > 0 && expected > TELLING_CORES) {
                ratios.put(machine, used / expected);
            }
        });
        errors.keySet().retainAll(ratios.keySet());
        if (ratios.isEmpty()) {
            return;
        }
        double usual = Quantiles.median().compute(ratios.values());
        double weight = -Math.expm1(-seconds / SMOOTHING_SECONDS);
        ratios.forEach((machine, ratio) -> {
            double before = errors.getOrDefault(machine, 0.0);
            errors.put(machine, before + weight * (Math.clamp(ratio / usual - 1, -MOST_TAKEN, MOST_ADDED) - before));
        });
    }
}
