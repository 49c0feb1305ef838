package dev.tidelock.verify.search;

import com.google.common.collect.Iterables;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.CellFailures;
import dev.tidelock.verify.meaning.Failures;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.Stamps;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.search.Enumerator.Purpose;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists what can happen next in the search's present state. An option is one move, or several at the same instant. */
final class Options {
    private static final Pattern TIME_OF_STAMP = Pattern.compile("\"at\":\"[-0-9T:.]+Z\"");

    private static final int MOVES_LIMIT = 4096;

    /** A port with so many puts is taken to offer anything to an expression that also reads a cell. */
    private static final int PUTS_LIMIT = 32;

    private final Layout layout;
    private final Wiring wiring;
    private final Store store;
    private final Schedule schedule;
    private final Enumerator enumerator;
    private final Foresight foresight;
    private final Context context;
    private final Comparator<Firing> urgency;
    private final boolean priorities;
    private final BitSet unsureRegions = new BitSet();

    /** The items that an operator may have set aside. */
    List<Item> ordered = List.of();

    /** Spent on finding the cells that may fail. */
    long work;

    /** Set once a list was too long to make in full. */
    boolean incomplete;
    /** Why the context last ruled out a move. */
    @Nullable
    String objection;

    Options(
            Layout layout,
            Store store,
            Schedule schedule,
            Enumerator enumerator,
            Foresight foresight,
            Context context) {
        this.layout = layout;
        this.store = store;
        this.schedule = schedule;
        this.enumerator = enumerator;
        this.foresight = foresight;
        this.context = context;
        wiring = layout.wiring;
        IntStream.range(0, wiring.portCount())
                .filter(port -> !schedule.unsureClients(port).isEmpty())
                .forEach(port -> unsureRegions.set(wiring.region(wiring.portNode(port))));
        priorities = layout.regions.stream().anyMatch(region -> region.mergers > 0 && !region.popped.isEmpty());
        urgency = Urgency.order(layout, schedule, foresight);
    }

    /**
     * A move that can be made without trying others: if the history can be explained at all, it can be with this move
     * first. That holds when it is the only one that its region could make next, whatever the other regions do.
     */
    @Nullable
    Move forced(int number) {
        Layout.Region region = layout.regions.get(number);
        if (!region.foreseeable || (!region.popped.isEmpty() && store.isEmpty(region.popped.getFirst()))) {
            return null;
        }
        List<Move> possible = new ArrayList<>(2);
        long firstAnswerNs = Long.MAX_VALUE;
        boolean whole = true;
        for (Firing firing : schedule.ready(number)) {
            if (firing.earliestNs > firstAnswerNs || possible.size() > 1) {
                break;
            }
            firstAnswerNs = Math.min(firstAnswerNs, firing.latestNs);
            whole &= collect(Purpose.FORESEE, number, firing, true, possible, 2);
            if (!possible.isEmpty() && independent(region, possible.getFirst())) {
                return ifEnabled(possible.getFirst());
            }
        }
        if (possible.size() < 2) {
            whole &= collectHidden(Purpose.FORESEE, number, possible, 2);
        }
        return whole && possible.size() == 1 ? ifEnabled(possible.getFirst()) : null;
    }

    /** Whether a move neither affects nor depends on any other, apart from their order. */
    private static boolean independent(Layout.Region region, Move move) {
        return region.stateless()
                && !region.contextual()
                && move.served().stream()
                        .allMatch(served -> served.op().completed() && served.op().index == served.cursorBefore());
    }

    private @Nullable Move ifEnabled(Move move) {
        boolean room = move.pushes().stream().allMatch(push -> store.hasRoom(push.buffer()));
        return room && schedule.inTime(move) && allowed(List.of(move)) ? move : null;
    }

    /** All options, the likeliest first. They are worked out as they are asked for, which must be in the same state. */
    Iterable<List<Move>> all() {
        List<Firing> due = schedule.regionsWithReady().stream()
                .mapToObj(schedule::due)
                .flatMap(List::stream)
                .sorted(urgency)
                .toList();
        List<Supplier<List<List<Move>>>> stages = new ArrayList<>();
        // An item that waits in a buffer may be passed over by a priority, so there it is moved on before more are put.
        Predicate<Firing> early =
                firing -> firing.inTurn() && !(priorities && firing.ops.stream().anyMatch(op -> op.client.puts));
        due.stream().filter(early).forEach(firing -> stages.add(() -> alone(visible(firing, false))));
        due.stream()
                .filter(firing -> unsureRegions.get(firing.region))
                .forEach(firing -> stages.add(() -> alone(visible(firing, true).stream()
                        .filter(move -> move.uncertainOps() > 0)
                        .toList())));
        stages.add(() ->
                alone(regions().mapToObj(this::hidden).flatMap(List::stream).toList()));
        due.stream()
                .filter(early.negate())
                .sorted(Comparator.comparing((Firing firing) -> !firing.inTurn()))
                .forEach(firing -> stages.add(() -> alone(visible(firing, false))));
        stages.add(() -> store.keyed
                .timeouts(schedule.deadlineNs())
                .map(timeout -> List.of(Move.timeout(layout.readerOf(timeout.buffer()), timeout)))
                .toList());
        stages.add(() -> regions()
                .filter(region -> layout.regions.get(region).contextual())
                .mapToObj(this::together)
                .flatMap(List::stream)
                .toList());
        return Iterables.concat(Iterables.transform(stages, Supplier::get));
    }

    private IntStream regions() {
        return IntStream.range(0, layout.regions.size());
    }

    private List<List<Move>> alone(List<Move> moves) {
        return moves.stream()
                .sorted(Comparator.comparingLong(this::guesses).thenComparingLong(Urgency::neededNs))
                .map(List::of)
                .filter(this::allowed)
                .toList();
    }

    /** How many operations a move supposes to have happened, for which nothing in the history speaks. */
    long guesses(Move move) {
        return move.served().stream()
                .filter(served -> served.op().uncertain() && !foresight.mustHaveFired(served.op()))
                .count();
    }

    private boolean allowed(List<Move> moves) {
        Optional<String> why = context.objection(moves);
        objection = why.orElse(objection);
        return why.isEmpty();
    }

    private List<Move> visible(Firing firing, boolean withUncertain) {
        List<Move> moves = new ArrayList<>();
        incomplete |= !collect(Purpose.FIRE, firing.region, firing, withUncertain, moves, MOVES_LIMIT);
        return moves;
    }

    private List<Move> hidden(int region) {
        List<Move> moves = new ArrayList<>();
        incomplete |= !collectHidden(Purpose.FIRE, region, moves, MOVES_LIMIT);
        return moves;
    }

    /** Unrelated moves may share an instant. One may then be the other's reason to lose or to take a low input, or may take that reason away just too late. */
    private List<List<Move>> together(int region) {
        List<Move> moves = new ArrayList<>(hidden(region));
        schedule.due(region).forEach(firing -> moves.addAll(visible(firing, true)));
        moves.removeIf(move -> move.wires().isEmpty());
        List<BitSet> parts =
                moves.stream().map(move -> context.parts(move.wires())).toList();
        List<List<Integer>> sets = new ArrayList<>();
        for (int first = 0; first < moves.size(); first++) {
            if (moves.get(first).dependsOnContext()) {
                sets.add(List.of(first));
            }
        }
        int singles = sets.size();
        for (int grown = 0; grown < sets.size() && sets.size() < MOVES_LIMIT; grown++) {
            List<Integer> set = sets.get(grown);
            for (int next = set.size() == 1 ? 0 : set.getLast() + 1; next < moves.size(); next++) {
                if (set.stream().map(parts::get).noneMatch(parts.get(next)::intersects)) {
                    List<Integer> larger = new ArrayList<>(set);
                    larger.add(next);
                    sets.add(larger);
                }
            }
        }
        incomplete |= sets.size() >= MOVES_LIMIT;
        return sets.stream()
                .skip(singles)
                .map(set -> set.stream().map(moves::get).toList())
                .filter(this::allowed)
                .toList();
    }

    /** The moves that set an item aside, since it may be at fault by itself or an operator has named it. */
    List<Move> deadLetters(int number) {
        Layout.Region region = layout.regions.get(number);
        List<Move> moves = new ArrayList<>();
        for (int wire : region.fallible) {
            for (Move.Stored head : store.heads(wiring.wire(wire))) {
                Move aside = Move.deadLetter(number, head);
                if (foresight.viable(aside)
                        && Failures.mayBeAtFault(
                                wiring, wiring.node(wire), head.item().value(), store)) {
                    moves.add(aside);
                }
            }
        }
        if (!region.fallibleAutomata.isEmpty()) {
            collectFailingCells(number, moves);
        }
        if (!ordered.isEmpty()) {
            setAsideByOrder(number)
                    .filter(foresight::viable)
                    .filter(aside -> !moves.contains(aside))
                    .forEach(moves::add);
        }
        return moves;
    }

    private Stream<Move> setAsideByOrder(int number) {
        Layout.Region region = layout.regions.get(number);
        Stream<Move> ofBuffers = region.outlets.stream()
                .flatMap(wire -> store.heads(wiring.wire(wire)).stream())
                .filter(head -> isOrdered(head.item()))
                .map(head -> Move.deadLetter(number, head));
        Stream<Move> ofCells = region.withCells.stream()
                .flatMap(channel -> IntStream.range(0, store.cellCount(channel))
                        .boxed()
                        .flatMap(cell -> Stream.ofNullable(store.cell(channel, cell))
                                .filter(this::isOrdered)
                                .map(content -> Move.deadLetter(number, channel, cell, content))));
        return Stream.concat(ofBuffers, ofCells);
    }

    private boolean isOrdered(Item item) {
        Value sought = withoutGuesses(item.value());
        return ordered.stream().anyMatch(named -> Values.same(withoutGuesses(named.value()), sought));
    }

    /** The search makes up the tickets and the stamps' times that no take has shown. */
    private static Value withoutGuesses(Value value) {
        if (value.opaque()) {
            return value;
        }
        String undated = TIME_OF_STAMP.matcher(value.toString()).replaceAll("\"at\":null");
        return Value.json(KeyedModel.TICKET.matcher(undated).replaceAll("null"));
    }

    private boolean collectHidden(Purpose purpose, int number, List<Move> moves, int limit) {
        Layout.Region region = layout.regions.get(number);
        moves.addAll(deadLetters(number));
        boolean nothingToMove = region.foreseeable
                && (region.popped.isEmpty() ? !unsureRegions.get(number) : store.isEmpty(region.popped.getFirst()));
        return nothingToMove || collect(purpose, number, null, true, moves, limit);
    }

    private @Nullable List<Value> offers(Wiring.Wire source) {
        if (source.channel() != Wiring.NONE) {
            return store.heads(source).stream().map(head -> head.item().value()).toList();
        }
        if (Stamps.areGivenAt(wiring, source.index())) {
            return null;
        }
        List<Value> puts = schedule.clients(source.index()).stream()
                .flatMap(client -> client.ops().stream())
                .flatMap(op -> op.items.stream())
                .limit(PUTS_LIMIT)
                .map(Item::value)
                .toList();
        return puts.size() < PUTS_LIMIT ? puts : null;
    }

    private void collectFailingCells(int number, List<Move> moves) {
        Layout.Region region = layout.regions.get(number);
        CellFailures failures = CellFailures.at(wiring, region.cellReaders, store::cell, this::offers);
        work += failures.work();
        for (int channel : region.fallibleAutomata) {
            for (int cell = 0; cell < store.cellCount(channel); cell++) {
                Item content = store.cell(channel, cell);
                if (content != null && failures.mayFail(new CellFailures.Cell(channel, cell))) {
                    Move aside = Move.deadLetter(number, channel, cell, content);
                    if (foresight.viable(aside)) {
                        moves.add(aside);
                    }
                }
            }
        }
    }

    /** Adds the viable moves that stand for a step, or the hidden ones. Returns whether those were all. */
    private boolean collect(
            Purpose purpose, int region, @Nullable Firing firing, boolean withUncertain, List<Move> moves, int limit) {
        Map<Integer, List<Op>> requests = new HashMap<>();
        List<Integer> required = new ArrayList<>();
        for (Op op : firing == null ? List.<Op>of() : firing.ops) {
            requests.put(op.client.port, List.of(op));
            required.add(wiring.portWire(op.client.port));
        }
        long deadlineNs = purpose == Purpose.FORESEE ? Long.MAX_VALUE : schedule.deadlineNs();
        Enumerator.Query query = new Enumerator.Query(
                purpose,
                region,
                firing,
                required,
                port -> requests.computeIfAbsent(port, _ -> withUncertain ? uncertain(port, deadlineNs) : List.of()));
        enumerator.visit(query, move -> {
            if (foresight.viable(move) && move.pops().stream().allMatch(pop -> pop.sinceNs() <= deadlineNs)) {
                moves.add(move);
            }
            return moves.size() < limit;
        });
        return moves.size() < limit && !enumerator.cutShort();
    }

    /** The uncertain operations that a port could serve next, if those before them never happened. */
    private List<Op> uncertain(int port, long deadlineNs) {
        List<Op> ops = new ArrayList<>();
        for (Client client : schedule.unsureClients(port)) {
            for (Op op : client.live.subList(client.cursor, client.live.size())) {
                if (op.completed()) {
                    break;
                }
                boolean sent = op.sentNs <= deadlineNs;
                if (sent) {
                    ops.add(op);
                }
                // Takes are all alike, so the first will do.
                if (client.puts ? foresight.mustHaveFired(op) : sent) {
                    break;
                }
            }
        }
        return ops;
    }
}
