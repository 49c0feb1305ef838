package dev.tidelock.engine.port;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.Completion;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.StorageLimit;
import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.part.Account;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Value;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A port. It has a lane for each client. */
public final class PortEnd extends OwnEnd {
    /** Lanes' numbers then begin again. They stay below each {@link AwaitedClients#hash}. */
    private static final int MOST_LANES = 1 << 30;

    private final Map<String, Integer> clients = new HashMap<>();
    private final Map<Integer, ClientLane> lanes = new LinkedHashMap<>();
    private int nextLane;
    private int lanesAside;
    private boolean hasSuccessor;
    private boolean savesForSuccessor;
    private boolean awaitedWord;

    final Generations generations;
    final EphemeralNames ephemeral = new EphemeralNames();
    final UnusedNames unused = new UnusedNames();

    /** Null until a name is idle, or has been retired. */
    private @Nullable Retirement retirement;

    /** Lanes whose requests wait because they keep as many bytes as they may. */
    int lanesOverLimit;

    /** Lanes whose requests wait for the refusal of a cancelled one, which comes at the end of the turn. */
    int lanesBehindCancelled;

    private long waitingBytes;

    /** Null unless its requests wait, since the history would grow. */
    private @Nullable StorageLimit storageLimit;

    final AwaitedClients awaited = new AwaitedClients(this);
    final Bearers bearers = new Bearers(region.context);

    /** When this leader took the port up. */
    final long beganNanos = region.context.nowNanos;

    /** Told of each put that begins to wait. */
    public @Nullable Consumer<ClientLane> onPut;

    /** Its clients that have puts on ballots, and those of them whose ballots are not recalled. See {@link ClientLane#enterBallot}. */
    int lanesOnBallots;

    private int lanesOnLiveBallots;
    private @Nullable Chain ballotChain;

    public final TakeWatchers takeWatchers = new TakeWatchers(definition.name());

    /** Null unless each client here gets items of its own. */
    public @Nullable Dispenser dispenser;

    /** An earlier leader pledged the port, and what was committed under that is not known yet. */
    public boolean recovering;

    public PortEnd(EndStore store, Region region, int index) {
        super(store, region, index);
        this.generations = new Generations(this);
        this.savesForSuccessor = region.part.store.savesForSuccessor().contains(definition.name());
        for (Ledger ledger : store.ledgers()) {
            add(ledger);
        }
        this.retirement = store.hasRetiredNames() ? new Retirement(this) : null;
    }

    Retirement retirement() {
        if (retirement == null) {
            retirement = new Retirement(this);
        }
        return retirement;
    }

    /** Whether a session can open under that name now. If not, it must {@link #seek} the name. */
    public boolean knows(String client) {
        return retirement == null
                || (!retirement.index.isSought(client)
                        && (clients.containsKey(client) || retirement.index.knows(client)));
    }

    /** Runs the opening once the disk has said whether the name was retired, and after those that asked before. */
    public void seek(String client, Runnable opening) {
        retirement().index.seek(client, opening);
    }

    /** Null if the name has no row, or is not {@linkplain #knows known}. A lane overrules it. */
    Effect.@Nullable Retire retired(String client) {
        Effect.Retire row = retirement == null ? null : retirement.index.row(client);
        return row == null ? null : store.retired().inPresentEra(row);
    }

    /** Gives a retired name its lane back, if it had more than a generation. Returns false if the port has no room for that. */
    boolean revive(String client) {
        Effect.Retire row = clients.containsKey(client) ? null : retired(client);
        if (row == null || (row.done() == 0 && row.pins() == 0)) {
            return true;
        }
        ClientLane lane = addLane(client, row.done());
        if (lane != null) {
            region.context.count(Counter.NAMES_REVIVED);
            generations.revive(lane, row);
            lane.forgetIfBlank();
        }
        return lane != null;
    }

    /** Null unless the port is a log's. */
    public @Nullable Ledger ledgerOf(String client) {
        ClientLane lane = existingLane(client);
        return lane == null ? null : lane.ledger;
    }

    public @Nullable Cursors cursors() {
        return dispenser == null ? null : dispenser.cursors();
    }

    Operation operation() {
        return kind() == End.Kind.PUT ? Operation.PUT : Operation.TAKE;
    }

    /** Whether a step may have to choose between one of its requests and another client's. */
    boolean mayHaveRivals() {
        return dispenser == null && (lanes().size() > 1 || region.mayChooseAmong(kind()));
    }

    /**
     * A part's ports share one limit, so they leave the server's memory to other connectors. Each is assured its equal part besides, so
     * blocked writers cannot keep out their partner. A put that is next in its lane gets more room, since the others may be waiting for it.
     */
    boolean hasRoomToWait(Value value, boolean next) {
        return region.part.waitingBytes + value.size() <= (next ? 2 : 1) * Limits.WAITING_BYTES
                || (waitingBytes + value.size()) * region.part.inputPorts <= Limits.WAITING_BYTES
                || (next && waitingBytes * region.part.inputPorts <= Limits.WAITING_BYTES);
    }

    void countWaiting(long moreBytes) {
        waitingBytes += moreBytes;
        region.part.waitingBytes += moreBytes;
    }

    public boolean savesRequests() {
        return savesForSuccessor || canBeReason();
    }

    /** Whether a step may rely on the absence of a request here. */
    public boolean canBeReason() {
        return region.part.store.savesAt(definition.name());
    }

    /** See {@link Admin#saveRequestsAt}. */
    public boolean saveForSuccessor(boolean all) {
        hasSuccessor = true;
        if (canBeReason()) {
            return true;
        }
        savesForSuccessor = all;
        return lanes().stream().allMatch(ClientLane::saveForSuccessor);
    }

    /** The part runs on after all, so the port saves only what it needs itself. */
    public void forgetSuccessor() {
        hasSuccessor = false;
        if (savesForSuccessor) {
            savesForSuccessor = false;
            lanes().forEach(ClientLane::forgetSuccessor);
        }
    }

    /** The port is about to close. In a move or a change, its successor is to wait for the streams that this redirects. */
    public void beforeClosing(boolean moves) {
        if (moves || hasSuccessor) {
            expectRedirects();
        }
    }

    public void expectRedirects() {
        if (savesRequests()) {
            lanes().forEach(lane -> lane.sessions.forEach(PortSession::expectRedirect));
        }
    }

    /** The part has opened its ports, under a new leader or after a deploy or a freeze. */
    public void start() {
        lanes().forEach(ClientLane::start);
        resumeRetiring();
        if (canBeReason()) {
            awaited.restoreParked();
        }
    }

    /** The part runs on after a pause. */
    public void resumeRetiring() {
        if (retirement != null) {
            retirement.start();
        }
    }

    /** See {@link Admin#checkTokens}. */
    public void checkTokens() {
        bearers.checkBeforeNextStep();
    }

    /** See {@link Admin#streams}. */
    public Set<String> streams() {
        return lanes().stream()
                .filter(lane -> region.part.isOpen() ? lane.hasStream() : lane.redirected)
                .map(lane -> lane.ledger.client())
                .collect(Collectors.toSet());
    }

    /** Null if a new client can have a lane. The first always can, since the port was charged for that much at its deploy. */
    public @Nullable String whyClosedToNewClients() {
        if (clients.size() >= Limits.CLIENTS_PER_PORT) {
            return "the port has " + Limits.CLIENTS_PER_PORT + " clients already; collect those that are gone";
        }
        if (retirement != null && retirement.archive.isOverloaded()) {
            return "the port waits for its disk to store the names of earlier clients";
        }
        Account.Use lanes = region.part.account.of(Budget.Kind.CLIENTS);
        return clients.isEmpty() || lanes.allows(lanes.bytes())
                ? null
                : "the shard has no memory for another client; collect those that are gone";
    }

    /** The client's lane, which is made if need be; null if the port or its shard has all the clients it may. */
    @Nullable
    ClientLane laneOf(String client) {
        return clients.containsKey(client) ? existingLane(client) : addLane(client, 0);
    }

    private @Nullable ClientLane addLane(String client, long done) {
        ephemeral.makeRoom(this);
        if (retirement != null) {
            retirement.makeRoom();
        }
        unused.makeRoom(this);
        if (whyClosedToNewClients() != null) {
            return null;
        }
        return newLane(client, done);
    }

    /** The name's numbers go on after {@code done}, in a lane that takes the place of this one. */
    ClientLane replace(ClientLane old, long done) {
        old.discard();
        return newLane(old.ledger.client(), done);
    }

    private ClientLane newLane(String client, long done) {
        int id = nextLane % MOST_LANES;
        while (lanes.containsKey(id)) {
            id = (id + 1) % MOST_LANES;
        }
        nextLane = id + 1;
        region.part.write(new Effect.AddClient(store.index(), id, client, done));
        add(store.ledger(id));
        return requireNonNull(lanes.get(id));
    }

    @Nullable
    ClientLane existingLane(String client) {
        return lanes.get(clients.get(client));
    }

    void forget(ClientLane lane) {
        if (retirement != null) {
            retirement.remove(lane);
        }
        ephemeral.remove(lane);
        unused.remove(lane);
        lane.saveChanges();
        clients.remove(lane.ledger.client());
        lanes.remove(lane.id);
        if (fold != null) {
            fold.forget(lane);
        }

        region.forget(lane);

        region.part.write(new Effect.ForgetClient(store.index(), lane.id));
    }

    @Override
    public Collection<ClientLane> lanes() {
        return lanes.values();
    }

    @Override
    public @Nullable ClientLane lane(int id) {
        return lanes.get(id);
    }

    /** Whether a later leader would have to ask a coordinator what has become of some of its puts. */
    public boolean hasBallots() {
        return lanesOnBallots > 0;
    }

    /** Ballots keep the port for their chain, as its rounds would. */
    void countLiveBallots(int moreLanes, @Nullable Chain chain) {
        lanesOnLiveBallots += moreLanes;
        ballotChain = moreLanes > 0 ? chain : ballotChain;
        if (lanesOnLiveBallots == 0) {
            ballotChain = null;
            changed();
        }
    }

    @Override
    public @Nullable Chain knownOwner() {
        return owner == null ? ballotChain : owner;
    }

    @Override
    public boolean isOutOfService() {
        return recovering || super.isOutOfService();
    }

    @Override
    public boolean isKnown() {
        return !isOverLimit() && !expectsRequest() && !hasLanesAside();
    }

    @Override
    public boolean awaitsWord() {
        return expectsRequest() && canBeReason();
    }

    private boolean expectsRequest() {
        return lanesBehindCancelled > 0 || !awaited.isEmpty();
    }

    /** It has begun or ceased to await a request or a client. */
    void noteAwaited() {
        if (awaitedWord != awaitsWord()) {
            awaitedWord = !awaitedWord;
            region.portsAwaitingWord += awaitedWord ? 1 : -1;
        }
        changed();
    }

    @Override
    public boolean isOverLimit() {
        return lanesOverLimit > 0;
    }

    public @Nullable StorageLimit storageLimit() {
        return storageLimit;
    }

    @Override
    public boolean holdsWritersBack() {
        return isOverLimit() || storageLimit != null;
    }

    @Override
    public void limitsChanged() {
        Recording history = region.part.store.part().settings().history();
        StorageLimit limit = history == null
                ? null
                : kind() == End.Kind.PUT
                        ? region.part.backlog.limitOfPuts(history.resultPorts().contains(definition.name()))
                        : region.part.backlog.limitOfTakes();
        if (limit != storageLimit) {
            storageLimit = limit;
            lanes().forEach(ClientLane::refresh);
            changed();
        }
    }

    @Override
    public @Nullable Completion completion(Hold use, int stride) {
        if (use.role() != Hold.Role.USE || use.refusal() != null || !(use.lane() instanceof ClientLane lane)) {
            return null;
        }
        List<Value> values = use.isRun() ? use.run() : List.of(requireNonNull(use.value()));
        if (definition.stamps()) {
            values = LongStream.rangeClosed(use.index(), use.lastIndex())
                    .mapToObj(seq -> requireNonNull(lane.waiting.own(seq).value))
                    .toList();
        }
        return new Completion(
                kind() == End.Kind.PUT ? Completion.Kind.PUT : Completion.Kind.TAKE,
                definition.name(),
                lane.ledger.client(),
                use.index(),
                use.stepId(),
                stride,
                values);
    }

    @Override
    public void applied(Hold use, Effect.Use effect, boolean durable) {
        ClientLane lane = (ClientLane) requireNonNull(use.lane());
        if (!takeWatchers.isEmpty() && effect.value() != null) {
            takeWatchers.noteTaken(lane, use.index(), List.of(effect.value()));
        }
        lane.settled(use.index(), effect, durable);
        super.applied(use, effect, durable);
        noteShortage();
    }

    private void noteShortage() {
        if (!takeWatchers.isEmpty() && !hasSupply()) {
            takeWatchers.noteShortage();
        }
    }

    @Override
    public void applied(Hold use, Effect.Run run, long itemBytes, boolean durable) {
        ClientLane lane = (ClientLane) requireNonNull(use.lane());
        if (!takeWatchers.isEmpty()) {
            takeWatchers.noteTaken(lane, use.index(), run.items());
        }
        lane.settled(use.index(), run, durable);
        super.applied(use, run, itemBytes, durable);
        noteShortage();
    }

    @Override
    public long runBytes() {
        long bytes = kind() == End.Kind.PUT && region.part.witness.records()
                ? region.part.backlog.roomForPuts()
                : Long.MAX_VALUE;
        for (int turn = 0; choice(turn) instanceof ClientLane lane; turn++) {
            bytes = Math.min(bytes, lane.kept.roomBytes());
        }
        return bytes;
    }

    /**
     * Narrows the holds of the port's owner, another shard, to the lanes that they use, so that the other clients can be
     * served. Uses of different lanes do not depend on each other. A reason depends on them all, so a port that is one
     * stays held, and it cannot become one while a lane is aside.
     */
    public void setHeldLanesAside() {
        if (reasons > 0) {
            return;
        }
        region.context.count(Counter.NARROWED_HOLDS);
        for (ClientLane lane : lanes()) {
            if (lane.holds > 0 && !lane.aside) {
                lane.aside = true;
                lanesAside++;
                lane.refresh();
            }
        }
        uses = 0;
        noteRelease();
    }

    public boolean hasLanesAside() {
        return lanesAside > 0;
    }

    /** Whether a client waits of whose operations no round holds any. */
    public boolean hasBystander() {
        return first() != null && lanes().stream().anyMatch(lane -> lane.isFree() && !lane.isHeld());
    }

    @Override
    public void acquire(Hold hold, Chain chain, long round) {
        if (hold.role() == Hold.Role.USE && hold.lane() instanceof ClientLane lane) {
            checkState(!lane.aside, "%s is used while it is set aside", definition);
            lane.holds += hold.steps();
        }
        super.acquire(hold, chain, round);
    }

    @Override
    public void release(Hold hold, boolean happened) {
        if (hold.role() == Hold.Role.USE && hold.lane() instanceof ClientLane lane) {
            lane.holds -= hold.steps();
            if (lane.aside) {
                bringBackIfReleased(lane);
                return;
            }
        }

        super.release(hold, happened);
    }

    private void bringBackIfReleased(ClientLane lane) {
        if (lane.holds == 0) {
            lane.aside = false;
            lanesAside--;
            lane.rewind();
            changed();
        }
    }

    private void add(Ledger ledger) {
        clients.put(ledger.client(), ledger.lane());
        lanes.put(ledger.lane(), new ClientLane(this, ledger));
        nextLane = Math.max(nextLane, ledger.lane() + 1);
    }

    /** See {@link dev.tidelock.engine.Admin#endGenerations}. */
    public void endGenerations() {
        generations.replaceAll();
    }
}
