package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.LocalCopy;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.chunk.ChunkHolder;
import dev.tidelock.cluster.shard.chunk.ChunkRepair;
import dev.tidelock.cluster.shard.chunk.CopyChunks;
import dev.tidelock.cluster.shard.chunk.SpillFiles;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.loss.Losses;
import dev.tidelock.cluster.shard.loss.Renumbering;
import dev.tidelock.cluster.shard.state.Feeds;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.StoredPart;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.Replication;
import dev.tidelock.replication.StateMachine;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This server's copy of one shard, or of the catalog, from its start until it is closed. */
public final class Copy implements LocalCopy, ChunkHolder {

    /** A leader that cannot commit must still be able to give way. */
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(5);

    /** Starts the work of the catalog's leader for a term, and returns what ends it. Neither may block. */
    public interface CatalogDuty {
        Runnable begin(CatalogMachine machine, Supplier<Group> group, long term, boolean restarted);
    }

    private final int shard;
    private final CopyContext context;
    private final CopyChunks chunks;
    private final ChunkRepair repair;
    private final StateMachine machine;
    // A lone copy may be elected before startGroup returns.
    private final CompletableFuture<Group> group = new CompletableFuture<>();

    private final Feeds feeds = new Feeds(this::position);
    private final Lead lead;
    private final HeapShare heap;
    private final EngineTerms terms;
    private final CopyReporter reporter;

    /** The servers that it asks at its start, whatever its log says. */
    private volatile List<String> expected = List.of();

    private volatile boolean forced;

    Copy(int shard, CopyContext context) {
        this.shard = shard;
        this.context = context;
        lead = new Lead(shard, context);
        heap = new HeapShare(shard, context.view());
        terms = new EngineTerms(this, lead, heap, context);
        reporter = new CopyReporter(this, lead, context);
        chunks = new CopyChunks(
                hash -> context.transfers().fetch(shard, hash), (missing, index) -> repair().gather(missing, index));
        repair = new ChunkRepair(this, chunks, context.transfers());
        machine = shard == Shard.CATALOG
                ? new CatalogMachine(context.view(), new CatalogTerms())
                : new ShardMachine(
                        shard,
                        () -> context.view().get().level(),
                        terms,
                        feeds,
                        new SpillFiles(shard, context.folder(), heap::ownBytes),
                        chunks);
    }

    void start(Replication replication, Collection<String> members, BooleanSupplier hadRecords) {
        expected = List.copyOf(members);
        try {
            group.complete(replication.startGroup(Shard.groupId(shard), members, machine, hadRecords));
        } catch (RuntimeException e) {
            group.completeExceptionally(e);
            throw e;
        }
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public Group group() {
        return group.join();
    }

    /** As {@link #group}, for a thread that the start itself may wait for. */
    void onceStarted(Consumer<Group> action) {
        var _ = group.thenAccept(action);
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

    @Override
    public StateMachine machine() {
        return machine;
    }

    @Override
    public CopyChunks chunks() {
        return chunks;
    }

    @Override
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
        return terms.host();
    }

    @Override
    public boolean leads() {
        return host() != null;
    }

    /** As {@link #host}, once clients may use it. */
    public @Nullable EngineHost openHost() {
        return terms.openHost();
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
        if (group().isHollow()) {
            sink.ended();
            return () -> {};
        }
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
    boolean awaitsCatalog() {
        return terms.awaitsCatalog();
    }

    /** Whether this copy still leads although its engine has failed. */
    public boolean broken() {
        return lead.isBroken();
    }

    /** To be called when the catalog has changed, since servers may have more copies than before. */
    void shareHeap() {
        EngineHost current = host();
        if (current != null) {
            current.submit(0, heap.limit());
        }
    }

    /** From the {@link BacklogLimiter}, with the smallest heap among the shard's servers. */
    void fitHeap(long bytes) {
        if (heap.fit(bytes)) {
            shareHeap();
        }
    }

    /** See {@link Renumbering#noteFork}. */
    public void noteFork() {
        terms.noteFork();
    }

    /** On an operator's word. See {@link Group#forceMembers}. */
    public CompletableFuture<Void> goOnWith(List<String> survivors) {
        noteFork();
        expected = survivors;
        forced = true;
        return group().forceMembers(survivors);
    }

    /** Whether it waits for servers that are not among these. Alone in its log, or among survivors, it must hear from all that it expects. */
    boolean asksBeyond(List<String> holders) {
        GroupStatus status = group().status();
        return status.role() == GroupStatus.Role.ASKING
                && (forced || status.members().size() == 1)
                && !holders.containsAll(expected);
    }

    /** See {@link EngineTerms#review}. The steward calls it now and then. */
    void reviewService() {
        terms.review();
    }

    @Nullable
    String whyStopped() {
        return machine instanceof CatalogMachine own ? own.catalog().whyStopped() : terms.whyStopped();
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

    public List<StoredPart> partsOf(String connector) {
        return machine instanceof ShardMachine data ? data.holdings().held().of(connector) : List.of();
    }

    public long heapBytes() {
        return machine instanceof ShardMachine data ? data.heapBytes() : 0;
    }

    public long appliedBytes() {
        return machine instanceof ShardMachine data ? data.appliedBytes() : 0;
    }

    public void warmUp() {
        if (machine instanceof ShardMachine data && heap.hasRoomToRehearse()) {
            data.warmUp();
        }
    }

    public CopyReport report() {
        return reporter.report();
    }

    private final class CatalogTerms implements CatalogMachine.Leading {
        private Runnable endDuty = () -> {};

        @Override
        public void began(CatalogMachine catalog, long term, boolean restarted) {
            endDuty = context.duty().begin(catalog, Copy.this::group, term, restarted);
            lead.begin(term);
        }

        @Override
        public void ended() {
            lead.end();
            endDuty.run();
        }
    }
}
