package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import dev.tidelock.compiler.StateNames;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.compiler.place.Chains;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connector that the reference semantics runs, with its buffers and cells known by their names in a plan. */
final class Reenactment {
    private static final int LARGEST_VALUE = 120;

    /** A value that has left by a port, or has been set aside from a buffer, in which it had that number. */
    record Exit(String place, Value value, long number) {}

    private record Situation(State state, List<Request> pending) {}

    final List<Request> acknowledged = new ArrayList<>();
    final List<Exit> taken = new ArrayList<>();
    final List<Exit> setAside = new ArrayList<>();
    final Set<Meeting> meetings = new LinkedHashSet<>();

    private final Connector connector;
    private final Reference reference;
    private final Random random;

    /** Each is the channel with its index. */
    private final List<String> buffers = new ArrayList<>();

    private final Map<String, State.Cell> cells = new HashMap<>();
    private final Map<Integer, Long> fronts = new HashMap<>();
    private final Map<Situation, List<Step>> knownSteps = new HashMap<>();
    private State state;

    Reenactment(Connector connector, Random random) {
        this(connector, random, 0);
    }

    Reenactment(Connector connector, Random random, int morePlaces) {
        this.connector = asPlanned(connector, morePlaces);
        this.reference = new Reference(this.connector);
        this.random = random;
        this.state = reference.initial();
    }

    /** Fifos in a row are one. Behind each delay, its seconds are added to the {@link Sighting traces}. */
    private Connector asPlanned(Connector written, int morePlaces) {
        Wiring wiring = new Wiring(written);
        StateNames names = new StateNames(wiring);
        List<String> nodes = new ArrayList<>(written.nodes());
        List<Channel> channels = new ArrayList<>();
        List<Channel> others = new ArrayList<>(written.channels());
        others.removeIf(Wiring::isBuffer);
        for (Chains.Chain chain : Chains.beginningAt(wiring, _ -> false).all()) {
            buffers.add(names.buffer(chain.from(), chain.to()));
            var fifo = new Primitive.Fifo(chain.capacity() + morePlaces, chain.initial());
            channels.add(new Channel(fifo, List.of(chain.from()), List.of(chain.to()), ""));
        }
        for (Channel keyed : wiring.keyedBuffers()) {
            buffers.add(names.buffer(keyed));
            List<Integer> outputs = keyed.outputs();
            if (keyed.primitive() instanceof Primitive.Delay delay) {
                outputs = List.of(nodes.size());
                nodes.add("waited" + outputs);
                var stamp = new Primitive.Transformer("value.map(t, t + '%d')".formatted(delay.millis() / 1000));
                others.add(new Channel(stamp, outputs, keyed.outputs(), ""));
            }
            channels.add(new Channel(keyed.primitive(), keyed.inputs(), outputs, ""));
        }
        for (Channel channel : others) {
            if (channel.primitive() instanceof Primitive.Rules rules) {
                for (int index = 0; index < rules.cells().size(); index++) {
                    cells.put(names.cell(channel, rules.cells().get(index)), new State.Cell(channels.size(), index));
                }
            }
            channels.add(channel);
        }
        return new Connector(nodes, written.ports(), channels);
    }

    List<String> ports(Operation operation) {
        return connector.ports().stream()
                .filter(port -> port.operation() == operation)
                .map(Connector.Port::name)
                .toList();
    }

    boolean hasChannelWithTwoInputs() {
        return connector.channels().stream()
                .anyMatch(channel -> channel.inputs().size() > 1);
    }

    boolean hasVariable() {
        return cells.values().stream()
                .map(cell -> (Primitive.Rules)
                        connector.channels().get(cell.channel()).primitive())
                .anyMatch(channel -> channel.rules().stream()
                        .flatMap(rule -> rule.updates().stream())
                        .noneMatch(update -> update.term() instanceof Term.Empty));
    }

    void restart() {
        state = reference.initial();
        acknowledged.clear();
        taken.clear();
        setAside.clear();
        meetings.clear();
    }

    /**
     * Fires random steps, in which the puts go in one by one and the readers take. Time passes and bad items are set aside when
     * nothing else can happen, and now and then before.
     *
     * @return whether it came to rest within so many steps
     */
    boolean run(Queue<Request> puts, Collection<String> readers, int mostSteps) {
        for (int count = 0; count < mostSteps && held().allMatch(value -> value.size() < LARGEST_VALUE); count++) {
            List<Request> pending = Stream.concat(
                            readers.stream().map(reader -> Request.take(reader, "reader")),
                            Stream.ofNullable(puts.peek()))
                    .toList();
            List<Step> steps =
                    knownSteps.computeIfAbsent(new Situation(state, pending), _ -> reference.steps(state, pending));
            if ((steps.isEmpty() || random.nextInt(8) == 0) && happen(puts)) {
                continue;
            }
            if (steps.isEmpty()) {
                return true;
            }
            fire(steps.get(random.nextInt(steps.size())), puts);
        }
        return false;
    }

    private boolean happen(Queue<Request> puts) {
        List<Runnable> events = new ArrayList<>();
        reference.timeouts(state).forEach(later -> events.add(() -> state = later));
        // The reference also suspects every item that meets another, of which only the bad ones are taken here.
        List<Integer> suspects = held().anyMatch(Sighting::mayBeBad) ? reference.deadLetters(state) : List.of();
        suspects.stream()
                .filter(buffer -> Sighting.mayBeBad(state.buffer(buffer).getFirst()))
                .forEach(buffer -> events.add(() -> {
                    setAside.add(
                            new Exit(buffers.get(buffer), state.buffer(buffer).getFirst(), advance(buffer)));
                    state = state.popped(buffer);
                }));
        if (!puts.isEmpty()
                && Sighting.mayBeBad(requireNonNull(puts.element().value()))
                && reference.mayFail(state, puts.element())) {
            events.add(puts::remove);
        }
        if (!events.isEmpty()) {
            events.get(random.nextInt(events.size())).run();
        }
        return !events.isEmpty();
    }

    private void fire(Step step, Queue<Request> puts) {
        state.buffers().keySet().stream()
                .filter(buffer -> step.wires().get(reference.wiring().outputs(buffer)[0]))
                .forEach(this::advance);
        Meeting.in(step, reference.wiring()).forEach(meetings::add);
        state = step.next();
        step.served().forEach((request, value) -> {
            if (request.value() == null) {
                taken.add(new Exit(request.port(), value, 0));
            } else {
                acknowledged.add(puts.remove());
            }
        });
    }

    /** Returns the number of the item that leaves. */
    private long advance(int buffer) {
        return fronts.merge(buffer, 1L, Long::sum) - 1;
    }

    Stream<Value> held() {
        return Stream.of(
                        state.buffers().values().stream().flatMap(List::stream),
                        state.cells().values().stream(),
                        state.keyed().values().stream()
                                .flatMap(entries -> entries.values().stream())
                                .flatMap(entry -> entry.items().stream())
                                .flatMap(Optional::stream))
                .flatMap(values -> values);
    }

    /** As a shard counts it. */
    Stock stock(End end) {
        if (end.kind() == End.Kind.CELL) {
            Value content = state.cells().get(requireNonNull(cells.get(end.name())));
            long items = content == null || content.equals(end.initial()) ? 0 : 1;
            return new Stock(end.kind(), end.name(), items, 0, content == null ? 0 : content.fingerprint());
        }
        int buffer = buffers.indexOf(end.name());
        int entries = state.entries(buffer).size();
        long front = isKeyed(buffer) ? -entries : fronts.getOrDefault(buffer, 0L);
        return new Stock(end.kind(), end.name(), entries + state.buffer(buffer).size(), 0, front);
    }

    /** As a shard carries out a move, with the item of its letter if it has one. */
    void receive(End end, Move move, Reenactment source, @Nullable Value letter) {
        if (end.kind() == End.Kind.CELL) {
            State.Cell cell = requireNonNull(cells.get(end.name()));
            state = state.withCell(
                    cell.channel(), cell.index(), source.state.cells().get(source.cells.get(move.name())));
            return;
        }
        int to = buffers.indexOf(end.name());
        int from = source.buffers.indexOf(move.name());
        var fifos = new TreeMap<>(state.buffers());
        var keyed = new TreeMap<>(state.keyed());
        if (isKeyed(to)) {
            keyed.compute(to, (_, _) -> source.state.keyed().get(from));
        } else {
            List<Value> items = new ArrayList<>(state.buffer(to));
            if (move.total() != Move.LATER) {
                items.clear();
                fronts.put(to, -move.total());
            }
            source.state.buffer(from).stream()
                    .skip(move.skip())
                    .limit(move.count())
                    .forEach(items::add);
            Stream.ofNullable(letter).forEach(items::add);
            fifos.put(to, items);
        }
        state = new State(fifos, state.cells(), keyed);
    }

    @Override
    public String toString() {
        Map<String, Object> contents = new TreeMap<>();
        state.buffers().forEach((buffer, items) -> contents.put(buffers.get(buffer), items));
        state.keyed().forEach((buffer, entries) -> contents.put(buffers.get(buffer), entries.size()));
        cells.forEach((name, cell) ->
                contents.put(name, Stream.ofNullable(state.cells().get(cell)).toList()));
        contents.values().removeIf(List.of()::equals);
        return contents.toString();
    }

    private boolean isKeyed(int buffer) {
        return connector.channels().get(buffer).primitive() instanceof Primitive.Keyed;
    }
}
