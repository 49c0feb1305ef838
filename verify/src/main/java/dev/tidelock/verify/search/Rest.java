package dev.tidelock.verify.search;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a drained history can end in the present state. It cannot if hidden moves would still bring a stored item
 * to readers, who waited until nothing more arrived.
 */
final class Rest {
    private static final int MOST_STATES = 1000;

    private final Layout layout;
    private final Store store;
    private final Enumerator enumerator;
    private final Options options;
    /** By port: a take that waits there, if the port had a reader. */
    private final List<List<Op>> takes;

    private final Set<Long> seen = new HashSet<>();

    /** Set once a state was turned down without proof. */
    boolean unsure;

    /** The delivery for which a state was last turned down. */
    @Nullable
    String due;

    Rest(Layout layout, Store store, Schedule schedule, Enumerator enumerator, Options options) {
        this.layout = layout;
        this.store = store;
        this.enumerator = enumerator;
        this.options = options;
        takes = IntStream.range(0, layout.wiring.portCount())
                .mapToObj(port -> schedule.clients(port).stream()
                        .filter(client -> !client.puts)
                        .limit(layout.wiring.isServedByName(port) ? Long.MAX_VALUE : 1)
                        .map(reader -> new Op(reader, Long.MAX_VALUE))
                        .toList())
                .toList();
    }

    boolean reached() {
        seen.clear();
        return staysQuiet();
    }

    private boolean staysQuiet() {
        if (!seen.add(store.hash())) {
            return true;
        }
        if (seen.size() > MOST_STATES) {
            unsure = true;
            return false;
        }
        if (IntStream.range(0, takes.size()).anyMatch(this::delivers)) {
            return false;
        }
        for (int region = 0; region < layout.regions.size(); region++) {
            List<Move> moves = new ArrayList<>();
            enumerator.visit(
                    new Enumerator.Query(Enumerator.Purpose.FIRE, region, null, List.of(), _ -> List.of()), moves::add);
            // An item that may be set aside is not sure to be.
            if (enumerator.cutShort() || !options.deadLetters(region).stream().allMatch(this::staysQuietAfter)) {
                unsure = true;
                return false;
            }
            if (!moves.stream().filter(this::isSurelyDue).allMatch(this::staysQuietAfter)) {
                return false;
            }
        }
        return true;
    }

    private boolean staysQuietAfter(Move move) {
        store.apply(move);
        boolean quiet = staysQuiet();
        store.undo(move);
        return quiet;
    }

    private boolean delivers(int port) {
        if (takes.get(port).isEmpty()) {
            return false;
        }
        Wiring wiring = layout.wiring;
        List<Move> found = new ArrayList<>();
        enumerator.visit(
                new Enumerator.Query(
                        Enumerator.Purpose.FIRE,
                        wiring.region(wiring.portNode(port)),
                        null,
                        List.of(wiring.portWire(port)),
                        takes::get),
                move -> !(usesUp(move) && isSurelyDue(move) && found.add(move)));
        unsure |= enumerator.cutShort();
        for (Move move : found) {
            Move.Served served = move.served().getFirst();
            due = served.op().client.place + " never got " + served.item();
        }
        return !found.isEmpty() || enumerator.cutShort();
    }

    private boolean isSurelyDue(Move move) {
        return move.pops().stream().noneMatch(pop -> layout.wiring.primitive(pop.buffer()) instanceof Primitive.Delay);
    }

    /** What a variable or a spout gives is never all taken. */
    private static boolean usesUp(Move move) {
        return !move.pops().isEmpty()
                || move.updates().stream().anyMatch(update -> !Objects.equals(update.before(), update.after()));
    }
}
