package dev.tidelock.cluster.control.place;

import com.google.common.hash.Hashing;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.ShardAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Chooses servers for copies: on different machines, then evenly over the sites, then where the disk has room to spare,
 * then outside the reserve, then where there are fewest. It counts its own choices, so one placer serves one edit of the catalog.
 */
public final class CopyPlacer {
    /** A copy moves for balance only across this gap, which a first placement does not leave. */
    private static final int UNEVEN_BY = 3;

    private final Catalog catalog;
    private final LiveServers liveServers;
    private final List<Server> active;
    private final Map<String, Integer> held = new HashMap<>();

    /** By server, the chunks of the copies that are on their way to it. */
    private final Map<String, Long> comingBytes = new HashMap<>();

    private final ShardAssignment shardAssignment;
    private final int fewestHeld;
    private final long machines;
    private final long sites;

    public CopyPlacer(Catalog catalog, LiveServers liveServers) {
        this.catalog = catalog;
        this.liveServers = liveServers;
        active = catalog.servers().stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .map(Enrolment::server)
                .toList();
        catalog.dataShards().forEach(shard -> count(shard.intended(), 1));
        catalog.dataShards().forEach(shard -> expect(shard, shard.intended(), 1));
        shardAssignment = new ShardAssignment(catalog);
        fewestHeld = active.stream()
                .map(Server::id)
                .filter(id -> !shardAssignment.inReserve(id))
                .mapToInt(this::held)
                .min()
                .orElse(0);
        machines = active.stream().map(Server::machine).distinct().count();
        sites = active.stream().map(Server::site).distinct().count();
    }

    /** A new shard, led at {@code home}. */
    public Shard create(int id, Server home, boolean siteDurable) {
        Shard seed = Shard.of(id, home.site(), siteDurable, home.id(), List.of(home.id()));
        count(seed.copies(), 1);
        return completed(seed);
    }

    /** The shard as it would rest with all the copies that it should have. */
    public Shard completed(Shard shard) {
        List<String> copies = filled(shard, shard.intended());
        moved(shard, copies);
        return shard.restingOn(copies);
    }

    /** Notes that the shard is going to move. */
    void moved(Shard shard, List<String> target) {
        if (shard.id() != Shard.CATALOG) {
            count(shard.intended(), -1);
            count(target, 1);
            expect(shard, shard.intended(), -1);
            expect(shard, target, 1);
        }
    }

    private void expect(Shard shard, List<String> target, int sign) {
        shard.arriving(target)
                .forEach(server -> comingBytes.merge(server, sign * liveServers.chunkBytes(shard), Long::sum));
    }

    /** Where a shard whose move cannot end, or would leave it with a dead copy for nothing, should go instead. */
    Optional<List<String>> redirected(Shard shard) {
        List<String> target = shard.target();
        if (shard.arriving(target).stream().anyMatch(server -> !isActive(server) || isFull(server, shard))) {
            return Optional.of(withoutTheDead(shard).orElse(shard.copies()));
        }
        // Only these two wait for a copy that stays: one to fewer copies, and one that was turned back to a server that
        // Raft has dropped.
        if (!shard.arriving(target).isEmpty() || dead(target).isEmpty()) {
            return Optional.empty();
        }
        return withoutTheDead(shard)
                .filter(next -> dead(next).size() < dead(target).size());
    }

    /** Raft may have dropped any dead copy in the move so far, and cannot take it back. So all go that can. */
    private Optional<List<String>> withoutTheDead(Shard shard) {
        return next(shard).map(first -> {
            List<String> copies = first;
            for (String server : dead(first)) {
                copies = without(shard, copies, server, Set.of(server)).orElse(copies);
            }
            return ordered(shard, copies);
        });
    }

    private List<String> dead(List<String> servers) {
        return servers.stream()
                .filter(server -> !isActive(server) && !liveServers.present(server))
                .toList();
    }

    private boolean isFull(String server, Shard shard) {
        return liveServers.chunkBytes(shard) > 0 && liveServers.roomOn(server).utmost() <= 0;
    }

    /** A copy that has begun to arrive may already have most of its chunks. */
    private boolean hasRoom(String server, Shard shard, ToLongFunction<LiveServers.Room> kind) {
        long bytes = liveServers.chunkBytes(shard);
        if (bytes == 0 || shard.copies().contains(server)) {
            return true;
        }
        return shard.target().contains(server)
                ? !isFull(server, shard)
                : bytes + comingBytes.getOrDefault(server, 0L) <= kind.applyAsLong(liveServers.roomOn(server));
    }

    private boolean hasRoomToSpare(String server, Shard shard) {
        return hasRoom(server, shard, LiveServers.Room::spare);
    }

    /** The copies that the shard should have next, one change away from those it has; empty if they are right. */
    Optional<List<String>> next(Shard shard) {
        List<String> copies = shard.copies();
        List<String> gone = copies.stream().filter(server -> !isActive(server)).toList();
        Optional<List<String>> next;
        boolean settled = copies.stream().allMatch(server -> gone.contains(server) || liveServers.present(server));
        if (copies.size() > catalog.copyCountOf(shard) && settled) {
            next = Optional.of(thinned(shard));
        } else if (!gone.isEmpty()) {
            // One that has nowhere to go must not hold up the others.
            next = gone.stream()
                    .flatMap(server -> without(shard, server).stream())
                    .findFirst();
        } else if (!copies.stream().allMatch(liveServers::present)) {
            // With a copy missing, a move that can wait would only add risk.
            next = Optional.empty();
        } else {
            next = Optional.of(filled(shard, copies))
                    .filter(grown -> grown.size() > copies.size())
                    .or(() -> improved(shard)
                            .filter(servers -> servers.stream().allMatch(server -> hasRoomToSpare(server, shard))));
        }
        return next.map(servers -> ordered(shard, servers));
    }

    private Optional<List<String>> improved(Shard shard) {
        // The first servers of a site that returns would be given all its copies.
        return liveServers.gathering() && shard.copies().size() >= Shard.COPIES
                ? Optional.empty()
                : homeward(shard).or(() -> siteward(shard)).or(() -> betterSpread(shard));
    }

    /** The shard's copies with {@code leaving} replaced; empty if that would put two on one machine, or cannot be. */
    Optional<List<String>> without(Shard shard, String leaving) {
        return without(shard, shard.copies(), leaving, Set.of(leaving));
    }

    /** Whether the shard's copies on all those servers have places to go to, none of which is among them. */
    public boolean canReplace(Shard shard, Set<String> leaving) {
        Optional<List<String>> copies = Optional.of(shard.intended());
        for (String server : shard.intended()) {
            if (leaving.contains(server)) {
                copies = copies.flatMap(now -> without(shard.restingOn(now), now, server, leaving));
            }
        }
        return copies.isPresent();
    }

    private Optional<List<String>> without(Shard shard, List<String> copies, String leaving, Set<String> barred) {
        int index = copies.indexOf(leaving);
        return best(shard, others(copies, index), server -> !barred.contains(server.id()))
                .map(server -> replaced(copies, index, server.id()))
                .filter(next -> distinct(next, Server::machine) >= distinct(copies, Server::machine));
    }

    /** Past three it goes to five at once, and only if those ride out all that three do. */
    private List<String> filled(Shard shard, List<String> present) {
        List<String> three = filled(shard, present, Shard.COPIES);
        List<String> all = filled(shard, three, catalog.copyCountOf(shard));
        return RoomForFive.isMetBy(all.stream().map(this::server).toList(), sites) ? all : three;
    }

    /** Without those that are gone, then those that the spread can spare, and never the first for less. */
    private List<String> thinned(Shard shard) {
        List<String> copies = shard.copies();
        while (copies.size() > catalog.copyCountOf(shard)) {
            List<String> now = copies;
            copies = others(
                    now,
                    IntStream.range(0, now.size())
                            .boxed()
                            .max(Comparator.<Integer, Boolean>comparing(index -> !isActive(now.get(index)))
                                    .thenComparingLong(index -> spread(others(now, index)))
                                    .thenComparing(index -> index > 0)
                                    .thenComparingInt(index -> held(now.get(index))))
                            .orElseThrow());
        }
        return copies;
    }

    private List<String> filled(Shard shard, List<String> present, int count) {
        List<String> copies = new ArrayList<>(present);
        for (int size = copies.size(); size < count; size++) {
            best(shard, copies, _ -> true).ifPresent(server -> copies.add(server.id()));
        }
        return copies;
    }

    private Optional<List<String>> homeward(Shard shard) {
        String home = shard.home();
        List<String> copies = shard.copies();
        if (home == null || copies.getFirst().equals(home) || !isActive(home) || !fits(server(home), shard)) {
            return Optional.empty();
        }
        if (copies.contains(home)) {
            return Optional.of(copies);
        }
        return IntStream.range(0, copies.size())
                .mapToObj(fromEnd -> replaced(copies, copies.size() - 1 - fromEnd, home))
                .filter(next -> spread(next) >= spread(copies))
                .max(Comparator.comparingLong(this::spread));
    }

    /** Takes the shard's lead, or with {@code durability: site} any copy, from a server that is not at its site. */
    private Optional<List<String>> siteward(Shard shard) {
        List<String> copies = shard.copies();
        Predicate<String> atSite = id -> server(id).site().equals(shard.site());
        if (shard.siteDurable()) {
            return copies.stream().filter(atSite.negate()).findFirst().flatMap(stray -> without(shard, stray));
        }
        if (shard.id() == Shard.CATALOG || shard.home() != null || atSite.test(copies.getFirst())) {
            return Optional.empty();
        }
        return copies.stream().anyMatch(atSite)
                ? Optional.of(copies)
                : without(shard, copies.getFirst()).filter(next -> next.stream().anyMatch(atSite));
    }

    private Optional<List<String>> betterSpread(Shard shard) {
        List<String> copies = shard.copies();
        boolean asWideAsPossible = distinct(copies, Server::machine) >= Math.min(copies.size(), machines)
                && (shard.siteDurable() || crowding(copies) <= leastCrowding(copies.size()));
        for (int index = copies.size() - 1; index > 0; index--) {
            int position = index;
            int lighter = shard.id() == Shard.CATALOG ? -1 : mostHeldByRelief(copies.get(index));
            // Nearly every shard ends here, which spares a large cluster a search of all its servers for each.
            if (asWideAsPossible && fewestHeld > lighter) {
                continue;
            }
            Predicate<String> evensOut = id -> held(id) <= lighter && !shardAssignment.inReserve(id);
            Optional<List<String>> next = best(
                            shard, others(copies, index), server -> !asWideAsPossible || evensOut.test(server.id()))
                    .map(server -> replaced(copies, position, server.id()))
                    .filter(moved -> spread(moved) > spread(copies)
                            || (spread(moved) == spread(copies) && evensOut.test(moved.get(position))));
            if (next.isPresent()) {
                return next;
            }
        }
        return Optional.empty();
    }

    /** How many copies a server may hold and still take one from {@code holder}. The reserve gives up all that it can. */
    private int mostHeldByRelief(String holder) {
        return shardAssignment.inReserve(holder) ? Integer.MAX_VALUE : held(holder) - UNEVEN_BY;
    }

    private Optional<Server> best(Shard shard, List<String> beside, Predicate<Server> allowed) {
        List<Server> kept = beside.stream().map(this::server).toList();
        boolean siteCovered = kept.stream().anyMatch(server -> server.site().equals(shard.site()));
        return active.stream()
                .filter(server -> allowed.test(server) && !beside.contains(server.id()) && fits(server, shard))
                .min(Comparator.<Server>comparingInt(server -> shared(kept, server, Server::machine))
                        .thenComparingInt(server -> shared(kept, server, Server::site))
                        .thenComparing(server -> !siteCovered && !server.site().equals(shard.site()))
                        .thenComparing(server -> !hasRoomToSpare(server.id(), shard))
                        .thenComparing(server -> !server.id().equals(shard.home()))
                        .thenComparing(server -> shard.id() != Shard.CATALOG && shardAssignment.inReserve(server.id()))
                        .thenComparingInt(server -> held(server.id()))
                        // Scatters the shards of one machine, so that many machines take over when it fails.
                        .thenComparingInt(server -> Hashing.murmur3_32_fixed()
                                .hashLong(((long) shard.id() << Integer.SIZE)
                                        + server.id().hashCode())
                                .asInt()));
    }

    private boolean fits(Server server, Shard shard) {
        return (!shard.siteDurable() || server.site().equals(shard.site()))
                && liveServers.canTake(server.id(), shard)
                && hasRoom(server.id(), shard, LiveServers.Room::utmost);
    }

    /**
     * The preferred leader first: the home, or else a copy at the shard's site. Otherwise a newcomer is last, so that it
     * is not handed the lead, and is the one to go when the server that it stands in for returns.
     */
    private List<String> ordered(Shard shard, List<String> copies) {
        return copies.stream()
                .sorted(Comparator.<String, Boolean>comparing(id -> !isActive(id))
                        .thenComparing(id -> !id.equals(shard.home()))
                        .thenComparing(id -> !server(id).site().equals(shard.site()))
                        .thenComparing(id -> !shard.copies().contains(id)))
                .toList();
    }

    /** Larger is better, and a machine counts for more than any number of sites. */
    private long spread(List<String> copies) {
        return distinct(copies, Server::machine) * Shard.MOST_COPIES * Shard.MOST_COPIES - crowding(copies);
    }

    /** The sum of the squares of the sites' shares, which is least when they are even. */
    private long crowding(List<String> copies) {
        List<Server> servers = copies.stream().map(this::server).toList();
        return servers.stream()
                .mapToLong(server -> shared(servers, server, Server::site))
                .sum();
    }

    private long leastCrowding(int copies) {
        return IntStream.range(0, copies)
                .mapToLong(placed -> 2 * (placed / sites) + 1)
                .sum();
    }

    private long distinct(List<String> copies, Function<Server, String> trait) {
        return copies.stream().map(this::server).map(trait).distinct().count();
    }

    private static int shared(List<Server> kept, Server server, Function<Server, String> trait) {
        int count = 0;
        for (Server other : kept) {
            count += trait.apply(other).equals(trait.apply(server)) ? 1 : 0;
        }
        return count;
    }

    boolean isActive(String id) {
        Enrolment known = catalog.servers().get(id);
        return known != null && known.state() == Enrolment.State.ACTIVE;
    }

    private Server server(String id) {
        // A founder holds the catalog from before it has enrolled, and may never do so.
        return Objects.requireNonNullElseGet(catalog.server(id), () -> new Server(id, "", "", "", "", "", 0));
    }

    private int held(String server) {
        return held.getOrDefault(server, 0);
    }

    private void count(List<String> copies, int change) {
        copies.forEach(server -> held.merge(server, change, Integer::sum));
    }

    private static List<String> others(List<String> copies, int index) {
        List<String> rest = new ArrayList<>(copies);
        rest.remove(index);
        return rest;
    }

    private static List<String> replaced(List<String> copies, int index, String server) {
        List<String> next = new ArrayList<>(copies);
        next.set(index, server);
        return next;
    }
}
