package dev.tidelock.cluster.shard.steward;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.cluster.Health;
import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.ShardAssignment;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.shard.aside.SetAsideWatch;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.query.Gauges;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.warm.WarmUps;
import dev.tidelock.cluster.slow.SlowWatch;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Mutex;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that keeps this server in line with its view of the catalog: addresses, the saved view, and copies. */
public final class Reconciler implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
    private static final Duration ROUND_EVERY = Duration.ofMillis(250);
    private static final Duration UNREADY_ROUND_EVERY = Duration.ofMillis(50);
    private static final Duration CHORES_EVERY = Duration.ofSeconds(1);
    /** A server with no copies has nothing to do until the catalog changes, which wakes it. */
    private static final Duration EMPTY_ROUND_EVERY = Duration.ofSeconds(10);

    private final String self;
    private final Transport transport;
    private final DataFolder folder;
    private final CatalogView view;
    private final Copies copies;
    private final Leaders leaders;
    private final Gauges gauges;
    private final SetAsideWatch setAside;
    private final Demotions demotions;
    private final WarmUps warmUps;
    private final Handovers handovers;
    private final Semaphore wake = new Semaphore(0);
    private final Thread thread = Threads.platform("steward").newThread(this::run);
    private volatile boolean closed;
    private volatile boolean joined;
    private volatile List<String> founders = List.of();
    private volatile boolean housed;
    private volatile boolean begun;

    /** Held for each round. */
    private final Mutex working = new Mutex();

    // Guarded by working.
    private Saves saves;
    private final Set<Integer> forgotten = new HashSet<>();
    private boolean sealed;
    private boolean retired;
    private long assignedVersion;
    private boolean assignedConfirmed;
    private Deadline chores = Deadline.after(Duration.ZERO);

    // Guarded by this.
    private long addressedVersion;

    public Reconciler(
            MemberConfig config,
            Transport transport,
            DataFolder folder,
            CatalogView view,
            Copies copies,
            Leaders leaders,
            WarmUps warmUps,
            Gauges gauges,
            SlowWatch slowWatch,
            SetAsideWatch setAside) {
        this.setAside = setAside;
        this.self = config.self().id();
        this.transport = transport;
        this.folder = folder;
        this.view = view;
        this.copies = copies;
        this.leaders = leaders;
        this.gauges = gauges;
        this.warmUps = warmUps;
        handovers =
                new Handovers(self, copies, warmUps, slowWatch, config.timing().returnAfter());
        demotions = new Demotions(self, view, copies, warmUps, slowWatch, handovers, () -> health().ready());
        saves = new Saves(self, view.get(), Time::nanos);
    }

    public void start() {
        view.onChange(() -> {
            learnAddresses();
            wake.release();
        });
        learnAddresses();
        thread.start();
        demotions.start();
    }

    /** Starts the catalog of a new cluster. */
    public void found(List<String> servers) {
        founders = servers;
        wake.release();
    }

    /** Lets the copies that the view names start. */
    public void join() {
        joined = true;
        wake.release();
    }

    /** Stops the copies and forgets the view, which are another cluster's. Copies start again as the next view names them. */
    public void leaveCluster() {
        working.run(() -> {
            copies.closeAll();
            view.clear();
            saves = new Saves(self, view.get(), Time::nanos);
            assignedVersion = 0;
        });
    }

    private synchronized void learnAddresses() {
        Catalog catalog = view.get();
        if (addressedVersion == 0 && view.known()) {
            transport.setClusterId(catalog.clusterId());
            copies.setClusterId(catalog.clusterId());
            copies.noteAssigned(catalog);
        }
        if (catalog.level() >= Levels.TYPED) {
            copies.ruleOutEarlierReleases();
        }
        long shared = catalog.history().contains(addressedVersion) ? addressedVersion : 0;
        catalog.servers().rows().forEach((id, row) -> {
            if (row.stamp() > shared && !id.equals(self) && row.value().server().hasAddresses()) {
                transport.setAddress(id, row.value().server().peer());
            }
        });
        addressedVersion = catalog.version();
    }

    private void run() {
        while (!closed) {
            try {
                working.run(this::round);
            } catch (RuntimeException e) {
                Bugs.report("Could not look after this server's copies", e);
            }
            var _ = Time.tryAcquireUninterruptibly(wake, rest());
            wake.drainPermits();
        }
    }

    private Duration rest() {
        if (!health().ready()) {
            return housed ? UNREADY_ROUND_EVERY : ROUND_EVERY;
        }
        return copies.stored().isEmpty() && copies.fit() ? EMPTY_ROUND_EVERY : ROUND_EVERY;
    }

    private void round() {
        // Read in this order, so that a confirmed view is at least as late as the answer that confirmed it.
        boolean confirmed = view.confirmed();
        Catalog catalog = view.get();
        if (retired) {
            return;
        }
        if (!joined) {
            if (!founders.isEmpty()) {
                copies.start(Shard.CATALOG, founders);
            }
            return;
        }
        boolean choresDue = chores.passed();
        boolean news = catalog.version() != assignedVersion || confirmed != assignedConfirmed;
        if (!sealed && choresDue) {
            seal();
        }
        boolean assigns = news || (choresDue && copies.anyFailed());
        if (assigns && confirmed) {
            // Before the view is saved: a server that starts with a copy which its view lacks must keep it for good.
            copies.destroyUnassigned(catalog, setAside::isCovered);
            reportForgotten(catalog);
        }
        if (saves.isDue(catalog, !copies.stored().isEmpty())) {
            save(catalog);
        }
        if (assigns) {
            copies.noteAssigned(catalog);
            copies.startAssigned(catalog, confirmed);
            copies.shareHeap();
            MemoryPlan.ofServer().setDefinitionBytes(new Footprint(catalog).on(self));
            housed = catalog.servers().get(self) != null
                    && !catalog.dataShards().isEmpty()
                    && (housed || !new ShardAssignment(catalog).isWaiting(self));
            assignedVersion = catalog.version();
            assignedConfirmed = confirmed;
        }
        if (choresDue) {
            chores = Deadline.after(CHORES_EVERY);
            copies.closeStopped();
            List<CopyReport> reports = copies.reports();
            // A copy that lost its disk may know nobody else from whom to learn the catalog.
            reports.forEach(report -> report.lagging().forEach(server -> leaders.announce(report.shard(), server)));
            reports.forEach(report -> copies.announceLosses(catalog, report));
            gauges.sample(catalog, reports);
            warmUps.prepareForFailovers();
            copies.reviewService();
            if (confirmed) {
                reviewSetAside(catalog);
                copies.closeMisled(catalog);
            }
        }
        handovers.review(catalog);
        begun = true;
    }

    private void reviewSetAside(Catalog catalog) {
        Set<Integer> held = copies.held();
        setAside.folders()
                .review(
                        catalog,
                        copies.stored(),
                        shard -> !held.contains(shard) || catalog.shards().get(shard) == null);
        setAside.reportSoon();
    }

    /** For a server that was removed. It may have served copies that were given up, so it reports those before it stops. */
    public void retire(Catalog confirmed) {
        working.run(() -> {
            retired = true;
            copies.closeAll();
            setAside.folders().review(confirmed, copies.stored(), _ -> true);
        });
        setAside.report();
    }

    private void reportForgotten(Catalog catalog) {
        for (int shard : copies.stored()) {
            if (catalog.shards().get(shard) == null && forgotten.add(shard)) {
                LOG.warn("Keeping the copy of {} unused, since the catalog lacks that shard", Shard.label(shard));
            }
        }
    }

    /** A server that has joined its cluster has left quarantine, so its folder is no mere copy. */
    private void seal() {
        try {
            folder.accept();
            sealed = true;
        } catch (IOException e) {
            LOG.debug("Could not seal the data folder yet: {}", e.toString());
        }
    }

    private void save(Catalog catalog) {
        try {
            saves.save(catalog, folder);
        } catch (IOException e) {
            LOG.warn("Could not save the catalog: {}", e.toString());
        }
    }

    /** Judged by the caller, since the steward's thread may be waiting for the disk. */
    public Health health() {
        if (closed || !begun) {
            return new Health(false, closed ? "stopping" : "waiting for the founding servers");
        }
        Catalog catalog = view.get();
        Enrolment enrolment = catalog.servers().get(self);
        if (enrolment == null || enrolment.state() == Enrolment.State.REMOVED) {
            return new Health(false, "waiting for the catalog to let this server in");
        }
        if (!housed) {
            return new Health(false, "waiting for the expected servers to join");
        }
        for (int shard : copies.held()) {
            Copy copy = copies.get(shard);
            if (shard != Shard.CATALOG
                    && catalog.shards().get(shard) != null
                    && (copy == null || copy.leader() == null)) {
                return new Health(false, "waiting for shard " + shard + " to have a leader");
            }
        }
        return copies.held().stream()
                .filter(shard -> isCatchingUp(shard, catalog))
                .findFirst()
                .map(shard ->
                        new Health(false, "waiting for this server's copy of " + Shard.label(shard) + " to catch up"))
                .orElse(new Health(true, "ready"));
    }

    /** A copy that is still joining counts for nothing, so no roll need wait for it. */
    private boolean isCatchingUp(int id, Catalog catalog) {
        Shard shard = catalog.shards().get(id);
        Copy copy = copies.get(id);
        return shard != null && shard.copies().contains(self) && (copy == null || !copy.hasCaughtUp());
    }

    /** Stops the thread, and hands over the shards led here. */
    @Override
    public void close() {
        closed = true;
        wake.release();
        Uninterruptibles.joinUninterruptibly(thread);
        demotions.close();
        handovers.handOverAll(view.get());
        working.run(() -> {
            boolean confirmed = view.confirmed();
            Catalog catalog = view.get();
            if (confirmed && joined && !retired) {
                copies.destroyUnassigned(catalog, setAside::isCovered);
            }
            save(catalog);
        });
    }
}
