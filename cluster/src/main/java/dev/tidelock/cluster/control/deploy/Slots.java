package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Mobility;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.ShardAssignment;
import dev.tidelock.cluster.control.place.CopyPlacer;
import dev.tidelock.cluster.control.place.ShardIds;
import dev.tidelock.cluster.control.term.Roster;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.PlacementRule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shards that one deployment may use. Those with all copies at one site are made only if the plan takes them. */
public final class Slots {
    /** What another partition of the connector weighs, which is more than any load. */
    private static final long SIBLING_LOAD = 1L << 32;

    /** The rules to plan by. */
    final List<PlacementRule> rules;

    private final Catalog catalog;
    private final boolean upkeep;
    private final Roster roster;
    private final List<ShardSlot> offered = new ArrayList<>();
    private final Map<Integer, Server> unmade = new HashMap<>();

    /**
     * The load of the connector named {@code replacing} is left out, since it is about to go.
     *
     * @param upkeep whether it may stay as it runs, where the cluster can no longer meet its rules
     */
    Slots(
            Catalog catalog,
            Roster roster,
            String replacing,
            List<PlacementRule> rules,
            Set<String> remoteSites,
            boolean upkeep) {
        this.catalog = catalog;
        this.roster = roster;
        this.upkeep = upkeep;
        offerExisting(replacing, remoteSites);
        PrimitiveIterator.OfInt ids = ShardIds.free(catalog, roster);
        rules.stream()
                .filter(rule -> rule.durability() != null)
                .map(PlacementRule::site)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(site -> offerUnmade(site, ids));
        this.rules = upkeep ? rules.stream().map(this::asFarAsMet).toList() : rules;
    }

    private PlacementRule asFarAsMet(PlacementRule rule) {
        if (Stream.concat(
                        offered.stream().map(ShardSlot::site),
                        catalog.members().stream().map(member -> member.server().site()))
                .noneMatch(site -> site.equals(rule.site()))) {
            return new PlacementRule(rule.nodes(), null, null, rule.spread());
        }
        Stream<String> durableSites = Stream.concat(
                unmade.values().stream().map(Server::site),
                catalog.dataShards().stream().filter(Shard::siteDurable).map(Shard::site));
        return durableSites.anyMatch(site -> site.equals(rule.site()))
                ? rule
                : new PlacementRule(rule.nodes(), rule.site(), null, rule.spread());
    }

    List<ShardSlot> all() {
        return offered;
    }

    /**
     * For a connector that an operator keeps on a server: prefers the shards that it has, and returns the server's, if
     * that is on offer.
     */
    @Nullable
    Integer keep(Layout running) {
        String server = running.keptAt();
        if (server == null) {
            return null;
        }
        prefer(running.shards());
        return Mobility.shardsOf(catalog, server).stream()
                .filter(shard -> !shard.siteDurable())
                .map(Shard::id)
                .filter(id -> offered.stream().anyMatch(slot -> slot.id() == id))
                .findFirst()
                .orElse(null);
    }

    /** Has these shards chosen wherever the rules allow them. */
    void prefer(Collection<Integer> shards) {
        offered.replaceAll(slot -> shards.contains(slot.id()) ? slot.withLoad(-1) : slot);
    }

    /** As {@link #prefer}, for one placement only. */
    <T> T preferring(Collection<Integer> shards, Supplier<T> placement) {
        List<ShardSlot> before = List.copyOf(offered);
        prefer(shards);
        T placed = placement.get();
        Collections.copy(offered, before);
        return placed;
    }

    /** Keeps a partition off the machines of that one, as far as machines last. */
    void avoid(Layout sibling) {
        for (Layout.PartPlace part : sibling.parts()) {
            String machine = offered.stream()
                    .filter(slot -> slot.id() == part.shard())
                    .map(ShardSlot::machine)
                    .findAny()
                    .orElse(null);
            // Of several shards on one machine, the one that has it counts for a little more.
            offered.replaceAll(slot -> slot.machine().equals(machine)
                    ? slot.withLoad(slot.load() + SIBLING_LOAD + (slot.id() == part.shard() ? SIBLING_LOAD >> 11 : 0))
                    : slot);
        }
    }

    void makeUsed(Plan plan, Edit edit) {
        if (unmade.isEmpty()) {
            return;
        }
        CopyPlacer placer = new CopyPlacer(catalog, roster);
        plan.parts().forEach(part -> {
            Server home = unmade.remove(part.shard());
            if (home != null) {
                edit.put(requireWhole(placer.create(part.shard(), home, true)));
            }
        });
    }

    /** A shard first forms with all its copies, so it can have none on a server that is down. */
    private Shard requireWhole(Shard shard) {
        List<Server> active = active(catalog);
        List<Server> chosen = active.stream()
                .filter(server -> shard.copies().contains(server.id()))
                .toList();
        if (!areEnough(chosen, active)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "durability: site needs a new shard at site " + shard.site() + ", where only " + machines(chosen)
                            + " of its machines can take a copy just now; nothing changed");
        }
        return shard;
    }

    public static List<Server> active(Catalog catalog) {
        return catalog.servers().stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .map(Enrolment::server)
                .toList();
    }

    public static boolean areEnough(List<Server> servers, List<Server> active) {
        return machines(servers) >= Math.min(Shard.COPIES, machines(active))
                && servers.size() >= Math.min(Shard.COPIES, active.size());
    }

    private void offerExisting(String replacing, Set<String> remoteSites) {

        List<Shard> usable =
                catalog.dataShards().stream().filter(roster::canRun).toList();
        if (usable.isEmpty()) {
            throw Waiting.unavailable("the cluster has no shard that can run it yet; `status` says what it waits for");
        }
        Set<String> servedSites = usable.stream()
                .filter(shard -> atHome(shard) && !shard.siteDurable())
                .map(Shard::site)
                .collect(Collectors.toSet());
        Set<String> sites =
                catalog.members().stream().map(member -> member.server().site()).collect(Collectors.toSet());
        Deployment running = catalog.deployed(replacing);
        List<Integer> kept = running == null || running.layout().keptAt() == null
                ? List.of()
                : running.layout().shards();
        for (Shard shard : usable) {
            boolean stays =
                    upkeep && running != null && running.layout().shards().contains(shard.id());
            if (!stays && !sites.contains(shard.site())) {
                continue;
            }
            // A shard away from its home shares a server with another, so it is used only if its site has no better,
            // or an operator chose it.
            if (atHome(shard)
                    || shard.siteDurable()
                    || kept.contains(shard.id())
                    || !servedSites.contains(shard.site())) {
                String machine = catalog.requireServer(shard.intended().getFirst())
                        .server()
                        .machine();
                Layout.PartPlace going =
                        running == null ? null : running.layout().part(shard.id());
                long load = catalog.deployments().load(shard.id()) - (going == null ? 0 : going.load());
                boolean remote = remoteSites.contains(shard.site());
                offered.add(new ShardSlot(shard.id(), shard.site(), machine, shard.siteDurable(), load, remote));
            }
        }
    }

    private boolean atHome(Shard shard) {
        String leader = shard.preferred();
        return leader.equals(shard.home()) && roster.present(leader);
    }

    private void offerUnmade(String site, PrimitiveIterator.OfInt ids) {
        List<Server> active = active(catalog);
        List<Server> there =
                active.stream().filter(server -> server.site().equals(site)).toList();
        // A site that does not exist is left to the planner, which names the sites that do.
        if (!there.isEmpty() && !areEnough(there, active)) {
            if (upkeep) {
                return;
            }
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST,
                    "durability: site keeps three copies on different machines at site " + site + ", which has only "
                            + machines(there));
        }
        Set<String> homes = catalog.dataShards().stream()
                .filter(Shard::siteDurable)
                .map(Shard::home)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        ShardAssignment shardAssignment = new ShardAssignment(catalog);
        for (Server server : there) {
            if (!homes.contains(server.id())
                    && !shardAssignment.inReserve(server.id())
                    && roster.present(server.id())) {
                int id = ids.nextInt();
                unmade.put(id, server);
                offered.add(new ShardSlot(id, site, server.machine(), true, 0));
            }
        }
    }

    private static long machines(List<Server> servers) {
        return servers.stream().map(Server::machine).distinct().count();
    }
}
