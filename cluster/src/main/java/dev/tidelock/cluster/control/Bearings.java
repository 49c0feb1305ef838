package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Brings the view up to date before a shard whose leader has just started serves. The view may be from the same backup as the
 * copy, and so not show that a part has left. Most of the catalog's servers would know. A shard must restart without them too,
 * and then goes by its own copies, if at least half of their folders were not {@linkplain DataFolder#isPutBack put back}. One of
 * three is too few, since that server may have been away while the other two let a part go. The same holds for the catalog's.
 *
 * <p>A disk that was rolled back whole does not look put back, so the catalog's servers get some time to start. A shard that
 * {@linkplain RecentService was served} moments ago has given them that. So has a server that has had its bearings since it
 * started: whatever its folder came from, it has lost nothing since. It may have been away, so it too counts only as one copy.
 */
public final class Bearings {
    private static final Method<Boolean, Boolean> IS_PUT_BACK = new Method<>("put-back", Boolean.class, Boolean.class);

    private final String self;
    private final Calls calls;
    private final CatalogView view;
    private final Follower follower;
    private final RecentService service;
    private final Duration catalogPatience;

    public Bearings(
            String self,
            Calls calls,
            CatalogView view,
            Follower follower,
            RecentService service,
            Duration catalogPatience) {
        this.self = self;
        this.calls = calls;
        this.view = view;
        this.follower = follower;
        this.service = service;
        this.catalogPatience = catalogPatience;
    }

    public static void serve(Calls calls, DataFolder folder) {
        calls.serve(IS_PUT_BACK, _ -> folder.isPutBack());
    }

    /** See {@link dev.tidelock.cluster.shard.Copy.CatchUp}. */
    public void take(int shard, BooleanSupplier wanted, Runnable then) {
        if (service.renew(shard)) {
            then.run();
            return;
        }
        List<String> copies = view.get().copies(shard);
        Deadline patience = Deadline.after(catalogPatience);
        Predicate<String> vouches =
                server -> (patience.passed() && hasOwnFolder(server)) || service.wasEverKnownTo(server, shard);
        var _ = calls.background(() -> {
            Set<String> heard = new HashSet<>(Set.of(self));
            for (Duration timeout = Follower.REFRESH_TIMEOUT;
                    wanted.getAsBoolean() && !service.isKnownHere(shard);
                    timeout = Follower.FETCH_TIMEOUT) {
                List<String> catalog = view.get().copies(Shard.CATALOG);
                heard.addAll(follower.fetchFrom(
                        Stream.concat(copies.stream(), catalog.stream())
                                .distinct()
                                .filter(server -> !heard.contains(server))
                                .toList(),
                        timeout));
                // A later view may have come, in which the catalog has other servers.
                catalog = view.get().copies(Shard.CATALOG);
                if (heard.containsAll(catalog)
                        || followHalf(catalog, heard, this::hasOwnFolder)
                        || service.follow(shard, among(copies, heard))
                        || followHalf(copies, heard, vouches)) {
                    break;
                }
                Waiting.sleep(Follower.MIN_RETRY);
            }
            if (wanted.getAsBoolean()) {
                service.begin(shard);
                then.run();
            }
        });
    }

    /** Takes the views of a group's servers that pass a test, and returns whether every majority has one of them. */
    private boolean followHalf(List<String> group, Set<String> heard, Predicate<String> test) {
        List<String> answered = among(group, heard);
        if (2 * answered.size() <= group.size()) {
            return false;
        }
        return 2 * follower.fetchFromEach(answered, test).size() >= group.size();
    }

    private boolean hasOwnFolder(String server) {
        return !calls.call(server, IS_PUT_BACK, true, Follower.FETCH_TIMEOUT);
    }

    private static List<String> among(List<String> servers, Set<String> heard) {
        return servers.stream().filter(heard::contains).toList();
    }
}
