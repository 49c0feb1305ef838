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

/**
 * Tells a change of leader from the start of a shard. A shard counts as served lately only once this server has the view by
 * which its leader served it, so that the next leader knows no less.
 */
public final class RecentService {
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** A leader makes itself known only while it serves, and is asked again twice as often as this. */
    private static final Duration FRESH_CLAIM = Duration.ofSeconds(1);

    private static final Method<Integer, Boolean> WAS_SERVED = new Method<>("was-served", Integer.class, Boolean.class);

    private final Calls calls;
    private final Duration lately;
    private final Map<Integer, Deadline> recentUntil = new ConcurrentHashMap<>();

    public RecentService(Calls calls, Duration lately) {
        this.calls = calls;
        this.lately = lately;
    }

    /** Watches in the background until the server stops. It sends nothing while the view is confirmed. */
    public void start(CatalogView view, Leaders leaders, Copies copies, Follower follower) {
        calls.serve(WAS_SERVED, this::isKnownHere);
        var _ = calls.background(() -> {
            while (!Waiting.stopping()) {
                copies.led().forEach(this::note);
                if (!view.confirmed()) {
                    var _ = calls.answers(copies.held(), shard -> watch(shard, leaders, follower));
                }
                Waiting.sleep(PAUSE);
            }
        });
    }

    public boolean isKnownHere(int shard) {
        Deadline until = recentUntil.get(shard);
        return until != null && !until.passed();
    }

    /** Whether it is known here, or to one of the servers. The caller must take their views. */
    boolean isKnown(int shard, List<String> servers) {
        return isKnownHere(shard)
                || calls.answers(servers, server -> calls.call(server, WAS_SERVED, shard, Follower.REFRESH_TIMEOUT))
                        .containsValue(true);
    }

    private boolean watch(int shard, Leaders leaders, Follower follower) {
        String leader = shard == Shard.CATALOG ? null : leaders.leader(shard);
        boolean served = leader != null
                && leaders.confirmedWithin(shard, FRESH_CLAIM)
                && !follower.fetchFrom(List.of(leader), Follower.FETCH_TIMEOUT).isEmpty();
        if (served) {
            note(shard);
        }
        return served;
    }

    private void note(int shard) {
        recentUntil.put(shard, Deadline.after(lately));
    }
}
