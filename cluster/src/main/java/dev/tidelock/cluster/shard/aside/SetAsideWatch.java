package dev.tidelock.cluster.shard.aside;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.SetAsideCopy;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.aside.SetAsideFolders.Claim;
import dev.tidelock.cluster.shard.aside.SetAsideFolders.Found;
import dev.tidelock.cluster.shard.query.LogReports;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.net.Levels;
import dev.tidelock.replication.raft.History;
import dev.tidelock.replication.raft.LogReport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the copies that this server has set aside with their shards, and tells the catalog of those that hold more. */
public final class SetAsideWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideWatch.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** See {@link SetAsideCopy#record}. */
    public record Report(SetAsideCopy copy, boolean harmless) {}

    public static final Method<Report, Boolean> REPORT = new Method<>("set-aside", Report.class, Boolean.class);

    private final SetAsideFolders folders;
    private final CatalogView view;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final AtomicBoolean working = new AtomicBoolean();

    /** The ids of the copies that hold nothing beyond their shards. */
    private final Set<String> covered = ConcurrentHashMap.newKeySet();

    public SetAsideWatch(SetAsideFolders folders, CatalogView view, Calls calls, LeaderCalls leaders) {
        this.folders = folders;
        this.view = view;
        this.calls = calls;
        this.leaders = leaders;
    }

    public SetAsideFolders folders() {
        return folders;
    }

    /** Does not block. What fails is tried again at the next call. */
    public void reportSoon() {
        if (!unreported().isEmpty() && working.compareAndSet(false, true)) {
            var _ = calls.background(() -> {
                try {
                    report();
                } finally {
                    working.set(false);
                }
            });
        }
    }

    public void report() {
        var _ = calls.answers(unreported(), this::report);
    }

    private List<Found> unreported() {
        Catalog catalog = view.get();
        return folders.found().stream()
                .filter(found -> catalog.level() >= Levels.TYPED
                        && !covered.contains(found.copy().id()))
                .filter(found -> !isKnown(SetAsideCopy.in(catalog, found.copy().id())))
                .toList();
    }

    /** A copy is reported again once its folder has been renamed, since a new one may have taken the old name. */
    private boolean isKnown(@Nullable SetAsideCopy recorded) {
        return recorded != null
                && folders.found().stream()
                        .map(Found::copy)
                        .anyMatch(copy ->
                                copy.id().equals(recorded.id()) && copy.folder().equals(recorded.folder()));
    }

    private boolean report(Found found) {
        SetAsideCopy copy = found.copy();
        if (found.log() != null && isCovered(copy.shard(), found.log())) {
            return covered.add(copy.id());
        }
        Claim claim = found.claim();
        if (claim != null && !isCovered(copy.shard(), claim.log())) {
            copy = copy.disputingAfter(claim.version());
        }
        LOG.warn(
                "The copy in {} holds records that {} lacks. It had {}",
                copy.folder(),
                Shard.label(copy.shard()),
                copy.connectors());
        return leaders.call(Shard.CATALOG, REPORT, new Report(copy, found.harmless()), PATIENCE);
    }

    /**
     * Whether the shard has all that the log knows to be committed. It asks the copies that the catalog names, since whoever claims to
     * lead may have been given up too. Throws if too few answer.
     */
    public boolean isCovered(int shard, History log) {
        List<String> servers = view.get().copies(shard);
        Collection<LogReport> reports = LogReports.ask(calls, shard, servers).values();
        if (reports.stream().anyMatch(report -> report.covers(log))) {
            return true;
        }
        if (!servers.isEmpty() && 2 * reports.stream().filter(LogReport::intact).count() <= servers.size()) {
            throw Waiting.unavailable("too few copies of " + Shard.label(shard) + " answer");
        }
        return false;
    }
}
