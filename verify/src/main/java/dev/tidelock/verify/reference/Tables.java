package dev.tidelock.verify.reference;

import static dev.tidelock.verify.reference.Table.FLOW;
import static dev.tidelock.verify.reference.Table.GIVES;
import static dev.tidelock.verify.reference.Table.REQUIRES;

import com.google.common.primitives.Ints;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.RuleScope;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.reference.Table.Role;
import dev.tidelock.verify.reference.Table.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes out the three-colour tables of a region. */
record Tables(Wiring wiring, State state, List<Request> requests) {
    /** The tables of the region of {@code firstNode}, each next to an earlier one, which keeps their joins small. */
    List<Table> ofRegion(int firstNode) {
        List<Table> tables = new ArrayList<>();
        BitSet nodes = new BitSet();
        BitSet channels = new BitSet();
        ArrayDeque<Integer> open = new ArrayDeque<>(List.of(firstNode));
        while (!open.isEmpty()) {
            int node = open.pop();
            if (nodes.get(node)) {
                continue;
            }
            nodes.set(node);
            Table table = node(node);
            tables.add(table);
            for (int wire : table.wires()) {
                int channel = wiring.wire(wire).channel();
                if (channel == Wiring.NONE || wiring.isBuffer(channel)) {
                    tables.add(channel == Wiring.NONE ? port(wire) : bufferHalf(wire));
                } else if (!channels.get(channel)) {
                    channels.set(channel);
                    tables.add(channel(channel));
                    tables.getLast().wires().forEach(end -> open.push(wiring.node(end)));
                }
            }
        }
        return tables;
    }

    /** A merger followed by a replicator. */
    private Table node(int node) {
        int writers = wiring.writers(node).length;
        int ends = writers + wiring.readers(node).length;
        List<Row> rows = new ArrayList<>();
        IntStream.range(0, writers)
                .forEach(chosen -> rows.add(row(ends, FLOW, end -> end == chosen || end >= writers, -1)));
        rows.add(row(ends, REQUIRES, end -> end < writers, -1));
        IntStream.range(writers, ends).forEach(blocked -> rows.add(row(ends, REQUIRES, end -> end == blocked, -1)));
        List<Integer> wires = Ints.asList(Ints.concat(wiring.writers(node), wiring.readers(node)));
        return new Table(Role.NODE, Wiring.NONE, wires, writers, rows);
    }

    /** A row with {@code colour} at the marked ends, which gives a reason at the others. */
    private static Row row(int ends, char colour, IntPredicate marked, int choice) {
        StringBuilder colours = new StringBuilder();
        IntStream.range(0, ends).forEach(end -> colours.append(marked.test(end) ? colour : GIVES));
        return new Row(colours.toString(), choice);
    }

    private static List<Row> rows(String... colours) {
        return Stream.of(colours).map(Row::new).toList();
    }

    private Table port(int wire) {
        String name = wiring.portName(wiring.wire(wire).index());
        List<Row> rows = new ArrayList<>();
        for (int request = 0; request < requests.size(); request++) {
            if (requests.get(request).port().equals(name)) {
                rows.add(new Row("F", request));
            }
        }
        rows.add(new Row(rows.isEmpty() ? "g" : "r"));
        return new Table(
                Role.PORT, Wiring.NONE, List.of(wire), wiring.wire(wire).writes() ? 0 : 1, rows);
    }

    private Table bufferHalf(int wire) {
        int channel = wiring.wire(wire).channel();
        boolean pops = wiring.wire(wire).writes();
        int fill = state.buffer(channel).size();
        boolean pending = pops ? fill > 0 : fill < wiring.capacity(channel);
        if (wiring.primitive(channel) instanceof Primitive.Keyed keyed) {
            KeyedModel model = KeyedModel.of(keyed, KeyedModel.Tickets.MADE_UP);
            if (wiring.turn(wiring.wire(wire)) > 0) {
                return rack(wire, model.offers(state.entries(channel), 0).size());
            }
            int end = wiring.wire(wire).index();
            // Whether a join has room depends on the item, which is not known yet.
            pending = pops
                    ? hasOffer(model, wiring.wire(wire))
                    : (keyed instanceof Primitive.Join
                            || model.hasRoom(state.entries(channel), Map.of(end, Value.NULL)));
        }
        List<Row> rows = pending ? rows("F", "r") : rows("g");
        return new Table(pops ? Role.POP : Role.PUSH, channel, List.of(wire), pops ? 0 : 1, rows);
    }

    /** A row for each of its items. */
    private Table rack(int wire, int items) {
        List<Row> rows = new ArrayList<>();
        IntStream.range(0, items).forEach(item -> rows.add(new Row("F", item)));
        rows.add(new Row(items == 0 ? "g" : "r"));
        return new Table(Role.POP, wiring.wire(wire).channel(), List.of(wire), 0, rows);
    }

    private boolean hasOffer(KeyedModel model, Wiring.Wire output) {
        int served = wiring.portServedBy(output);
        var entries = state.entries(output.channel());
        return served == Wiring.NONE
                ? model.offer(entries, output.index()).isPresent()
                : requests.stream()
                        .anyMatch(take -> take.port().equals(wiring.portName(served))
                                && model.offerTo(entries, take.client()).isPresent());
    }

    private Table channel(int channel) {
        List<Integer> wires = Ints.asList(Ints.concat(wiring.inputs(channel), wiring.outputs(channel)));
        int ends = wires.size();
        List<Row> rows = switch (wiring.primitive(channel)) {
            case Primitive.Sync _,
                    Primitive.Stamp _,
                    Primitive.SyncDrain _,
                    Primitive.SyncSpout _,
                    Primitive.Transformer _ -> rows("FF", "rg", "gr");
            case Primitive.Lossy _ -> rows("FF", "Fr", "rg");
            case Primitive.AsyncDrain _ -> rows("Fg", "gF", "rr");
            case Primitive.Filter _ -> rows("FF", "Fg", "rg", "gr");
            case Primitive.PriorityMerger _ -> rows("FgF", "rFF", "rrg", "ggr");
            case Primitive.Router _ ->
                Stream.concat(
                                IntStream.range(1, ends)
                                        .mapToObj(exit -> row(ends, FLOW, end -> end == 0 || end == exit, -1)),
                                Stream.of(
                                        row(ends, REQUIRES, end -> end == 0, -1),
                                        row(ends, REQUIRES, end -> end > 0, -1)))
                        .toList();
            case Primitive.Rules automaton -> automaton(channel, automaton, ends);
            case Primitive.Fifo _, Primitive.Keyed _, Primitive.InletCheck _, Primitive.ResultCheck _ ->
                throw new IllegalStateException("a buffer has a table for each end");
        };
        Role role = wiring.primitive(channel) instanceof Primitive.Rules ? Role.AUTOMATON : Role.CHANNEL;
        return new Table(role, channel, wires, wiring.inputs(channel).length, rows);
    }

    /** A row for each rule that its cells do not disable; it idles if each of those has an end with a reason. */
    private List<Row> automaton(int channel, Primitive.Rules automaton, int ends) {
        int inputs = wiring.inputs(channel).length;
        List<Row> rows = new ArrayList<>();
        List<BitSet> needs = new ArrayList<>();
        for (int index = 0; index < automaton.rules().size(); index++) {
            Rule rule = automaton.rules().get(index);
            BitSet flowing = new BitSet();
            rule.inputs().forEach(flowing::set);
            rule.outputs().forEach(output -> flowing.set(inputs + output.target()));
            if (!flowing.isEmpty() && !disabledByCells(channel, rule)) {
                rows.add(row(ends, FLOW, flowing::get, index));
                needs.add(flowing);
            }
        }
        for (long subset = 0; subset < 1L << ends; subset++) {
            BitSet blocked = BitSet.valueOf(new long[] {subset});
            if (needs.stream().allMatch(blocked::intersects)) {
                rows.add(row(ends, REQUIRES, blocked::get, -1));
            }
        }
        return rows;
    }

    private boolean disabledByCells(int channel, Rule rule) {
        RuleScope scope = new RuleScope(_ -> null, cell -> state.cell(channel, cell));
        try {
            for (Rule.Assignment output : rule.outputs()) {
                if (scope.knows(RuleScope.parts(output.term())) && scope.value(output.term()) == null) {
                    return true;
                }
            }
            return !scope.allHold(rule.guards().stream()
                    .filter(guard -> scope.knows(RuleScope.parts(guard)))
                    .toList());
        } catch (ExpressionFailure _) {
            return true;
        }
    }
}
