package dev.tidelock.cluster.control.restore;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Definitions;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.ForgottenNames;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.catalog.RestoreMark.Stage;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.deploy.Deployer;
import dev.tidelock.cluster.control.place.LiveServers;
import dev.tidelock.cluster.control.term.Attempt;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.backup.Loads;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.engine.store.Format;
import dev.tidelock.model.Release;
import dev.tidelock.net.Levels;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Mutex;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers a restore's calls at the catalog's leader. Its progress is the catalog's {@link RestoreMark}, so any leader can go on.
 * The connectors' rows are written last, in one record, after every shard has its state. Until then no client reaches any.
 */
public final class Restores {
    private static final Logger LOG = LoggerFactory.getLogger(Restores.class);
    private static final Duration SHARD_PATIENCE = Duration.ofSeconds(30);
    private static final Duration RETRY_AFTER = Duration.ofMillis(100);

    public static final Method<Restore.Piece, Boolean> LOAD =
            new Method<>("restore-catalog", Restore.Piece.class, Boolean.class);
    public static final Method<Restore, Restore.Begun> BEGIN =
            new Method<>("restore-begin", Restore.class, Restore.Begun.class);
    public static final Method<Restore, Restore.Reply> FINISH =
            new Method<>("restore-finish", Restore.class, Restore.Reply.class);
    public static final Method<Restore.Abandon, Restore.Abandoned> ABANDON =
            new Method<>("restore-abandon", Restore.Abandon.class, Restore.Abandoned.class);

    private final Mutex mutex = new Mutex();
    private final CatalogWriter writer;
    private final LiveServers liveServers;
    private final Deployer deployer;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Leaders claims;

    // The latest backup's catalog, as far as it has come. Guarded by the mutex.
    private String loadedId = "";
    private ByteString loaded = ByteString.EMPTY;
    private boolean loadedWhole;

    public Restores(
            CatalogWriter writer,
            LiveServers liveServers,
            Deployer deployer,
            Calls calls,
            LeaderCalls leaders,
            Leaders claims) {
        this.claims = claims;
        this.writer = writer;
        this.liveServers = liveServers;
        this.deployer = deployer;
        this.calls = calls;
        this.leaders = leaders;
    }

    public boolean load(Restore.Piece piece) {
        return mutex.get(() -> {
            if (piece.offset() == 0) {
                loadedId = piece.id();
            } else if (!piece.id().equals(loadedId) || piece.offset() < 0 || piece.offset() > loaded.size()) {
                throw notLoaded();
            }
            ByteString next = loaded.substring(0, (int) piece.offset()).concat(Loads.contentOf(piece));
            Footprint.requireRoom(
                    "the backup's catalog would take",
                    next.size(),
                    MemoryPlan.ofServer().heapBytes());
            loaded = next;
            loadedWhole = piece.last();
            return true;
        });
    }

    public Restore.Begun begin(Restore request) {
        return mutex.get(() -> {
            writer.confirm();
            requireReadable(request.formats(), writer.committed().level());
            BackupCatalog backup = backup(request);
            var plan = new RestorePlan(request, backup, writer.committed(), liveServers);
            if (!isAt(request, Stage.LOADING)) {
                writer.update(edit -> {
                    // A version names a deployment, so none of the backup's may be given out again.
                    edit.markBeyond(backup.catalog().version());
                    prepare(edit, request, backup.catalog(), plan);
                });
                LOG.info(
                        "Restoring {} connectors into shards {}",
                        backup.catalog().connectors().size(),
                        plan.shards());
                awaitSites(plan.pinned());
                emptyShards(request.id(), Stage.LOADING);
            }
            return new Restore.Begun(RestoreMark.stampIn(writer.committed()), plan.shards());
        });
    }

    public Restore.Reply finish(Restore request) {
        return mutex.get(() -> {
            writer.confirm();
            BackupCatalog backup = backup(request);
            var plan = new RestorePlan(request, backup, writer.committed(), liveServers);
            if (!isAt(request, Stage.OVER)) {
                if (!isAt(request, Stage.LOADING)) {
                    throw new ClusterException(ClusterException.Kind.REFUSED, RestoreMark.REPLACED);
                }
                requireLoaded(plan.shards());
                saveDefinitions(backup);
                List<Deployment> rows = backup.deployments();
                writer.update(edit -> {
                    rows.forEach(edit::replace);
                    edit.restoreSettings(backup.catalog());
                    edit.finishRestore(request.id());
                });
                LOG.info("The restore has finished");
            }
            List<String> connectors = backup.catalog().connectors();
            // A move or change that the backup caught goes on by itself, however long it takes.
            var _ = calls.answers(connectors, name -> deployer.whenSettled(name, () -> true));
            loaded = ByteString.EMPTY;
            loadedWhole = false;
            return new Restore.Reply(connectors, plan.notes());
        });
    }

    public Restore.Abandoned abandon(Attempt attempt) {
        return mutex.get(() -> {
            writer.confirm();
            boolean unfinished = RestoreMark.isUnfinished(writer.committed());
            if (unfinished) {
                String id = Chance.uuid();
                writer.update(edit -> {
                    edit.put(new RestoreMark(id, Stage.EMPTYING));
                    attempt.noteWork(edit, List.of());
                });
                emptyShards(id, Stage.OVER);
            }
            return new Restore.Abandoned(unfinished || attempt.earlierWork().isPresent());
        });
    }

    private static void prepare(Edit edit, Restore request, Catalog backup, RestorePlan plan) {
        Catalog target = edit.base();
        List<String> running = target.connectors();
        if (!running.isEmpty()) {
            throw RestorePlan.refuse("a restore needs a cluster without connectors, and this one has "
                    + running.getFirst() + (running.size() > 1 ? " and " + (running.size() - 1) + " more" : ""));
        }
        target.deployments().stream()
                .filter(stopped ->
                        !stopped.keepsNothing() && backup.deployments().get(stopped.name()) == null)
                .findFirst()
                .ifPresent(stopped -> {
                    throw RestorePlan.refuse("a restore would erase the outcomes that " + stopped.name()
                            + " keeps for its clients; run `undeploy --forget` for it first");
                });
        if (RestoreMark.in(target).equals(new RestoreMark(request.id(), Stage.OVER))) {
            throw RestorePlan.refuse("each restore needs an id of its own");
        }
        if (target.dataShards().isEmpty()) {
            throw Waiting.unavailable("the cluster is still waiting for its servers to join");
        }
        plan.place(edit, MemoryPlan.ofServer().heapBytes());
        // Only the restore's end brings their outcomes back, and it may be abandoned.
        target.deployments().stream()
                .filter(stopped -> !stopped.keepsNothing())
                .forEach(stopped -> ForgottenNames.add(edit, stopped.name()));
        target.deployments().stream().forEach(stopped -> edit.replace(stopped.erasedAs(edit.version())));
        edit.put(new RestoreMark(request.id(), Stage.EMPTYING));
    }

    /** A shard moves fastest while it is empty. One that is slow to move can be loaded where it is. */
    private void awaitSites(Set<Integer> shards) {
        Deadline deadline = Deadline.after(SHARD_PATIENCE);
        while (!shards.stream().allMatch(this::hasArrived) && !deadline.passed()) {
            Waiting.sleep(RETRY_AFTER);
        }
    }

    private boolean hasArrived(int id) {
        Shard shard = Objects.requireNonNull(writer.committed().shards().get(id));
        return !shard.intended().stream().allMatch(liveServers::present)
                || (!shard.moving()
                        && (shard.preferred().equals(claims.leader(id))
                                || writer.committed().isDemoted(shard.preferred()))
                        && claims.confirmedWithin(id, SHARD_PATIENCE));
    }

    private void emptyShards(String id, Stage next) {
        Catalog catalog = writer.committed();
        long stamp = RestoreMark.stampIn(catalog);
        calls.all(catalog.dataShards(), shard -> empty(new Restore.Piece(id, stamp, shard.id(), 0, 0, "", true)));
        writer.update(edit -> edit.put(new RestoreMark(id, next)));
    }

    /** A shard that was only just made may take longer to form than a call waits for a leader. */
    private boolean empty(Restore.Piece nothing) {
        Deadline deadline = Deadline.after(SHARD_PATIENCE);
        while (true) {
            try {
                return leaders.call(nothing.shard(), Loads.LOAD, nothing, SHARD_PATIENCE);
            } catch (ClusterException e) {
                if (e.kind() != ClusterException.Kind.UNAVAILABLE || deadline.passed()) {
                    throw e;
                }
                Waiting.sleep(RETRY_AFTER);
            }
        }
    }

    private void requireLoaded(Set<Integer> shards) {
        long stamp = RestoreMark.stampIn(writer.committed());
        if (calls.all(shards, shard -> leaders.call(shard, Loads.CHECK, new Loads.Check(shard, stamp), SHARD_PATIENCE))
                .contains(false)) {
            throw new ClusterException(
                    ClusterException.Kind.REFUSED, "a shard lacks its state, so " + RestoreMark.UNFINISHED);
        }
    }

    /** In several records, since together they may be larger than one can be. */
    private void saveDefinitions(BackupCatalog backup) {
        Iterator<Long> layouts = backup.definedLayouts().iterator();
        while (layouts.hasNext()) {
            var packed = new Definitions();
            for (long bytes = 0; layouts.hasNext() && bytes < Restore.PIECE_BYTES; ) {
                long layout = layouts.next();
                bytes += packed.put(layout, backup.definition(layout));
            }
            writer.update(edit -> edit.put(packed));
        }
    }

    private boolean isAt(Restore request, Stage stage) {
        return RestoreMark.in(writer.committed()).equals(new RestoreMark(request.id(), stage));
    }

    private BackupCatalog backup(Restore request) {
        if (!loadedWhole || !request.id().equals(loadedId)) {
            throw notLoaded();
        }
        return new BackupCatalog(loaded, request.sites());
    }

    /** Those of a backup of a cluster at that level. */
    public static Backup.Formats formatsAt(int level) {
        return new Backup.Formats(Release.VERSION, Catalog.formatAt(level), Format.VERSION + level - Levels.FIRST);
    }

    static void requireReadable(Backup.Formats formats, int level) {
        if (formats.exceed(formatsAt(Release.newestLevel()))) {
            throw RestorePlan.refuse(
                    "the backup needs release " + formats.release() + ", and the servers run " + Release.VERSION);
        }
        if (formats.exceed(formatsAt(level))) {
            throw RestorePlan.refuse("the backup has later formats than this cluster; run `upgrade --finish` first");
        }
    }

    private static ClusterException notLoaded() {
        return new ClusterException(
                ClusterException.Kind.NOT_FOUND, "the catalog's leader does not have the backup's catalog");
    }
}
