package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;
import dev.tidelock.engine.store.Store;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Raft group's row in the catalog.
 *
 * @param site where it should be led
 * @param siteDurable whether all its copies must be at {@code site}
 * @param home the server for which it was made, and to which it returns; null once that has been removed
 * @param copies server ids, the usual leader first
 * @param target the copies that it is moving to; empty if it is at rest
 * @param joiners every server that was in {@code target} since it was last at rest. A move that was given up may have
 *     made them members, so they keep their copies until a later move ends.
 * @param lentTo the copy that the balancer wants to lead instead of the first; null if none
 */
public record Shard(
        int id,
        String site,
        boolean siteDurable,
        @Nullable String home,
        List<String> copies,
        List<String> target,
        List<String> joiners,
        @Nullable String lentTo) {
    /** The id of the group that holds the catalog. It runs no connector. */
    public static final int CATALOG = 0;

    /** Unless the cluster has {@linkplain Catalog#copyCount more}, and always with {@code durability: site}. */
    public static final int COPIES = 3;

    public static final int MOST_COPIES = 5;

    /** A step's id has room for only so many shards. */
    public static final int STEP_PREFIXES = 1 << (Long.SIZE - 1 - Store.STEP_NUMBER_BITS);

    private static final Pattern GROUP_ID = Pattern.compile("shard-(0|[1-9][0-9]{0,8})");

    public static Shard of(int id, String site, boolean siteDurable, @Nullable String home, List<String> copies) {
        return new Shard(id, site, siteDurable, home, copies, List.of(), List.of(), null);
    }

    /** The part of a shard's id that its steps' ids begin with. */
    public static int stepPrefix(int id) {
        return id % STEP_PREFIXES;
    }

    /** That of the shard's Raft group, and of its folder. */
    public static String groupId(int id) {
        return "shard-" + id;
    }

    /** Empty for any other name, such as that of a backup. */
    public static OptionalInt ofGroup(String groupId) {
        Matcher name = GROUP_ID.matcher(groupId);
        return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
    }

    /** Whether a cluster can have so many copies. */
    public static boolean isCopyCount(int count) {
        return count == COPIES || count == MOST_COPIES;
    }

    /** How messages name a shard. */
    public static String label(int id) {
        return id == CATALOG ? "the catalog" : "shard " + id;
    }

    public boolean moving() {
        return !target.isEmpty();
    }

    /** The copies that it has, or will have after its move. */
    public List<String> intended() {
        return moving() ? target : copies;
    }

    /** Those of the servers that are not yet among its copies. */
    public List<String> arriving(List<String> servers) {
        return servers.stream().filter(server -> !copies.contains(server)).toList();
    }

    /** The servers that must run a copy. */
    public List<String> holders() {
        return Stream.concat(copies.stream(), joiners.stream()).toList();
    }

    public boolean isOnlyOn(String server) {
        return holders().equals(List.of(server));
    }

    public Shard movingTo(List<String> next) {
        List<String> joining = Stream.concat(joiners.stream(), next.stream())
                .distinct()
                .filter(server -> !copies.contains(server))
                .toList();
        return new Shard(id, site, siteDurable, home, copies, next, joining, lentIfAmong(next));
    }

    /** Takes on the site, kind and home of {@code wanted}, and moves to its copies. */
    public Shard becoming(Shard wanted) {
        return new Shard(id, wanted.site, wanted.siteDurable, wanted.home, copies, target, joiners, null)
                .movingTo(wanted.copies);
    }

    public Shard restingOn(List<String> next) {
        return new Shard(id, site, siteDurable, home, next, List.of(), List.of(), lentIfAmong(next));
    }

    /** After all its copies were lost. Away from its site, which may never return, it becomes an ordinary shard. */
    public Shard startedAfreshOn(Server server) {
        boolean keepsKind = !siteDurable || server.site().equals(site);
        return of(id, site, siteDurable && keepsKind, keepsKind ? home : null, List.of(server.id()));
    }

    /** The copy that should lead. */
    public String preferred() {
        return lentTo == null ? intended().getFirst() : lentTo;
    }

    public Shard ledBy(String server) {
        String lent = server.equals(intended().getFirst()) ? null : server;
        return new Shard(id, site, siteDurable, home, copies, target, joiners, lent);
    }

    private @Nullable String lentIfAmong(List<String> next) {
        return lentTo != null && next.indexOf(lentTo) > 0 ? lentTo : null;
    }

    public Shard withHome(@Nullable String server) {
        return new Shard(id, site, siteDurable, server, copies, target, joiners, lentTo);
    }
}
