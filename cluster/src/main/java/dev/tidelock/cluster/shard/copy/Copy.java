package dev.tidelock.cluster.shard.copy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.History;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.shard.chunk.ChunkRepair;
import dev.tidelock.cluster.shard.chunk.ChunkTransfers;
import dev.tidelock.cluster.shard.chunk.CopyChunks;
import dev.tidelock.cluster.shard.chunk.SpillFiles;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.loss.Losses;
import dev.tidelock.cluster.shard.loss.Recoveries;
import dev.tidelock.cluster.shard.loss.Renumbering;
import dev.tidelock.cluster.shard.loss.RevisionReports;
import dev.tidelock.cluster.shard.loss.Strays;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.state.Feeds;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.cluster.shard.state.TermFacts;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.Door;
import dev.tidelock.engine.Engine;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.engine.Turn;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Loop;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.Replication;
import dev.tidelock.replication.StateMachine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This server's copy of one shard, or of the catalog, from its start until it is closed. */
public final class Copy implements LocalCopy {
    private static final Logger LOG = LoggerFactory.getLogger(Copy.class);
    private static final Pattern GROUP_ID = Pattern.compile("shard-(0|[1-9][0-9]{0,8})");

    /** How long a server that has just been dialled may take to count as within reach. */
    private static final Duration DIAL_PATIENCE = Duration.ofSeconds(2);

    /** How long a neighbour that is within reach may take to elect a leader and answer. */
    private static final Duration NEIGHBOUR_PATIENCE = Duration.ofSeconds(10);

    /** A leader that cannot commit must still be able to give way. */
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(5);

    /** Starts the work of the catalog's leader for a term, and returns what ends it. Neither may block. */
    public interface CatalogDuty {
        Runnable begin(CatalogMachine machine, Supplier<Group> group, long term, boolean restarted);
    }

    /** @param cleared whether a shard may serve by the view, as {@link dev.tidelock.cluster.control.join.StartCheck} decides */
    record Context(
            Loop loop,
            Path folder,
            CatalogView view,
            Calls calls,
            Leaders leaders,
            Frames frames,
            ChunkTransfers transfers,
            Tally tally,
            CatalogDuty duty,
            Recoveries recoveries,
            RevisionReports revisions,
            IntPredicate cleared,
            Supplier<Door> door) {}

    private record Comparison(
            ShardMachine.Holdings holdings,
            Catalog catalog,
            @Nullable String waitingFor) {}

    private final int shard;
    private final Context context;
    private final CopyChunks chunks;
    private final ChunkRepair repair;
    private final StateMachine machine;
    // A lone copy may be elected before startGroup returns.
    private final CompletableFuture<Group> group = new CompletableFuture<>();
    private final Standby standby = new Standby();
    private final Renumbering renumbering = new Renumbering();
    private final Feeds feeds = new Feeds(this::position);
    private volatile @Nullable EngineHost host;
    private volatile boolean leading;
    private volatile boolean broken;
    private volatile long headBytes;
    private volatile int chunkGrowth = 1;

    /** The latest term in which this copy has let clients in. */
    private volatile long openTerm;

    private volatile long leastHeapBytes = MemoryPlan.ofServer().heapBytes();

    private final EngineTerms terms = new EngineTerms();

    /** Evidence that the shard has lost records, and the version of the view when it was seen. */
    private record Rollback(String reason, long version) {}

    private volatile @Nullable Rollback rollback;
    private volatile @Nullable Comparison compared;

    Copy(int shard, Context context) {
        this.shard = shard;
        this.context = context;
        chunks = new CopyChunks(
                hash -> context.transfers().fetch(shard, hash), (missing, index) -> repair().gather(missing, index));
        repair = new ChunkRepair(this, chunks, context.transfers());
        machine = shard == Shard.CATALOG
                ? new CatalogMachine(context.view(), new CatalogTerms())
                : new ShardMachine(
                        shard,
                        terms::level,
                        terms,
                        feeds,
                        new SpillFiles(
                                shard,
                                context.folder(),
                                () -> heapShare(MemoryPlan.ofServer().heapBytes())
                                        .bytes()),
                        chunks);
    }

    public static String groupId(int shard) {
        return "shard-" + shard;
    }

    /** Empty for any other name, such as that of a backup. */
    static OptionalInt shardOf(String groupId) {
        Matcher name = GROUP_ID.matcher(groupId);
        return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
    }

    void start(Replication replication, Collection<String> members, BooleanSupplier hadRecords) {
        try {
            group.complete(replication.startGroup(groupId(shard), members, machine, hadRecords));
        } catch (RuntimeException e) {
            group.completeExceptionally(e);
            throw e;
        }
    }

    public int shard() {
        return shard;
    }

    public Group group() {
        return group.join();
    }

    /** Gives the lead away once the log names the streams that this will redirect, so that the successor waits for them, or else fails. */
    public CompletableFuture<Void> handOver(String next) {
        return handOver(next, HANDOVER_PATIENCE, false);
    }

    /** For a server that cannot go on leading. After that time it hands over anyway, which for its streams is then like a failover. */
    public CompletableFuture<Void> handOverWithin(String next, Duration limit) {
        return handOver(next, limit, true);
    }

    private CompletableFuture<Void> handOver(String next, Duration limit, boolean urgent) {
        EngineHost current = host();
        Server successor = context.view().get().server(next);
        if (current == null || successor == null) {
            return group().transferLeadership(next);
        }
        return current.handOver(successor, limit, urgent, () -> group().transferLeadership(next));
    }

    public StateMachine machine() {
        return machine;
    }

    public CopyChunks chunks() {
        return chunks;
    }

    public ChunkRepair repair() {
        return repair;
    }

    /** Whether its disk has come to hold all that the other copies had when it started. It never blocks. */
    public boolean hasCaughtUp() {
        return group().hasCaughtUp()
                && (shard == Shard.CATALOG || (repair.findings().caughtUp() && repair.awaited() == 0));
    }

    public boolean started() {
        return group.isDone() && !group.isCompletedExceptionally();
    }

    /** Null unless this copy leads and its engine runs. */
    public @Nullable EngineHost host() {
        EngineHost current = host;
        return current == null || current.ended() ? null : current;
    }

    /** As {@link #host}, once clients may use it. */
    public @Nullable EngineHost openHost() {
        EngineHost current = host();
        return current != null && current.term() == openTerm ? current : null;
    }

    @Override
    public long position() {
        return group().status().appliedIndex();
    }

    /** An empty record carries the news like any other. */
    @Override
    public void announceCommits() {
        EngineHost current = host();
        if (current != null) {
            group().append(current.term(), new byte[0], _ -> {});
        }
    }

    @Override
    public Runnable feed(Reader reader, Sink sink) {
        return feeds.open(reader, sink);
    }

    /** Null unless this is a copy of the catalog. */
    public @Nullable CatalogMachine catalog() {
        return machine instanceof CatalogMachine catalog ? catalog : null;
    }

    /** The leader as Raft knows it here. */
    public @Nullable String leader() {
        return started() ? group().leader().orElse(null) : null;
    }

    /** Whether it leads, and may not serve until the catalog's servers have confirmed its parts. */
    public boolean awaitsCatalog() {
        return terms.waiting != null && !context.cleared().test(shard);
    }

    /** Whether this copy still leads although its engine has failed. */
    public boolean broken() {
        return broken;
    }

    /** To be called when the catalog has changed, since servers may have more copies than before. */
    void shareHeap() {
        EngineHost current = host();
        if (current != null) {
            MemoryPlan.ShardShare share = heapShare(leastHeapBytes);
            current.submit(0, engine -> limit(engine, share));
        }
    }

    /** From the {@link BacklogLimiter}, with the smallest heap among the shard's servers. */
    void fitHeap(long bytes) {
        if (Math.min(bytes, MemoryPlan.ofServer().heapBytes()) != leastHeapBytes) {
            leastHeapBytes = Math.min(bytes, MemoryPlan.ofServer().heapBytes());
            shareHeap();
        }
    }

    private void limit(Engine engine, MemoryPlan.ShardShare share) {
        headBytes = share.headBytes();
        chunkGrowth = share.chunkGrowth();
        engine.admin().limitMemory(share.bytes(), share.stepBytes());
    }

    private MemoryPlan.ShardShare heapShare(long heapBytes) {
        Catalog catalog = context.view().get();
        Multiset<String> copies = HashMultiset.create();
        catalog.dataShards().forEach(any -> copies.addAll(any.holders()));
        return MemoryPlan.ofServer()
                .shardShare(
                        catalog.copies(shard).stream()
                                .mapToInt(copies::count)
                                .max()
                                .orElse(Shard.COPIES),
                        mostDefinitionBytes(),
                        heapBytes);
    }

    /** On any of the shard's servers. */
    private long mostDefinitionBytes() {
        Catalog catalog = context.view().get();
        return catalog.copies(shard).stream()
                .mapToLong(new Footprint(catalog)::on)
                .max()
                .orElse(0);
    }

    /** From the steward's thread, now and then. */
    public void prepareForFailover() {
        if (machine instanceof ShardMachine data
                && standby.isRehearsalDue(data.installs(), leading)
                && hasRoomToRehearse()) {
            Thread thread = Threads.platform("warm-up-" + shard).newThread(data::warmUp);
            thread.setUncaughtExceptionHandler((_, e) -> Bugs.report("Could not warm up shard " + shard, e));
            thread.start();
        }
    }

    /** See {@link Renumbering#noteFork}. */
    public void noteFork() {
        renumbering.noteFork(context.view().get());
    }

    /** On a leader, starts or stops serving, as the view now demands. Any thread may call, and the steward's does now and then. */
    void reviewService() {
        EngineHost leader = terms.latest();
        if (leader == null
                || !(machine instanceof ShardMachine data)
                || !context.cleared().test(shard)) {
            return;
        }
        // The view is read first, so that the shard has all that the view says of it.
        Catalog catalog = context.view().get();
        terms.review(leader, data.holdings(), catalog);
    }

    /**
     * Stops the shard until an operator recovers it, after that version of the catalog. Any thread may call.
     *
     * @param why what shows that the shard has lost records, in words that follow "since"
     */
    private void stop(String why, Catalog catalog) {
        if (rollbackSeen() == null) {
            LOG.error("Stopping shard {}, since {}", shard, why);
            rollback = new Rollback(why, catalog.version());
        }
    }

    private @Nullable String whyStopped() {
        Catalog catalog = context.view().get();
        return machine instanceof ShardMachine data
                ? whyStopped(data.holdings(), catalog)
                : ((CatalogMachine) machine).catalog().whyStopped();
    }

    private @Nullable String whyStopped(ShardMachine.Holdings holdings, Catalog catalog) {
        return Recoveries.stoppedFor(shard, holdings, catalog)
                .map(Losses::knownToNeighbour)
                .orElse(rollbackSeen());
    }

    private @Nullable String rollbackSeen() {
        Rollback seen = rollback;
        if (seen == null) {
            return null;
        }
        History history = context.view().get().history();
        return history.contains(seen.version()) && history.recoveredAt(shard) <= seen.version() ? seen.reason() : null;
    }

    Stream<LastOrder> lastOrders() {
        if (!(machine instanceof ShardMachine data)) {
            return Stream.empty();
        }
        ShardMachine.Holdings holdings = data.holdings();
        Set<String> running = holdings.parts().stream()
                .filter(part -> terms.latest() != null && part.state() == StoredPart.State.RUNNING)
                .map(StoredPart::connector)
                .collect(Collectors.toSet());
        Stream<LastOrder> orders = holdings.facts().orders().entrySet().stream()
                .map(order -> new LastOrder(order.getKey(), order.getValue(), running.contains(order.getKey())));
        return Stream.concat(
                orders, Stream.of(LastOrder.aboutShard(holdings.facts().latestOtherVersion())));
    }

    /** The connectors whose parts should run here, and are missing. */
    List<String> lost(Catalog catalog) {
        return machine instanceof ShardMachine data ? Losses.lost(shard, data.holdings(), catalog) : List.of();
    }

    public List<StoredPart> parts() {
        return machine instanceof ShardMachine data ? data.holdings().parts() : List.of();
    }

    public long heapBytes() {
        return machine instanceof ShardMachine data ? data.heapBytes() : 0;
    }

    public long appliedBytes() {
        return machine instanceof ShardMachine data ? data.appliedBytes() : 0;
    }

    public void warmUp() {
        if (machine instanceof ShardMachine data && hasRoomToRehearse()) {
            data.warmUp();
        }
    }

    private boolean hasRoomToRehearse() {
        return mostDefinitionBytes() <= Footprint.limit(MemoryPlan.ofServer().heapBytes());
    }

    /** It walks the whole catalog, so the answer is kept while neither has changed. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable String waitingFor(ShardMachine.Holdings holdings, Catalog catalog) {
        Comparison last = compared;
        if (last == null || last.holdings() != holdings || last.catalog() != catalog) {
            last = new Comparison(holdings, catalog, Losses.waitingFor(shard, holdings, catalog));
            compared = last;
        }
        return last.waitingFor();
    }

    public CopyReport report() {
        if (!started()) {
            return CopyReport.idle(shard, "its log to be read");
        }
        GroupStatus status = group().status();
        boolean elected = status.role() == GroupStatus.Role.LEADER;
        String stopped = elected ? whyStopped() : null;
        boolean checking = host() != null && openHost() == null;
        boolean serving = leading && !broken && elected && stopped == null && !checking;
        // The view is read first, so that the shard has all that the view says of it.
        Catalog catalog = context.view().get();
        String waitingFor = serving && machine instanceof ShardMachine data
                ? waitingFor(data.holdings(), catalog)
                : status.waitingFor();
        if (!serving) {
            compared = null;
        }
        CopyReport.Stop stop = null;
        if (status.role() == GroupStatus.Role.STRANDED) {
            stop = status.stop() == GroupStatus.Stop.FORKED ? CopyReport.Stop.FORKED : CopyReport.Stop.INCOMPLETE;
            waitingFor += "; put the right files back, or run `recover`";
        } else if (stopped != null) {
            stop = CopyReport.Stop.ROLLED_BACK;
            waitingFor = CopyReport.operator(stopped);
        } else if (elected && shard != Shard.CATALOG && !context.cleared().test(shard)) {
            stop = CopyReport.Stop.UNCLEARED;
            waitingFor = "most of the catalog's servers to confirm its parts, since all its copies have restarted";
        } else if (checking) {
            waitingFor = "its neighbours to confirm its state, since most of its copies have restarted";
        }
        boolean gathering = repair.isGathering();
        HashCode unoffered = gathering ? repair.unoffered() : null;
        if (stop == null && unoffered != null) {
            waitingFor = "chunks of its leader's snapshot that no server that answers has, such as "
                    + Losses.fileOf(shard, unoffered);
        } else if (stop == null && repair.awaited() > 0) {
            waitingFor = "%d chunks of its leader's snapshot, %s".formatted(repair.awaited(), fromOtherCopies());
        }
        EngineHost current = host();
        if (waitingFor == null && current != null && !current.outOfStep().isEmpty()) {
            waitingFor = Losses.waitingForOutOfStep(current.outOfStep());
        }
        if (waitingFor == null && machine instanceof ShardMachine data) {
            waitingFor = waitingForChunks(data, serving);
        }
        List<String> lagging = status.copies().stream()
                .filter(copy -> !copy.caughtUp() || repair.othersBehind().contains(copy.serverId()))
                .map(GroupStatus.Copy::serverId)
                .toList();
        return new CopyReport(
                shard,
                serving,
                !(machine instanceof ShardMachine data) || data.used(),
                status.term(),
                status.members(),
                lagging,
                status.logBytes(),
                stop,
                broken ? "a new leader, since the engine failed" : waitingFor,
                gathering,
                unoffered != null);
    }

    /** Only a leader calls a chunk lost, since a follower may still list one that the others are done with. */
    private @Nullable String waitingForChunks(ShardMachine data, boolean serving) {
        ChunkRepair.Findings found = repair.findings();
        if (serving && !found.lost().isEmpty()) {
            return Losses.waitingForChunks(shard, found.lost(), data.holdersOf(found.lost()));
        }
        if (found.missing() > 0) {
            return "%d of its %d chunks, %s".formatted(found.missing(), found.listed(), fromOtherCopies());
        }
        return found.caughtUp() || serving ? null : "its log to be applied";
    }

    private String fromOtherCopies() {
        return "from other copies" + (context.transfers().hasRoom() ? "" : ", and disk space for them");
    }

    private void elected(long term) {
        leading = true;
        context.tally().terms.increment();
        context.leaders().elected(shard, term);
    }

    private void deposed() {
        leading = false;
        broken = false;
        context.leaders().deposed(shard);
    }

    private final class CatalogTerms implements CatalogMachine.Leading {
        private Runnable endDuty = () -> {};

        @Override
        public void began(CatalogMachine catalog, long term, boolean restarted) {
            endDuty = context.duty().begin(catalog, Copy.this::group, term, restarted);
            elected(term);
        }

        @Override
        public void ended() {
            deposed();
            endDuty.run();
        }
    }

    private final class EngineTerms implements ShardMachine.Leading, EngineHost.Surroundings {
        /** It leads, but does not serve yet. */
        private volatile @Nullable EngineHost waiting;

        private final AtomicLong recovery = new AtomicLong();
        private long restartTerm;

        @Override
        public synchronized void began(
                long term, long restartTerm, Engine engine, TermFacts facts, Function<Turn, byte[]> records) {
            limit(engine, heapShare(leastHeapBytes));
            engine.admin().mover().watch(context.view().sightings()::note);
            EngineHost next =
                    new EngineHost(context.loop(), shard, term, engine, facts, records, this, context.tally());
            this.restartTerm = restartTerm;
            renumbering.noteNewEngine();
            waiting = next;
            reviewService();
        }

        @Nullable
        EngineHost latest() {
            EngineHost next = waiting;
            return next == null ? host() : next;
        }

        /** The holdings were read while {@code leader} led. */
        synchronized void review(EngineHost leader, ShardMachine.Holdings holdings, Catalog catalog) {
            if (!leader.equals(latest())) {
                return;
            }
            recovery.accumulateAndGet(Recoveries.latest(shard, holdings, catalog), Math::max);
            if (whyStopped(holdings, catalog) != null) {
                if (leader.equals(host)) {
                    // A new engine needs a new term, whose leader then waits.
                    giveUpTerm(leader);
                }
            } else if (Losses.knownToCatalog(shard, holdings, catalog).isPresent()) {
                stopIfStillMissed(leader, catalog);
            } else {
                renumbering.review(leader, holdings, catalog);
                Strays.review(leader, holdings, catalog);
                context.recoveries().record(leader, holdings, catalog);
                boolean unchecked = !Recoveries.isChecked(holdings, restartTerm);
                if (unchecked && openTerm == leader.term()) {
                    Recoveries.logCheck(leader, holdings);
                }
                if (leader.equals(waiting)) {
                    open(leader, unchecked);
                    host = leader;
                    waiting = null;
                    elected(leader.term());
                    leader.start();
                    var _ = context.calls().background(new BacklogLimiter(Copy.this, leader, context)::run);
                }
            }
        }

        /** Copies that have restarted may have been rolled back, so the neighbours within reach are heard before any client. */
        private void open(EngineHost leader, boolean unchecked) {
            openTerm = unchecked ? 0 : leader.term();
            if (unchecked) {
                Deadline dialled = Deadline.after(DIAL_PATIENCE);
                Deadline last = Deadline.after(NEIGHBOUR_PATIENCE);
                IntPredicate mayAnswer =
                        neighbour -> !dialled.passed() || (!last.passed() && maySayMore(leader, neighbour));
                leader.submit(0, engine -> engine.admin().checkWithNeighbours(mayAnswer, () -> passed(leader)));
            }
        }

        private synchronized void passed(EngineHost leader) {
            if (leader.equals(host)) {
                openTerm = leader.term();
                // It wakes the clients that wait for a leader.
                context.leaders().elected(shard, leader.term());
                context.loop().execute(Copy.this::reviewService);
            }
        }

        /** Whether the neighbour may yet elect a leader, or has a copy within reach that has not said what it knows. */
        private boolean maySayMore(EngineHost leader, int neighbour) {
            List<String> copies = context.view().get().copies(neighbour);
            List<String> reached = copies.stream()
                    .filter(server -> !context.frames().isOutOfReach(server))
                    .toList();
            return !context.revisions().hasHeardStop(leader, neighbour)
                    && (2 * reached.size() > copies.size()
                            || !reached.stream()
                                    .allMatch(server -> context.revisions().hasHeard(leader, neighbour, server)));
        }

        /** A deposed leader lacks its successor's orders too. Only one that commits after it has read the view is sure. */
        private void stopIfStillMissed(EngineHost leader, Catalog catalog) {
            var _ = group.thenAccept(started -> started.append(leader.term(), new byte[0], committed -> {
                if (committed && machine instanceof ShardMachine data) {
                    Catalog now = context.view().get();
                    if (now.history().recoveredAt(shard) <= catalog.history().recoveredAt(shard)) {
                        Losses.knownToCatalog(shard, data.holdings(), catalog).ifPresent(why -> stop(why, now));
                    }
                }
            }));
        }

        @Override
        public synchronized void ended() {
            EngineHost last = waiting == null ? host : waiting;
            waiting = null;
            host = null;
            deposed();
            if (last != null) {
                last.end();
            }
        }

        /** The clients would otherwise begin to shake hands only when they are turned away. */
        @Override
        public void mayEnd(List<String> others) {
            EngineHost current = host();
            if (current != null) {
                // A client asks the one that it heard of last.
                others.reversed().stream()
                        .map(context.view().get()::server)
                        .filter(Objects::nonNull)
                        .filter(Server::hasAddresses)
                        .forEach(current::announceSuccessor);
            }
        }

        @Override
        public synchronized void broke(EngineHost failed) {
            if (failed.equals(host)) {
                broken = true;
                context.leaders().deposed(shard);
            }
        }

        @Override
        public void giveUpTerm(EngineHost leader) {
            broke(leader);
            leader.end();
        }

        @Override
        public Group group() {
            return Copy.this.group();
        }

        @Override
        public long recovery() {
            return recovery.get();
        }

        @Override
        public boolean acceptsRollback(EngineHost leader, String connector, long lostUnder) {
            Catalog catalog = context.view().get();
            if (recovery.accumulateAndGet(catalog.history().recoveredAt(shard), Math::max) > lostUnder) {
                return true;
            }
            Recoveries.logStop(leader, connector, lostUnder);
            stop(Losses.knownToNeighbour(connector), catalog);
            context.loop().execute(Copy.this::reviewService);
            return false;
        }

        @Override
        public ChunkIo chunks(Executor inputs) {
            return chunks.forEngine(inputs, () -> headBytes, () -> chunkGrowth);
        }

        @Override
        public Door door() {
            return context.door().get();
        }

        @Override
        public int level() {
            return context.view().get().level();
        }

        @Override
        public boolean missesCopyOf(int neighbour) {
            return context.view().get().copies(neighbour).stream().anyMatch(context.frames()::isOutOfReach);
        }

        @Override
        public boolean suspects(int neighbour) {
            return context.frames().suspects(neighbour);
        }

        @Override
        public void send(long term, Turn.Frame frame) {
            context.frames().send(shard, term, frame);
        }

        @Override
        public void pass(long term, int toShard, byte[] message) {
            context.frames().pass(shard, term, toShard, message);
        }
    }
}
