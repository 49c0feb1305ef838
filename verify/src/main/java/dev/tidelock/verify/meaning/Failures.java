package dev.tidelock.verify.meaning;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells which items a server may set aside because an expression fails on them. */
public final class Failures {
    /** What the connector holds, as far as a failure can depend on it. */
    public interface Holdings {
        @Nullable
        Value cell(CellFailures.Cell cell);

        /** Those of the pool that is that channel. */
        SortedMap<Long, KeyedModel.Entry> entries(int pool);
    }

    private record Visit(int node, Value item, BitSet path) {}

    /** More ways through one region than this are not followed, and then the item may fail. */
    private static final int VISITS_LIMIT = 100_000;

    private static final List<Value> PARTNERS = Stream.of("1", "1.0", "\"1\"", "true", "false", "[]", "{}")
            .map(Value::json)
            .toList();

    private Failures() {}

    /** Whether a channel evaluates an expression. */
    public static boolean canFail(Primitive primitive) {
        return switch (primitive) {
            case Primitive.Filter _,
                    Primitive.Transformer _,
                    Primitive.Join _,
                    Primitive.Jobs _,
                    Primitive.Mailbox _,
                    Primitive.Pool _ -> true;
            case Primitive.Bag bag -> bag.cancels();
            case Primitive.Rules automaton ->
                automaton.rules().stream().flatMap(Failures::terms).anyMatch(term -> term instanceof Term.Cel);
            default -> false;
        };
    }

    static Stream<Term> terms(Rule rule) {
        return Stream.concat(
                Stream.concat(rule.outputs().stream(), rule.updates().stream())
                        .flatMap(assignment -> RuleScope.parts(assignment.term())),
                rule.guards().stream().flatMap(RuleScope::parts));
    }

    /** Whether an expression can be evaluated in a step that takes an item from {@code node}. */
    public static boolean canFailFrom(Wiring wiring, int node) {
        return fallibleFrom(wiring, node).findAny().isPresent();
    }

    private static IntStream fallibleFrom(Wiring wiring, int node) {
        return wiring.downstream(node, channel -> !wiring.isBuffer(channel)).stream()
                .flatMap(reached -> Arrays.stream(wiring.readers(reached)))
                .map(reader -> wiring.wire(reader).channel())
                .filter(channel -> channel != Wiring.NONE && canFail(wiring.primitive(channel)));
    }

    /** The channels that can evaluate an expression on what an automaton reads or keeps, some more than once. */
    public static IntStream fallibleInOrBehind(Wiring wiring, int channel) {
        return IntStream.concat(
                canFail(wiring.primitive(channel)) ? IntStream.of(channel) : IntStream.empty(),
                Arrays.stream(wiring.outputs(channel)).flatMap(output -> fallibleFrom(wiring, wiring.node(output))));
    }

    /**
     * Whether a stored item, offered at {@code node}, may be at fault by itself: it {@link #mayFail}, and no partner that is tried gets it
     * through all its expressions.
     */
    public static boolean mayBeAtFault(Wiring wiring, int node, Value item, Holdings holdings) {
        return mayFail(wiring, node, item, holdings)
                && Stream.concat(Stream.of(item), PARTNERS.stream())
                        .allMatch(partner -> mayFail(wiring, node, item, holdings, partner));
    }

    /** Whether all that comes to an automaton's input is the unchanged item of a port or buffer other than the one at {@code own}. */
    private static boolean takesAnyPartner(Wiring wiring, int input, int own) {
        BitSet above = wiring.upstream(wiring.node(input), channel -> !wiring.isBuffer(channel));
        return !above.get(own)
                && above.stream()
                        .flatMap(node -> Arrays.stream(wiring.writers(node)))
                        .map(writer -> wiring.wire(writer).channel())
                        .filter(channel -> channel != Wiring.NONE && !wiring.isBuffer(channel))
                        .mapToObj(wiring::primitive)
                        .noneMatch(Values::makes);
    }

    /**
     * Whether {@code item}, offered at {@code node}, can get to an expression that fails on it, whether or not the rest
     * of that step is ready. An expression that also reads another input of its automaton is taken to fail.
     */
    public static boolean mayFail(Wiring wiring, int node, Value item, Holdings holdings) {
        return mayFail(wiring, node, item, holdings, null);
    }

    /**
     * @param partner if not null, it stands in for all cells, and at the inputs that take any. No filter or guard then stops an item, since
     *     the partner may have swayed it.
     */
    private static boolean mayFail(Wiring wiring, int node, Value item, Holdings holdings, @Nullable Value partner) {
        ArrayDeque<Visit> open = new ArrayDeque<>(List.of(new Visit(node, item, new BitSet())));
        for (int visits = 0; !open.isEmpty(); visits++) {
            Visit visit = open.remove();
            if (visits > VISITS_LIMIT) {
                return true;
            }
            if (visit.path().get(visit.node())) {
                continue;
            }
            BitSet path = (BitSet) visit.path().clone();
            path.set(visit.node());
            for (int reader : wiring.readers(visit.node())) {
                int channel = wiring.wire(reader).channel();
                if (mayRefuse(wiring, reader, visit.item(), holdings)) {
                    return true;
                }
                if (channel == Wiring.NONE || wiring.isBuffer(channel)) {
                    continue;
                }
                Primitive primitive = wiring.primitive(channel);
                if (mayCostTooMuch(primitive, visit.item())) {
                    return true;
                }
                int[] outputs = wiring.outputs(channel);
                try {
                    if (primitive instanceof Primitive.Rules automaton) {
                        int own = wiring.wire(reader).index();
                        RuleTrial trial = partner == null
                                ? RuleTrial.of(
                                        own, visit.item(), cell -> holdings.cell(new CellFailures.Cell(channel, cell)))
                                : RuleTrial.beside(
                                        own,
                                        visit.item(),
                                        partner,
                                        other -> takesAnyPartner(wiring, wiring.inputs(channel)[other], node));
                        trial.run(
                                automaton,
                                (onward, output) -> open.add(new Visit(wiring.node(outputs[output]), onward, path)));
                    } else {
                        List<Value> passed = onward(primitive, visit.item());
                        for (Value onward : partner != null && passed.isEmpty() ? List.of(visit.item()) : passed) {
                            for (int output : outputs) {
                                open.add(new Visit(wiring.node(output), onward, path));
                            }
                        }
                    }
                } catch (ExpressionFailure _) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether the wire is an input of a keyed buffer that may fail on the item. If the holdings are not known, a pool may hold any id. */
    static boolean mayRefuse(Wiring wiring, int wire, Value item, @Nullable Holdings holdings) {
        int channel = wiring.wire(wire).channel();
        if (channel == Wiring.NONE || !(wiring.primitive(channel) instanceof Primitive.Keyed buffer)) {
            return false;
        }
        try {
            int input = wiring.wire(wire).index();
            KeyedModel model = KeyedModel.of(buffer, KeyedModel.Tickets.MADE_UP);
            model.check(input, item);
            if (buffer instanceof Primitive.Pool) {
                if (holdings == null || input != Primitive.Pool.ADD) {
                    return input == Primitive.Pool.ADD;
                }
                model.checkBeside(holdings.entries(channel), input, item);
            }
            return !buffer.key().isEmpty() && Expression.overItem(buffer.key()).mayCostTooMuch(List.of(item));
        } catch (ExpressionFailure _) {
            return true;
        }
    }

    /** Whether the channel is a filter or a transformer that a server may find too costly for the item. */
    static boolean mayCostTooMuch(Primitive primitive, Value item) {
        return switch (primitive) {
            case Primitive.Filter filter ->
                Expression.overItem(filter.expression()).mayCostTooMuch(List.of(item));
            case Primitive.Transformer transformer ->
                Expression.overItem(transformer.expression()).mayCostTooMuch(List.of(item));
            default -> false;
        };
    }

    static List<Value> onward(Primitive primitive, Value item) throws ExpressionFailure {
        return switch (primitive) {
            case Primitive.Filter filter ->
                Expression.overItem(filter.expression()).holds(item) ? List.of(item) : List.of();
            case Primitive.Transformer transformer ->
                List.of(Expression.overItem(transformer.expression()).apply(List.of(item)));
            default -> List.of(item);
        };
    }
}
