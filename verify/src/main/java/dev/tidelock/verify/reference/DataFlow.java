package dev.tidelock.verify.reference;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Expression;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.RuleScope;
import dev.tidelock.verify.meaning.Wiring;
import dev.tidelock.verify.reference.Table.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives values to the flowing wires of a transition, starting from their origins. */
final class DataFlow {
    private final Tables setting;
    private final Wiring wiring;
    private final State before;
    private final List<Request> requests;
    private final List<Table> tables;
    private final Transition transition;
    private final Map<Integer, Value> values = new HashMap<>();
    private final Map<Integer, Request> requestsByWire = new LinkedHashMap<>();
    private final Map<Integer, Long> picks = new HashMap<>();
    private State next;
    private boolean failed;

    /** If not null, it stands in for every item but that of one buffer. */
    private @Nullable Value partner;

    private int ownBuffer;

    DataFlow(Tables setting, List<Table> tables, Transition transition) {
        this.setting = setting;
        wiring = setting.wiring();
        before = setting.state();
        requests = setting.requests();
        this.tables = tables;
        this.transition = transition;
        next = before;
    }

    /** The candidate, unless nothing flows, a value has no origin, a verdict was wrong or an expression fails. */
    Optional<Step> candidate() {
        BitSet flow = transition.flow();
        try {
            int known = -1;
            while (known < values.size()) {
                known = values.size();
                for (int index = 0; index < tables.size(); index++) {
                    produce(tables.get(index), transition.rows().get(index));
                }
            }
            if (flow.isEmpty() || values.size() < flow.cardinality()) {
                return Optional.empty();
            }
            for (int index = 0; index < tables.size(); index++) {
                if (!conclude(tables.get(index), transition.rows().get(index))) {
                    return Optional.empty();
                }
            }
            if (!concludeKeyed(flow)) {
                return Optional.empty();
            }
        } catch (ExpressionFailure _) {
            failed = true;
            return Optional.empty();
        }
        TreeSet<String> nodes = new TreeSet<>();
        flow.stream().forEach(wire -> nodes.add(wiring.connector().nodes().get(wiring.node(wire))));
        List<Map<Request, Value>> parts = new ArrayList<>();
        wiring.components(flow).forEach(component -> parts.add(served(component)));
        int region = wiring.region(wiring.node(flow.nextSetBit(0)));
        return Optional.of(new Step(region, flow, values, nodes, served(flow), parts, picks, next));
    }

    /** The same flow, with that item at every other source and in every cell that is not empty. */
    DataFlow withPartner(int buffer, Value item) {
        DataFlow other = new DataFlow(setting, tables, transition);
        other.ownBuffer = buffer;
        other.partner = item;
        return other;
    }

    /** Whether it is no candidate because an expression fails. */
    boolean fails() {
        return candidate().isEmpty() && failed;
    }

    private Map<Request, Value> served(BitSet wires) {
        Map<Request, Value> served = new LinkedHashMap<>();
        requestsByWire.forEach((wire, request) -> {
            if (wires.get(wire)) {
                served.put(request, requireNonNull(values.get(wire)));
            }
        });
        return served;
    }

    private void produce(Table table, Row row) throws ExpressionFailure {
        for (int end = table.inputs(); end < table.wires().size(); end++) {
            int wire = table.wires().get(end);
            if (row.flows(end) && !values.containsKey(wire)) {
                Value value = output(table, row, end - table.inputs());
                if (value != null) {
                    values.put(wire, value);
                }
            }
        }
    }

    private @Nullable Value output(Table table, Row row, int output) throws ExpressionFailure {
        if (partner != null
                && (table.role() == Table.Role.PORT
                        || (table.role() == Table.Role.POP && table.channel() != ownBuffer))) {
            return partner;
        }
        Value input = input(table);
        return switch (table.role()) {
            case PORT -> requests.get(row.choice()).value();
            case POP ->
                isKeyed(table)
                        ? offer(wiring.wire(table.wires().getFirst()))
                                .map(KeyedModel.Offer::value)
                                .orElse(null)
                        : before.buffer(table.channel()).getFirst();
            case NODE, PUSH -> input;
            case CHANNEL, AUTOMATON ->
                switch (wiring.primitive(table.channel())) {
                    case Primitive.SyncSpout _ -> Value.NULL;
                    case Primitive.Stamp _
                    when input != null && partner == null ->
                        requestAt(wiring.node(table.wires().getFirst())).stamped();
                    case Primitive.Transformer transformer
                    when input != null ->
                        Expression.overItem(transformer.expression()).apply(List.of(input));
                    case Primitive.Rules automaton ->
                        assigned(table, automaton.rules().get(row.choice()), output);
                    default -> input;
                };
        };
    }

    /** The request that flows at the node's port. */
    private Request requestAt(int node) {
        return IntStream.range(0, tables.size())
                .filter(index -> tables.get(index).role() == Table.Role.PORT
                        && wiring.node(tables.get(index).wires().getFirst()) == node
                        && transition.rows().get(index).flows(0))
                .mapToObj(index -> requests.get(transition.rows().get(index).choice()))
                .findFirst()
                .orElseThrow();
    }

    private @Nullable Value assigned(Table table, Rule rule, int output) throws ExpressionFailure {
        for (Rule.Assignment assignment : rule.outputs()) {
            if (assignment.target() == output && scope(table).knows(RuleScope.parts(assignment.term()))) {
                return scope(table).value(assignment.term());
            }
        }
        return null;
    }

    /** The value at the first input that has one. */
    private @Nullable Value input(Table table) {
        for (int wire : table.wires().subList(0, table.inputs())) {
            if (values.containsKey(wire)) {
                return values.get(wire);
            }
        }
        return null;
    }

    private RuleScope scope(Table table) {
        return new RuleScope(input -> values.get(table.wires().get(input)), cell -> {
            Value content = before.cell(table.channel(), cell);
            return content == null || partner == null ? content : partner;
        });
    }

    /** Applies a row's effect, and says whether its conditions hold. */
    private boolean conclude(Table table, Row row) throws ExpressionFailure {
        if (row.colours().indexOf(Table.FLOW) < 0 || isKeyed(table)) {
            return true;
        }
        switch (table.role()) {
            case PORT -> requestsByWire.put(table.wires().getFirst(), requests.get(row.choice()));
            case POP -> next = next.popped(table.channel());
            case PUSH -> next = next.pushed(table.channel(), requireNonNull(input(table)));
            case NODE -> {}
            case CHANNEL, AUTOMATON -> {
                Primitive primitive = wiring.primitive(table.channel());
                if (primitive instanceof Primitive.Filter filter) {
                    return Expression.overItem(filter.expression()).holds(requireNonNull(input(table))) == row.flows(1);
                }
                if (primitive instanceof Primitive.Rules automaton) {
                    return fire(table, automaton.rules().get(row.choice()));
                }
            }
        }
        return true;
    }

    private boolean isKeyed(Table table) {
        return isKeyed(table.channel());
    }

    private boolean isKeyed(int channel) {
        return channel != Wiring.NONE && wiring.primitive(channel) instanceof Primitive.Keyed;
    }

    private KeyedModel model(Wiring.Wire end) {
        return KeyedModel.of((Primitive.Keyed) wiring.primitive(end.channel()), KeyedModel.Tickets.MADE_UP);
    }

    private Optional<KeyedModel.Offer> offer(Wiring.Wire output) {
        var entries = before.entries(output.channel());
        if (wiring.turn(output) > 0) {
            return Optional.of(
                    model(output).offers(entries, 0).get(rowOf(output).choice()));
        }
        return wiring.portServedBy(output) == Wiring.NONE
                ? model(output).offer(entries, output.index())
                : model(output).offerTo(entries, requestAt(output.node()).client());
    }

    private Row rowOf(Wiring.Wire output) {
        return IntStream.range(0, tables.size())
                .filter(index -> tables.get(index).role() == Table.Role.POP
                        && wiring.wire(tables.get(index).wires().getFirst()).equals(output))
                .mapToObj(transition.rows()::get)
                .findFirst()
                .orElseThrow();
    }

    /** Items leave keyed buffers first, and then enter in the order of the inputs. Says whether there was room before the step. */
    private boolean concludeKeyed(BitSet flow) throws ExpressionFailure {
        List<Integer> wires = flow.stream()
                .filter(wire -> isKeyed(wiring.wire(wire).channel()))
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                wire -> !wiring.wire(wire).writes())
                        .thenComparingInt(wire -> wiring.wire(wire).index()))
                .toList();
        Map<Integer, Map<Integer, Value>> entering = new HashMap<>();
        boolean room = true;
        for (int wire : wires) {
            Wiring.Wire end = wiring.wire(wire);
            int channel = end.channel();
            Value item = requireNonNull(values.get(wire));
            if (end.writes()) {
                if (wiring.turn(end) > 0) {
                    picks.put(wire, offer(end).orElseThrow().id());
                }
                next = next.changed(
                        channel,
                        model(end)
                                .pop(
                                        next.entries(channel),
                                        end.index(),
                                        offer(end).orElseThrow(),
                                        0));
            } else {
                model(end).check(end.index(), item);
                model(end).checkBeside(before.entries(channel), end.index(), item);
                Map<Integer, Value> together = entering.computeIfAbsent(channel, _ -> new HashMap<>());
                together.put(end.index(), item);
                room &= model(end).hasRoom(before.entries(channel), together);
                next = next.changed(channel, model(end).enter(next.entries(channel), end.index(), item, 0));
            }
        }
        return room;
    }

    private boolean fire(Table table, Rule rule) throws ExpressionFailure {
        if (!scope(table).allHold(rule.guards())) {
            return false;
        }
        for (Rule.Assignment update : rule.updates()) {
            next = next.withCell(table.channel(), update.target(), scope(table).value(update.term()));
        }
        return true;
    }
}
