package dev.tidelock.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Taker;
import dev.tidelock.engine.keyed.KeyedBuffer;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The region of a take port that a {@link Dispenser} serves. It has only that port and the buffer's output, and is never cut.
 *
 * <p>Clients do not compete here, so they take turns. One that has no take waiting, or for which there is nothing, costs nothing.
 */
final class ServedRegion extends AssembledRegion {
    /** Nobody tells when memory for a refusal comes free, or when the coordinator of a round gets out of reach. */
    private static final long RETRY_MILLIS = 10;

    private final Map<Lane, Client> clients = new HashMap<>();
    private final SequencedSet<Client> ready = new LinkedHashSet<>();

    /** Those whose first take has timed out, and waits for its verdict. */
    private final Set<Client> closing = new LinkedHashSet<>();

    /** By the ticket of its call. */
    private final SequencedMap<Long, Runnable> awaitingItems = new LinkedHashMap<>(0);

    private final Chore retryVerdicts = new Chore(context.timers.afterMillis(RETRY_MILLIS), this::schedule);
    private @Nullable KeyedBuffer buffer;

    ServedRegion(LivePart part, Fragment fragment, int firstEnd) {
        super(part, fragment, firstEnd);
    }

    /** To be called once the region has its ends. */
    void serveFrom(KeyedBuffer source) {
        buffer = source;
        port().dispenser = source.dispenser();
        Cursors cursors = port().cursors();
        if (cursors != null) {
            cursors.keepsOutcomesIn(port()::ledgerOf);
        }
    }

    /** The ends that the one of that kind waits for. */
    Stream<LiveEnd> lacks(End.Kind asked) {
        return Stream.of(asked == End.Kind.POP || port().isOverLimit() ? port() : output());
    }

    private PortEnd port() {
        return (PortEnd) end(End.Kind.TAKE);
    }

    private OwnEnd output() {
        return end(End.Kind.POP);
    }

    private OwnEnd end(End.Kind kind) {
        return (OwnEnd) (own.ends.getFirst().kind() == kind ? own.ends.getFirst() : own.ends.getLast());
    }

    @Override
    public void wake(LiveEnd end) {
        if (!ready.isEmpty() || !closing.isEmpty() || !awaitingItems.isEmpty()) {
            schedule();
        }
    }

    @Override
    public void report(LiveEnd end) {
        part.noteNews();
    }

    @Override
    public void report(Lane lane) {
        part.noteNews();
        if (lane instanceof ClientLane takes && takes.isFree()) {
            client(takes).wake();
        } else if (clients.containsKey(lane)) {
            clients.get(lane).verdictSeq = 0;
        }
    }

    @Override
    public void forget(Lane lane) {
        Client client = clients.remove(lane);
        ready.remove(client);
        closing.remove(client);
    }

    private Client client(ClientLane lane) {
        return clients.computeIfAbsent(lane, _ -> new Client(lane));
    }

    @Override
    public boolean awaitsVerdict(Lane lane) {
        Client client = client((ClientLane) lane);
        if (client.verdictSeq <= lane.position()) {
            client.verdictSeq = lane.closingLimit();
            client.verdictTicket = context.ticket();
            client.seenTicket = Long.MAX_VALUE;
        }
        OwnEnd output = output();
        if (client.seenTicket == Long.MAX_VALUE && !output.mayHaveUnseen(client.verdictTicket)) {
            client.seenTicket = context.ticket();
        }
        boolean mayHaveItem = client.offeredTicket < client.seenTicket
                && (ready.contains(client) || client.supply == Dispenser.Supply.COMING);
        boolean awaits = (mayHaveItem || client.seenTicket == Long.MAX_VALUE)
                && (!output.isBlocked() || output.isBlockedBriefly());
        if (awaits) {
            closing.add(client);
            if (output.isBlocked()) {
                retryVerdicts.schedule();
            }
        }
        return awaits;
    }

    @Override
    public void whenUpToDate(Runnable work) {
        awaitingItems.put(context.ticket(), work);
        schedule();
    }

    @Override
    public void askForVerdict(Lane lane) {
        closing.add(client((ClientLane) lane));
        schedule();
    }

    @Override
    public void expectRepeat(LiveEnd port, LongSupplier since, BooleanSupplier isExpected) {}

    @Override
    public Search search() {
        return Search.FOUND_NONE;
    }

    @Override
    protected boolean isSearching() {
        return false;
    }

    @Override
    protected void run() {
        while (!awaitingItems.isEmpty()
                && !output().mayHaveUnseen(awaitingItems.firstEntry().getKey())) {
            awaitingItems.pollFirstEntry().getValue().run();
        }
        if (!ready.isEmpty() && part.isRunning() && !isResting()) {
            if (output().isBlocked()) {
                output().needRefused();
            } else {
                serveInTurn();
            }
        }
        closing.forEach(client -> client.lane.sweep.schedule());
        closing.clear();
    }

    private void serveInTurn() {
        Dispenser dispenser = requireNonNull(port().dispenser);
        do {
            Client client = ready.removeFirst();
            if (client.lane.isFree()) {
                client.isBeingServed = true;
                client.supply = dispenser.serve(client);
                client.isBeingServed = false;
                if (client.supply == Dispenser.Supply.MORE) {
                    client.wake();
                }
            }
        } while (!ready.isEmpty() && !context.firing.isSliceOver());
        output().needMet();
        requireNonNull(buffer).noteWork();
        part.saveStepCount();
        if (!ready.isEmpty()) {
            schedule();
        }
    }

    private final class Client extends Taker {
        final ClientLane lane;
        Dispenser.Supply supply = Dispenser.Supply.NONE;
        boolean isBeingServed;

        /** Its takes below this seq had timed out by {@link #verdictTicket}.  */
        long verdictSeq;

        long verdictTicket;

        /** By then the buffer showed all that was acknowledged by that ticket. */
        long seenTicket;

        long offeredTicket;

        Client(ClientLane lane) {
            super(output(), port(), lane);
            this.lane = lane;
        }

        @Override
        public String client() {
            return lane.ledger.client();
        }

        @Override
        public boolean isThrowaway() {
            return lane.isThrowaway();
        }

        @Override
        public long roomBytes() {
            return lane.roomBytes();
        }

        @Override
        public void noteOffered(long ticket) {
            offeredTicket = ticket;
        }

        @Override
        public void wake() {
            if (!isBeingServed && lane.isFree() && ready.add(this)) {
                schedule();
            }
        }

        @Override
        public boolean refuse(String reason) {
            long seq = lane.position();
            lane.refuse(seq, reason);
            if (lane.position() == seq) {
                context.timers.afterMillis(RETRY_MILLIS).accept(this::wake);
            }
            return lane.position() > seq;
        }
    }
}
