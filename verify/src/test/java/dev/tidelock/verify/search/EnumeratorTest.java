package dev.tidelock.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.reference.RandomConnectors;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sets the search's way of finding steps against the reference's tables. Set the property {@code seeds} to run more. */
class EnumeratorTest {
    private record Effect(BitSet wires, Map<Request, Value> served, State next) {}

    @Test
    void findsTheSameStepsAsTheTables() {
        long steps = LongStream.range(0, Integer.getInteger("seeds", 2000))
                .parallel()
                .map(EnumeratorTest::walk)
                .sum();
        assertThat(steps).isGreaterThan(5000);
    }

    private static long walk(long seed) {
        Connector connector = RandomConnectors.generate(seed);
        Reference reference = new Reference(connector);
        Random random = new Random(seed);
        State state = reference.initial();
        long compared = 0;
        for (int round = 0; round < 6; round++) {
            List<Request> pending = new ArrayList<>();
            for (Connector.Port port : connector.ports()) {
                for (int client = (random.nextInt(5) + 2) / 3; client > 0; client--) {
                    Value item = port.operation() == Operation.PUT ? Value.json("" + random.nextInt(8)) : null;
                    pending.add(new Request(port.name(), "c" + client, item));
                }
            }
            List<Step> steps = reference.steps(state, pending);
            Set<Effect> allowed = connected(steps);
            Set<Effect> found = enumerate(connector, state, pending);
            if (reference.wiring().has(Primitive.PriorityMerger.class::isInstance)) {
                // The search judges priorities more mildly than the tables do.
                assertThat(found).as("seed %d", seed).containsAll(allowed);
                assertThat(connected(reference.candidates(state, pending)))
                        .as("seed %d", seed)
                        .containsAll(found);
            } else {
                assertThat(found).as("seed %d", seed).isEqualTo(allowed);
            }
            compared += allowed.size();
            state = steps.isEmpty()
                    ? state
                    : steps.get(random.nextInt(steps.size())).next();
        }
        return compared;
    }

    private static Set<Effect> connected(List<Step> steps) {
        return steps.stream()
                .filter(Step::connected)
                .map(step -> new Effect(step.wires(), step.served(), step.next()))
                .collect(Collectors.toSet());
    }

    private static Set<Effect> enumerate(Connector connector, State state, List<Request> pending) {
        Wiring wiring = new Wiring(startingFrom(connector, state));
        Items items = new Items();
        Map<Op, Request> requests = new HashMap<>();
        for (Request request : pending) {
            Op op = new Client(wiring.port(request.port()), request.port(), request.client(), request.value() != null)
                    .op(1);
            op.items = List.of(items.of(request.value() == null ? Value.NULL : request.value()));
            op.sentNs = 0;
            op.askedNs = 0;
            op.firing = new Firing("", requests.size());
            op.firing.ops.add(op);
            requests.put(op, request);
        }
        Layout layout = new Layout(wiring);
        layout.regions.forEach(region -> region.lossy = true);
        Schedule schedule = new Schedule(
                wiring, requests.keySet().stream().map(op -> op.client).toList(), Long.MIN_VALUE);
        Enumerator enumerator =
                new Enumerator(layout, new Store(wiring, items), items, new SeenStamps(wiring, items, List.of()));
        List<Move> moves = new ArrayList<>();
        for (int region = 0; region < wiring.regionCount(); region++) {
            enumerator.visit(
                    new Enumerator.Query(
                            Enumerator.Purpose.WITNESS,
                            region,
                            null,
                            List.of(),
                            port -> requests.keySet().stream()
                                    .filter(op -> op.client.port == port)
                                    .toList()),
                    moves::add);
        }
        Context context = new Context(layout, schedule, enumerator, true);
        Set<Effect> found = new HashSet<>();
        for (Move move : moves) {
            if (wiring.components(move.wires()).size() == 1
                    && context.objection(List.of(move)).isEmpty()) {
                Map<Request, Value> served = new HashMap<>();
                move.served()
                        .forEach(one ->
                                served.put(requests.get(one.op()), one.item().value()));
                found.add(new Effect(move.wires(), served, after(state, move)));
            }
        }
        return found;
    }

    private static State after(State before, Move move) {
        State state = before;
        for (Move.Stored pop : move.pops()) {
            state = state.popped(pop.buffer());
        }
        for (Move.Stored push : move.pushes()) {
            state = state.pushed(push.buffer(), push.item().value());
        }
        for (Move.Update update : move.updates()) {
            state = state.withCell(
                    update.channel(),
                    update.cell(),
                    update.after() == null ? null : update.after().value());
        }
        return state;
    }

    private static Connector startingFrom(Connector connector, State state) {
        List<Connector.Channel> channels = new ArrayList<>();
        for (Connector.Channel channel : connector.channels()) {
            int number = channels.size();
            Primitive primitive = switch (channel.primitive()) {
                case Primitive.Fifo fifo -> new Primitive.Fifo(fifo.capacity(), state.buffer(number));
                case Primitive.Rules automaton ->
                    new Primitive.Rules(
                            IntStream.range(0, automaton.cells().size())
                                    .mapToObj(cell -> new Primitive.Cell("m" + cell, state.cell(number, cell)))
                                    .toList(),
                            automaton.rules());
                default -> channel.primitive();
            };
            channels.add(new Connector.Channel(primitive, channel.inputs(), channel.outputs(), channel.origin()));
        }
        return new Connector(connector.nodes(), connector.ports(), channels);
    }
}
