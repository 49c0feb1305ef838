package dev.tidelock.cluster.shard.route;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls to whichever server leads a shard, repeated through its failovers. So every such method must be idempotent. */
public final class LeaderCalls {
    private static final Duration RETRY_AFTER = Duration.ofMillis(25);
    private static final Duration LEADERLESS_FOR = Duration.ofSeconds(5);

    private final Calls calls;
    private final Leaders leaders;

    public LeaderCalls(Calls calls, Leaders leaders) {
        this.calls = calls;
        this.leaders = leaders;
    }

    /** Gives up when the patience is spent, or sooner if the shard goes without a leader for several seconds. */
    public <Q, R> R call(int shard, Method<Q, R> method, Q request, Duration patience) {

        Deadline deadline = Deadline.after(patience);
        Deadline grace = Deadline.after(LEADERLESS_FOR);
        ClusterException failure = silent(shard);
        while (!deadline.passed()) {
            CompletableFuture<?> news = leaders.news(shard);
            String leader = leaders.leader(shard);
            if (leader != null) {
                CompletableFuture<R> reply = calls.start(leader, method, request, deadline.left());
                try {
                    if (awaitWhileLeading(reply, shard, leader, grace)) {
                        return Waiting.result(reply);
                    }
                } catch (ClusterException e) {
                    if (e.kind() != ClusterException.Kind.UNAVAILABLE) {
                        throw e;
                    }
                    // The last attempt is cut short by the deadline, and says less than the one before.
                    failure = deadline.passed() ? failure : e;
                    leaders.doubt(shard);
                }
            }
            if (leaderless(shard, grace)) {
                throw silent(shard);
            }
            if (leader == null) {
                Waiting.done(news, deadline.left());
            } else if (leader.equals(leaders.bestGuess(shard))) {
                Waiting.sleep(RETRY_AFTER);
            }
        }
        throw failure;
    }

    private boolean awaitWhileLeading(CompletableFuture<?> reply, int shard, String leader, Deadline grace) {
        while (!reply.isDone()) {
            CompletableFuture<?> news = leaders.news(shard);
            if (!leader.equals(leaders.bestGuess(shard)) || leaderless(shard, grace)) {
                return false;
            }
            Waiting.result(CompletableFuture.anyOf(reply, news));
        }
        return true;
    }

    private boolean leaderless(int shard, Deadline grace) {
        return grace.passed() && !leaders.confirmedWithin(shard, LEADERLESS_FOR);
    }

    private static ClusterException silent(int shard) {
        return Waiting.unavailable(Shard.label(shard) + " has no leader that answers; `status` says what it waits for");
    }
}
