package dev.tidelock.cluster.control;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.shard.Orders.Consignment;
import dev.tidelock.compiler.Succession;
import dev.tidelock.compiler.Succession.Holder;
import dev.tidelock.compiler.Succession.Match;
import dev.tidelock.compiler.Succession.Slot;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where everything that one deployment holds goes in the next, and what would be lost on the way. */
final class Inheritance {
    /** The outcomes of a port that is gone are kept in one record, and share no values with other ports. */
    private static final long MAX_BYTES_OF_GONE_PORTS = 64L << 20;

    /** Any shard is trusted to have room for so much. */
    private static final long BYTES_WITHOUT_ASKING = 16L << 20;

    /** A stock, and the shard that has it. */
    record Found(int shard, Stock stock) {}

    private record Target(int shard, int end) {}

    /** Of a buffer's items, those that go to the same new buffer. */
    private record Slice(Found from, long skip, long count) {}

    /** A buffer that is filled from several shards takes one leg for each, to keep its order. */
    private record Leg(int number, int source) {}

    private final Map<Layouts.EndName, Found> unassigned = new LinkedHashMap<>();
    private final Map<Layouts.EndName, Target> targets = new HashMap<>();
    private final Map<String, List<Slice>> slices = new LinkedHashMap<>();
    private final Map<Integer, SortedMap<Leg, List<Move>>> moves = new HashMap<>();
    /** By new shard and old, as if no value were shared. */
    private final Table<Integer, Integer, Long> bytes = TreeBasedTable.create();

    private final List<String> losses = new ArrayList<>();
    private final List<String> destinations = new ArrayList<>();

    /** @param before null if only the ports' stocks are to be kept, or if it is no longer known */
    Inheritance(List<Found> stocks, Layout layout, @Nullable Definition before, Definition after) {
        stocks.forEach(found -> unassigned.put(name(found.stock()), found));
        after.plan().parts().forEach(this::addTargets);
        if (before != null) {
            bequeath(new Succession(before.connector(), before.plan(), after.connector(), after.plan()));
        }
        List<Found> left = List.copyOf(unassigned.values());
        undelivered(left, layout)
                .forEach(stock -> losses.add(holds(stock) + ", and the running connector's definition is lost"));
        bequeathPorts(
                left.stream().filter(found -> found.stock().kind().port()).toList(),
                layout,
                after.plan().parts().getFirst().shard());
    }

    /** In the order in which they must arrive. */
    List<Consignment> consignments(int shard) {
        return moves.getOrDefault(shard, Collections.emptySortedMap()).entrySet().stream()
                .map(leg -> new Consignment(leg.getKey().source(), leg.getValue()))
                .toList();
    }

    /** How many new parts get anything. */
    int heirs() {
        return moves.size();
    }

    /** In words; empty if the change is safe. */
    List<String> losses() {
        return losses;
    }

    /** In words, each new shard whose servers would run out of memory. */
    List<String> shortages(IntFunction<Space> spaces) {
        List<String> shortages = new ArrayList<>();
        bytes.rowMap().forEach((shard, sources) -> {
            if (sources.values().stream().mapToLong(Long::longValue).sum() > BYTES_WITHOUT_ASKING) {
                long needed = sources.entrySet().stream()
                        .mapToLong(source -> Math.min(
                                source.getValue(), spaces.apply(source.getKey()).usedBytes()))
                        .sum();
                long room = spaces.apply(shard).roomBytes();
                if (needed > room) {
                    shortages.add((needed >> 20) + " MiB would go to shard " + shard + ", which has room for "
                            + (room >> 20) + " MiB");
                }
            }
        });
        return shortages;
    }

    /** In words, where the items in buffers and cells go. */
    List<String> destinations() {
        return destinations;
    }

    /** The items in buffers and cells. A connector's own tokens were never acknowledged to anyone. */
    static List<Stock> undelivered(List<Found> stocks, Layout layout) {
        Set<String> tokens = layout.buffers().stream()
                .filter(Layout.BufferPlace::tokensOnly)
                .map(Layout.BufferPlace::name)
                .collect(Collectors.toSet());
        return stocks.stream()
                .map(Found::stock)
                .filter(stock -> !stock.kind().port() && stock.items() > 0 && !tokens.contains(stock.name()))
                .toList();
    }

    static String holds(Stock stock) {
        return label(stock.kind(), stock.name()) + " holds " + items(stock.items());
    }

    private void addTargets(Part part) {
        List<End> ends = part.fragments().stream()
                .flatMap(fragment -> fragment.ends().stream())
                .toList();
        for (int index = 0; index < ends.size(); index++) {
            End end = ends.get(index);
            targets.put(new Layouts.EndName(end.kind(), end.name()), new Target(part.shard(), index));
        }
    }

    private void bequeath(Succession succession) {
        // A ring must not end up with a token too few or too many, so then all its buffers start afresh.
        Set<Integer> broken = succession.matches().stream()
                .filter(match -> match.circuit() != Succession.NO_CIRCUIT)
                .filter(match -> succession.isReseeded(match.circuit()) || !fits(match))
                .map(Match::circuit)
                .collect(Collectors.toSet());
        for (Match match : succession.matches()) {
            Holder heir = match.heir();
            if (match.circuit() == Succession.NO_CIRCUIT) {
                explain(match);
            }
            if (heir != null && fits(match) && !broken.contains(match.circuit())) {
                hand(found(match.before()), heir);
            }
            found(match.before()).forEach(found -> unassigned.remove(name(found.stock())));
        }
        slices.forEach(this::fill);
    }

    private void explain(Match match) {
        Holder heir = match.heir();
        long count = count(match.before());
        if (count == 0) {
            return;
        }
        String holds = label(match.before().kind(), match.before().name()) + " holds " + items(count);
        if (heir == null) {
            losses.add(holds + ", and " + match.remark());
        } else if (!fits(match)) {
            losses.add(holds + ", more than its new capacity");
        } else {
            boolean stays = heir.name().equals(match.before().name());
            String verb = (stays ? "stay" : "move") + (count == 1 ? "s" : "");
            destinations.add(holds + ", which " + verb + (stays ? "" : " to " + heir.name()) + ", " + match.remark());
        }
    }

    /** Packs the items towards the reader, as the buffers' own moves would. */
    private void hand(List<Found> sources, Holder heir) {
        if (heir.kind() == End.Kind.CELL) {
            Target target = target(End.Kind.CELL, heir.slots().getFirst().name());
            sources.forEach(found -> send(target.shard(), 0, found, Move.whole(found.stock(), target.end())));
            return;
        }
        int source = 0;
        long skip = 0;
        for (Slot slot : heir.slots()) {
            List<Slice> filling = slices.computeIfAbsent(slot.name(), _ -> new ArrayList<>(0));
            for (long room = slot.capacity(); room > 0 && source < sources.size(); ) {
                Found from = sources.get(source);
                long count = Math.min(room, from.stock().items() - skip);
                if (count > 0) {
                    filling.add(new Slice(from, skip, count));
                }
                room -= count;
                skip += count;
                if (skip == from.stock().items()) {
                    source++;
                    skip = 0;
                }
            }
            // Moving nothing into it takes out the item that it would start with.
            if (filling.isEmpty() && slot.prefilled() && !sources.isEmpty()) {
                filling.add(new Slice(sources.getFirst(), 0, 0));
            }
        }
    }

    private void fill(String buffer, List<Slice> filling) {
        Target target = target(End.Kind.POP, buffer);
        long total = filling.stream().mapToLong(Slice::count).sum();
        int leg = 0;
        for (int index = 0; index < filling.size(); index++) {
            Slice slice = filling.get(index);
            // Within one consignment the moves to an end keep their order.
            if (index > 0
                    && slice.from().shard() != filling.get(index - 1).from().shard()) {
                leg++;
            }
            String from = slice.from().stock().name();
            Move move = new Move(
                    End.Kind.POP, from, target.end(), slice.skip(), slice.count(), index == 0 ? total : Move.LATER);
            send(target.shard(), leg, slice.from(), move);
        }
    }

    private void bequeathPorts(List<Found> ports, Layout layout, int keeper) {
        long goneBytes = 0;
        for (Found port : ports) {
            Stock stock = port.stock();
            Target target = targets.getOrDefault(name(stock), new Target(keeper, Move.NO_END));
            send(target.shard(), 0, port, Move.whole(stock, target.end()));
            if (target.end() == Move.NO_END) {
                goneBytes += stock.bytes();
                if (stock.items() > 0 && layout.ports().containsKey(stock.name())) {
                    losses.add("port " + stock.name() + " would go, but keeps " + items(stock.items())
                            + " for clients that have not said done");
                }
            }
        }
        if (goneBytes > MAX_BYTES_OF_GONE_PORTS) {
            losses.add("ports that are not in the new connector keep " + (goneBytes >> 20) + " MiB for clients that"
                    + " have not said done, and the limit is " + (MAX_BYTES_OF_GONE_PORTS >> 20) + " MiB");
        }
    }

    private void send(int shard, int leg, Found from, Move move) {
        Stock stock = from.stock();
        double share = stock.items() == 0 ? 1 : (double) move.count() / stock.items();
        bytes.row(shard).merge(from.shard(), (long) (share * stock.bytes()), Long::sum);
        moves.computeIfAbsent(
                        shard,
                        _ -> new TreeMap<>(Comparator.comparingInt(Leg::number).thenComparingInt(Leg::source)))
                .computeIfAbsent(new Leg(leg, from.shard()), _ -> new ArrayList<>())
                .add(move);
    }

    private Target target(End.Kind kind, String name) {
        return requireNonNull(targets.get(new Layouts.EndName(kind, name)), name);
    }

    private boolean fits(Match match) {
        return count(match.before()) <= (match.heir() == null ? 0 : match.heir().capacity());
    }

    private long count(Holder holder) {
        return found(holder).stream().mapToLong(found -> found.stock().items()).sum();
    }

    private List<Found> found(Holder holder) {
        return holder.slots().stream()
                .map(slot -> unassigned.get(new Layouts.EndName(holder.kind(), slot.name())))
                .filter(Objects::nonNull)
                .toList();
    }

    private static Layouts.EndName name(Stock stock) {
        return new Layouts.EndName(stock.kind(), stock.name());
    }

    private static String label(End.Kind kind, String name) {
        return (kind == End.Kind.CELL ? "cell " : "buffer ") + name;
    }

    private static String items(long count) {
        return count + (count == 1 ? " item" : " items");
    }
}
