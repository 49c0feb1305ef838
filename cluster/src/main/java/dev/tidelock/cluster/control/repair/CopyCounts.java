package dev.tidelock.cluster.control.repair;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.CopyCount;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.place.CopyPlacer;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.control.place.RoomForFive;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.memory.MemoryPlan;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts a cluster between three copies and five. It only records the number, and {@link Repairs} adds or drops the copies. */
public record CopyCounts(CatalogWriter writer, LiveServers liveServers) {
    private static final Logger LOG = LoggerFactory.getLogger(CopyCounts.class);

    public CopyCount.Reply answer(CopyCount request) {
        Integer wanted = request.copies();
        writer.update(edit -> {
            if (wanted != null && wanted != edit.base().copyCount()) {
                if (wanted == Shard.MOST_COPIES) {
                    requireRoom(edit.base());
                    requireDisks(edit.base());
                }
                LOG.info("Converting to {} copies", wanted);
                edit.setCopyCount(wanted);
            }
        });
        return describe(writer.committed());
    }

    public static CopyCount.Reply describe(Catalog catalog) {
        long converting = catalog.shards().stream()
                .filter(shard -> !shard.siteDurable())
                .filter(shard -> shard.copies().size() != catalog.copyCount()
                        || shard.intended().size() != catalog.copyCount())
                .count();
        return new CopyCount.Reply(catalog.copyCount(), (int) converting, Subject.COPIES.versionIn(catalog));
    }

    private static void requireRoom(Catalog catalog) {
        List<Server> active = catalog.members().stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .map(Enrolment::server)
                .toList();
        RoomForFive.obstacle(active).ifPresent(obstacle -> {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED, obstacle + " (only active servers count); nothing changed");
        });
        Footprint before = new Footprint(catalog);
        Footprint after = new Footprint(converted(catalog, LiveServers.EVERYONE));
        for (Server server : active) {
            if (after.on(server.id()) > before.on(server.id())) {
                Footprint.requireRoom(
                        "with five copies, the connectors on server " + server.id() + " would take",
                        after.on(server.id()),
                        MemoryPlan.ofServer().heapBytes());
            }
        }
    }

    private void requireDisks(Catalog catalog) {
        Catalog unhindered = converted(catalog, LiveServers.EVERYONE);
        for (Shard shard : converted(catalog, liveServers.disksOnly()).dataShards()) {
            if (shard.copies().size() < unhindered.copies(shard.id()).size()) {
                throw new ClusterException(
                        ClusterException.Kind.REFUSED,
                        "too few disks have room for another copy of the %d MiB that %s holds; nothing changed"
                                .formatted(
                                        Math.ceilDiv(liveServers.chunkBytes(shard), 1 << 20), Shard.label(shard.id())));
            }
        }
    }

    private static Catalog converted(Catalog catalog, LiveServers servers) {
        var trial = new Edit(catalog);
        trial.setCopyCount(Shard.MOST_COPIES);
        var placer = new CopyPlacer(catalog.merge(trial.entry().delta()), servers);
        catalog.dataShards().forEach(shard -> trial.put(placer.completed(shard)));
        return catalog.merge(trial.entry().delta());
    }
}
