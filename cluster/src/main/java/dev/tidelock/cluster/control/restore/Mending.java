package dev.tidelock.cluster.control.restore;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.deploy.Deployer;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.engine.Portion;
import dev.tidelock.model.Part;
import dev.tidelock.net.environment.Mutex;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts afresh the parts that shards lack after {@code recover --all}, at the catalog's leader, so that their connectors work
 * again. One that cannot be mended is left as it is, and {@code status} names it.
 */
public final class Mending {
    private static final Logger LOG = LoggerFactory.getLogger(Mending.class);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    public record Request(List<String> connectors) {}

    private final Mutex mutex = new Mutex();
    private final CatalogWriter writer;
    private final Deployer deployer;
    private final Calls calls;
    private final LeaderCalls leaders;

    public Mending(CatalogWriter writer, Deployer deployer, Calls calls, LeaderCalls leaders) {
        this.writer = writer;
        this.deployer = deployer;
        this.calls = calls;
        this.leaders = leaders;
    }

    public void mend(Request request) {
        calls.all(request.connectors(), name -> {
            try {
                return deployer.whenSettled(name, () -> mend(name));
            } catch (ClusterException e) {
                LOG.warn("Could not mend {}: {}", name, e.getMessage());
                return false;
            }
        });
    }

    private boolean mend(String name) {
        Deployment deployment = writer.committed().deployed(name);
        if (deployment == null) {
            return false;
        }
        Layout layout = deployment.layout();
        long stamp = writer.committed().deployments().stamp(name);
        List<Orders.Target> parts = layout.shards().stream()
                .map(shard -> new Orders.Target(shard, name, layout.id(), stamp))
                .toList();
        List<Orders.Target> lost = parts.stream()
                .filter(part ->
                        leaders.call(part.shard(), Orders.LOOK, part, PATIENCE).part() == null)
                .toList();
        if (!lost.isEmpty() && layout.parts().stream().anyMatch(part -> part.moves() > 0)) {
            // The definition has the parts where they began.
            deployer.placeAgain(name, layout.keptAt());
            return true;
        }
        lost.forEach(this::install);
        return true;
    }

    /** One at a time, since a definition can take much memory. */
    private void install(Orders.Target target) {
        mutex.run(() -> {
            Definition definition = writer.definition(target.deployment());
            if (definition == null) {
                throw Waiting.unavailable("its definition was lost with the catalog");
            }
            Part part = definition.plan().parts().stream()
                    .filter(each -> each.shard() == target.shard())
                    .findFirst()
                    .orElseThrow();
            var order = new Orders.Install(target, part, Portion.ALL, target.deployment(), List.of(), 1, null);
            String hindrance = leaders.call(target.shard(), Orders.INSTALL, order, PATIENCE)
                    .hindrance();
            if (hindrance != null) {
                throw Waiting.unavailable(hindrance);
            }
            leaders.call(target.shard(), Orders.THAW, target, PATIENCE);
        });
    }
}
