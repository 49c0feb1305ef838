package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One deployment on a leader: its regions and ends, and the budgets that they share. */
final class LivePart {
    /** Steps that serve no port, for each period of rest. A ring that turns for ever gets no more than this. */
    private static final int IDLE_STEPS = 64;

    final Context context;
    final PartStore store;
    final Budget.Account account;
    final List<Consumer<TracedStep>> tracers = new ArrayList<>(0);
    long waitingBytes;
    long keptBytes;

    private final Map<Integer, Region> regions = new LinkedHashMap<>();
    private final List<OwnEnd> ends = new ArrayList<>();
    private final Map<String, PortEnd> ports = new LinkedHashMap<>();
    private final Map<String, BufferHalf> halves = new LinkedHashMap<>();
    private final Set<Region> resting = new LinkedHashSet<>();
    private final Chore rest;
    private long idleSteps;
    private boolean removed;

    LivePart(Context context, PartStore store) {
        this.context = context;
        this.store = store;
        store.sharing().count(store.ends());
        this.account = context.budget.new Account(store.sharing());
        this.rest =
                new Chore(context.timers.afterMillis(10 + store.ends().size() / 20), () -> allowIdleSteps(IDLE_STEPS));
        Map<String, Buffer> buffers = new HashMap<>();
        store.part().buffers().forEach(buffer -> buffers.put(buffer.name(), buffer));
        List<String> listed = store.part().savingPorts();
        Set<String> savingPorts = listed == null ? null : Set.copyOf(listed);
        for (Fragment fragment : store.part().fragments()) {
            Region region = new Region(this, fragment, new SavingPorts(fragment, savingPorts));
            regions.put(region.id, region);
            fragment.ends().forEach(end -> addEnd(region, buffers));
            region.schedule();
        }
        joinBuffers();
        if (!isAlive()) {
            account.close();
        }
        Rings.mark(ends);
        store.prepared().forEach(share -> region(share.round().region()).voter.recover(share));
        store.pledges().forEach(pledge -> region(pledge.round().region()).voter.recover(pledge));
        for (Effect.Commit commit : store.commits()) {
            context.count(Counter.RECOVERED_COMMITS);
            region(commit.round().region()).commits.keep(commit);
        }
        if (isRunning()) {
            forEachClient(ClientLane::start);
        }
        noteActivity();
    }

    long deployment() {
        return store.part().deployment();
    }

    Region region(int id) {
        return requireNonNull(regions.get(id));
    }

    List<OwnEnd> ends() {
        return ends;
    }

    OwnEnd end(int index) {
        return ends.get(index);
    }

    @Nullable
    PortEnd port(String name) {
        return ports.get(name);
    }

    boolean isRunning() {
        return store.stage() == Stage.RUNNING && !removed;
    }

    /** Whether it still talks to its neighbours, as a frozen part must until its rounds are over. */
    boolean isAlive() {
        return store.stage() != Stage.DISCARDED && !removed;
    }

    boolean isDrained() {
        return !isAlive()
                || (!isRunning()
                        && store.prepared().isEmpty()
                        && store.pledges().isEmpty()
                        && store.commits().isEmpty()
                        && halves.values().stream().noneMatch(BufferHalf::hasItemsOnTheirWay));
    }

    void write(Effect effect) {
        context.journal.write(store, effect);
        int changedEnd = switch (effect) {
            case Effect.Use use -> use.end();
            case Effect.AddClient add -> add.end();
            case Effect.Pledge pledge -> pledge.end();
            default -> -1;
        };
        if (changedEnd >= 0) {
            ends.get(changedEnd).changedInRecord = context.openRecord();
        }
    }

    void enter(Stage stage) {
        if (store.stage() == stage || !isAlive()) {
            return;
        }
        if (stage == Stage.DISCARDED) {
            account.close();
        }
        forEachClient(ClientLane::saveChanges);
        write(new Effect.Enter(stage));
        if (stage == Stage.RUNNING) {
            forEachClient(ClientLane::start);
        } else {
            for (Region region : regions.values()) {
                region.decider.giveUp();
                region.voter.pledges.endAll();
            }
            forEachClient(ClientLane::stop);
        }
        ends.forEach(LiveEnd::changed);
        // A fragment with no ends of its own may have been offered a step while it was frozen.
        regions.values().forEach(Region::schedule);
    }

    void remove() {
        enter(Stage.DISCARDED);
        write(new Effect.Remove());
        removed = true;
    }

    /** A put that is next in its lane gets more room, since it may be what all the others are waiting for. */
    boolean hasRoomToWait(Value value, boolean next) {
        return waitingBytes + value.size() <= (next ? 2 : 1) * Limits.WAITING_BYTES;
    }

    /** Something has come from outside, which may set items moving through all the buffers. */
    void noteActivity() {
        allowIdleSteps(IDLE_STEPS + 2L * ends.size());
    }

    boolean isResting(Region region) {
        return !resting.isEmpty() && resting.contains(region);
    }

    /**
     * Only a region that overdraws the budget rests, so one that spins cannot keep the others from their ports.
     *
     * @param advancesItem whether the step empties a place of a buffer on no ring; such steps run out, so they are free
     */
    void noteStep(Region region, boolean servesPort, boolean advancesItem) {
        if (servesPort) {
            noteActivity();
        } else if (!advancesItem && --idleSteps < 0) {
            resting.add(region);
            rest.schedule();
        }
    }

    void stepHappened(List<Hold> holds) {
        long stepId = holds.isEmpty() ? 0 : holds.getFirst().stepId();
        context.count(Counter.STEPS);
        if (Journal.isNegotiated(stepId)) {
            context.count(Counter.NEGOTIATED_STEPS);
        }
        if (!tracers.isEmpty() && !holds.isEmpty()) {
            List<TracedStep.Use> uses = holds.stream()
                    .filter(hold -> hold.role() != Hold.Role.REASON)
                    .map(hold -> new TracedStep.Use(
                            hold.end().kind(), hold.end().definition.name(), hold.value()))
                    .toList();
            TracedStep step = new TracedStep(stepId, Journal.isNegotiated(stepId), uses);
            context.afterCommit(() -> List.copyOf(tracers).forEach(tracer -> tracer.accept(step)));
        }
    }

    Set<Integer> neighbours() {
        Set<Integer> neighbours = new TreeSet<>();
        regions.values().forEach(region -> neighbours.addAll(region.tree.neighbours()));
        halves.values().forEach(half -> neighbours.add(half.peer));
        return neighbours;
    }

    void greet(int neighbour) {
        for (Region region : regions.values()) {
            region.tree.greet(neighbour);
            if (region.tree.neighbours().contains(neighbour)) {
                region.voter.noteNewWay();
            }
        }
        halves.values().stream().filter(half -> half.peer == neighbour).forEach(BufferHalf::greet);
    }

    void lose(int neighbour) {
        regions.values().forEach(region -> region.tree.lose(neighbour));
    }

    void receive(int neighbour, Messages.Message message) {
        if (message.hasItems()) {
            ((BufferHalf.Reading) half(message.getItems().getBuffer())).receive(message.getItems());
        } else if (message.hasCredit()) {
            ((BufferHalf.Writing) half(message.getCredit().getBuffer())).receive(message.getCredit());
        } else {
            region(message.getRegion()).receive(neighbour, message);
        }
    }

    private void forEachClient(Consumer<ClientLane> work) {
        ports.values().forEach(port -> port.lanes().forEach(work));
    }

    private BufferHalf half(String buffer) {
        return requireNonNull(halves.get(buffer));
    }

    private void addEnd(Region region, Map<String, Buffer> buffers) {
        EndStore stored = store.ends().get(ends.size());
        String name = stored.end().name();
        int index = region.own.ends.size();
        OwnEnd end = switch (stored.end().kind()) {
            case PUT, TAKE -> ports.computeIfAbsent(name, absent -> new PortEnd(stored, region, index));
            case PUSH, POP -> new BufferEnd(stored, region, index, requireNonNull(buffers.get(name)));
            case CELL -> new CellEnd(stored, region, index);
        };
        ends.add(end);
        region.own.ends.add(end);
    }

    private void joinBuffers() {
        Map<String, BufferEnd> firstEnds = new HashMap<>();
        Map<Integer, ItemWindow> windows = new HashMap<>();
        for (OwnEnd own : ends) {
            if (own instanceof BufferEnd end) {
                if (end.buffer.writerShard() != end.buffer.readerShard()) {
                    end.half = BufferHalf.of(end, peer -> windows.computeIfAbsent(peer, _ -> new ItemWindow()));
                    halves.put(end.buffer.name(), end.half);
                }
                end.twin = firstEnds.putIfAbsent(end.buffer.name(), end);
                if (end.twin != null) {
                    end.twin.twin = end;
                }
                end.weigh();
                end.lane.refresh();
            }
        }
    }

    private void allowIdleSteps(long steps) {
        idleSteps = Math.max(idleSteps, steps);
        if (!resting.isEmpty()) {
            resting.forEach(Region::schedule);
            resting.clear();
        }
    }
}
