package dev.tidelock.cluster.control.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.deploy.Slots;
import dev.tidelock.cluster.control.place.CopyPlacer;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.memory.MemoryPlan;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds a backup's shards their places in this cluster, or refuses it. It has no effect but on the edit. Shards keep their ids,
 * which routes and step ids contain. One that this cluster lacks is made, and one that it has is moved only if placement rules
 * need it elsewhere. So a small cluster leads several shards on each server, and the balancer fills the rest of a large one.
 */
final class RestorePlan {
    private final Restore request;
    private final BackupCatalog backup;
    private final LiveServers liveServers;
    private final List<Server> active;
    private final Set<Integer> pinned;
    private final Set<Integer> needed;

    RestorePlan(Restore request, BackupCatalog backup, Catalog target, LiveServers liveServers) {
        this.request = request;
        this.backup = backup;
        this.liveServers = liveServers;
        active = Slots.active(target);
        pinned = backup.pinnedShards();
        needed = new TreeSet<>(backup.namedShards());
        List<Backup.Capture> captures =
                request.shards().stream().map(Restore.Source::capture).toList();
        if (!captures.stream()
                .map(Backup.Capture::shard)
                .toList()
                .equals(backup.catalog().dataShards().stream().map(Shard::id).toList())) {
            throw new ClusterException(
                    ClusterException.Kind.BAD_REQUEST, "the shards are not those of the backup's catalog");
        }
        // Even one that is empty now knows which step ids it has given out.
        captures.stream().filter(Backup.Capture::used).forEach(capture -> needed.add(capture.shard()));
    }

    /** Those whose states must be loaded. */
    Set<Integer> shards() {
        return needed;
    }

    /** Those that placement rules keep at a site. */
    Set<Integer> pinned() {
        return pinned;
    }

    List<String> notes() {
        return pinned.stream()
                .map(backup::shard)
                .filter(old -> old.siteDurable() && !staysAtOneSite(old))
                .map(backup::siteOf)
                .distinct()
                .map(site -> "site " + site
                        + " has too few machines for `durability: site`, so copies are at other sites too")
                .toList();
    }

    void place(Edit edit, long heapBytes) {
        requireSites();
        requireOwnPrefixes(edit.base());
        Catalog target = edit.base();
        Map<Integer, Shard> placed = new HashMap<>();
        target.dataShards().stream().filter(this::canStay).forEach(shard -> placed.put(shard.id(), shard));
        CopyPlacer placer = new CopyPlacer(target, liveServers);
        // Those with a choice come last, and fill the servers that are left.
        for (int id : needed.stream()
                .sorted(Comparator.comparing(shard -> !pinned.contains(shard)))
                .toList()) {
            if (!placed.containsKey(id)) {
                Shard wanted = create(backup.shard(id), placed.values(), placer);
                Shard present = target.shards().get(id);
                placed.put(id, wanted);
                edit.put(present == null ? wanted : present.becoming(wanted));
            }
        }
        requireRoom(target.merge(edit.entry().delta()), heapBytes);
    }

    private boolean canStay(Shard present) {
        if (!needed.contains(present.id())) {
            return true;
        }
        Shard old = backup.shard(present.id());
        return present.siteDurable() == staysAtOneSite(old)
                && (!pinned.contains(old.id()) || present.site().equals(backup.siteOf(old)));
    }

    private boolean staysAtOneSite(Shard old) {
        return old.siteDurable() && pinned.contains(old.id()) && Slots.areEnough(at(backup.siteOf(old)), active);
    }

    private Shard create(Shard old, Collection<Shard> others, CopyPlacer placer) {
        String site = backup.siteOf(old);
        boolean siteDurable = staysAtOneSite(old);
        Multiset<String> leads = HashMultiset.create();
        others.stream().filter(other -> needed.contains(other.id())).forEach(other -> leads.add(other.preferred()));
        Server leader = (pinned.contains(old.id()) ? at(site) : active)
                .stream()
                        .filter(server -> liveServers.present(server.id()))
                        .min(Comparator.<Server>comparingInt(server -> leads.count(server.id()))
                                .thenComparing(server -> !server.site().equals(site))
                                .thenComparing(Server.IN_ORDER))
                        .orElseThrow(() -> refuse("no server at site " + site + " answers"));
        Shard made = placer.create(old.id(), leader, siteDurable);
        boolean hasOwn = others.stream()
                .anyMatch(other ->
                        other.siteDurable() == siteDurable && leader.id().equals(other.home()));
        return hasOwn ? made.withHome(null) : made;
    }

    private void requireOwnPrefixes(Catalog target) {
        Multimap<Integer, Integer> byPrefix = Multimaps.index(needed, Shard::stepPrefix);
        for (Shard present : target.dataShards()) {
            if (!needed.contains(present.id()) && byPrefix.containsKey(Shard.stepPrefix(present.id()))) {
                throw new ClusterException(
                        ClusterException.Kind.REFUSED,
                        "shard %d of this cluster could give out the step ids of one in the backup, so restore into a new cluster; nothing changed"
                                .formatted(present.id()));
            }
        }
    }

    private void requireSites() {
        Set<String> here = active.stream().map(Server::site).collect(Collectors.toCollection(TreeSet::new));
        Set<String> there = new TreeSet<>();
        backup.catalog().servers().stream()
                .forEach(enrolment -> there.add(enrolment.server().site()));
        backup.catalog().dataShards().forEach(shard -> there.add(shard.site()));
        request.sites().forEach((old, renamed) -> {
            if (!there.contains(old) || !here.contains(renamed)) {
                throw new ClusterException(
                        ClusterException.Kind.BAD_REQUEST,
                        "--site %s=%s: the backup's sites are %s, and this cluster's are %s; nothing changed"
                                .formatted(old, renamed, String.join(", ", there), String.join(", ", here)));
            }
        });
        List<String> missing = pinned.stream()
                .map(id -> backup.siteOf(backup.shard(id)))
                .filter(site -> !here.contains(site))
                .distinct()
                .sorted()
                .toList();
        if (!missing.isEmpty()) {
            throw refuse(
                    "placement rules in the backup name sites that this cluster lacks: %s. Give each one of %s, as in --site %s=%s"
                            .formatted(
                                    String.join(", ", missing),
                                    String.join(", ", here),
                                    missing.getFirst(),
                                    here.iterator().next()));
        }
    }

    /** The limits are those of a running server. Values that do not fit are kept on disk, so only what surrounds them counts. */
    private void requireRoom(Catalog placed, long heapBytes) {
        boolean twin = isNoSmallerThanSource(heapBytes);
        Edit filled = new Edit(placed);
        backup.catalog().deployments().stream().forEach(filled::replace);
        Footprint footprint = new Footprint(placed.merge(filled.entry().delta()));
        for (Server server : active) {
            long itemBytes = request.shards().stream()
                    .filter(source -> needed.contains(source.capture().shard())
                            && requireNonNull(
                                            placed.shards().get(source.capture().shard()))
                                    .intended()
                                    .contains(server.id()))
                    .mapToLong(source -> Math.max(0, source.capture().heapBytes() - source.bytes()))
                    .sum();
            String tooLarge = "the backup needs more servers or larger heaps: on server " + server.id();
            Footprint.requireRoom(tooLarge + " it would take", footprint.on(server.id()), heapBytes);
            long queueBytes = MemoryPlan.queueBytes(footprint.on(server.id()), heapBytes);
            if (itemBytes > queueBytes && !twin) {
                throw refuse("%s its items would take about %d MiB of memory, and the limit for queues is %d MiB"
                        .formatted(tooLarge, Math.ceilDiv(itemBytes, 1 << 20), queueBytes >> 20));
            }
        }
    }

    /** A share shrinks as connectors and copies are added, so the source may have run with queues over theirs. */
    private boolean isNoSmallerThanSource(long heapBytes) {
        return active.size() >= backup.catalog().members().size()
                && request.shards().stream()
                        .map(source -> source.capture().serverHeapBytes())
                        .allMatch(bytes -> bytes != null && bytes <= heapBytes);
    }

    private List<Server> at(String site) {
        return active.stream().filter(server -> server.site().equals(site)).toList();
    }

    static ClusterException refuse(String reason) {
        return new ClusterException(ClusterException.Kind.REFUSED, reason + "; nothing changed");
    }
}
