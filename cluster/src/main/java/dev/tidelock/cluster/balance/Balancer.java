package dev.tidelock.cluster.balance;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.balance.Planner.Tolerance;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.load.Meter;
import dev.tidelock.cluster.load.Ranking;
import dev.tidelock.cluster.load.ServerLoad;
import dev.tidelock.cluster.load.Usage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns measurements into decisions. It keeps what makes a {@link LoadSnapshot} steady, and asks the {@link Planner}. It has
 * no thread or clock: times are seconds on its caller's. Any thread may call it.
 */
public final class Balancer {
    /**
     * If the load has shifted since the whole cluster was last evened out, that is done again: for this many changes at once, for a new
     * leader, or for any relief just after the shift.
     */
    private static final int UPHEAVAL = 3;

    /** That lasts this long, whatever is left: real machines always differ a little, so it would never end by itself. */
    private static final double SETTLING_SECONDS = 16;

    /** A server that has not answered for this long is given nothing, and a shard's leader is no longer known. */
    private static final double SILENT_SECONDS = 4;

    /** A connector catches up for about this long after a pause. */
    private static final double CATCHING_UP_SECONDS = 2.5;

    /** The cores that one server can use, however large its machine. */
    private static final double CORES_PER_SERVER = 2;

    /** That of a machine with no time to spare, since its capacity is about half of its cores. */
    private static final double FULL_STRAIN = 1.8;

    /** Being full takes a machine down to this share at most. One with little work is not full of that. */
    private static final double LEAST_SHOWN = 0.4;

    private static final int REMEMBERED = 64;

    private static final class Entry {
        final Decision decision;
        final double began;
        String state = "moving";

        Entry(Decision decision, double began) {
            this.decision = decision;
            this.began = began;
        }
    }

    private record Heard(double at, int machineCores, Set<Integer> led, boolean demoted) {}

    private final Demands demands = new Demands();
    private final Lateness lateness = new Lateness();
    private final Triage triage = new Triage();
    private final Corrections corrections = new Corrections();
    private final Speeds speeds = new Speeds();
    private final Cooldowns<PartName> partRests = new Cooldowns<>(8);
    private final Nearness nearness = new Nearness();
    private final Cooldowns<Integer> shardRests = new Cooldowns<>(20);
    private final Cooldowns<Integer> shunnings = new Cooldowns<>(5);
    private final Map<String, Heard> heard = new HashMap<>();
    private final Map<String, Double> disturbedUntil = new HashMap<>();
    /** By machine, the cores that its work was last reckoned to take. */
    private final Map<String, Double> reckoned = new HashMap<>();

    private final List<Entry> underWay = new ArrayList<>();
    private final Deque<Entry> recent = new ArrayDeque<>();
    private @Nullable LoadSnapshot loadSnapshot;

    /** That for which the whole cluster was last evened out. */
    private Spread evenedOut = Spread.NONE;

    private Spread lastSpread = Spread.NONE;
    private Set<String> lastStandIns = Set.of();
    private boolean allAnswered;

    /** Servers were added, and the cluster has not been evened out since they got their copies. */
    private boolean grown;

    private double reviewed = Double.NaN;
    private double lastShift = Double.NEGATIVE_INFINITY;
    private double lastFailover = Double.NEGATIVE_INFINITY;
    private double lastUpheaval = Double.NEGATIVE_INFINITY;

    /** Takes in the servers' measurements, and returns what to do. Each decision must be {@linkplain #ended ended}. */
    public synchronized List<Decision> review(Catalog catalog, Map<String, ServerLoad> loads, double now) {
        note(catalog, loads, now);
        LoadSnapshot seen = draw(catalog, now);
        loadSnapshot = seen;
        List<Decision> decisions = catalog.balancing() ? decide(seen, now) : List.of();
        decisions.forEach(decision -> begin(decision, seen, now));
        return decisions;
    }

    private List<Decision> decide(LoadSnapshot seen, double now) {
        Spread spread = Spread.of(seen);
        Set<String> standIns = Triage.standIns(seen);
        noteShift(spread, standIns, now);
        Map<String, Double> present = presentCapacities(seen);
        Set<String> overloaded = Planner.overloaded(seen.withCapacities(present));
        boolean shifted = now - lastShift <= SETTLING_SECONDS;
        Triage.Verdict verdict = triage.judge(seen, overloaded, speeds.lastinglySlow(), shifted, now);
        if (now - lastUpheaval > SETTLING_SECONDS) {
            LoadSnapshot wary = seen.withCapacities(waryCapacities(seen, present, verdict));
            List<Decision> needed = Planner.plan(wary, Tolerance.WIDE, verdict);
            int enough = shifted && !verdict.due().isEmpty() ? 1 : UPHEAVAL;
            boolean few = needed.size() < enough && needed.stream().noneMatch(Decision.Lead.class::isInstance);
            boolean newcomersReady =
                    grown && seen.catalog().dataShards().stream().noneMatch(Shard::moving);
            if (!newcomersReady && (few || (isTurbulent(now) && !shifted) || !spread.differsFrom(evenedOut))) {
                return needed;
            }
            grown &= !newcomersReady;
            lastUpheaval = now;
        }
        evenedOut = spread;
        return Planner.plan(
                seen,
                Tolerance.NARROW,
                verdict.and(Sets.difference(seen.capacities().keySet(), standIns)));
    }

    /** What each machine can bear just now. {@code seen} has what it can be {@linkplain Speeds#of trusted} with. */
    private Map<String, Double> presentCapacities(LoadSnapshot seen) {
        Map<String, Double> capacities = new HashMap<>(seen.capacities());
        capacities.replaceAll((machine, trusted) -> {
            double whole = trusted / speeds.of(machine);
            double shown = Math.max(reckoned.getOrDefault(machine, 0.0) / FULL_STRAIN, LEAST_SHOWN * whole);
            return Math.min(whole * speeds.presentOf(machine), speeds.isFull(machine) ? shown : whole);
        });
        return capacities;
    }

    /** A machine is given only what it could have borne all along. One that does no harm keeps what it can bear by either measure. */
    private static Map<String, Double> waryCapacities(
            LoadSnapshot seen, Map<String, Double> present, Triage.Verdict verdict) {
        Map<String, Double> capacities = new HashMap<>(present);
        seen.capacities().forEach((machine, trusted) -> {
            if (!verdict.harmful().contains(machine)) {
                capacities.merge(machine, trusted, verdict.due().contains(machine) ? Math::max : Math::min);
            }
        });
        return capacities;
    }

    private void noteShift(Spread spread, Set<String> standIns, double now) {
        if (!lastStandIns.containsAll(standIns) && !allAnswered) {
            lastFailover = now;
        }
        lastStandIns = standIns;
        if (spread.differsFrom(lastSpread)) {
            lastShift = isTurbulent(now) && spread.hasServersOf(lastSpread) ? lastShift : now;
            grown |= spread.hasMoreServersThan(lastSpread);
            lastSpread = spread;
        }
    }

    /** Connectors stand still and catch up in turn after a failover, and while the whole cluster is behind. That is no shift of the load. */
    private boolean isTurbulent(double now) {
        return now - lastFailover <= SETTLING_SECONDS || lateness.isGeneral();
    }

    public synchronized void ended(Decision decision, boolean done, double now) {
        underWay.stream()
                .filter(entry -> entry.decision.equals(decision))
                .forEach(entry -> entry.state = done ? "done" : "failed");
        underWay.removeIf(entry -> entry.decision.equals(decision));
        switch (decision) {
            case Decision.Lead lead -> shardRests.begin(lead.shard(), now);
            case Decision.Move move -> {
                partRests.begin(move.part(), now);
                disturbedUntil.put(move.connector(), now + CATCHING_UP_SECONDS);
                if (!done) {
                    shunnings.begin(move.toShard(), now);
                }
            }
        }
    }

    public synchronized Ranking.Opinion opinion(double now) {
        Map<String, Double> loads = new HashMap<>();
        Map<String, Double> machineSpeeds = new HashMap<>();
        if (loadSnapshot != null) {
            for (MachineLoads.Machine machine : new MachineLoads(loadSnapshot).machines()) {
                loads.put(
                        machine.name,
                        Math.max(0, machine.cores) * loadSnapshot.corrections().getOrDefault(machine.name, 1.0));
                machineSpeeds.put(machine.name, speeds.of(machine.name));
            }
        }
        return new Ranking.Opinion(
                loads,
                machineSpeeds,
                recent.stream()
                        .map(entry -> new Top.Move(
                                Math.rint(10 * (now - entry.began)) / 10,
                                entry.decision instanceof Decision.Move move ? move.connector() : null,
                                entry.decision.shard(),
                                entry.decision.from(),
                                entry.decision.to(),
                                entry.decision.reason(),
                                entry.state))
                        .toList());
    }

    private void begin(Decision decision, LoadSnapshot seen, double now) {
        Entry entry = new Entry(decision, now);
        underWay.add(entry);
        recent.addFirst(entry);
        if (recent.size() > REMEMBERED) {
            recent.removeLast();
        }
        if (decision instanceof Decision.Move move) {
            disturbedUntil.put(move.connector(), Double.POSITIVE_INFINITY);
            String site = seen.catalog().requireServer(move.to()).server().site();
            triage.noteMove(move.part(), now);
            nearness.moved(move.part(), site, now);
        }
    }

    private void note(Catalog catalog, Map<String, ServerLoad> loads, double now) {
        double seconds = Double.isNaN(reviewed) ? 0 : now - reviewed;
        reviewed = now;
        allAnswered = loads.keySet().containsAll(Meter.holders(catalog));
        heard.values().removeIf(last -> now - last.at() > SILENT_SECONDS);
        disturbedUntil.values().removeIf(until -> until < now);
        Map<String, List<Usage>> machines = new HashMap<>();
        loads.forEach((id, load) -> {
            Server server = catalog.server(id);
            if (server != null) {
                heard.put(id, new Heard(now, load.usage().machineCores(), load.led(), load.demoted()));
                machines.computeIfAbsent(server.machine(), _ -> new ArrayList<>())
                        .add(load.usage());
            }
        });
        speeds.note(machines, seconds);
        // Also while parts move, which in a large cluster is always. A move skews a machine's figures for less time
        // than they are smoothed over.
        if (loadSnapshot != null) {
            correct(loadSnapshot, machines, seconds);
        }
        lateness.note(loads.values(), seconds);
        Set<String> lagging = demands.note(catalog, loads.values(), disturbedUntil.keySet(), lateness.late(), seconds);
        triage.noteLagging(lateness.isGeneral() ? Set.of() : lagging);
    }

    private void correct(LoadSnapshot last, Map<String, List<Usage>> machines, double seconds) {
        reckoned.clear();
        new MachineLoads(last).machines().forEach(machine -> reckoned.put(machine.name, machine.cores));
        corrections.note(
                reckoned,
                Maps.transformValues(
                        machines,
                        servers -> servers.stream()
                                .mapToDouble(usage -> usage.cpu() - usage.compiling())
                                .sum()),
                seconds);
    }

    private LoadSnapshot draw(Catalog catalog, double now) {
        Map<Integer, String> leaders = new HashMap<>();
        Map<String, Double> capacities = new HashMap<>();
        // Oldest first, so that the latest claim to a shard stands.
        heard.entrySet().stream()
                .sorted(Map.Entry.comparingByValue((a, b) -> Double.compare(a.at(), b.at())))
                .forEach(entry -> {
                    Heard last = entry.getValue();
                    last.led().forEach(shard -> leaders.put(shard, entry.getKey()));
                    // About half of a machine goes to its network, and to keeping queues short.
                    double usable = last.machineCores() / 2.0;
                    capacities.compute(
                            catalog.requireServer(entry.getKey()).server().machine(),
                            (_, others) -> Math.min(usable, (others == null ? 0 : others) + CORES_PER_SERVER));
                });
        // The servers of a local cluster each count as a machine, and have only their share of the real one.
        Map<String, Double> shares = catalog.members().stream()
                .map(Enrolment::server)
                .filter(Server::sharesMachine)
                .collect(Collectors.groupingBy(Server::machine, Collectors.summingDouble(Server::cores)));
        capacities.replaceAll(
                (machine, cores) -> Math.min(cores, shares.getOrDefault(machine, cores)) * speeds.of(machine));
        return new LoadSnapshot(
                catalog,
                capacities,
                corrections.all(),
                Set.copyOf(Maps.filterValues(heard, last -> !last.demoted()).keySet()),
                leaders,
                Map.copyOf(demands.all()),
                underWay.stream().map(entry -> entry.decision).toList(),
                Set.copyOf(disturbedUntil.keySet()),
                partRests.resting(now),
                nearness.settled(demands.all(), now),
                shardRests.resting(now),
                shunnings.resting(now));
    }
}
