package dev.tidelock.cluster;

import com.google.common.io.Closer;
import dev.tidelock.cluster.admin.AdminDispatcher;
import dev.tidelock.cluster.admin.LastBackup;
import dev.tidelock.cluster.admin.Revocations;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.FitWitnesses;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.clock.ClockWatch;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.control.join.Adoption;
import dev.tidelock.cluster.control.join.ForeignFolder;
import dev.tidelock.cluster.control.join.Quarantine;
import dev.tidelock.cluster.control.join.StartCheck;
import dev.tidelock.cluster.control.join.ViewKeeper;
import dev.tidelock.cluster.control.level.LevelGuard;
import dev.tidelock.cluster.load.ClientLocator;
import dev.tidelock.cluster.load.Meter;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.shard.aside.SetAsideFolders;
import dev.tidelock.cluster.shard.aside.SetAsideWatch;
import dev.tidelock.cluster.shard.backup.Captures;
import dev.tidelock.cluster.shard.backup.Loads;
import dev.tidelock.cluster.shard.chunk.ChunkScrubber;
import dev.tidelock.cluster.shard.copy.BacklogLimiter;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.forward.Forwarding;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.loss.Recoveries;
import dev.tidelock.cluster.shard.order.MoveOrders;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.cluster.shard.query.Gauges;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.query.Traces;
import dev.tidelock.cluster.shard.query.Trends;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.steward.Reconciler;
import dev.tidelock.cluster.shard.steward.Regrouping;
import dev.tidelock.cluster.shard.warm.WarmUps;
import dev.tidelock.cluster.slow.SlowWatch;
import dev.tidelock.engine.Door;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Replication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a member together. Its pieces are closed in the reverse order of their making. */
final class RunningMember implements Member {
    private final Server self;
    private final Closer pieces;
    private final Transport transport;
    private final Calls services;
    private final Copies copies;
    private final Output output;
    private final Gauges gauges;
    private final Trends trends = new Trends();
    private final LastBackup lastBackup;
    private final WarmUps warmUps;
    private final Reconciler reconciler;
    private final ViewKeeper viewKeeper;
    private final LevelGuard levelGuard;
    private final StartCheck startCheck;
    private final Quarantine quarantine;
    private final Directory directory;
    private final AdminDispatcher admin;
    private final Meter meter;
    private final Revocations revocations;
    private final CompletableFuture<String> removed;
    private volatile Doorkeeper door = Doorkeeper.NONE;
    private volatile Supplier<Optional<String>> faults = Optional::empty;
    private volatile Supplier<Optional<Status.Certificate>> certificate = Optional::empty;

    static RunningMember start(MemberConfig config, Hardware hardware, int newestLevel) throws IOException {
        Closer pieces = Closer.create();
        try {
            return new RunningMember(config, hardware, newestLevel, pieces);
        } catch (IOException | RuntimeException e) {
            pieces.close();
            throw e;
        }
    }

    private RunningMember(MemberConfig config, Hardware hardware, int newestLevel, Closer pieces) throws IOException {
        this.pieces = pieces;
        self = config.self();
        DataFolder folder = new DataFolder(hardware.disk(), config.dataDirectory(), self.id());
        pieces.register(folder::close);
        Levels levels = LevelGuard.atStart(folder, newestLevel, config, hardware);
        Catalog stored = folder.load();
        CatalogView view = new CatalogView(Catalog.EMPTY);
        transport = hardware.connect(new TransportOptions(
                Quarantine.firstClusterId(self, folder, stored),
                self.id(),
                config.listen(),
                self.peer(),
                config.tls(),
                config.proxy(),
                levels));
        pieces.register(transport::close);
        Tally tally = new Tally();
        output = new Output(tally.recordBytes::sum);
        var forwarding = new Forwarding(transport, view::get, output);
        pieces.register(forwarding::close);
        Replication replication = Replication.start(
                forwarding.forRecords(),
                folder.disk(),
                hardware.memory(folder.groups()),
                folder.groups(),
                config.timing().replication(),
                new FitWitnesses(self, view::get));
        pieces.register(replication::close);
        services = new Calls(transport, Channels.SERVICES);
        pieces.register(services::close);
        Calls calls = new Calls(transport);
        pieces.register(calls::close);
        levelGuard = new LevelGuard(folder, transport, view);
        levelGuard.start(calls);
        if (stored.version() == 0) {
            levelGuard.avoidOldCluster(config);
        }

        Leaders leaders = new Leaders(transport, view);
        LeaderCalls leaderCalls = new LeaderCalls(calls, leaders);
        Controller controller = new Controller(config, view, calls, leaderCalls, leaders, newestLevel);
        copies = new Copies(
                transport,
                replication,
                folder,
                view,
                calls,
                leaders,
                tally,
                forwarding,
                controller,
                new Recoveries(calls, leaderCalls),
                this::isCleared,
                () -> door);
        pieces.register(MemoryPlan.ofServer().watchShards(copies::heapBytes, copies::shareHeap)::run);
        pieces.register(copies.transfers()::close);
        gauges = new Gauges(copies, tally, forwarding, trends);
        lastBackup = new LastBackup(folder);
        warmUps = new WarmUps(copies, calls, tally);
        ClientLocator clientLocator = new ClientLocator();
        SlowWatch slowWatch = new SlowWatch(transport, folder.disk(), clientLocator.contact());
        pieces.register(hardware.onTick(slowWatch::tick)::run);
        var setAside = new SetAsideWatch(new SetAsideFolders(self.id(), folder, stored), view, calls, leaderCalls);
        reconciler =
                new Reconciler(config, transport, folder, view, copies, leaders, warmUps, gauges, slowWatch, setAside);
        viewKeeper = new ViewKeeper(config, transport, calls, view, leaders, copies);
        startCheck = new StartCheck(calls, view, viewKeeper, copies);
        quarantine = new Quarantine(config, transport, calls, folder, view);
        Adoption adoption = new Adoption(self.id(), quarantine, replication, calls);
        directory = new CatalogDirectory(view, leaders, copies, viewKeeper);
        revocations = new Revocations(self.id(), stored, view, viewKeeper, calls, leaderCalls, () -> door);
        admin = new AdminDispatcher(
                self.id(),
                view,
                viewKeeper,
                quarantine,
                adoption,
                calls,
                leaders,
                leaderCalls,
                copies.transfers(),
                revocations,
                transport);

        controller.serve(copies::lastOrders);
        warmUps.serve();
        admin.serve(copies);
        revocations.serve(copies);
        Orders orders = new Orders(copies, leaderCalls);
        orders.serve(calls);
        new MoveOrders(copies, orders, warmUps, view, leaders).serve(calls);
        meter = new Meter(copies, view, tally, clientLocator, () -> slowWatch.isDemoted(view.get(), self.id()));
        meter.serve(calls);
        trends.serve(calls);
        new ClockWatch(self.id(), view, calls).start();
        new Queries(copies, this::fault, slowWatch, newestLevel, () -> certificate.get(), revocations::digest)
                .serve(calls);
        new Traces(self.id(), copies, calls).serve();
        new Captures(self.id(), copies, calls).serve();
        lastBackup.serve(calls);
        new Loads(self.id(), copies, view, viewKeeper::refresh).serve(calls);
        new Regrouping(self.id(), copies, view).serve(calls);
        BacklogLimiter.serve(calls, copies);
        copies.space().start();
        pieces.register(copies.space()::close);
        ChunkScrubber scrubber = new ChunkScrubber(copies);
        scrubber.start();
        pieces.register(scrubber::close);
        removed = viewKeeper
                .turnedAway()
                .thenApplyAsync(
                        reason -> {
                            if (viewKeeper.confirm().join()) {
                                reconciler.retire(view.get());
                            }
                            return reason;
                        },
                        Threads.VIRTUAL);

        startCheck.start();
        reconciler.start();
        pieces.register(reconciler::close);
        viewKeeper.answerKnocks(quarantine::noteEmpty);
        quarantine.start(stored, () -> viewKeeper.start(reconciler::found, reconciler::join));
        adoption.start();
        new ForeignFolder(transport, view, quarantine, reconciler).watch(calls);
    }

    boolean isCleared(int shard) {
        return startCheck.isCleared(shard);
    }

    @Override
    public Server self() {
        return self;
    }

    @Override
    public Directory directory() {
        return directory;
    }

    @Override
    public @Nullable Leadership leadership(int shard) {
        return copies.openHost(shard);
    }

    @Override
    public @Nullable LocalCopy copy(int shard) {
        return copies.get(shard);
    }

    @Override
    public Output output() {
        return output;
    }

    @Override
    public Service service(String name, Service.Handler handler) {
        return services.serve(name, handler);
    }

    @Override
    public ClientLocator audience() {
        return meter.audience();
    }

    @Override
    public void noteWait(String connector, long nanos) {
        trends.noteWait(connector, nanos);
        meter.noteWait(connector, nanos);
    }

    @Override
    public ClusterAdmin admin() {
        return admin;
    }

    @Override
    public void onWarmUp(Consumer<BooleanSupplier> drill) {
        warmUps.setDrill(drill);
    }

    @Override
    public void drillWhileIdle(BooleanSupplier mustStop) {
        warmUps.drillWhileIdle(mustStop);
    }

    @Override
    public void heed(Doorkeeper source) {
        door = source;
    }

    @Override
    public Door door() {
        return door;
    }

    @Override
    public Set<String> revokedTokens() {
        return revocations.inCatalog();
    }

    @Override
    public void reportFaults(Supplier<Optional<String>> source) {
        faults = source;
    }

    @Override
    public void reportCertificate(Supplier<Status.Certificate> source) {
        certificate = () -> Optional.of(source.get());
    }

    private Optional<String> fault() {
        return quarantine.reason().or(faults);
    }

    @Override
    public Health health() {
        Health health = quarantine
                .reason()
                .map(why -> new Health(false, "this server " + why))
                .orElseGet(reconciler::health);
        // Its own shards show whether a server is in touch, if it has any.
        boolean bare = copies.held().stream().allMatch(shard -> shard == Shard.CATALOG);
        return health.ready() && bare && viewKeeper.isCutOff()
                ? new Health(false, "waiting to hear from the leader of any shard")
                : health;
    }

    @Override
    public boolean holdsCopies() {
        return !copies.held().isEmpty();
    }

    @Override
    public List<Reading> readings(Predicate<String> connectors) {
        return Stream.concat(gauges.readings(connectors).stream(), lastBackup.readings())
                .toList();
    }

    @Override
    public CompletableFuture<String> stopped() {
        return removed.applyToEither(levelGuard.shutOut(), reason -> reason);
    }

    /** Stops without a word to the other servers, as a crash does. */
    void halt() {
        transport.close();
        close();
    }

    @Override
    public synchronized void close() {
        try {
            pieces.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
