package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.BacklogUse;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.Explanation;
import dev.tidelock.engine.FirstItem;
import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.KeptClient;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Mover;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.Tracers;
import dev.tidelock.engine.UnbuildablePartException;
import dev.tidelock.engine.deploy.Arrivals;
import dev.tidelock.engine.deploy.ClosedPorts;
import dev.tidelock.engine.deploy.Remains;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.engine.deploy.Verdicts;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.history.Excerpt;
import dev.tidelock.engine.history.StepHistory;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.link.Greeting;
import dev.tidelock.engine.link.Links;
import dev.tidelock.engine.move.Moves;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.PartLocations;
import dev.tidelock.engine.port.ClosedSession;
import dev.tidelock.engine.port.ParkedSessions;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.port.Sealing;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.store.Weight;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deployments on one leader: adds and removes them, and passes each what its neighbours say. */
final class Parts implements Admin, Links.Listener, Moves.Residents {
    /** Up to this much, a stopped part's outcomes are cheaper to keep alone than with the part. */
    private static final long LIGHT_BYTES = 256 << 10;

    private static final long CHECK_EVERY_NANOS = 10_000_000;

    final Context context;
    final HeldMessages held = new HeldMessages();
    private final Budget budget;
    private final PartMemory partMemory;
    private final Predicate<PartId> halted;
    private final Arrivals arrivals;
    private final Moves moves;
    private final ParkedSessions parked;
    private final Map<Long, AssembledPart> parts = new LinkedHashMap<>();
    private final Map<String, List<AssembledPart>> byConnector = new HashMap<>();
    private final Set<AssembledPart> haltedParts = new LinkedHashSet<>();

    private final Peers peers = new Peers();
    private final PartSampler sampler;

    Parts(Store store, long term, long nowNanos, PartMemory partMemory, Predicate<PartId> halted) {
        this.halted = halted;
        this.partMemory = partMemory;
        context = new Context(store, term, nowNanos, this);
        budget = new Budget(context);
        sampler = new PartSampler(context, parts::get);
        arrivals = new Arrivals(context, this::start);
        parked = new ParkedSessions(context);
        moves = new Moves(context, this);
        for (PartStore part : store.parts()) {
            recover(part);
        }
        keepLinks();
    }

    private void recover(PartStore store) {
        try {
            if (moves.recover(store)) {
                return;
            }
            if (store.stage().isIncomplete()) {
                arrivals.recover(store);
            } else {
                add(store);
            }
        } catch (RuntimeException | StackOverflowError e) {
            throw new UnbuildablePartException(PartId.of(store.part()), e);
        }
    }

    @Nullable
    PortEnd port(String connector, String port) {
        AssembledPart part = open(connector);
        return part == null ? null : part.port(port);
    }

    /** The connector's part whose ports take requests. */
    @Nullable
    AssembledPart open(String connector) {
        // The latest first: a shard that was put back from a backup may still run an earlier one.
        for (AssembledPart part : byConnector.getOrDefault(connector, List.of()).reversed()) {
            if (part.live.isOpen()) {
                return part;
            }
        }
        return null;
    }

    /** Null unless a new part with that port waits for its clients' state. */
    @Nullable
    Session park(String connector, String port, String client, Caller caller, Supplier<Session> opener) {
        return arrivals.awaitingClients(connector, port)
                .map(part -> parked.park(part, port, client, caller, opener))
                .orElse(null);
    }

    Session park(PortEnd port, String client, Caller caller, Supplier<Session> opener) {
        return parked.park(port, client, caller, opener);
    }

    void noteVacancy(long sinceNanos) {
        forEach(alive(), part -> part.keyed().forEach(buffer -> buffer.noteVacancy(sinceNanos)));
    }

    /** To be called in the term's first turn. */
    void announceTakeover() {
        if (context.host.level() >= Greeting.LEVEL) {
            context.links.beginGreetings();
            forEach(alive(), AssembledPart::announceTakeover);
        }
    }

    void expectRedirects() {
        forEach(alive(), AssembledPart::announceHandover);
        forEach(alive(), AssembledPart::expectRedirects);
    }

    @Override
    public void linkUp(int peer) {
        held.dropFrom(peer);
        forEach(alive(), part -> part.live.partLocations.neighboursAt(peer).forEach(part::greet));
        moves.linkChanged(peer);
    }

    @Override
    public void linkDown(int peer) {
        held.dropFrom(peer);
        context.count(Counter.LINKS_LOST);
        linkStaysDown(peer);
        moves.linkChanged(peer);
    }

    @Override
    public void linkStaysDown(int peer) {
        forEach(alive(), part -> part.live.partLocations.neighboursAt(peer).forEach(part::lose));
    }

    @Override
    public void receive(int peer, Messages.Message message) {
        AssembledPart part = parts.get(message.getDeployment());
        if (part == null || !held.hold(part.store, peer, message)) {
            deliver(peer, message);
        }
    }

    void releaseHeld() {
        held.release(this::deliver);
    }

    /** A part that is installed later greets its neighbours, so nothing is lost by dropping what comes before. */
    private void deliver(int peer, Messages.Message message) {
        AssembledPart part = parts.get(message.getDeployment());
        if (message.hasTransfer() || message.hasReceipt()) {
            moves.receive(peer, message);
        } else if (part != null && part.live.isAlive()) {
            part.run(() -> part.receive(peer, message));
        }
    }

    @Override
    public void noteStopped(int shard) {
        if (!context.links.isUp(shard)) {
            forEach(alive(), part -> part.noteStopped(shard));
        }
    }

    @Override
    public void hearRevisions(ByteString known, long restoreVersion) {
        try {
            var report = Messages.KnownRevisions.parseFrom(known);
            if (report.hasVersion() && report.getVersion() < restoreVersion) {
                return;
            }
            for (Messages.KnownRevisions.Entry entry : report.getEntriesList()) {
                AssembledPart part = parts.get(entry.getDeployment());
                if (part != null) {
                    part.run(() -> part.live.revisions.hear(entry));
                }
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("not a copy's revisions", e);
        }
    }

    @Override
    public void noteLost(int shard, String connector) {
        forEach(alive(byConnector.getOrDefault(connector, List.of())), part -> part.noteLost(shard));
    }

    @Override
    public void skipStepIds(double share) {
        context.journal.skipStepIds(share);
    }

    @Override
    public void saveStepIds(Runnable saved) {
        var _ = context.journal.newStepId(false);
        context.afterCommit(saved);
    }

    @Override
    public void checkWithNeighbours(IntPredicate mayAnswer, Runnable passed) {
        if (alive().stream().anyMatch(part -> part.call(() -> part.isInDoubt(mayAnswer)))) {
            context.timers.after(CHECK_EVERY_NANOS, () -> checkWithNeighbours(mayAnswer, passed));
        } else {
            passed.run();
        }
    }

    @Override
    public void runFor(long deployment, Runnable work) {
        AssembledPart part = parts.get(deployment);
        context.owner.runFor(part == null ? null : part.live.id, work);
    }

    @Override
    public void reviewHalts() {
        for (AssembledPart part : alive(haltedParts)) {
            if (!part.live.isRunning() && !halted.test(part.live.id)) {
                part.run(() -> {
                    letGo(part);
                    start(part.store);
                });
            }
        }
    }

    @Override
    public Mover mover() {
        return moves;
    }

    @Override
    public @Nullable LivePart find(long deployment) {
        AssembledPart part = parts.get(deployment);
        return part == null ? null : part.live;
    }

    @Override
    public boolean isHalted(PartId part) {
        return halted.test(part);
    }

    @Override
    public void start(PartStore store) {
        parked.beforeRelease(store.part().deployment());
        AssembledPart part = add(store);
        byConnector.getOrDefault(store.part().connector(), List.of()).stream()
                .filter(earlier -> !earlier.equals(part))
                .flatMap(earlier -> earlier.keyed().stream())
                .forEach(earlier -> part.keyed().forEach(buffer -> buffer.succeed(earlier)));
        keepLinks();
        part.run(() -> part.live.partLocations.neighbours().forEach(part::greet));
        parked.release(part.live.deployment());
    }

    @Override
    public void seal(long deployment) {
        AssembledPart part = requireNonNull(parts.get(deployment));
        part.announceHandover();
        part.enter(Stage.LEFT);
        letGo(part);
    }

    @Override
    public void erase(long deployment) {
        remove(deployment, () -> {});
    }

    @Override
    public void relocate(long deployment, Effect.Locate location) {
        change(deployment, () -> {}, part -> part.locate(location));
    }

    @Override
    public long roomBytes() {
        return budget.space(0, null).roomBytes();
    }

    @Override
    public void keepLinks() {
        for (long deployment : context.relinking) {
            AssembledPart part = parts.get(deployment);
            peers.set(
                    deployment,
                    part == null || !part.live.isAlive()
                            ? List.of()
                            : part.live
                                    .partLocations
                                    .peers()
                                    .filter(peer -> peer != context.shard())
                                    .distinct()
                                    .toList());
        }
        context.relinking.clear();
        Set<Integer> kept = new TreeSet<>(peers.shards());
        moves.peers().filter(peer -> peer != context.shard()).forEach(kept::add);
        context.links.keep(kept, context.nowNanos);
    }

    @Override
    public void install(Delivery delivery, Consumer<Delivery.Receipt> saved) {
        Delivery.Receipt receipt =
                parts.containsKey(delivery.deployment()) ? Delivery.Receipt.STARTED : arrivals.accept(delivery);
        context.afterCommit(() -> saved.accept(receipt));
    }

    @Override
    public boolean beginSavingAt(long deployment, Set<String> ports) {
        AssembledPart part = parts.get(deployment);
        return part == null || !part.live.isPaused() || part.beginSavingAt(ports);
    }

    @Override
    public boolean saveRequestsAt(long deployment, Set<String> ports) {
        AssembledPart part = parts.get(deployment);
        return part == null || !part.live.isOpen() || part.saveRequestsAt(ports);
    }

    @Override
    public Map<String, Set<String>> streams(long deployment) {
        AssembledPart part = parts.get(deployment);
        return part == null ? Map.of() : part.streams();
    }

    @Override
    public void checkTokens() {
        forEach(parts.values(), AssembledPart::checkTokens);
    }

    @Override
    public void freeze(long deployment, boolean frozen, Runnable saved) {
        change(deployment, saved, part -> part.enter(frozen ? Stage.FROZEN : Stage.RUNNING));
    }

    @Override
    public void pause(long deployment, Runnable saved) {
        change(deployment, saved, part -> {
            if (part.live.isRunning()) {
                part.enter(Stage.PAUSED);
            }
        });
    }

    boolean canBeReason(String connector, String port) {
        return byConnector.getOrDefault(connector, List.of()).stream()
                .map(part -> part.port(port))
                .anyMatch(end -> end != null && end.canBeReason());
    }

    @Override
    public void listSavingPorts(long deployment, List<String> ports, Runnable saved) {
        change(deployment, saved, part -> part.live.write(new Effect.SaveAt(ports)));
    }

    @Override
    public void count(long deployment, Consumer<List<Stock>> saved) {
        AssembledPart part = parts.get(deployment);
        List<Stock> stocks = part == null ? List.of() : Stocks.appraise(part.store);
        context.afterCommit(() -> saved.accept(stocks));
    }

    @Override
    public Optional<List<Stock>> stocked(long deployment) {
        return arrivals.stocked(deployment).map(Stocks::count);
    }

    @Override
    public void chunks(long deployment, boolean withItems, Consumer<Set<Chunk>> saved) {
        AssembledPart part = parts.get(deployment);
        Set<Chunk> chunks = new HashSet<>();
        if (part != null && withItems) {
            part.store.forEachChunk(chunks::add);
        } else if (part != null) {
            part.store.forEachOutcomeChunk(chunks::add);
        }
        context.afterCommit(() -> saved.accept(chunks));
    }

    @Override
    public Optional<Part> definition(long deployment) {
        AssembledPart part = parts.get(deployment);
        return part == null ? arrivals.definition(deployment) : Optional.of(part.store.part());
    }

    @Override
    public Space space(long deployment) {
        AssembledPart part = parts.get(deployment);
        if (part == null) {
            return budget.space(0, null);
        }
        long usedBytes = part.live.isAlive() && !part.asleep
                ? part.live.account.storedBytes()
                : part.weight() - part.store.sharedBytes();
        return budget.space(usedBytes, part.store);
    }

    @Override
    public boolean export(long deployment, List<Move> moves, Portion portion, Consumer<Shipment> saved) {
        AssembledPart part = parts.get(deployment);
        Shipment shipment = part == null ? null : Stocks.export(part.store, moves, portion);
        if (part != null && shipment != null) {
            List<Supplier<Effect>> clocks = new ArrayList<>();
            for (Move move : moves) {
                KeyedBuffer buffer = move.kind() == End.Kind.POP ? part.keyed(move.name()) : null;
                if (buffer != null) {
                    buffer.noteHeir(move.end());
                    clocks.add(() -> buffer.presentTally(move.end()));
                }
            }
            context.afterCommit(() -> {
                if (clocks.isEmpty() || portion != Portion.STOCK) {
                    saved.accept(shipment);
                } else {
                    context.timers.after(
                            0,
                            () -> saved.accept(Stocks.prefix(
                                    clocks.stream().map(Supplier::get).toList(), shipment)));
                }
            });
        }
        return shipment != null;
    }

    @Override
    public void decisions(long deployment, Consumer<ByteString> saved) {
        AssembledPart part = parts.get(deployment);
        ByteString decisions = part == null ? ByteString.EMPTY : Verdicts.of(part.store);
        context.afterCommit(() -> saved.accept(decisions));
    }

    @Override
    public void remains(long deployment, List<ByteString> decisions, Consumer<List<Stock>> saved) {
        AssembledPart part = parts.get(deployment);
        List<Stock> stocks = part == null ? List.of() : Remains.of(part.store, new Verdicts(decisions));
        context.afterCommit(() -> saved.accept(stocks));
    }

    @Override
    public void conclude(long deployment, List<ByteString> decisions, Runnable saved) {
        change(deployment, saved, part -> {
            part.enter(Stage.DISCARDED);
            new Verdicts(decisions).apply(part.store, part.live::write);
            Stocks.empty(part.store, part.live::write);
        });
    }

    @Override
    public void retire(long deployment, Runnable saved) {
        change(deployment, saved, part -> {
            Part definition = part.store.part();
            long bytes = part.weight();
            Stocks.withdraw(part.store, part.live::write);
            if (definition.fragments().isEmpty() || bytes > LIGHT_BYTES || part.store.hasHistory()) {
                part.enter(Stage.DISCARDED);
                letGo(part);
                add(part.store);
                return;
            }
            List<Effect.Orphan> outcomes = Stocks.orphans(part.store);
            remove(part);
            if (!outcomes.isEmpty()) {
                AssembledPart bare = add(context.journal.install(new Part(
                        definition.connector(), deployment, definition.shard(), List.of(), List.of(), List.of())));
                outcomes.forEach(bare.live::write);
                bare.enter(Stage.DISCARDED);
            }
        });
    }

    @Override
    public Session openClosed(
            long deployment, String port, Operation operation, String client, Opening opening, Caller caller) {
        AssembledPart part = parts.get(deployment);
        return new ClosedSession(context, part == null ? null : part.store, port, operation, client, opening, caller);
    }

    @Override
    public void closedClients(long deployment, Predicate<String> wanted, int most, Consumer<List<KeptClient>> saved) {
        AssembledPart part = parts.get(deployment);
        List<KeptClient> found = part == null ? List.of() : ClosedPorts.clients(part.store, wanted, most);
        context.afterCommit(() -> saved.accept(found));
    }

    @Override
    public void releaseClosed(
            long deployment, String port, Operation operation, String client, long seq, Runnable saved) {
        change(deployment, saved, part -> {
            End.Kind kind = operation == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE;
            ClosedPorts.release(part.store, kind, port, client, seq, part.live::write);
            if (part.ended) {
                // It is weighed and sealed afresh.
                letGo(part);
                add(part.store);
            }
        });
    }

    @Override
    public void endGenerations(long deployment, Runnable saved) {
        change(deployment, saved, AssembledPart::endGenerations);
    }

    @Override
    public void remove(long deployment, Runnable saved) {
        arrivals.remove(deployment);
        parked.release(deployment);
        moves.remove(deployment);
        change(deployment, saved, this::remove);
    }

    @Override
    public Sample sample() {
        return sampler.next();
    }

    @Override
    public Optional<PartReport> report(long deployment) {
        return reports(Stream.ofNullable(parts.get(deployment)).toList()).stream()
                .findAny();
    }

    @Override
    public Optional<Drainage> drainage(long deployment) {
        return Optional.ofNullable(parts.get(deployment))
                .map(part -> new Drainage(part.isDrained(), part.isOutOfStep()));
    }

    @Override
    public List<PartReport> report() {
        return reports(parts.values());
    }

    private static List<PartReport> reports(Collection<AssembledPart> some) {
        List<PartReport> reports = new ArrayList<>();
        forEach(some, part -> reports.add(Inspection.report(part)));
        return reports;
    }

    @Override
    public void find(
            long deployment, String buffer, String key, @Nullable Bookmark from, int limit, Consumer<Found> saved) {
        AssembledPart part = parts.get(deployment);
        KeyedBuffer keyed = part == null ? null : part.keyed(buffer);
        if (keyed == null) {
            context.afterCommit(() -> saved.accept(new Found(List.of(), null)));
        } else {
            keyed.list(key, from, limit, saved);
        }
    }

    @Override
    public void items(long deployment, String buffer, int limit, Consumer<List<Value>> saved) {
        AssembledPart part = parts.get(deployment);
        KeyedBuffer keyed = part == null ? null : part.keyed(buffer);
        if (keyed != null) {
            keyed.list(null, null, limit, found -> saved.accept(found.items()));
            return;
        }
        if (!page(deployment, buffer, Long.MIN_VALUE, limit, page -> saved.accept(page.items()))) {
            List<Value> held = part == null ? List.of() : contentOfCell(part, buffer);
            context.afterCommit(() -> saved.accept(held));
        }
    }

    private static List<Value> contentOfCell(AssembledPart part, String name) {
        return part.ends().stream()
                .filter(end ->
                        end.kind() == End.Kind.CELL && end.definition.name().equals(name))
                .flatMap(end -> Stream.ofNullable(end.store.content()))
                .toList();
    }

    @Override
    public boolean page(long deployment, String buffer, long from, int limit, Consumer<Page> saved) {
        AssembledPart part = parts.get(deployment);
        for (OwnEnd end : part == null ? List.<OwnEnd>of() : part.ends()) {
            if (end.kind() == End.Kind.POP && end.definition.name().equals(buffer)) {
                var items = end.store.items();
                long next = items.end();
                long first = Math.clamp(from, items.start(), next);
                new Peek(context, items, first, limit, found -> saved.accept(new Page(first, found, next))).collect();
                return true;
            }
        }
        return false;
    }

    @Override
    public void firstItem(long deployment, String holder, Consumer<FirstItem> saved) {
        FirstItems.order(context, parts.get(deployment), holder, null, saved);
    }

    @Override
    public void setAside(long deployment, String holder, String id, Consumer<FirstItem> saved) {
        FirstItems.order(context, parts.get(deployment), holder, id, saved);
    }

    @Override
    public void why(long deployment, int region, int shard, End.Kind kind, String name, Consumer<Explanation> answer) {
        AssembledPart part = parts.get(deployment);
        if (part == null || part.asleep || !part.live.isRunning()) {
            String cause = part == null || !part.asleep ? "the connector is being changed" : part.whyAsleep();
            answer.accept(new Explanation(
                    -1, List.of(new Explanation.Cause(Explanation.Kind.STRUCTURE, context.shard(), cause))));
        } else {
            PartLocations partLocations = part.live.partLocations;
            Inspection.why(
                    part.region(region),
                    partLocations.originAt(shard),
                    kind,
                    name,
                    found -> answer.accept(found.withShards(partLocations::shardOf)));
        }
    }

    @Override
    public void history(long deployment, Consumer<Optional<HistoryReader>> saved) {
        Optional<HistoryReader> reader = Optional.ofNullable(parts.get(deployment))
                .filter(part -> part.store.stage() != Stage.FROZEN)
                .map(part -> part.history == null ? Excerpt.NONE : part.history.reader());
        context.afterCommit(() -> saved.accept(reader));
    }

    @Override
    public void keepHistory(long deployment, long millis, Runnable saved) {
        AssembledPart part = parts.get(deployment);
        StepHistory history = part == null ? null : part.history;
        if (part != null && history != null) {
            part.run(() -> history.keep(millis));
        }
        context.afterCommit(saved);
    }

    @Override
    public void trimHistory(long deployment, long epochMillis, Consumer<Boolean> saved) {
        AssembledPart part = parts.get(deployment);
        StepHistory history = part == null ? null : part.history;
        if (part == null || history == null) {
            context.afterCommit(() -> saved.accept(part != null));
        } else {
            part.run(() -> history.trim(epochMillis, saved));
        }
    }

    @Override
    public @Nullable Tracers tracers(long deployment) {
        AssembledPart part = parts.get(deployment);
        return part == null ? null : part.live.tracers;
    }

    @Override
    public void limitMemory(long bytes, long stepBytes) {
        long stepBytesBefore = budget.stepBytes();
        budget.limit(bytes, stepBytes);
        if (budget.stepBytes() > stepBytesBefore) {
            forEach(alive(), AssembledPart::searchAgain);
        }
    }

    @Override
    public List<BacklogUse> backlogUses() {
        return usesOf(alive());
    }

    @Override
    public List<BacklogUse> limitedBacklogUses() {
        return usesOf(aliveOf(budget.quotas.concerned()));
    }

    private static List<BacklogUse> usesOf(List<AssembledPart> some) {
        return some.stream()
                .flatMap(part -> part.call(part.live.backlog::use).stream())
                .toList();
    }

    @Override
    public void limitBacklogs(long bufferDiskBytes, Map<Long, List<BacklogUse>> others) {
        boolean concernsAll = budget.limitDisk(bufferDiskBytes);
        if (bufferDiskBytes == 0) {
            budget.weighReserve(alive().stream().map(part -> part.live));
        }
        forEach(
                concernsAll ? alive() : aliveOf(new TreeSet<>(Sets.union(budget.quotas.concerned(), others.keySet()))),
                part -> part.live.backlog.limit(others.get(part.live.deployment())));
    }

    @Override
    public Map<String, Long> counters() {
        return context.counters();
    }

    private void change(long deployment, Runnable saved, Consumer<AssembledPart> change) {
        AssembledPart part = parts.get(deployment);
        if (part != null) {
            part.run(() -> change.accept(part));
            keepLinks();
        }
        context.afterCommit(saved);
    }

    private static void forEach(Collection<AssembledPart> some, Consumer<AssembledPart> work) {
        some.forEach(part -> part.run(() -> work.accept(part)));
    }

    private void remove(AssembledPart part) {
        part.enter(Stage.DISCARDED);
        part.live.write(new Effect.Remove());
        letGo(part);
    }

    private void letGo(AssembledPart part) {
        part.live.close();
        budget.countEnded(-part.endedBytes);
        parts.remove(part.live.deployment());
        haltedParts.remove(part);
        budget.quotas.concerned().remove(part.live.deployment());
        noteComingOrGoing(part);
        byConnector.computeIfPresent(part.store.part().connector(), (_, deployments) -> {
            deployments.remove(part);
            return deployments.isEmpty() ? null : deployments;
        });
    }

    private AssembledPart add(PartStore store) {
        PartId id = PartId.of(store.part());
        context.owner.runFor(id, () -> build(store, halted.test(id)));
        return requireNonNull(parts.get(id.deployment()));
    }

    private void build(PartStore store, boolean isHalted) {
        AssembledPart part = new AssembledPart(new LivePart(context, budget, store), partMemory, isHalted);
        budget.countEnded(part.endedBytes);
        parts.put(part.live.deployment(), part);
        if (part.halted) {
            haltedParts.add(part);
        }

        noteComingOrGoing(part);
        byConnector
                .computeIfAbsent(store.part().connector(), name -> new ArrayList<>())
                .add(part);
        if (part.ended) {
            // Nobody can say done to it, so its outcomes must not keep their room for good.
            new Sealing(part.live, () -> parts.get(part.live.deployment()) == part).sealAll(() -> {
                long before = part.endedBytes;
                part.endedBytes = Weight.ofEnded(store);
                budget.countEnded(part.endedBytes - before);
            });
        }
    }

    private void noteComingOrGoing(AssembledPart part) {
        context.news.add(part.live.deployment());
        context.relinking.add(part.live.deployment());
    }

    private List<AssembledPart> alive() {
        return alive(parts.values());
    }

    private List<AssembledPart> aliveOf(Set<Long> deployments) {
        return alive(deployments.stream()
                .flatMap(id -> Stream.ofNullable(parts.get(id)))
                .toList());
    }

    private static List<AssembledPart> alive(Collection<AssembledPart> some) {
        return some.stream().filter(part -> part.live.isAlive()).toList();
    }
}
