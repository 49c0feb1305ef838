package dev.tidelock.cluster.shard.copy;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.chunk.ChunkHolders;
import dev.tidelock.cluster.shard.chunk.ChunkTransfers;
import dev.tidelock.cluster.shard.forward.Forwarding;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.loss.Losses;
import dev.tidelock.cluster.shard.loss.Recoveries;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.Door;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Transport;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.Replication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies that this server runs. One thread, the steward's, starts and stops them; any thread may look. */
public final class Copies implements ChunkHolders {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(5);

    private record Failure(String cause, Deadline retry) {}

    private final String self;
    private final Replication replication;
    private final CopyContext context;
    private final Map<Integer, Copy> running = new ConcurrentHashMap<>();
    private final Map<Integer, Failure> failed = new ConcurrentSkipListMap<>();
    private final Set<Integer> stored = ConcurrentHashMap.newKeySet();

    /** Those of {@link #stored} that the catalog denies this server, and is not known to have taken from it. */
    private final Set<Integer> setAside = ConcurrentHashMap.newKeySet();

    /** Whether a copy that has moved could not yet be compared with its shard, or deleted. */
    private volatile boolean hasLeftovers;

    /** By shard, the version of the latest view that gave this server a copy. */
    private final Map<Integer, Long> assignedAt = new ConcurrentHashMap<>();

    private final StorageHealth storageHealth;
    private final LossNotices notices;
    private final DataFolder folder;
    private final DiskSpace space;
    private final ChunkTransfers transfers;

    public Copies(
            Transport transport,
            Replication replication,
            DataFolder folder,
            CatalogView view,
            Calls calls,
            Leaders leaders,
            Tally tally,
            Forwarding forwarding,
            Copy.CatalogDuty duty,
            Recoveries recoveries,
            IntPredicate cleared,
            Supplier<Door> door) {
        this.self = transport.serverId();
        this.replication = replication;
        notices = new LossNotices(transport, leaders, this::host);
        storageHealth = new StorageHealth(folder);
        this.folder = folder;
        space = new DiskSpace(folder, this);

        transfers = new ChunkTransfers(transport, view, this);
        this.context = new CopyContext(
                transport.loop(),
                folder.directory(),
                view,
                calls,
                leaders,
                new Frames(transport, leaders, running::get, tally, forwarding),
                forwarding,
                transfers,
                tally,
                duty,
                recoveries,
                new RevisionReports(transport, view, leaders, calls, this::host),
                cleared,
                door);
        replication.storedGroups().forEach(group -> Shard.ofGroup(group).ifPresent(stored::add));
    }

    public void setClusterId(String clusterId) {
        replication.setClusterId(clusterId);
    }

    /** See {@link Replication#ruleOutEarlierReleases}. */
    public void ruleOutEarlierReleases() {
        replication.ruleOutEarlierReleases();
    }

    public @Nullable Copy get(int shard) {
        Copy copy = running.get(shard);
        return copy != null && copy.started() ? copy : null;
    }

    @Override
    public Copy require(int shard) {
        Copy copy = get(shard);
        if (copy == null) {
            throw Waiting.unavailable("server " + self + " runs no copy of " + Shard.label(shard));
        }
        return copy;
    }

    @Override
    public Copy requireLeader(int shard) {
        var _ = requireHost(shard);
        return require(shard);
    }

    @Override
    public boolean hasRoomToFetch() {
        return space.hasRoomToFetch();
    }

    public DiskSpace space() {
        return space;
    }

    public ChunkTransfers transfers() {
        return transfers;
    }

    public @Nullable EngineHost host(int shard) {
        Copy copy = running.get(shard);
        return copy == null ? null : copy.host();
    }

    /** See {@link Copy#openHost}. */
    public @Nullable EngineHost openHost(int shard) {
        Copy copy = running.get(shard);
        return copy == null ? null : copy.openHost();
    }

    public EngineHost requireHost(int shard) {
        EngineHost host = host(shard);
        if (host == null) {
            throw Waiting.unavailable("server " + self + " does not lead shard " + shard);
        }
        return host;
    }

    @Override
    public List<Copy> all() {
        return running.values().stream().filter(Copy::started).toList();
    }

    /** The shards that have files here, running or not. */
    public Set<Integer> stored() {
        return Set.copyOf(stored);
    }

    /** Those of {@link #stored} that are not set aside. */
    public Set<Integer> held() {
        return Sets.difference(stored, setAside).immutableCopy();
    }

    public Set<Integer> led() {
        return running.keySet().stream().filter(shard -> host(shard) != null).collect(Collectors.toSet());
    }

    /** By shard that is led here and has chunks, roughly their bytes. */
    public Map<Integer, Long> chunkBytes() {
        Map<Integer, Long> bytes = new HashMap<>();
        for (Copy copy : all()) {
            if (copy.host() != null && copy.machine() instanceof ShardMachine machine && machine.chunkBytes() > 0) {
                bytes.put(copy.shard(), machine.chunkBytes());
            }
        }
        return bytes;
    }

    /** Roughly what the copies hold of the heap, without their connectors. It may wait for them. */
    public long heapBytes() {
        return all().stream().mapToLong(Copy::heapBytes).sum();
    }

    public void shareHeap() {
        all().forEach(Copy::shareHeap);
    }

    /** See {@link StorageHealth}. */
    public boolean fit() {
        return storageHealth.isFit();
    }

    public List<CopyReport> reports() {
        Stream<CopyReport> stopped = failed.entrySet().stream()
                .map(entry -> CopyReport.idle(entry.getKey(), entry.getValue().cause()));
        Stream<CopyReport> kept = setAside.stream().map(shard -> CopyReport.idle(shard, "a later catalog"));
        return Streams.concat(running.values().stream().map(Copy::report), stopped, kept)
                .toList();
    }

    /** For the files of shards that the catalog lacks. */
    public Stream<CopyReport> unlisted() {
        Catalog catalog = context.view().get();
        return stored.stream()
                .filter(shard ->
                        catalog.version() > 0 && catalog.shards().get(shard) == null && !running.containsKey(shard))
                .map(shard -> CopyReport.idle(shard, "a later catalog"));
    }

    public List<LastOrder> lastOrders() {
        return all().stream().flatMap(Copy::lastOrders).toList();
    }

    /** Tells the shard's neighbours what no engine can: that it has stopped or lacks parts, and what it knows of theirs. */
    public void announceLosses(Catalog catalog, CopyReport report) {
        Copy copy = get(report.shard());
        boolean stopped = report.stop() != null && report.stop() != CopyReport.Stop.UNCLEARED;
        if (copy != null) {
            context.revisions().review(catalog, copy, stopped);
        }
        if (stopped) {
            notices.send(catalog, report.shard(), LossNotices.WHOLE_SHARD);
        } else if (copy != null && copy.host() != null && report.waitingFor() != null) {
            copy.lost(catalog).forEach(connector -> notices.send(catalog, report.shard(), connector));
        }
    }

    /** See {@link Copy#reviewService}. */
    public void reviewService() {
        all().forEach(Copy::reviewService);
    }

    /** Stops every copy, and keeps the files. */
    public void closeAll() {
        all().forEach(copy -> copy.group().close());
        running.clear();
        failed.clear();
        assignedAt.clear();
    }

    public boolean anyFailed() {
        return !failed.isEmpty() || hasLeftovers;
    }

    /**
     * Starts the copies that the catalog gives this server. A shard's only copy would serve at once, though the folder may
     * be an old one and the shard have grown since. So it waits for a view that is confirmed, unless the catalog has no
     * other copy either, which the founders have then borne out.
     */
    public void startAssigned(Catalog catalog, boolean confirmed) {
        catalog.shards().stream()
                .filter(shard ->
                        setAside.contains(shard.id()) && shard.joiners().contains(self))
                .forEach(shard -> makeWay(shard.id(), catalog));
        Shard own = catalog.shards().get(Shard.CATALOG);
        boolean recent = confirmed || (own != null && own.isOnlyOn(self));
        catalog.shards().stream()
                .filter(shard -> shard.holders().contains(self) && (recent || !shard.isOnlyOn(self)))
                // A member that has lost its disk must also hear from those that may have joined since.
                .forEach(shard -> start(shard.id(), shard.copies().contains(self) ? shard.holders() : shard.copies()));
    }

    /** Notes which copies a view gives this server. Only a catalog that has had that view can take them away. */
    public void noteAssigned(Catalog catalog) {
        catalog.shards().stream()
                .filter(shard -> shard.holders().contains(self))
                .forEach(shard -> assignedAt.put(shard.id(), catalog.version()));
    }

    /** A copy that joins starts empty, since the one that was set aside may be of another history. */
    private void makeWay(int shard, Catalog catalog) {
        Path group = folder.groups().resolve(Shard.groupId(shard));
        Path kept = group.resolveSibling(Shard.groupId(shard) + ".before-" + catalog.version());
        try {
            folder.disk().move(group, kept);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOG.warn("Joining {} afresh. The copy that was set aside is now {}", Shard.label(shard), kept);
        setAside.remove(shard);
    }

    public synchronized void start(int shard, Collection<String> members) {
        Failure failure = failed.get(shard);
        if (running.containsKey(shard) || (failure != null && !failure.retry().passed())) {
            return;
        }
        try {
            Copy copy = new Copy(shard, context);
            running.put(shard, copy);
            failed.remove(shard);
            stored.add(shard);
            setAside.remove(shard);
            copy.start(replication, members, () -> Losses.mayHaveHeldData(shard, context.view(), stored));
            if (shard != Shard.CATALOG) {
                var _ = context.calls().background(() -> copy.repair().run(() -> copy.equals(running.get(shard))));
            }
        } catch (RuntimeException e) {
            Bugs.report("Could not start the copy of " + Shard.label(shard), e);
            failed.put(
                    shard, new Failure("a copy that can start (" + e.getMessage() + ")", Deadline.after(RETRY_AFTER)));
            running.remove(shard);
        }
    }

    /** Deletes the copies that the catalog has moved elsewhere. The catalog must be a recent one. */
    public void destroyUnassigned(Catalog catalog, ReplacedCopy.Comparison comparison) {
        List<Integer> moved = catalog.shards().stream()
                .filter(shard -> stored.contains(shard.id()) && !shard.holders().contains(self))
                .map(Shard::id)
                .toList();
        hasLeftovers = false;
        // All at once, since each may wait for a silent server.
        List<ReplacedCopy.Fate> fates = context.calls().all(moved, shard -> fate(shard, catalog, comparison));
        for (int i = 0; i < moved.size(); i++) {
            int shard = moved.get(i);
            Copy copy = running.remove(shard);
            failed.remove(shard);
            switch (fates.get(i)) {
                case DELETE -> destroy(shard, catalog);
                case KEEP -> {
                    assignedAt.remove(shard);
                    keepUnused(shard, copy);
                }
                case ASK_AGAIN -> {
                    hasLeftovers = true;
                    keepUnused(shard, copy);
                }
            }
        }
    }

    private ReplacedCopy.Fate fate(int shard, Catalog catalog, ReplacedCopy.Comparison comparison) {
        long assigned = assignedAt.getOrDefault(shard, 0L);
        History history = catalog.history();
        // A copy that `recover` gave up may have records that no other has.
        return assigned > 0 && history.contains(assigned) && assigned >= history.recoveredAt(shard)
                ? new ReplacedCopy(self, folder, shard, running.get(shard)).fate(catalog, comparison)
                : ReplacedCopy.Fate.KEEP;
    }

    private void destroy(int shard, Catalog catalog) {
        LOG.info("Deleting the copy of {}, which has moved to {}", Shard.label(shard), catalog.copies(shard));
        try {
            replication.destroyGroup(Shard.groupId(shard));
            stored.remove(shard);
            setAside.remove(shard);
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot delete the copy of {} yet: {}", Shard.label(shard), e.getMessage());
            hasLeftovers = true;
        }
    }

    private void keepUnused(int shard, @Nullable Copy copy) {
        if (setAside.add(shard)) {
            LOG.warn("Keeping the copy of {} unused, since it may hold what the others lack", Shard.label(shard));
            if (copy != null) {
                copy.group().close();
            }
        }
    }

    /** Closes copies that have stopped, so that they start afresh: a full disk may have room again later. */
    public void closeStopped() {
        for (Copy copy : all()) {
            GroupStatus status = copy.group().status();
            if (status.role() == GroupStatus.Role.STOPPED) {
                restart(copy, String.valueOf(status.waitingFor()), RETRY_AFTER);
            }
        }
        storageHealth.judge(!failed.isEmpty());
    }

    /** Closes the copies that a saved view, or a `recover`, has started with servers that have left since. The catalog must be a recent one. */
    public void closeMisled(Catalog catalog) {
        for (Copy copy : all()) {
            Shard shard = catalog.shards().get(copy.shard());
            if (shard != null && shard.holders().contains(self) && copy.asksBeyond(shard.holders())) {
                restart(copy, "a new start, with the copies that the catalog names", Duration.ZERO);
            }
        }
    }

    public void restart(Copy copy, String waitingFor, Duration pause) {
        failed.put(copy.shard(), new Failure(waitingFor, Deadline.after(pause)));
        running.remove(copy.shard());
        copy.group().close();
    }
}
