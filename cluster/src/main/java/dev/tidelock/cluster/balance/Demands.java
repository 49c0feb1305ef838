package dev.tidelock.cluster.balance;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.cluster.balance.LoadSnapshot.Demand;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.load.ServerLoad;
import dev.tidelock.cluster.load.Traffic;
import dev.tidelock.cluster.load.Usage;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What each part asks for, smoothed over its last measurements. It remembers a part through a move or a failover. */
final class Demands {
    /** Traffic that stays within this factor of what it was is smoothed slowly, since that is mostly noise. */
    private static final double CHANGE = 1.5;

    private static final double CHANGING_SECONDS = 2;
    private static final double STEADY_SECONDS = 6;

    /** Long enough for a cold server's code to be compiled, which would otherwise pass for a dear connector. */
    private static final double SURPLUS_SECONDS = 30;

    /** Machines differ by this much, so only engine time beyond this many times the estimate is a surplus. */
    private static final double TOLERATED = 2;

    /** A connector whose puts queue completes less than it is offered, so only over this time is it believed to want less. */
    private static final double STARVING_SECONDS = 30;

    /** One that completes this many times what it asked for is working off a backlog. */
    private static final double CATCHING_UP = 1.15;

    private final Map<PartName, Demand> demands = new HashMap<>();

    Map<PartName, Demand> all() {
        return demands;
    }

    /**
     * Returns those of the {@code late} connectors that are known not to be catching up.
     *
     * @param disturbed connectors that are moving, or catching up after that, so that their rates mean nothing
     */
    Set<String> note(
            Catalog catalog, Collection<ServerLoad> loads, Set<String> disturbed, Set<String> late, double seconds) {
        Set<String> lagging = new HashSet<>();
        forgetIdle(catalog, loads, disturbed);
        for (ServerLoad load : loads) {
            double firing = firing(load);
            double running = running(load.usage());
            double explained = firing + load.led().size() * Costs.leadingRecords(Costs.RECORDS);
            double surplus = Math.max(0, running - TOLERATED * explained);
            double engines = load.parts().stream()
                    .mapToDouble(part -> engine(catalog, part))
                    .sum();
            for (ServerLoad.PartLoad part : load.parts()) {
                Layout.PartPlace place = placeOf(catalog, part);
                Traffic traffic = part.traffic();
                if (place == null || disturbed.contains(part.connector())) {
                    continue;
                }
                PartName name = new PartName(part.deployment(), place.origin());
                Demand known = demands.get(name);
                boolean isLate = late.contains(part.connector());
                if (isLate && known != null && part.waitSeconds() != null && !isCatchingUp(known, traffic)) {
                    lagging.add(part.connector());
                }
                if (traffic != null) {
                    double share = firing == 0 ? 0 : Costs.firing(traffic) / firing;
                    Demand measured = new Demand(
                            traffic,
                            share * surplus,
                            engines == 0 ? 0 : engine(catalog, part) / engines * running,
                            part.clientSite(),
                            part.buffers().bytes());
                    demands.put(
                            name,
                            smoothed(
                                    Objects.requireNonNullElse(
                                            known, new Demand(traffic, 0, measured.engine(), null, 0)),
                                    measured,
                                    isLate,
                                    seconds));
                }
            }
        }
        return lagging;
    }

    private static boolean isCatchingUp(Demand known, @Nullable Traffic traffic) {
        return traffic != null && traffic.uses() > CATCHING_UP * known.traffic().uses();
    }

    private static Layout.@Nullable PartPlace placeOf(Catalog catalog, ServerLoad.PartLoad part) {
        Deployment deployment = catalog.deployed(part.connector());
        return deployment == null || deployment.layout().id() != part.deployment()
                ? null
                : deployment.layout().part(part.shard());
    }

    private static double engine(Catalog catalog, ServerLoad.PartLoad part) {
        Layout.PartPlace place = placeOf(catalog, part);
        return Costs.engine(
                Objects.requireNonNullElse(part.traffic(), Traffic.NONE),
                place == null ? 0 : place.neighbours().size());
    }

    /** A part that an abridged list leaves out has had no traffic for longer than a change is smoothed over. */
    private void forgetIdle(Catalog catalog, Collection<ServerLoad> loads, Set<String> disturbed) {
        Set<Integer> abridged =
                loads.stream().flatMap(load -> load.abridged().stream()).collect(Collectors.toSet());
        SetMultimap<Integer, Long> listed = HashMultimap.create();
        loads.forEach(load -> load.parts().forEach(part -> listed.put(part.shard(), part.deployment())));
        demands.keySet().removeIf(name -> {
            Deployment row = catalog.deployments().withLayout(name.deployment());
            return row == null
                    || (!disturbed.contains(row.name())
                            && row.layout().parts().stream()
                                    .anyMatch(part -> part.origin() == name.origin()
                                            && abridged.contains(part.shard())
                                            && !listed.containsEntry(part.shard(), name.deployment())));
        });
    }

    private static Demand smoothed(Demand known, Demand measured, boolean late, double seconds) {
        double before = known.traffic().uses();
        double now = measured.traffic().uses();
        boolean changing = now > CHANGE * before || before > CHANGE * now;
        double span = late && now < before ? STARVING_SECONDS : changing && !late ? CHANGING_SECONDS : STEADY_SECONDS;
        double weight = -Math.expm1(-seconds / span);
        return new Demand(
                known.traffic().towards(measured.traffic(), weight),
                known.surplus() - Math.expm1(-seconds / SURPLUS_SECONDS) * (measured.surplus() - known.surplus()),
                known.engine() + weight * (measured.engine() - known.engine()),
                measured.clientSite(),
                measured.backlogBytes());
    }

    /** The cores that the server's engines should take, to go by their traffic. */
    private static double firing(ServerLoad load) {
        return load.parts().stream()
                .map(ServerLoad.PartLoad::traffic)
                .filter(Objects::nonNull)
                .mapToDouble(Costs::firing)
                .sum();
    }

    /** The cores that they did take, without their waits for one. */
    private static double running(Usage usage) {
        return usage.cpu() <= 0
                ? 0
                : Math.min(usage.cpu(), usage.engines() * usage.cpu() / (usage.cpu() + usage.waiting()));
    }
}
