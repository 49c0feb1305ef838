package dev.tidelock.verify.search;

import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Uses the rest of the history to reject moves that can only end badly. The takes tell which way a router sent an item,
 * and in which order concurrent puts entered a buffer; without this the search would find out thousands of steps later.
 */
final class Foresight {
    private static final int CLIENTS_COMPARED = 64;

    private final Layout layout;
    private final Wiring wiring;
    private final Schedule schedule;
    /** By take port: the nodes from which an item can get there. */
    private final BitSet[] catchments;
    /** The take ports that get only values that were put, or that a buffer started with. */
    private final BitSet plain = new BitSet();
    /** By take port: the first buffer of a single lane through which all its items come, or {@link Wiring#NONE}. */
    private final int[] gates;

    Foresight(Layout layout, Schedule schedule) {
        this.layout = layout;
        this.schedule = schedule;
        wiring = layout.wiring;
        catchments = new BitSet[wiring.portCount()];
        gates = new int[wiring.portCount()];
        Arrays.fill(gates, Wiring.NONE);
        for (int port = 0; port < gates.length; port++) {
            if (!wiring.isPut(port) && !schedule.clients(port).isEmpty()) {
                catchments[port] = wiring.upstream(wiring.portNode(port), _ -> true);
                plain.set(port, catchments[port].stream().allMatch(this::onlyCarries));
                boolean acyclic =
                        wiring.inFlowOrder(catchments[port], _ -> true).size() == catchments[port].cardinality();
                gates[port] = plain.get(port) && acyclic && takesAreDistinct(port) ? gate(port) : Wiring.NONE;
            }
        }
    }

    private boolean onlyCarries(int node) {
        return Arrays.stream(wiring.writers(node))
                .map(writer -> wiring.wire(writer).channel())
                .filter(channel -> channel != Wiring.NONE)
                .mapToObj(wiring::primitive)
                .noneMatch(Values::makes);
    }

    private boolean takesAreDistinct(int port) {
        Set<Item.Ledger> seen = new HashSet<>();
        return schedule.clients(port).stream()
                .flatMap(client -> client.completed.stream())
                .map(take -> take.item().ledger())
                .allMatch(ledger -> ledger.unique() && seen.add(ledger));
    }

    private int gate(int port) {
        int gate = Wiring.NONE;
        int[] origins = layout.originsAbove(wiring.portNode(port));
        while (origins.length == 1 && wiring.isBuffer(wiring.wire(origins[0]).channel())) {
            gate = wiring.wire(origins[0]).channel();
            origins = layout.originsAbove(wiring.node(wiring.inputs(gate)[0]));
        }
        return gate;
    }

    /** Whether some port gets its items in the order in which they entered a buffer. */
    boolean hasLanes() {
        return Arrays.stream(gates).anyMatch(gate -> gate != Wiring.NONE);
    }

    /** Whether an uncertain operation must have happened: it is the only put of an item that somebody took. */
    boolean mustHaveFired(Op op) {
        return op.client.puts
                && op.items.size() == 1
                && op.item().ledger().unique()
                && op.item().ledger().takes.stream().anyMatch(take -> plain.get(take.client.port));
    }

    /** False if no continuation can explain the rest of the history. */
    boolean viable(Move move) {
        List<Item.Ledger> leaving = new ArrayList<>(2);
        for (Move.Served served : move.served()) {
            Client client = served.op().client;
            for (int passedOver = client.cursor; passedOver < served.op().index; passedOver++) {
                if (mustHaveFired(client.live.get(passedOver))) {
                    return false;
                }
            }
            if (client.puts) {
                leaving.add(served.item().ledger());
            }
        }
        // What a rack or a mailbox holds is not among the outstanding copies.
        move.pops().stream()
                .filter(pop -> !Values.regroups(wiring.primitive(pop.buffer())))
                .forEach(pop -> leaving.add(pop.item().ledger()));
        for (Item.Ledger ledger : leaving) {
            boolean lastCopy = ledger.outstanding == 1;
            if (lastCopy && !ledger.takes.stream().allMatch(take -> stillPossible(take, move))) {
                return false;
            }
        }
        return true;
    }

    /** Whether a take can still get its item after the only copy has made this move. */
    private boolean stillPossible(Op take, Move move) {
        int port = take.client.port;
        if (take.step().fired || take.step().equals(move.firing()) || !plain.get(port)) {
            return true;
        }
        for (Move.Stored push : move.pushes()) {
            if (push.item().meansTheSame(take.item())
                    && catchments[port].get(wiring.node(wiring.outputs(push.buffer())[0]))
                    && (push.buffer() != gates[port] || nextInLane(take))) {
                return true;
            }
        }
        return false;
    }

    private boolean nextInLane(Op take) {
        List<Client> readers = schedule.clients(take.client.port);
        return take.rank <= take.client.laneCursor
                && (readers.size() > CLIENTS_COMPARED
                        || take.rank < take.client.laneCursor
                        || readers.stream()
                                .filter(reader -> reader.laneCursor < reader.completed.size())
                                .allMatch(reader ->
                                        reader.completed.get(reader.laneCursor).step().latestNs
                                                >= take.step().earliestNs));
    }

    /** Notes which items a move puts into lanes. Returns the readers whose {@link Client#laneCursor} went up by one. */
    List<Client> apply(Move move) {
        List<Client> advanced = new ArrayList<>();
        for (Move.Stored push : move.pushes()) {
            for (Op take : push.item().ledger().unique() ? push.item().ledger().takes : List.<Op>of()) {
                if (gates[take.client.port] == push.buffer() && take.rank == take.client.laneCursor) {
                    take.client.laneCursor++;
                    advanced.add(take.client);
                }
            }
        }
        return List.copyOf(advanced);
    }
}
