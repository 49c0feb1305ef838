package dev.tidelock.cluster.control.deploy;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Losses;
import dev.tidelock.cluster.control.rollout.Rollouts;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.model.NearNames;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers `purge` at the catalog's leader. */
public record Purges(CatalogWriter writer, Deployer deployer, Rollouts rollouts, Partitions partitions) {
    private static final Logger LOG = LoggerFactory.getLogger(Purges.class);

    private static final int REFUSALS_SHOWN = 5;

    /** A refusal would deny what some partitions have dropped, so the reply then names the others. */
    public Purge.Reply purge(Purge request, String callId) {
        Partitions.Results<Purge.Reply> all =
                partitions.ifDivided(request.connector(), name -> purgeOne(new Purge(name, request.buffer()), callId));
        if (all == null) {
            return purgeOne(request, callId);
        }
        if (all.answers().isEmpty()) {
            throw all.refusals().getFirst();
        }
        return new Purge.Reply(
                request.connector(),
                request.buffer(),
                all.sum(Purge.Reply::dropped),
                all.refusals().stream()
                        .limit(REFUSALS_SHOWN)
                        .map(refusal -> String.valueOf(refusal.getMessage()))
                        .toList());
    }

    /** It is a change to the same connector, so both halves of a split buffer are dropped at one instant, between two steps. */
    private Purge.Reply purgeOne(Purge request, String callId) {
        String name = request.connector();
        return deployer.whenSettled(name, () -> {
            // A repeat, after a lost answer, must not drop what has come since.
            long dropped = deployer.progress(name, callId)
                    .orElseGet(() -> {
                        requirePurgeable(
                                writer.committed().requireDeployed(name).layout(), request);
                        return deployer.keepUp(name, new Intent.Purge(callId, request.buffer()));
                    })
                    .count();
            LOG.info("Purged {} items from {} of {}", dropped, request.buffer(), name);
            return new Purge.Reply(name, request.buffer(), dropped);
        });
    }

    private void requirePurgeable(Layout running, Purge request) {
        String buffer = request.buffer();
        List<String> buffers = Lists.transform(running.buffers(), Layout.BufferPlace::name);
        if (!buffers.contains(buffer)) {
            throw new ClusterException(
                    ClusterException.Kind.NOT_FOUND,
                    request.connector() + " has no buffer '" + buffer + "'"
                            + NearNames.suggest(buffer, buffers.stream()));
        }
        if (new Losses(Found.stocks(rollouts.glance(request.connector(), running)), running).holdsOnlyTokens(buffer)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED,
                    "buffer " + buffer + " holds only the connector's own tokens, without which it would stop");
        }
    }
}
