package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.cluster.catalog.Overrides;
import dev.tidelock.cluster.shard.order.Orders.Consignment;
import dev.tidelock.cluster.shard.query.PartPorts;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.compiler.compare.Succession.Slot;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import dev.tidelock.model.NearNames;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where everything that one deployment holds goes in the next, and what would be lost on the way. */
public final class Inheritance {
    /** The outcomes of a port that is gone are kept in one record, and share no values with other ports. */
    private static final long MAX_BYTES_OF_GONE_PORTS = 64L << 20;

    /**
     * A stock, and the shard that has it.
     *
     * @param uncrossed those of a split buffer's items that only its writing half has. They are the last of the stock.
     */
    public record Found(int shard, Stock stock, @Nullable Found uncrossed) {
        public Found(int shard, Stock stock) {
            this(shard, stock, null);
        }

        /** Makes one stock of the two halves of each split buffer. */
        public static List<Found> joinHalves(List<Found> all) {
            Map<String, Found> writers = new LinkedHashMap<>();
            all.stream()
                    .filter(found -> found.stock.kind() == End.Kind.PUSH)
                    .forEach(found -> writers.put(found.stock.name(), found));
            List<Found> joined = new ArrayList<>();
            for (Found found : all) {
                switch (found.stock.kind()) {
                    case PUSH -> {}
                    case POP -> joined.add(found.with(writers.remove(found.stock.name())));
                    default -> joined.add(found);
                }
            }
            // Their reading halves are lost, and their items count all the same.
            writers.forEach((name, writer) -> joined.add(
                    new Found(writer.shard, new Stock(End.Kind.POP, name, 0, 0, writer.stock.front())).with(writer)));
            return joined;
        }

        private Found with(@Nullable Found writer) {
            if (writer == null) {
                return this;
            }
            Stock rest = writer.stock.beyond(stock);
            var whole = new Stock(
                    stock.kind(),
                    stock.name(),
                    stock.items() + rest.items(),
                    stock.bytes() + rest.bytes(),
                    stock.front(),
                    stock.items() > 0 ? stock.figure() : rest.figure(),
                    stock.diskBytes() + rest.diskBytes());
            return new Found(shard, whole, new Found(writer.shard, rest));
        }

        /** What each shard has to send, oldest first. */
        private Stream<Found> halves() {
            if (uncrossed == null) {
                return Stream.of(this);
            }
            Stock rest = uncrossed.stock;
            var crossed = new Stock(
                    stock.kind(),
                    stock.name(),
                    stock.items() - rest.items(),
                    stock.bytes() - rest.bytes(),
                    stock.front(),
                    false,
                    stock.diskBytes() - rest.diskBytes());
            return Stream.of(new Found(shard, crossed), uncrossed);
        }

        public static List<Stock> stocks(List<Found> found) {
            return found.stream().map(Found::stock).toList();
        }
    }

    private record Target(int shard, int end) {}

    /** Of a buffer's items, those that go to the same new buffer. Or one of its dead letters, which is opened. {@code entrance} is its end in a keyed buffer. */
    private record Slice(
            Found from,
            long skip,
            long count,
            Move.@Nullable Letter letter,
            @Nullable Target entrance) {
        Slice(Found from, long skip, long count) {
            this(from, skip, count, null, null);
        }

        long placeOf(Overrides.Letter letter) {
            return letter.number() - from.stock().front() - skip;
        }

        boolean has(Overrides.Letter letter) {
            return from.stock().kind() == End.Kind.POP
                    && from.stock().name().equals(letter.buffer())
                    && placeOf(letter) >= 0
                    && placeOf(letter) < count;
        }
    }

    /** A buffer that is filled from several shards takes one leg for each, to keep its order. */
    private record Leg(int number, int source) {}

    private final Map<Layouts.EndName, Found> unassigned = new LinkedHashMap<>();
    private final Map<Layouts.EndName, Target> targets = new HashMap<>();
    private final Map<String, List<Slice>> slices = new LinkedHashMap<>();
    private final Set<String> emptyCells = new HashSet<>();
    private final Map<Integer, SortedMap<Leg, List<Move>>> moves = new HashMap<>();
    /** By new shard and old, as if no value were shared. */
    private final Table<Integer, Integer, Long> bytes = TreeBasedTable.create();

    private final Table<Integer, Integer, Long> diskBytes = TreeBasedTable.create();
    private final SetMultimap<Integer, String> carried = HashMultimap.create();
    private final List<String> losses = new ArrayList<>();
    private final List<String> destinations = new ArrayList<>();
    private final List<String> restarts = new ArrayList<>();
    private final List<Found> closed = new ArrayList<>();
    private Lineage lineage = Lineage.NONE;
    private @Nullable Lineage present;
    private long dropped;
    private @Nullable Long tracedSince;
    private List<Lineage.Rename> renames = List.of();

    /** @param before null if only the ports' stocks are to be kept, or if it is no longer known */
    public Inheritance(List<Found> stocks, Layout layout, @Nullable Definition before, Definition after) {
        this(stocks, after);
        if (before != null) {
            bequeath(
                    new Succession(before.connector(), before.plan(), after.connector(), after.plan()),
                    layout,
                    after.overrides());
            Map<String, Buffer> buffers = after.buffers();
            after.overrides().letters().stream()
                    .filter(letter -> letter.deployment() == layout.id())
                    .forEach(letter -> release(letter, buffers));
            slices.forEach(this::fill);
        } else {
            drop(after.overrides().drop());
        }
        undelivered(Found.stocks(List.copyOf(unassigned.values())), layout)
                .forEach(stock -> losses.add(holds(stock) + ", and the running connector's definition is lost [--drop '"
                        + stock.name() + "']"));
        bequeathPorts(layout, after.plan().parts().getFirst().shard());
    }

    /** For a change whose heirs have been chosen already. What has none starts afresh. */
    public Inheritance(List<Found> stocks, Map<Holder, Holder> heirs, Layout layout, Definition after) {
        this(stocks, after);
        heirs.forEach((holder, heir) -> hand(found(holder), heir));
        slices.forEach(this::fill);
        bequeathPorts(layout, after.plan().parts().getFirst().shard());
    }

    /** For the ports' stocks alone. */
    public Inheritance(List<Found> stocks, Layout layout, List<PartPorts> after) {
        stocks.forEach(found -> unassigned.put(name(found.stock()), found));
        for (PartPorts part : after) {
            for (PartPorts.Port port : part.ports()) {
                targets.put(new Layouts.EndName(port.kind(), port.name()), new Target(part.shard(), port.end()));
            }
        }
        bequeathPorts(layout, after.getFirst().shard());
    }

    private Inheritance(List<Found> stocks, Definition after) {
        stocks.forEach(found -> unassigned.put(name(found.stock()), found));
        after.plan().parts().forEach(this::addTargets);
    }

    /** In the order in which they must arrive. */
    public List<Consignment> consignments(int shard) {
        return moves.getOrDefault(shard, Collections.emptySortedMap()).entrySet().stream()
                .map(leg -> new Consignment(leg.getKey().source(), leg.getValue()))
                .toList();
    }

    /** How many new parts get anything. */
    public int heirs() {
        return moves.size();
    }

    /** In words; empty if the change is safe. */
    public List<String> losses() {
        return losses;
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

    /** By old shard, the buffers from which anything is carried over. */
    public SetMultimap<Integer, String> carried() {
        return carried;
    }

    /** By new shard and old, the bytes of chunks that go from one to the other. */
    public Table<Integer, Integer, Long> diskBytes() {
        return diskBytes;
    }

    /** In words, where the items in buffers and cells go. */
    List<String> destinations() {
        return destinations;
    }

    /** In words, what is dropped, or goes back to the tokens with which the new connector starts. */
    List<String> restarts() {
        return restarts;
    }

    /** For {@link Layout#lineage} of the new deployment. */
    public Lineage lineage() {
        return lineage.with(dropped, renames, tracedSince);
    }

    /** The old deployment's layout if the change is refused, with what has been learnt of its items. They must be frozen. */
    public Layout refused(Layout running) {
        return present == null ? running : running.withLineage(present);
    }

    /** For {@link Layout#closedPorts} of the new deployment. */
    public Map<String, Layout.ClosedPort> closedPorts() {
        return Layouts.closedPorts(closed);
    }

    /** The items in buffers and cells. A connector's own tokens were never acknowledged to anyone. */
    public static List<Stock> undelivered(List<Stock> stocks, Layout layout) {
        Set<String> tokens = new HashSet<>(layout.tokenBuffers());
        Objects.requireNonNullElse(layout.lineage(), Lineage.NONE).stranded().forEach(tokens::remove);
        return stocks.stream()
                .filter(stock -> !stock.kind().port() && stock.items() > 0 && !tokens.contains(stock.name()))
                .toList();
    }

    public static String holds(Stock stock) {
        return holds(stock.kind(), stock.name(), stock.items());
    }

    static String holds(End.Kind kind, String name, long count) {
        return called(kind, name) + " holds " + items(count);
    }

    static String called(End.Kind kind, String name) {
        return (kind == End.Kind.CELL ? "cell " : "buffer ") + name;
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

    private void bequeath(Succession succession, Layout layout, Overrides overrides) {
        Lineage past = requireNonNull(layout.lineage());
        for (String name : overrides.heirs().keySet()) {
            Holder kept = holder(succession, name);
            if (overrides.drop().stream().anyMatch(kept::isNamed)) {
                throw new ClusterException(
                        ClusterException.Kind.BAD_REQUEST,
                        "--keep and --drop both name " + called(kept.kind(), kept.name())
                                + ". Fifos in a row count as one, and `purge` empties one of them");
            }
        }
        for (String name : overrides.drop()) {
            // The rules judge fifos in a row as one, but a purge is of the very buffer that it names.
            drop(
                    overrides.purge() == null
                            ? Lists.transform(holder(succession, name).slots(), Slot::name)
                            : List.of(name));
        }
        CarryOver carryOver = new CarryOver(succession, this::stocks, past, overrides);
        losses.addAll(carryOver.losses);
        destinations.addAll(carryOver.destinations);
        restarts.addAll(carryOver.restarts);
        lineage = carryOver.lineage;
        present = carryOver.present;
        tracedSince = Objects.requireNonNullElse(past.tracedSince(), layout.id());
        carryOver.kept.forEach(match -> hand(found(match.before()), requireNonNull(match.heir())));
        for (Match match : succession.matches()) {
            found(match.before()).forEach(found -> unassigned.remove(name(found.stock())));
        }
        if (Maps.filterKeys(slices, Layout.BufferPlace::isForDeadLetters).values().stream()
                .anyMatch(letters -> total(letters) > 0)) {
            renames = Stream.concat(past.renames().stream(), carryOver.waysBack(layout.id(), restarts::add).stream())
                    .toList();
        }
    }

    /** Drops a dead letter, or moves it to the tail of its buffer or into its cell. It stays if that is full or gone. */
    private void release(Overrides.Letter letter, Map<String, Buffer> buffers) {
        String end = letter.origin();
        Buffer origin = end == null ? null : buffers.get(Buffer.nameAt(end));
        if (end == null || (origin != null && isLease(origin, end))) {
            var _ = cutOut(letter);
            return;
        }
        List<Slice> filling = slices.get(Buffer.nameAt(end));
        boolean fits = origin != null
                && filling != null
                && total(filling) < origin.capacity()
                && targets.containsKey(new Layouts.EndName(End.Kind.POP, end));
        Found from = fits || emptyCells.contains(end) ? cutOut(letter) : null;
        if (from == null) {
            return;
        }
        var sealed = new Move.Letter(letter.number(), ByteString.EMPTY);
        if (emptyCells.remove(end)) {
            Target cell = target(End.Kind.CELL, end);
            Stock stock = from.stock();
            send(cell.shard(), 1, from, new Move(stock.kind(), stock.name(), cell.end(), 0, 0, Move.INTO_CELL, sealed));
            return;
        }
        Primitive.Keyed keyed = requireNonNull(origin).keyed();
        // A delay's letters come in by its input, and so wait afresh.
        End.Kind side = keyed instanceof Primitive.Delay ? End.Kind.PUSH : End.Kind.POP;
        requireNonNull(filling).add(new Slice(from, 0, 0, sealed, keyed == null ? null : target(side, end)));
    }

    /** Its job never left the buffer, so nothing has to go back. */
    private static boolean isLease(Buffer origin, String end) {
        return origin.keyed() instanceof Primitive.Jobs
                && origin.endNames().get(Primitive.Jobs.WORK).equals(end);
    }

    /** Returns the stock that had it, or null if it has been taken meanwhile. */
    private @Nullable Found cutOut(Overrides.Letter letter) {
        for (List<Slice> filling :
                Maps.filterKeys(slices, Layout.BufferPlace::isForDeadLetters).values()) {
            int index = Iterables.indexOf(filling, slice -> slice.has(letter));
            if (index >= 0) {
                Slice slice = filling.remove(index);
                long place = slice.placeOf(letter);
                filling.addAll(
                        index,
                        Stream.of(
                                        new Slice(slice.from(), slice.skip(), place),
                                        new Slice(slice.from(), slice.skip() + place + 1, slice.count() - place - 1))
                                .filter(rest -> rest.count() > 0)
                                .toList());
                dropped++;
                return slice.from();
            }
        }
        return null;
    }

    private static long total(List<Slice> filling) {
        return filling.stream()
                .mapToLong(slice -> slice.count() + (slice.letter() == null ? 0 : 1))
                .sum();
    }

    private static Holder holder(Succession succession, String name) {
        List<Holder> holders = Lists.transform(succession.matches(), Match::before);
        return holders.stream()
                .filter(holder -> holder.isNamed(name))
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        ClusterException.Kind.BAD_REQUEST,
                        "the running connector has no buffer or cell '" + name + "'"
                                + NearNames.suggest(name, holders.stream().map(Holder::name))));
    }

    /** Such a buffer counts as empty, and such a cell starts afresh. Their items go with the old part. */
    private void drop(List<String> names) {
        for (Found found : List.copyOf(unassigned.values())) {
            Stock stock = found.stock();
            if (stock.kind().port() || stock.items() == 0 || !names.contains(stock.name())) {
                continue;
            }
            dropped += stock.items();
            restarts.add(holds(stock) + ", which will be dropped");
            if (stock.kind() == End.Kind.CELL) {
                unassigned.remove(name(stock));
            } else {
                unassigned.put(
                        name(stock),
                        new Found(found.shard(), new Stock(stock.kind(), stock.name(), 0, 0, stock.end())));
            }
        }
    }

    /** Packs the items towards the reader, as the buffers' own moves would. */
    private void hand(List<Found> held, Holder heir) {
        List<Found> sources = held.stream().flatMap(Found::halves).toList();
        if (heir.kind() == End.Kind.CELL) {
            Target target = target(End.Kind.CELL, heir.slots().getFirst().name());
            sources.forEach(found -> send(target.shard(), 0, found, Move.whole(found.stock(), target.end())));
            if (sources.isEmpty()
                    ? heir.initial() == 0
                    : sources.getFirst().stock().front() == 0) {
                emptyCells.add(heir.slots().getFirst().name());
            }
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
            if (filling.isEmpty() && slot.initial() > 0 && !sources.isEmpty()) {
                filling.add(new Slice(sources.getFirst(), 0, 0));
            }
        }
    }

    private void fill(String buffer, List<Slice> filling) {
        // Each change of entrance takes a leg, and order matters only within one. The sort is stable.
        filling.sort(Comparator.comparingInt(
                slice -> slice.entrance() == null ? -1 : slice.entrance().end()));
        long total = total(filling);
        int leg = 0;
        for (int index = 0; index < filling.size(); index++) {
            Slice slice = filling.get(index);
            Target target = target(buffer, slice);
            // Within one consignment the moves to an end keep their order.
            if (index > 0
                    && (slice.from().shard() != filling.get(index - 1).from().shard()
                            || !target.equals(target(buffer, filling.get(index - 1))))) {
                leg++;
            }
            Stock from = slice.from().stock();
            long skip = slice.skip() + (from.kind() == End.Kind.PUSH ? from.front() : 0);
            Move move = new Move(
                    from.kind(),
                    from.name(),
                    target.end(),
                    skip,
                    slice.count(),
                    index == 0 && slice.entrance() == null ? total : Move.LATER,
                    slice.letter());
            send(target.shard(), leg, slice.from(), move);
        }
    }

    private Target target(String buffer, Slice slice) {
        return slice.entrance() == null ? target(End.Kind.POP, buffer) : slice.entrance();
    }

    /** @param keeper the shard that gets the ports which go */
    private void bequeathPorts(Layout layout, int keeper) {
        List<Found> ports = unassigned.values().stream()
                .filter(found -> found.stock().kind().port())
                .toList();
        long goneBytes = 0;
        for (Found port : ports) {
            Stock stock = port.stock();
            Target target = targets.getOrDefault(name(stock), new Target(keeper, Move.NO_END));
            send(target.shard(), 0, port, Move.whole(stock, target.end()));
            if (target.end() == Move.NO_END) {
                closed.add(new Found(keeper, stock));
                goneBytes += stock.bytes();
                if (stock.items() > 0 && layout.hasPort(stock.name(), Layouts.operation(stock.kind()))) {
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
        if (stock.kind() == End.Kind.POP) {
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

    private List<Stock> stocks(Holder holder) {
        return Found.stocks(found(holder));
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

    public static String items(long count) {
        return count + (count == 1 ? " item" : " items");
    }
}
