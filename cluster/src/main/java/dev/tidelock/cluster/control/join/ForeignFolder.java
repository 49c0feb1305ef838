package dev.tidelock.cluster.control.join;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.shard.steward.Reconciler;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Transport;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a server that was started on the folder of another cluster, or of a history that {@code adopt} gave up, return to its own
 * as if that folder were empty. Its copies are set aside when they start, and nothing is deleted.
 *
 * <p>A cluster is its own if that dials it, and so has a server at its address, and if two of its seeds are in that cluster and none is in
 * the folder's. Any other server of another cluster is only refused.
 */
public final class ForeignFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ForeignFolder.class);

    private final Transport transport;
    private final CatalogView view;
    private final Quarantine quarantine;
    private final Reconciler reconciler;
    private final AtomicBoolean checking = new AtomicBoolean();

    public ForeignFolder(Transport transport, CatalogView view, Quarantine quarantine, Reconciler reconciler) {
        this.transport = transport;
        this.view = view;
        this.quarantine = quarantine;
        this.reconciler = reconciler;
    }

    public void watch(Calls calls) {
        transport.onStranger(stranger -> {
            if (!view.wasEverConfirmed()
                    && !stranger.clusterId().equals(Quarantine.CLUSTER_ID)
                    && checking.compareAndSet(false, true)) {
                var _ = calls.background(() -> {
                    try {
                        check(stranger.clusterId());
                    } finally {
                        checking.set(false);
                    }
                });
            }
        });
    }

    private void check(String other) {
        List<String> seeds = quarantine.greetSeeds().stream()
                .filter(seed -> !seed.serverId().equals(transport.serverId()))
                .map(Greeting::clusterId)
                .toList();
        String stored = quarantine.catalog().orElseGet(view::get).clusterId();
        if (Collections.frequency(seeds, other) >= 2 && !stored.isEmpty() && !seeds.contains(stored)) {
            LOG.warn(
                    "The data folder is from cluster {}, and this server is in {}. It goes on without that data",
                    stored,
                    other);
            reconciler.leaveCluster();
            transport.setClusterId(other);
            quarantine.discard();
        }
    }
}
