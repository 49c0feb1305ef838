package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.Copies;
import dev.tidelock.cluster.shard.Leaders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Tells a change of leader from the start of a shard. It knows whether this server's view was lately good enough to serve the
 * shard by: the catalog confirmed it, or it is that of a serving leader whose own was. What has lapsed is not renewed by leading,
 * since a leader that wakes from a pause takes itself for one. It takes its {@link Bearings} again.
 */
public final class RecentService {
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** A leader makes itself known only while it serves, and is asked again twice as often as this. */
    private static final Duration FRESH_CLAIM = Duration.ofSeconds(1);

    private static final Method<Integer, Boolean> WAS_SERVED = new Method<>("was-served", Integer.class, Boolean.class);
    private static final Method<Integer, Boolean> WAS_EVER_SERVED =
            new Method<>("was-ever-served", Integer.class, Boolean.class);

    private final Calls calls;
    private final CatalogView view;
    private final Follower follower;
    private final Duration lately;
    private final Map<Integer, Deadline> recentUntil = new ConcurrentHashMap<>();

    public RecentService(Calls calls, CatalogView view, Follower follower, Duration lately) {
        this.calls = calls;
        this.view = view;
        this.follower = follower;
        this.lately = lately;
    }

    /** Watches in the background until the server stops. It sends nothing while the catalog's leader answers. */
    public void start(Leaders leaders, Copies copies) {
        calls.serve(WAS_SERVED, this::isKnownHere);
        calls.serve(WAS_EVER_SERVED, shard -> view.confirmed() || recentUntil.containsKey(shard));
        var _ = calls.background(() -> {
            while (!Waiting.stopping()) {
                copies.led().forEach(this::renew);
                if (!view.confirmedWithin(lately.dividedBy(2))) {
                    var _ = calls.answers(copies.held(), shard -> renewIf(shard, () -> followLeader(shard, leaders)));
                }
                Waiting.sleep(PAUSE);
            }
        });
    }

    public boolean isKnownHere(int shard) {
        Deadline until = recentUntil.get(shard);
        return view.confirmedWithin(lately) || (until != null && !until.passed());
    }

    /** Whether it has been known to the server at any time since that one started. */
    boolean wasEverKnownTo(String server, int shard) {
        return calls.call(server, WAS_EVER_SERVED, shard, Follower.FETCH_TIMEOUT);
    }

    /** For the shard's leader. Returns false if it has lapsed. */
    boolean renew(int shard) {
        return renewIf(shard, () -> isKnownHere(shard));
    }

    /** This server has taken its {@link Bearings}, as the shard's leader. */
    void begin(int shard) {
        recentUntil.put(shard, Deadline.after(lately));
    }

    /** Takes the views of those servers to which it is known, and returns whether there is one. */
    boolean follow(int shard, List<String> servers) {
        return !follower.fetchFromEach(servers, server -> calls.call(server, WAS_SERVED, shard, Follower.FETCH_TIMEOUT))
                .isEmpty();
    }

    private boolean followLeader(int shard, Leaders leaders) {
        String leader = shard == Shard.CATALOG ? null : leaders.leader(shard);
        return leader != null && leaders.confirmedWithin(shard, FRESH_CLAIM) && follow(shard, List.of(leader));
    }

    private boolean renewIf(int shard, BooleanSupplier served) {
        // Counted from before the question, since this server may stand still after it.
        Deadline until = Deadline.after(lately);
        boolean renews = served.getAsBoolean();
        if (renews) {
            recentUntil.put(shard, until);
        }
        return renews;
    }
}
