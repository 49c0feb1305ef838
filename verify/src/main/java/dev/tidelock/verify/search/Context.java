package dev.tidelock.verify.search;

import com.google.common.collect.Streams;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Rules out a loss, a low priority or the choice of a rack because of what else could have flowed. Only requests that were surely waiting
 * count: each further one could only rule out more.
 */
final class Context {
    private final Layout layout;
    private final Wiring wiring;
    private final Schedule schedule;
    private final Enumerator enumerator;
    /** By item: it was not in the connector before this. Empty where the connector can make items. */
    private final Map<Item.Ledger, Long> firstPutNs = new HashMap<>();

    Context(Layout layout, Schedule schedule, Enumerator enumerator, boolean makesItems) {
        this.layout = layout;
        this.schedule = schedule;
        this.enumerator = enumerator;
        wiring = layout.wiring;
        boolean needed = layout.regions.stream().anyMatch(region -> region.contextual() && !region.popped.isEmpty());
        for (int port = 0; needed && !makesItems && port < wiring.portCount(); port++) {
            for (Client client : wiring.isPut(port) ? schedule.clients(port) : List.<Client>of()) {
                client.live.forEach(
                        put -> put.items.forEach(item -> firstPutNs.merge(item.ledger(), put.sentNs, Math::min)));
            }
        }
    }

    /** Why moves of one region cannot have happened at the same instant, with nothing else, if they cannot. */
    Optional<String> objection(List<Move> moves) {
        Optional<String> order =
                moves.stream().flatMap(move -> olderItem(move).stream()).findFirst();
        return order.isEmpty() && moves.stream().anyMatch(Move::dependsOnContext)
                ? new Instant(moves).objection()
                : order;
    }

    /** Names a rack whose older item could have flowed from the same sources: on the very same wires, or to a take that was surely waiting. */
    private Optional<String> olderItem(Move move) {
        if (!layout.regions.get(move.region()).racks
                || picks(move).isEmpty()
                || move.served().stream().anyMatch(served -> served.op().items.size() > 1)) {
            return Optional.empty();
        }
        Instant instant = new Instant(List.of(move));
        BitSet sources = sources(move);
        List<Move.Stored> passed = new ArrayList<>(1);
        enumerator.visit(
                new Enumerator.Query(
                        Enumerator.Purpose.WITNESS,
                        move.region(),
                        null,
                        sources.stream().boxed().toList(),
                        port -> wiring.isPut(port)
                                ? instant.requests.getOrDefault(port, List.of())
                                : instant.waiting(port)),
                other -> {
                    if (sources(other).equals(sources)) {
                        Streams.zip(picks(other).stream(), picks(move).stream(), List::of)
                                .filter(pair -> pair.getFirst().entry()
                                        != pair.getLast().entry())
                                .limit(1)
                                .filter(pair ->
                                        pair.getFirst().entry() < pair.getLast().entry())
                                .filter(pair -> isAlternative(other, move, pair.getFirst()))
                                .forEach(pair -> passed.add(pair.getFirst()));
                    }
                    return passed.isEmpty();
                });
        return passed.stream()
                .findFirst()
                .map(older -> describe("bag or pool", older.buffer()) + " passed over " + older.item()
                        + ", which could have flowed");
    }

    /** Whether the other move was surely allowed if this one was. On other wires, a pool may be asked for something else. */
    private boolean isAlternative(Move other, Move move, Move.Stored older) {
        return other.wires().equals(move.wires())
                ? move.losses().isEmpty()
                : !other.dependsOnContext()
                        && wiring.askOf(older.buffer()) == Wiring.NONE
                        && wiring.components(other.wires()).size() == 1;
    }

    /** The wires by which ports and buffers give its items. */
    private BitSet sources(Move move) {
        BitSet sources = new BitSet();
        move.wires().stream()
                .filter(wire -> wiring.wire(wire).writes())
                .filter(wire -> wiring.wire(wire).channel() == Wiring.NONE
                        || wiring.isBuffer(wiring.wire(wire).channel()))
                .forEach(sources::set);
        return sources;
    }

    /** What the move takes from racks, in the order of their turns. */
    private List<Move.Stored> picks(Move move) {
        ToIntFunction<Move.Stored> turn = pop -> wiring.turn(wiring.wire(wiring.outputs(pop.buffer())[pop.end()]));
        return move.pops().stream()
                .filter(pop -> turn.applyAsInt(pop) > 0)
                .sorted(Comparator.comparingInt(turn))
                .toList();
    }

    private String describe(String what, int channel) {
        return "the " + what + " at "
                + wiring.connector().channels().get(channel).origin();
    }

    /** The nodes and channels that the wires touch. */
    BitSet parts(BitSet wires) {
        BitSet parts = new BitSet();
        wires.stream().forEach(wire -> {
            parts.set(wiring.node(wire));
            parts.set(wiring.farPart(wire));
        });
        return parts;
    }

    /** Moves that happen together, and the requests that were surely waiting then. */
    private final class Instant {
        private final List<Move> moves;
        private final BitSet wires = new BitSet();
        private final Map<Integer, List<Op>> requests = new HashMap<>();
        private long earliestNs = Long.MIN_VALUE;

        Instant(List<Move> moves) {
            this.moves = moves;
            for (Move move : moves) {
                wires.or(move.wires());
                for (Move.Served served : move.served()) {
                    requests.put(served.op().client.port, List.of(served.op()));
                    earliestNs = Math.max(earliestNs, served.op().sentNs);
                }
                for (Move.Stored pop : move.pops()) {
                    Item.Ledger ledger = pop.item().ledger();
                    long putNs = ledger.initial ? Long.MIN_VALUE : firstPutNs.getOrDefault(ledger, Long.MIN_VALUE);
                    earliestNs = Math.max(earliestNs, putNs);
                }
            }
        }

        private List<Op> waiting(int port) {
            return requests.computeIfAbsent(
                    port,
                    _ -> schedule.clients(port).stream()
                            .map(client -> client.surelyWaiting(earliestNs, schedule.deadlineNs()))
                            .filter(Objects::nonNull)
                            .filter(op -> !op.client.puts || op.items.size() == 1)
                            .limit(wiring.isPut(port) ? Long.MAX_VALUE : 1)
                            .toList());
        }

        Optional<String> objection() {
            for (Move move : moves) {
                if (move.served().stream().anyMatch(served -> served.op().items.size() > 1)) {
                    return Optional.empty();
                }
            }
            for (Move move : moves) {
                for (int lossy : move.losses()) {
                    if (couldHavePassed(move.region(), wiring.outputs(lossy)[0])) {
                        return Optional.of(
                                describe("lossy channel", lossy) + " lost an item that it could have passed");
                    }
                }
                for (int merger : move.lows()) {
                    if (highCouldHaveFlowed(move.region(), merger)) {
                        return Optional.of(describe("priority merger", merger) + " passed over its high input");
                    }
                }
            }
            return Optional.empty();
        }

        private boolean couldHavePassed(int region, int output) {
            boolean readerMissing = Arrays.stream(wiring.readers(wiring.node(output)))
                    .mapToObj(wiring::wire)
                    .anyMatch(reader -> reader.channel() == Wiring.NONE
                            && waiting(reader.index()).isEmpty());
            if (readerMissing) {
                return false;
            }
            List<Integer> required = new ArrayList<>(wires.stream().boxed().toList());
            required.add(output);
            return exists(
                    region,
                    required,
                    other -> moves.stream().allMatch(move -> other.pops().containsAll(picks(move))));
        }

        /**
         * The high input has no reason if all that would bring it an item stands idle. Where priorities may oppose each
         * other, the other candidate must also be one that nothing rules out, or the rule might have been waived.
         */
        private boolean highCouldHaveFlowed(int region, int merger) {
            int high = wiring.inputs(merger)[0];
            BitSet busy = parts(wires);
            busy.clear(wiring.farPart(high));
            boolean opposable = layout.regions.get(region).mergers > 1;
            return exists(region, List.of(high), other -> {
                BitSet above = (BitSet) other.wires().clone();
                above.clear(wiring.outputs(merger)[0]);
                return !(opposable && other.dependsOnContext())
                        && wiring.components(above).stream()
                                .noneMatch(component ->
                                        component.get(high) && parts(component).intersects(busy));
            });
        }

        private boolean exists(int region, List<Integer> required, Predicate<Move> fits) {
            boolean[] found = {false};
            enumerator.visit(
                    new Enumerator.Query(Enumerator.Purpose.WITNESS, region, null, required, this::waiting), other -> {
                        found[0] = fits.test(other);
                        return !found[0];
                    });
            return found[0];
        }
    }
}
