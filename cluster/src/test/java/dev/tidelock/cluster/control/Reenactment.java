package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A connector that the reference semantics runs, with its fifos and cells known by their names in a plan. */
final class Reenactment {
    private static final String CELL = ":$m";

    /** By port, oldest first. */
    final Map<String, List<String>> taken = new HashMap<>();

    private final Connector connector;
    private final Reference reference;
    private final Random random;
    private State state;

    Reenactment(Definition definition, Random random) {
        this.connector = definition.connector();
        this.reference = new Reference(connector);
        this.random = random;
        this.state = reference.initial();
    }

    /** Puts to {@code in} and takes at the readers until nothing can fire. Returns how many items went in. */
    int feed(List<Value> items, Set<String> readers) {
        int put = 0;
        while (true) {
            List<Request> pending = new ArrayList<>();
            readers.forEach(reader -> pending.add(Request.take(reader, "reader")));
            if (put < items.size()) {
                pending.add(Request.put("in", "writer", items.get(put)));
            }
            List<Step> steps = reference.steps(state, pending);
            if (steps.isEmpty()) {
                return put;
            }
            Step step = steps.get(random.nextInt(steps.size()));
            state = step.next();
            for (Map.Entry<Request, Value> served : step.served().entrySet()) {
                if (served.getKey().value() != null) {
                    put++;
                } else {
                    taken.computeIfAbsent(served.getKey().port(), _ -> new ArrayList<>())
                            .add(served.getValue().toString());
                }
            }
        }
    }

    List<String> contents(String buffer) {
        if (buffer.endsWith(CELL)) {
            return Stream.ofNullable(state.cell(channelOf(buffer), 0))
                    .map(Value::toString)
                    .toList();
        }
        return fifos(buffer).stream()
                .flatMap(fifo -> state.buffer(fifo).stream())
                .map(Value::toString)
                .toList();
    }

    void fill(String buffer, List<String> items) {
        if (buffer.endsWith(CELL)) {
            state = state.withCell(channelOf(buffer), 0, items.isEmpty() ? null : Value.json(items.getFirst()));
            return;
        }
        Map<Integer, List<Value>> buffers = new HashMap<>(state.buffers());
        int placed = 0;
        for (int fifo : fifos(buffer)) {
            int capacity = ((Primitive.Fifo) connector.channels().get(fifo).primitive()).capacity();
            List<String> share = items.subList(placed, Math.min(items.size(), placed + capacity));
            buffers.put(fifo, share.stream().map(Value::json).toList());
            placed += share.size();
        }
        state = new State(buffers, state.cells());
    }

    private int channelOf(String cell) {
        int from = connector.nodes().indexOf(cell.substring(0, cell.indexOf("->")));
        return IntStream.range(0, connector.channels().size())
                .filter(index -> connector.channels().get(index).primitive() instanceof Primitive.Rules
                        && connector.channels().get(index).inputs().contains(from))
                .findFirst()
                .orElseThrow();
    }

    /** The one that is read first leads. */
    private List<Integer> fifos(String buffer) {
        String[] ends = buffer.split("->", -1);
        int to = connector.nodes().indexOf(ends[1]);
        return to < 0 ? List.of() : way(connector.nodes().indexOf(ends[0]), to, new ArrayList<>());
    }

    private List<Integer> way(int from, int to, List<Integer> passed) {
        if (from == to) {
            return passed;
        }
        for (int index = 0; index < connector.channels().size(); index++) {
            Connector.Channel channel = connector.channels().get(index);
            boolean fifo = channel.primitive() instanceof Primitive.Fifo;
            if (channel.inputs().contains(from)
                    && (fifo || (channel.primitive() instanceof Primitive.Sync && !passed.isEmpty()))) {
                if (fifo) {
                    passed.addFirst(index);
                }
                return way(channel.outputs().getFirst(), to, passed);
            }
        }
        throw new AssertionError(
                "no row of fifos goes on from " + connector.nodes().get(from));
    }
}
