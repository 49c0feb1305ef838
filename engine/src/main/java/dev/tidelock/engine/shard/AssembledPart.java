package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.buffer.Buffers;
import dev.tidelock.engine.buffer.Pools;
import dev.tidelock.engine.deploy.ClosedPorts;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.engine.end.CellEnd;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.fold.Folding;
import dev.tidelock.engine.history.StepHistory;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.Weight;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a deployment's regions and ends from its stored state, and takes them through its stages. */
final class AssembledPart {
    final LivePart live;
    final PartStore store;

    /** See {@link PartMemory}. */
    final boolean asleep;

    /** It sleeps because of a bug. */
    final boolean halted;

    /** What it takes of the heap at least, if it had ended or was halted when it was built. It has no regions then. */
    long endedBytes;

    final boolean ended;

    /** Null unless it records its steps, or has inherited some. */
    final @Nullable StepHistory history;

    private final PartMemory partMemory;
    private final Map<Integer, AssembledRegion> regions = new LinkedHashMap<>();
    private final List<OwnEnd> ends = new ArrayList<>();
    private final Map<String, PortEnd> ports = new LinkedHashMap<>();
    private final Map<String, KeyedBuffer> keyed = new LinkedHashMap<>(0);
    private final Buffers buffers;
    private final Set<Integer> gone = new HashSet<>(0);
    private @Nullable WorkTrails trails;
    private @Nullable Pools pools;

    AssembledPart(LivePart live, PartMemory partMemory, boolean halted) {
        this.live = live;
        this.store = live.store;
        this.partMemory = partMemory;
        this.ended = store.stage() == Stage.DISCARDED;
        this.halted = halted && !ended;
        this.endedBytes = ended ? Weight.ofEnded(store) : halted ? weight() - store.sharedBytes() : 0;
        this.asleep = !ended && (halted || !partMemory.admit(store.part(), store.excessBytes()));
        if (!asleep && !ended) {
            store.unshelve();
            addRegions();
        }
        buffers = new Buffers(live, ends);
        history = StepHistory.concerns(store) ? new StepHistory(live, ends) : null;
        if (!live.isAlive()) {
            giveUpMemory();
        }
        if (asleep || ended) {
            return;
        }
        store.prepared()
                .forEach(prepare -> region(prepare.round().region()).commit().recover(prepare));
        store.pledges()
                .forEach(pledge -> region(pledge.round().region()).commit().recover(pledge));
        store.commits()
                .forEach(commit -> region(commit.round().region()).commit().recover(commit));
        live.clock.onJump(() -> {
            forEachClient(ClientLane::saveChanges);
            cutRegions().forEach(region -> region.negotiation().noteTimeJump());
        });
        if (live.isOpen()) {
            ports.values().forEach(PortEnd::start);
        }
        live.noteActivity();
    }

    AssembledRegion region(int id) {
        return requireNonNull(regions.get(id));
    }

    List<PartReport.Blockage> blockages() {
        return regions.values().stream()
                .flatMap(region -> region.blockages().stream())
                .toList();
    }

    List<OwnEnd> ends() {
        return ends;
    }

    @Nullable
    KeyedBuffer keyed(String name) {
        return keyed.get(name);
    }

    Collection<KeyedBuffer> keyed() {
        return keyed.values();
    }

    @Nullable
    PortEnd port(String name) {
        return ports.get(name);
    }

    /** For clients and operators, if it sleeps. */
    String whyAsleep() {
        return live.id.connector()
                + (halted
                        ? " is halted, since it met a bug that kept breaking its shard;"
                                + " it keeps its items until you change or undeploy it"
                        : " sleeps, since it does not fit the heap of its shard's leader;"
                                + " it keeps its items until you restart the servers with larger heaps, or undeploy it");
    }

    long weight() {
        return Stocks.count(store).stream().mapToLong(Stock::bytes).sum();
    }

    /** Runs work that is this part's. */
    void run(Runnable work) {
        live.context.owner.runFor(live.id, work);
    }

    <T> T call(Supplier<T> work) {
        return live.context.owner.callFor(live.id, work);
    }

    boolean isOutOfStep() {
        return buffers.areOutOfStep();
    }

    boolean isDrained() {
        return !live.isAlive()
                || (!live.isRunning()
                        && store.prepared().isEmpty()
                        && store.pledges().isEmpty()
                        && store.commits().isEmpty()
                        && !buffers.areUnsettled());
    }

    void enter(Stage stage) {
        if (store.stage() == stage || !live.isAlive()) {
            return;
        }
        keyed.values().forEach(KeyedBuffer::beforeStage);
        if (history != null) {
            history.endPage();
        }
        if (stage == Stage.DISCARDED || stage == Stage.LEFT) {
            giveUpMemory();
        }
        forEachClient(ClientLane::saveChanges);
        live.saveStepCount();
        if (stage == Stage.FROZEN || stage == Stage.LEFT) {
            live.clock.save();
            ports.values().forEach(port -> port.beforeClosing(stage == Stage.LEFT));
        }
        boolean wasOpen = live.isOpen();
        live.write(new Effect.Enter(stage));
        if (!live.isRunning()) {
            regions.values().forEach(AssembledRegion::stop);
        }
        if (!live.isOpen()) {
            forEachClient(ClientLane::stop);
        } else if (live.isRunning()) {
            if (wasOpen) {
                forEachClient(ClientLane::endPause);
                ports.values().forEach(PortEnd::resumeRetiring);
            } else {
                ports.values().forEach(PortEnd::start);
            }
            ports.values().forEach(PortEnd::forgetSuccessor);
            buffers.resume();
        }
        if (stage == Stage.PAUSED) {
            buffers.pause();
        }
        ends.forEach(LiveEnd::changed);
        // A fragment with no ends of its own may have been offered a step while it was frozen.
        searchAgain();
    }

    boolean beginSavingAt(Set<String> names) {
        List<String> added = ports.keySet().stream()
                .filter(name -> names.contains(name) && !store.savesAt(name))
                .sorted()
                .toList();
        if (!added.equals(store.savesForSuccessor())) {
            live.write(new Effect.SaveForSuccessor(added));
        }
        return added.stream().allMatch(name -> requireNonNull(ports.get(name)).saveForSuccessor(true));
    }

    boolean saveRequestsAt(Set<String> names) {
        return ports.values().stream().allMatch(port -> port.saveForSuccessor(names.contains(port.definition.name())));
    }

    void expectRedirects() {
        ports.values().forEach(PortEnd::expectRedirects);
    }

    Map<String, Set<String>> streams() {
        return Map.copyOf(Maps.transformValues(ports, PortEnd::streams));
    }

    /** One that runs has had this before it began, in a history that the catalog has lost. */
    void endGenerations() {
        if (!live.isOpen()) {
            ports.values().forEach(PortEnd::endGenerations);
            if (live.context.host.level() >= ClosedPorts.LEVEL) {
                ClosedPorts.endGenerations(store, () -> live.context.journal.newStepId(false), live::write);
            }
        }
    }

    void checkTokens() {
        ports.values().forEach(PortEnd::checkTokens);
    }

    void searchAgain() {
        regions.values().forEach(Region::schedule);
    }

    /** Takes in news of where a part of the connector is. */
    void locate(Effect.Locate location) {
        Effect.Locate known = store.location(location.origin());
        if (location.moves() < known.moves() || location.equals(known)) {
            return;
        }
        live.write(location);
        if (location.moves() > known.moves()) {
            lose(location.origin());
            greet(location.origin());
        }
    }

    void announceTakeover() {
        live.partLocations.neighbours().forEach(this::greet);
        cutRegions().forEach(region -> region.commit().announceTakeover());
    }

    void greet(int neighbour) {
        live.clock.greet(neighbour);
        cutRegions().forEach(region -> region.negotiation().greet(neighbour));
        buffers.greet(neighbour);
        live.revisions.greet(neighbour);
        if (trails != null) {
            trails.greet(neighbour);
        }
    }

    void noteStopped(int shard) {
        live.partLocations.neighboursAt(shard).forEach(buffers::cancelCredit);
    }

    /** That shard lacks its part of the connector. */
    void noteLost(int shard) {
        noteStopped(shard);
        gone.addAll(live.partLocations.neighboursAt(shard));
    }

    /** Whether a neighbour has shown that this part was rolled back, or may be about to. */
    boolean isInDoubt(IntPredicate mayAnswer) {
        return live.revisions.hasEvidence()
                || (live.isRunning()
                        && !asleep
                        && live.partLocations.neighbours().stream()
                                .filter(neighbour ->
                                        !live.revisions.agreesWith(neighbour) || !buffers.haveHeard(neighbour))
                                .anyMatch(neighbour -> !gone.contains(neighbour)
                                        && mayAnswer.test(live.partLocations.shardOf(neighbour))));
    }

    void announceHandover() {
        cutRegions().forEach(region -> region.negotiation().announceHandover());
    }

    void lose(int neighbour) {
        cutRegions().forEach(region -> region.negotiation().lose(neighbour));
    }

    /** Phase 2's messages name their own routes, and are safe whoever brings them. Others must be for this very stay. */
    void receive(int peer, Messages.Message message) {
        live.noteNews();
        if (message.getHistoryTime() > live.witness.nextTime()) {
            live.witness.raiseNextTime(message.getHistoryTime());
            live.timeOfDay.hear(HistoryReader.Place.millisOf(message.getHistoryTime()));
        }
        AssembledRegion region = regions.get(message.getRegion());
        if (message.hasPrepare() && region != null) {
            region.commit().receive(message.getPrepare());
        } else if (message.hasNotice() && region != null) {
            region.commit().receive(message.getNotice());
        } else if (!asleep
                && !message.hasPrepare()
                && !message.hasNotice()
                && live.partLocations.isAddressee(message)) {
            hear(peer, message);
        }
    }

    /** A neighbour that has moved says so with its first message. */
    private void hear(int peer, Messages.Message message) {
        int moves = message.getSender().getMoves();
        int neighbour = moves == 0 ? peer : message.getSender().getOrigin();
        int known = store.location(neighbour).moves();
        if (moves < known) {
            return;
        }
        if (moves > known) {
            locate(new Effect.Locate(neighbour, moves, peer, peer));
        }
        switch (message.getBodyCase()) {
            case TIME -> live.clock.receive(neighbour, message.getTime());
            case REVISION -> live.revisions.receive(neighbour, message.getRevision());
            case WORK_TRAIL -> trails().receive(message.getWorkTrail());
            case WORK_REPORT -> trails().receive(message.getWorkReport());
            case RETRY_QUERY -> trails().receive(message.getRetryQuery());
            case RETRY_ANSWER -> trails().receive(message.getRetryAnswer());
            case BODY_NOT_SET -> {}
            case ITEMS -> buffers.receive(message.getItems());
            case CREDIT -> buffers.receive(message.getCredit());
            case ROOM -> buffers.receive(message.getRoom());
            default -> region(message.getRegion()).negotiation().receive(neighbour, message);
        }
    }

    private Stream<AssembledRegion> cutRegions() {
        return regions.values().stream().filter(Region::isCut);
    }

    Pools pools() {
        if (pools == null) {
            pools = new Pools(store.part());
        }
        return pools;
    }

    private WorkTrails trails() {
        if (trails == null) {
            trails = new WorkTrails(live, ends, ports, keyed);
        }
        return trails;
    }

    private void giveUpMemory() {
        live.account.close();
        partMemory.release(store.part());
    }

    private void addRegions() {
        Map<String, Buffer> definitions = new HashMap<>();
        store.part().buffers().forEach(buffer -> definitions.put(buffer.name(), buffer));
        for (Fragment fragment : store.part().fragments()) {
            AssembledRegion region = isServed(fragment, definitions)
                    ? new ServedRegion(live, fragment, ends.size())
                    : new AssembledRegion(live, fragment, ends.size());
            regions.put(region.id, region);
            fragment.ends().forEach(end -> addEnd(region, definitions));
            Folding.apply(region);
            region.schedule();
        }
        for (KeyedStore stored : store.keyed()) {
            KeyedBuffer buffer = new KeyedBuffer(live, stored, ends, () -> trails().begin(stored.buffer.name()));
            keyed.put(stored.buffer.name(), buffer);
            ends.addAll(buffer.hiddenEnds);
            if (ends.get(stored.face().index()).region instanceof ServedRegion served) {
                served.serveFrom(buffer);
            }
        }
    }

    private static boolean isServed(Fragment fragment, Map<String, Buffer> definitions) {
        for (End end : fragment.ends()) {
            Buffer buffer = end.kind() == End.Kind.POP ? definitions.get(end.name()) : null;
            Primitive.Keyed keyed = buffer == null ? null : buffer.keyed();
            if (keyed != null && keyed.servesByName()) {
                return true;
            }
        }
        return false;
    }

    private void forEachClient(Consumer<ClientLane> work) {
        ports.values().forEach(port -> port.lanes().forEach(work));
    }

    private void addEnd(Region region, Map<String, Buffer> definitions) {
        EndStore stored = store.ends().get(ends.size());
        String name = stored.end().name();
        int index = region.own.ends.size();
        OwnEnd end = switch (stored.end().kind()) {
            case PUT, TAKE -> ports.computeIfAbsent(name, absent -> new PortEnd(stored, region, index));
            case PUSH, POP ->
                new BufferEnd(stored, region, index, requireNonNull(definitions.get(Buffer.nameAt(name))));
            case CELL -> new CellEnd(stored, region, index);
        };
        ends.add(end);
        region.own.ends.add(end);
    }
}
