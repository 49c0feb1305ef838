package dev.tidelock.sim.semantics;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A connector's state and waiting requests, oldest first, in the reference's terms. */
record World(Deployment deployment, State state, List<Request> pending) {
    private static final int MOST_CLIENTS = 2;

    /** What can be seen of a step. */
    record Effect(Map<Request, Value> served, State next) {}

    List<Request> requests(String port) {
        return pending.stream().filter(request -> request.port().equals(port)).toList();
    }

    /** Whether a sink really has room, or a source an item. */
    boolean waiting(End end) {
        return switch (end.kind()) {
            case PUT, TAKE -> !requests(end.name()).isEmpty();
            case POP -> !items(end).isEmpty();
            case PUSH ->
                end.node() == End.NO_NODE
                        || input(end) > 0
                        || items(end).size() < deployment.reference.wiring().capacity(deployment.buffer(end.name()));
            case CELL -> true;
        };
    }

    /** What a source offers, or a cell holds. */
    List<Value> offers(End end) {
        return switch (end.kind()) {
            case PUT ->
                requests(end.name()).stream()
                        .map(request -> Objects.requireNonNull(request.value()))
                        .toList();
            case POP -> end.isRack() ? items(end) : items(end).stream().limit(1).toList();
            case CELL -> {
                Value content = state.cells().get(deployment.cell(end.name()));
                yield content == null ? List.of() : List.of(content);
            }
            case TAKE, PUSH -> List.of();
        };
    }

    private List<Value> items(End end) {
        KeyedModel rack = model(end);
        return rack == null
                ? state.buffer(deployment.buffer(end.name()))
                : rack.offers(entries(end), 0).stream()
                        .map(KeyedModel.Offer::value)
                        .toList();
    }

    /** Null unless the end is of a bag or pool. */
    private @Nullable KeyedModel model(End end) {
        return isOfBuffer(end) && definition(end) instanceof Primitive.Keyed rack
                ? KeyedModel.of(rack, KeyedModel.Tickets.MADE_UP)
                : null;
    }

    private static boolean isOfBuffer(End end) {
        return !end.kind().port() && end.node() != End.NO_NODE;
    }

    private Primitive definition(End end) {
        return deployment
                .connector
                .channels()
                .get(deployment.buffer(end.name()))
                .primitive();
    }

    private static int input(End end) {
        return end.name().equals(Buffer.nameAt(end.name())) ? 0 : Primitive.Pool.REMOVE;
    }

    /** Empty unless the end is of a bag or pool. */
    SortedMap<Long, KeyedModel.Entry> entries(End end) {
        return isOfBuffer(end) ? state.entries(deployment.buffer(end.name())) : new TreeMap<>();
    }

    Rack rack(End end) {
        Rack rack = new Rack((Primitive.Keyed) definition(end));
        requireNonNull(model(end)).offers(entries(end), 0).forEach(offer -> rack.add(offer.id(), offer.value()));
        return rack;
    }

    boolean holdsIdOf(End input, Value item) {
        try {
            requireNonNull(model(input)).checkBeside(entries(input), input(input), item);
            return false;
        } catch (ExpressionFailure _) {
            return true;
        }
    }

    Effect effect(Step step, List<End> ends) {
        Map<Request, Value> served = new HashMap<>();
        State next = state;
        // Items leave first, and then enter in the order of the inputs.
        for (int use : IntStream.range(0, step.uses())
                .boxed()
                .sorted(Comparator.comparing(
                        use -> ends.get(step.end(use)),
                        Comparator.comparing((End end) -> end.kind().sink()).thenComparingInt(World::input)))
                .toList()) {
            End end = ends.get(step.end(use));
            Value value = step.value(use);
            if (end.kind().sink() && (end.node() == End.NO_NODE || (end.lossy() && !waiting(end)))) {
                continue;
            }
            if (end.kind() == End.Kind.CELL) {
                State.Cell cell = deployment.cell(end.name());
                next = next.withCell(cell.channel(), cell.index(), value);
            } else if (end.kind().port()) {
                served.put(requests(end.name()).get(step.choice(use)), Objects.requireNonNull(value));
            } else if (model(end) != null) {
                KeyedModel rack = Objects.requireNonNull(model(end));
                int channel = deployment.buffer(end.name());
                next = next.changed(
                        channel,
                        end.isRack()
                                ? List.of(new KeyedModel.Change(requireNonNull(step.pick(step.end(use))).number, null))
                                : rack.enter(next.entries(channel), input(end), requireNonNull(value), 0));
            } else if (end.kind() == End.Kind.POP) {
                next = next.popped(deployment.buffer(end.name()));
            } else {
                next = next.pushed(deployment.buffer(end.name()), Objects.requireNonNull(value));
            }
        }
        return new Effect(served, next);
    }

    World after(Effect effect) {
        return new World(
                deployment,
                effect.next(),
                pending.stream()
                        .filter(request -> !effect.served().containsKey(request))
                        .toList());
    }

    /** Adds or withdraws a request at the port. */
    World stirred(Connector.Port port, Random random) {
        List<Request> changed = new ArrayList<>(pending);
        List<Request> present = requests(port.name());
        if (!present.isEmpty() && (present.size() == MOST_CLIENTS || random.nextInt(3) == 0)) {
            changed.remove(present.get(random.nextInt(present.size())));
        } else if (present.isEmpty() || port.operation() == Operation.PUT) {
            changed.add(new Request(
                    port.name(), "c" + random.nextLong(), port.operation() == Operation.PUT ? item(random) : null));
        }
        return new World(deployment, state, changed);
    }

    /** Changes one port, buffer or cell at random, whether or not a step could. */
    World disturbed(Random random) {
        Connector connector = deployment.connector;
        int channel = random.nextInt(connector.channels().size());
        State changed = switch (connector.channels().get(channel).primitive()) {
            case Primitive.Fifo fifo -> {
                int size = state.buffer(channel).size();
                yield (size == fifo.capacity() || (size > 0 && random.nextBoolean()))
                        ? state.popped(channel)
                        : state.pushed(channel, item(random));
            }
            case Primitive.Keyed rack -> withOtherItems(channel, rack, random);
            case Primitive.Rules rules
            when !rules.cells().isEmpty() ->
                state.withCell(channel, random.nextInt(rules.cells().size()), content(random));
            default -> null;
        };
        return (changed == null || random.nextBoolean())
                ? stirred(connector.ports().get(random.nextInt(connector.ports().size())), random)
                : new World(deployment, changed, pending);
    }

    private State withOtherItems(int channel, Primitive.Keyed rack, Random random) {
        KeyedModel model = KeyedModel.of(rack, KeyedModel.Tickets.MADE_UP);
        State changed = state;
        for (int tries = 0; tries < 3; tries++) {
            var held = changed.entries(channel);
            Value item = item(random);
            try {
                model.check(0, item);
                model.checkBeside(held, 0, item);
                changed = changed.changed(
                        channel,
                        held.size() == rack.capacity()
                                ? List.of(new KeyedModel.Change(held.firstKey(), null))
                                : model.enter(held, 0, item, 0));
            } catch (ExpressionFailure _) {
                // The pool cannot hold that one.
            }
        }
        return changed;
    }

    private static @Nullable Value content(Random random) {
        return random.nextInt(3) == 0 ? null : item(random);
    }

    static Value item(Random random) {
        return Value.json(Integer.toString(random.nextInt(7) - 1));
    }

    @Override
    public String toString() {
        return deployment + "\n" + state + "\n" + pending;
    }
}
