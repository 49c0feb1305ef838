package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Heirs.Heir;
import dev.tidelock.cluster.catalog.Heirs.Share;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.shard.order.Orders.Consignment;
import dev.tidelock.cluster.shard.query.PartPorts;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.Part;
import dev.tidelock.model.Recording;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What each new part fetches from which old shard, so that buffers and cells get their {@link Heirs} and ports their clients. It decides nothing. */
public final class Consignments {
    private record Target(int shard, int end) {}

    /** The part of a share that one shard has. */
    private record Slice(Found from, long skip, long count, Move.@Nullable Letter letter, Target target) {}

    /** A buffer that is filled from several shards takes one leg for each, to keep its order. */
    private record Leg(int number, int source) {}

    private final Map<Layouts.EndName, Target> targets = new HashMap<>();
    private final Map<Integer, SortedMap<Leg, List<Move>>> moves = new HashMap<>();

    /** By new shard and old, as if no value were shared. */
    private final Table<Integer, Integer, Long> bytes = TreeBasedTable.create();

    private final Table<Integer, Integer, Long> diskBytes = TreeBasedTable.create();
    private final SetMultimap<Integer, String> carried = HashMultimap.create();
    private final List<Found> closed = new ArrayList<>();
    private final Map<String, Long> otherForebears = new HashMap<>();

    /** The heirs must {@linkplain Heirs#describe describe} the stocks of the old parts. */
    public Consignments(Heirs heirs, List<Found> stocks, Definition after) {
        after.plan().parts().forEach(this::addTargets);
        Map<String, Found> sources = new HashMap<>();
        stocks.stream()
                .filter(found -> !found.stock().kind().port())
                .forEach(found -> sources.put(found.stock().name(), found));
        for (Heir heir : heirs.heirs()) {
            if (heir.kind() == End.Kind.CELL) {
                heir.shares().forEach(share -> fillCell(heir, share, requireNonNull(sources.get(share.from()))));
            } else {
                fill(heir, sources);
            }
        }
        sendPorts(stocks, after.plan().parts().getFirst().shard());
        sendHistories(stocks, after);
    }

    /** For the ports' stocks alone. */
    public Consignments(List<Found> stocks, List<PartPorts> after) {
        for (PartPorts part : after) {
            for (PartPorts.Port port : part.ports()) {
                targets.put(new Layouts.EndName(port.kind(), port.name()), new Target(part.shard(), port.end()));
            }
        }
        sendPorts(stocks, after.getFirst().shard());
    }

    /** In the order in which they must arrive. */
    public List<Consignment> to(int shard) {
        return moves.getOrDefault(shard, Collections.emptySortedMap()).entrySet().stream()
                .flatMap(leg -> leg.getValue().stream()
                        .collect(Collectors.partitioningBy(move -> forebearOf(move) != null))
                        .values()
                        .stream()
                        .filter(some -> !some.isEmpty())
                        .map(some -> new Consignment(leg.getKey().source(), some, forebearOf(some.getFirst()))))
                .toList();
    }

    /** Has those take ports come from another deployment than the rest. It needs level 4. */
    public void fetchFrom(long forebear, Set<String> takePorts) {
        takePorts.forEach(port -> otherForebears.put(port, forebear));
    }

    private @Nullable Long forebearOf(Move move) {
        return move.kind() == End.Kind.TAKE ? otherForebears.get(move.name()) : null;
    }

    /** How many new parts get anything. */
    public int receivers() {
        return moves.size();
    }

    /**
     * The bytes that each new shard gets.
     *
     * @param usedBytes what the old deployment takes on a shard, with shared values counted once
     */
    public Map<Integer, Long> needs(IntToLongFunction usedBytes) {
        Map<Integer, Long> used = Maps.toMap(bytes.columnKeySet(), usedBytes::applyAsLong);
        Map<Integer, Long> needs = new TreeMap<>();
        bytes.rowMap()
                .forEach((shard, sources) -> sources.forEach((source, sent) ->
                        needs.merge(shard, Math.min(sent, requireNonNull(used.get(source))), Long::sum)));
        return needs;
    }

    /** The old shards from which anything is carried over. */
    public Set<Integer> sourceShards() {
        return bytes.columnKeySet();
    }

    /** By old shard, the buffers from which any item or subscriber is carried over. */
    public SetMultimap<Integer, String> carried() {
        return carried;
    }

    /** By new shard and old, the bytes of chunks that go from one to the other. */
    public Table<Integer, Integer, Long> diskBytes() {
        return diskBytes;
    }

    /** For {@link Layout#closedPorts} of the new deployment. */
    public Map<String, Layout.ClosedPort> closedPorts() {
        return Layouts.closedPorts(closed);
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

    private void fillCell(Heir heir, Share share, Found from) {
        Target cell = target(End.Kind.CELL, heir.name());
        Stock stock = from.stock();
        if (share.letter() == null) {
            send(cell.shard(), 0, from, Move.whole(stock, cell.end()));
        } else {
            var move = new Move(stock.kind(), stock.name(), cell.end(), 0, 0, Move.INTO_CELL, sealed(share));
            send(cell.shard(), 1, from, move);
        }
    }

    private void fill(Heir heir, Map<String, Found> sources) {
        // Each change of entrance takes a leg, and order matters only within one. The sort is stable.
        List<Share> shares = heir.shares().stream()
                .sorted(Comparator.comparingInt(
                        share -> entrance(share).map(Target::end).orElse(-1)))
                .toList();
        Slice last = null;
        int leg = 0;
        for (Share share : shares) {
            Target target = entrance(share).orElseGet(() -> target(End.Kind.POP, heir.name()));
            for (Slice slice : slices(share, requireNonNull(sources.get(share.from())), target)) {
                // Within one consignment the moves to an end keep their order.
                if (last != null && (slice.from.shard() != last.from.shard() || !target.equals(last.target))) {
                    leg++;
                }
                Stock from = slice.from.stock();
                long skip = slice.skip + (from.kind() == End.Kind.PUSH ? from.front() : 0);
                long total = last == null && entrance(share).isEmpty() ? heir.items() : Move.LATER;
                var move = new Move(from.kind(), from.name(), target.end(), skip, slice.count, total, slice.letter);
                send(target.shard(), leg, slice.from, move);
                last = slice;
            }
        }
    }

    private static List<Slice> slices(Share share, Found source, Target target) {
        List<Found> halves = source.halves().toList();
        if (share.count() == 0) {
            return List.of(new Slice(halves.getFirst(), 0, 0, sealed(share), target));
        }
        List<Slice> slices = new ArrayList<>();
        long start = 0;
        for (Found half : halves) {
            long end = start + half.stock().items();
            long first = Math.max(share.skip(), start);
            long count = Math.min(share.skip() + share.count(), end) - first;
            if (count > 0) {
                slices.add(new Slice(half, first - start, count, null, target));
            }
            start = end;
        }
        return slices;
    }

    private static Move.@Nullable Letter sealed(Share share) {
        return share.letter() == null ? null : new Move.Letter(share.letter().number(), ByteString.EMPTY);
    }

    private Optional<Target> entrance(Share share) {
        return Optional.ofNullable(share.letter())
                .map(Heirs.Letter::entrance)
                .map(entrance -> target(entrance.kind(), entrance.name()));
    }

    /** @param keeper the shard that gets the ports which go */
    private void sendPorts(List<Found> stocks, int keeper) {
        Map<Layouts.EndName, Found> ports = new LinkedHashMap<>();
        stocks.stream()
                .filter(found -> found.stock().kind().port() && !found.stock().isHistory())
                .forEach(port -> ports.put(Layouts.EndName.of(port.stock()), port));
        ports.forEach((name, port) -> {
            Target target = targets.getOrDefault(name, new Target(keeper, Move.NO_END));
            send(target.shard(), 0, port, Move.whole(port.stock(), target.end()));
            if (target.end() == Move.NO_END) {
                closed.add(new Found(keeper, port.stock()));
            }
        });
    }

    /** Any part can keep any steps. Those that can stay on their shard do, so that no chunk is copied. The others are spread, unless that might put them on a single site. */
    private void sendHistories(List<Found> stocks, Definition after) {
        List<Integer> shards = after.plan().parts().stream().map(Part::shard).toList();
        int keepers = after.placement().stream().anyMatch(rule -> rule.durability() != null) ? 1 : shards.size();
        Recording recording = after.plan().settings().history();
        for (Found found : stocks) {
            if (found.stock().isHistory()) {
                int shard = shards.contains(found.shard()) ? found.shard() : shards.get(found.shard() % keepers);
                send(shard, 0, found, Move.history(recording == null ? 0 : recording.keepMs()));
            }
        }
    }

    private void send(int shard, int leg, Found from, Move move) {
        Stock stock = from.stock();
        if (stock.kind() == End.Kind.POP && (move.count() > 0 || stock.has(Stake.Kind.OFFSETS))) {
            carried.put(from.shard(), stock.name());
        }
        double share = stock.items() == 0 ? 1 : (double) move.count() / stock.items();
        bytes.row(shard).merge(from.shard(), (long) (share * stock.bytes()), Long::sum);
        diskBytes.row(shard).merge(from.shard(), (long) (share * stock.diskBytes()), Long::sum);
        moves.computeIfAbsent(
                        shard,
                        _ -> new TreeMap<>(Comparator.comparingInt(Leg::number).thenComparingInt(Leg::source)))
                .computeIfAbsent(new Leg(leg, from.shard()), _ -> new ArrayList<>())
                .add(move);
    }

    private Target target(End.Kind kind, String name) {
        return requireNonNull(targets.get(new Layouts.EndName(kind, name)), name);
    }
}
