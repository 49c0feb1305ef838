package dev.tidelock.cluster.shard.steward;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * When a server saves its view of the catalog. Which copies to run is saved before they start. What runs on them is
 * saved soon, since a catalog that is put back from a backup learns it from the views. The rest is saved at leisure: all servers hear of a change at about the same
 * time, so each picks a moment of its own.
 */
final class Saves {
    private static final Duration AT_MOST_EVERY = Duration.ofSeconds(5);
    private static final Duration SPREAD_PER_SERVER = Duration.ofMillis(25);
    private static final int WIDER_WITHOUT_COPIES = 10;

    /** Saves that cannot wait still take only a tenth of the time. */
    private static final int REST_PER_SAVE = 9;

    private final String self;
    private final LongSupplier clockNanos;
    private long savedVersion;
    private Catalog seen;
    private boolean planned;
    private long dueNanos;
    private long restedNanos;
    private boolean partsChanged;

    Saves(String self, Catalog saved, LongSupplier clockNanos) {
        this.self = self;
        this.clockNanos = clockNanos;
        savedVersion = saved.version();
        seen = saved;
        dueNanos = clockNanos.getAsLong();
        restedNanos = dueNanos;
    }

    boolean isDue(Catalog catalog, boolean hasCopies) {
        if (catalog.version() <= savedVersion) {
            return false;
        }
        long now = clockNanos.getAsLong();
        if (!planned) {
            planned = true;
            long servers = catalog.servers().rows().size();
            Duration spread = SPREAD_PER_SERVER.multipliedBy(servers * (hasCopies ? 1 : WIDER_WITHOUT_COPIES));
            dueNanos =
                    now + Math.max(0, dueNanos - now) + Waiting.anyUpTo(spread).toNanos();
        }
        boolean news = catalog.version() > seen.version();
        partsChanged = partsChanged || (news && hasCopies && changesParts(catalog));
        seen = catalog;
        return now - dueNanos >= 0
                || (partsChanged && now - restedNanos >= 0)
                || (news && (savedVersion == 0 || hasNewDuties(catalog) || hasNewBans(catalog)));
    }

    /** A part that has left counts too, and on the catalog's servers every part does, or a copy that is put back would run it again. */
    private boolean changesParts(Catalog catalog) {
        return catalog.deployments().since(seen.version()).stream()
                .flatMap(now -> Stream.concat(
                        Stream.of(now), Stream.ofNullable(seen.deployments().get(now.name()))))
                .flatMap(deployment -> Stream.concat(Stream.of(Shard.CATALOG), deployment.layout().shards().stream()))
                .anyMatch(shard -> catalog.copies(shard).contains(self));
    }

    /** A restart must not let a token in again, nor let a shard serve that a former copy has stopped. */
    private boolean hasNewBans(Catalog catalog) {
        return catalog.revokedTokens().keysAfter(savedVersion).findAny().isPresent()
                || SetAsideCopy.disputesSince(catalog, savedVersion);
    }

    private boolean hasNewDuties(Catalog catalog) {
        return catalog.shards().rows().values().stream()
                .anyMatch(row ->
                        row.stamp() > savedVersion && row.value().holders().contains(self));
    }

    /** Saves now, if there is anything to save. After a failure, another save falls due in time. */
    void save(Catalog catalog, DataFolder folder) throws IOException {
        if (catalog.version() > savedVersion) {
            planned = false;
            partsChanged = false;
            long beganNanos = clockNanos.getAsLong();
            dueNanos = beganNanos + AT_MOST_EVERY.toNanos();
            folder.saveChanges(catalog);
            long now = clockNanos.getAsLong();
            restedNanos = now + REST_PER_SAVE * (now - beganNanos);
            savedVersion = catalog.version();
        }
    }
}
