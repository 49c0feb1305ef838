package dev.tidelock.cluster.control.join;

import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Transport;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lone seed that has lost its disk cannot tell new servers from a new installation, and so may {@linkplain Founding found} a second
 * cluster. That shows when a server of the first dials it. The catalog then stops, and calls no connector unknown, until an operator
 * has chosen between the two.
 */
public final class RivalWatch {
    private static final Logger LOG = LoggerFactory.getLogger(RivalWatch.class);

    /** Tells the catalog's leader of such a server. */
    public static final Method<Greeting, Boolean> REPORT = new Method<>("rival", Greeting.class, Boolean.class);

    private RivalWatch() {}

    public static void start(
            MemberConfig config, Transport transport, CatalogView view, Calls calls, LeaderCalls leaders) {
        if (config.founders().size() > 1 || config.standsAlone()) {
            return;
        }
        var turn = new Semaphore(1);
        transport.onStranger(stranger -> {
            if (view.wasEverConfirmed() && isNews(stranger, view.get()) && turn.tryAcquire()) {
                var _ = calls.background(() -> {
                    var _ = calls.answers(
                            List.of(stranger),
                            each -> leaders.call(Shard.CATALOG, REPORT, each, Follower.FETCH_TIMEOUT));
                    turn.release();
                });
            }
        });
    }

    /** Whether the cluster may be such a second one, and no operator has taken it for the right one by deploying on it. */
    public static boolean mayBeMistake(MemberConfig config, Catalog catalog) {
        return config.founders().size() == 1
                && (!config.standsAlone() || catalog.members().size() > 1)
                && catalog.deployments().rows().isEmpty();
    }

    public static void stopIfNews(Edit edit, Greeting stranger) {
        if (edit.base().whyStopped() == null && isNews(stranger, edit.base())) {
            String reason =
                    "its only seed may have lost its disk and founded it by mistake: server " + stranger.serverId()
                            + " looks here for another cluster. To return to that one instead, stop this one's servers, empty their folders, and start the seed first";
            LOG.error("Stopping the catalog, since {}", reason);
            edit.noteRival(stranger.clusterId());
            edit.stop(reason);
        }
    }

    /** A member that names another cluster was only started on the wrong folder. */
    private static boolean isNews(Greeting stranger, Catalog catalog) {
        return !stranger.clusterId().equals(Quarantine.CLUSTER_ID)
                && catalog.server(stranger.serverId()) == null
                && !catalog.history().knowsOf(stranger.clusterId());
    }
}
