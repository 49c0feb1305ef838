package dev.tidelock.verify.search;

import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Visits states in which earlier clients may have left a connector: its tokens have moved on, but it holds none of their
 * items. A ring that says whose turn it is, for one, stays where the last run left it.
 */
final class EarlierUse {
    private static final int STATES_LIMIT = 2000;
    private static final int ITEMS_AT_ONCE = 2;

    private final Layout layout;
    private final Store store;
    private final Enumerator enumerator;
    private final Set<Long> seen = new HashSet<>();
    /** Shared by the stand-ins for all earlier items, and by nothing in the history. */
    private final Item.Ledger earlier = new Item.Ledger();

    private final List<List<Op>> requests;

    EarlierUse(Layout layout, Store store, Schedule schedule, Enumerator enumerator) {
        this.layout = layout;
        this.store = store;
        this.enumerator = enumerator;
        requests = IntStream.range(0, layout.wiring.portCount())
                .mapToObj(port -> standIn(layout.wiring, port, schedule))
                .toList();
    }

    /** A request like the first that the history has at a port. */
    private List<Op> standIn(Wiring wiring, int port, Schedule schedule) {
        Op op = new Client(port, wiring.portName(port), "earlier", wiring.isPut(port)).op(1);
        op.items = schedule.clients(port).stream()
                .flatMap(client -> client.live.stream())
                .flatMap(recorded -> recorded.items.stream())
                .limit(1)
                .map(item -> new Item(item.value(), earlier))
                .toList();
        return List.of(op);
    }

    /** Whether {@code explains} holds in any of those states. It must leave the store as it was if it does not. */
    boolean any(BooleanSupplier explains) {
        seen.add(store.hash());
        for (int region = 0; region < layout.regions.size(); region++) {
            List<Move> moves = new ArrayList<>();
            enumerator.visit(
                    new Enumerator.Query(Enumerator.Purpose.FIRE, region, null, List.of(), requests::get),
                    move -> moves.add(move) && moves.size() < STATES_LIMIT);
            for (Move move : moves) {
                store.apply(move);
                boolean fresh =
                        earlier.outstanding <= ITEMS_AT_ONCE && seen.size() < STATES_LIMIT && seen.add(store.hash());
                if (fresh
                        && ((earlier.outstanding == 0 && store.keyed.isEmpty() && explains.getAsBoolean())
                                || any(explains))) {
                    return true;
                }
                store.undo(move);
            }
        }
        return false;
    }
}
