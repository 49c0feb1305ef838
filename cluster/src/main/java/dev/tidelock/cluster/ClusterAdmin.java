package dev.tidelock.cluster;

import dev.tidelock.cluster.api.Balance;
import dev.tidelock.cluster.api.Collect;
import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.History;
import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.api.Trend;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.api.Why;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can ask of any server. Requests and replies are records whose JSON form is the admin API. Every
 * method blocks, so call it on a virtual thread, and throws only {@link ClusterException}.
 */
public interface ClusterAdmin {
    /** The same, for one change that is asked for by this call. Otherwise each change is a new call. */
    default ClusterAdmin during(AdminCall call) {
        return this;
    }

    /** Returns when the ports are ready. */
    Deploy.Reply deploy(Deploy request);

    Undeploy.Reply undeploy(Undeploy request);

    Purge.Reply purge(Purge request);

    Collect.Reply collect(Collect request);

    Dead.Page listDead(Dead.Listing request);

    Dead.First firstItem(Dead.Look request);

    Dead.Added addDead(Dead.Addition request);

    Dead.Outcome retryDead(Dead.Choice request);

    Dead.Outcome dropDead(Dead.Choice request);

    /** Returns when the connector runs there. */
    Move.Reply move(Move request);

    default Status.Reply status(Status request) {
        return status(request, _ -> true);
    }

    /** As if only the {@code visible} connectors were deployed. */
    Status.Reply status(Status request, Predicate<String> visible);

    BackupAdmin backups();

    default Top.Reply top(Top request) {
        return top(request, _ -> true);
    }

    Top.Reply top(Top request, Predicate<String> visible);

    Balance.Reply balance(Balance request);

    CopyCount.Reply copies(CopyCount request);

    Why.Reply why(Why request);

    Inspect.Reply inspect(Inspect request);

    Describe.Reply describe(Describe request);

    Trend.Reply trend(Trend request);

    /** Tells the listener, on any thread, of saved steps until the result is run. The listener must not block. */
    Runnable trace(Trace request, Consumer<Trace.Step> listener);

    default History.Page history(History request) {
        return history(request, null, _ -> {});
    }

    /**
     * Gives the steps that the scope covers, or without one all.
     *
     * @param hold is told how much of the heap the page and its JSON take, before they do. It may wait or throw.
     */
    History.Page history(History request, History.@Nullable Scope scope, LongConsumer hold);

    /** Returns when no part has a step from before that time. */
    History.Trimmed trimHistory(History.Trim request);

    /** Moves every copy off a server, and returns once it holds none. */
    Membership.Reply drain(Membership.Drain request);

    /** Has a server lead nothing, and waits a few seconds for its leads to move. */
    Membership.Reply demote(Membership.Demote request);

    Upgrade.Reply upgrade(Upgrade request);

    /** Drains a server, which may be down, and then forgets it. */
    Membership.Reply remove(Membership.Remove request);

    /** Restarts shards that are stopped, or have lost most copies for good, from what is left, which may lose items. */
    Membership.Recovered recover(Membership.Recover request);

    SetAside.Dismissed dismiss(SetAside.Dismiss request);

    /** Returns when the servers in reach refuse the token, and have ended what waited in its name. */
    Revoke.Reply revoke(Revoke request);

    /** Makes a new cluster of servers whose folders were all put back or copied. */
    Membership.Adopted adopt(Membership.Adopt request);
}
