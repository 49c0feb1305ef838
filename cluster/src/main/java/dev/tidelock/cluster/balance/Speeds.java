package dev.tidelock.cluster.balance;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import dev.tidelock.cluster.load.Usage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Tells which machines get less processor time than the others, from what their servers are denied. */
final class Speeds {
    /** Machines that are this close to the usual one count as its equal. Healthy ones dip to two thirds for seconds. */
    private static final double NOTABLY_SLOW = 0.6;

    /** A machine that was slow must be this close before it recovers. */
    private static final double WELL = 0.9;

    private static final double SLOWEST = 0.2;
    private static final double SMOOTHING_SECONDS = 4;

    /** A slow machine shows it less once it has less work, so it earns its good name back only over this time. */
    private static final double FORGIVING_SECONDS = 90;

    /** The waits of a nearly idle server say little, so they are taken as a share of this many cores more. */
    private static final double IDLE_CORES = 0.05;

    /** For each core that a server uses, its machine spends about one more on the network. */
    private static final double NETWORK_FACTOR = 2;

    /** How long servers that fill their machine wait for a core, for each second that they run. */
    private static final double OWN_WAITS = 0.7;

    /** Servers that compile this much crowd themselves out, and that soon passes. */
    private static final double COLD_CORES = 0.2;

    /** Steal is the one loss that is measured directly, so it counts even when it is small, in steps of this. */
    private static final double STEAL_STEP = 0.05;

    private static final double STEAL_SECONDS = 15;

    private static final double PRESENT_SECONDS = 2;

    /** A machine is full from the first of these shares of its time, provided that the usual one is under the second. */
    private static final double FULL = 0.92;

    private static final double ROOMY = 0.8;

    /** A third of what a machine can do goes to packets and wake-ups whatever its load, so steal comes out of the rest. */
    private static final double STEAL_WEIGHT = 1.5;

    private final Map<String, Double> presentSteal = new HashMap<>();
    /** Most of the spells in which a host slows a machine are over by then. */
    static final double SPELL_SECONDS = 20;

    private final Map<String, Double> slowSeconds = new HashMap<>();
    private final Map<String, Double> occupancy = new HashMap<>();
    private final Map<String, Double> steal = new HashMap<>();
    private final Map<String, Double> smoothed = new HashMap<>();
    private final Map<String, Double> speeds = new HashMap<>();
    private double usualOccupancy;

    /** Takes in the usage of each machine's servers, {@code seconds} after the last. */
    void note(Map<String, List<Usage>> machines, double seconds) {
        if (machines.isEmpty()) {
            return;
        }
        Map<String, Double> granted = new HashMap<>();
        machines.forEach((machine, servers) -> granted.put(machine, granted(servers)));
        double usual = Math.max(SLOWEST, Quantiles.median().compute(granted.values()));
        double usualSteal = Quantiles.median()
                .compute(machines.values().stream()
                        .map(servers -> servers.getFirst().stolen())
                        .toList());
        machines.forEach((machine, servers) -> {
            double beyond = servers.getFirst().stolen() - usualSteal;
            smooth(steal, machine, beyond, seconds / STEAL_SECONDS);
            smooth(presentSteal, machine, beyond, seconds / PRESENT_SECONDS);
            occupancy.merge(
                    machine,
                    Objects.requireNonNullElse(servers.getFirst().occupied(), 0.0),
                    (before, now) -> before - Math.expm1(-seconds / PRESENT_SECONDS) * (now - before));
        });
        usualOccupancy = Quantiles.median()
                .compute(Maps.filterKeys(occupancy, machines::containsKey).values());
        // Limited, so that one long pause cannot make a machine slow.
        double weight = Math.min(seconds / SMOOTHING_SECONDS, 1 - NOTABLY_SLOW);
        granted.forEach((machine, share) -> {
            double before = smoothed.getOrDefault(machine, 1.0);
            double now = before + weight * (Math.clamp(share / usual, SLOWEST, 1) - before);
            smoothed.put(machine, now);
            double speed = speeds.getOrDefault(machine, 1.0);
            double forgiven = Math.min(1, speed + seconds / FORGIVING_SECONDS);
            speeds.put(machine, now < NOTABLY_SLOW ? Math.min(now, forgiven) : now > WELL ? forgiven : speed);
            slowSeconds.put(
                    machine, presentOf(machine) < NOTABLY_SLOW ? slowSeconds.getOrDefault(machine, 0.0) + seconds : 0);
        });
    }

    /** What it can be trusted with, to go by the last minute or so. */
    double of(String machine) {
        return speed(speeds.getOrDefault(machine, 1.0), steal.getOrDefault(machine, 0.0));
    }

    /** What it has had in the last few seconds. */
    double presentOf(String machine) {
        boolean well = smoothed.getOrDefault(machine, 1.0) > WELL || speeds.getOrDefault(machine, 1.0) == 1;
        return speed(
                well ? 1 : smoothed.getOrDefault(machine, 1.0), STEAL_WEIGHT * presentSteal.getOrDefault(machine, 0.0));
    }

    Set<String> lastinglySlow() {
        return Set.copyOf(Maps.filterValues(slowSeconds, seconds -> seconds >= SPELL_SECONDS)
                .keySet());
    }

    /** Whether it has no time to spare while others have, whatever takes it: its host, its compiler or another program. */
    boolean isFull(String machine) {
        return occupancy.getOrDefault(machine, 0.0) > FULL && usualOccupancy < ROOMY;
    }

    private static double speed(double granted, double stolen) {
        return Math.max(SLOWEST, Math.min(granted, 1 - STEAL_STEP * Math.floor(stolen / STEAL_STEP)));
    }

    private static void smooth(Map<String, Double> figures, String machine, double latest, double spans) {
        double before = figures.getOrDefault(machine, 0.0);
        figures.put(machine, before - Math.expm1(-spans) * (latest - before));
    }

    /** The share of the time that its servers asked for which the machine gave them. */
    private static double granted(List<Usage> servers) {
        double cpu = servers.stream().mapToDouble(Usage::cpu).sum();
        double waiting = servers.stream().mapToDouble(Usage::waiting).sum();
        double stalled = servers.stream().mapToDouble(Usage::stalled).max().orElse(0);
        Usage any = servers.getFirst();
        // A busy machine makes its own servers wait. That would follow the work to any other machine.
        double ownShare = Math.min(1, NETWORK_FACTOR * cpu / any.machineCores());
        double uncrowded = Math.min(1, (1 + OWN_WAITS * ownShare * ownShare) / (1 + waiting / (cpu + IDLE_CORES)));
        boolean cold = servers.stream().mapToDouble(Usage::compiling).sum() > COLD_CORES;
        return Math.min((cold ? 1 : uncrowded) * (1 - any.stolen()), 1 - stalled);
    }
}
