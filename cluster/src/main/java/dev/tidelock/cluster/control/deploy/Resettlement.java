package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.compiler.place.UnsafePlaces;
import dev.tidelock.net.Bugs;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places anew, with all that it holds, each connector that an earlier release has {@linkplain UnsafePlaces placed unsafely}. */
public final class Resettlement {
    private static final Logger LOG = LoggerFactory.getLogger(Resettlement.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

    private final CatalogWriter writer;
    private final Deployer deployer;

    /** The ids of layouts that need nothing. A restore may bring others at any time. */
    private final Set<Long> safe = new HashSet<>();

    /** At which they were judged. A higher one allows better places. */
    private int level;

    public Resettlement(CatalogWriter writer, Deployer deployer) {
        this.writer = writer;
        this.deployer = deployer;
    }

    /** For one term of the catalog's leader. */
    public void run() {
        while (!Waiting.stopping()) {
            Waiting.sleep(LOOK_EVERY);
            Catalog catalog = writer.committed();
            if (catalog.whyStopped() != null) {
                continue;
            }
            if (level != catalog.level()) {
                level = catalog.level();
                safe.clear();
            }
            List<Deployment> spread = catalog.deployments().stream()
                    .filter(row -> !row.isStopped() && row.layout().parts().size() > 1)
                    .toList();
            safe.retainAll(
                    new HashSet<>(spread.stream().map(row -> row.layout().id()).toList()));
            spread.stream().filter(row -> !safe.contains(row.layout().id())).forEach(this::review);
        }
    }

    private void review(Deployment row) {
        String name = row.name();
        try {
            if (flaws(row.layout()).isEmpty()) {
                safe.add(row.layout().id());
                return;
            }
            deployer.whenSettled(name, () -> {
                Layout layout = writer.committed().requireDeployed(name).layout();
                List<String> flaws = flaws(layout);
                if (!flaws.isEmpty()) {
                    LOG.warn("Placing {} anew: {}", name, String.join("; ", flaws));
                    deployer.placeAgain(name, layout.keptAt());
                }
                return true;
            });
        } catch (ClusterException e) {
            LOG.warn("{} cannot be placed anew yet: {}", name, e.getMessage());
        } catch (RuntimeException e) {
            if (!Waiting.isStop(e)) {
                safe.add(row.layout().id());
                Bugs.report("Could not review the placement of " + name, e);
            }
        }
    }

    private List<String> flaws(Layout layout) {
        Definition definition = writer.definition(layout.id());
        if (definition == null) {
            return List.of();
        }
        Map<Integer, String> onlySites = new HashMap<>();
        for (Layout.PartPlace part : layout.parts()) {
            Shard shard = writer.committed().shards().get(part.shard());
            if (shard != null && shard.siteDurable()) {
                onlySites.put(part.origin(), shard.site());
            }
        }
        return UnsafePlaces.in(
                definition.connector(),
                definition.plan(),
                onlySites::get,
                writer.committed().level());
    }
}
