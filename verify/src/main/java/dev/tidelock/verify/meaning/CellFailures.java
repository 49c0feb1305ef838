package dev.tidelock.verify.meaning;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which cells a server may empty because an expression fails on what they hold now, whether or not the rest of
 * that step is ready. An expression blames only a cell that holds items, and never a total.
 */
public final class CellFailures {
    /** The cell numbered {@code index} of the automaton {@code channel}. */
    public record Cell(int channel, int index) {}

    /** A value, or null if it is not known, and the cells from which it was made. */
    private record Made(@Nullable Value value, Set<Cell> from) {}

    /** What the ports and buffers may give now. */
    public interface Offers {
        /** Null if it may be anything. */
        @Nullable
        List<Value> at(Wiring.Wire source);
    }

    /** Beyond either limit the ways are not followed, and then any cell may fail. */
    private static final int WORK_LIMIT = 100_000;

    private static final int DEPTH_LIMIT = 200;

    private final Wiring wiring;
    private final Function<Cell, @Nullable Value> contents;
    private final Offers offers;
    private final Set<Cell> failing = new HashSet<>();
    private final Set<Integer> path = new HashSet<>();
    private long work;
    private boolean cutShort;

    private CellFailures(Wiring wiring, Function<Cell, @Nullable Value> contents, Offers offers) {
        this.offers = offers;
        this.wiring = wiring;
        this.contents = contents;
    }

    /** Evaluates the expressions of {@code channels} on all that the cells can send them. */
    public static CellFailures at(
            Wiring wiring, BitSet channels, Function<Cell, @Nullable Value> contents, Offers offers) {
        CellFailures failures = new CellFailures(wiring, contents, offers);
        channels.stream().forEach(failures::evaluate);
        return failures;
    }

    public boolean mayFail(Cell cell) {
        return cutShort || failing.contains(cell);
    }

    /** In nodes visited and expressions evaluated. */
    public long work() {
        return Math.min(work, WORK_LIMIT);
    }

    private void evaluate(int channel) {
        if (wiring.primitive(channel) instanceof Primitive.Rules automaton) {
            enabled(channel, automaton).stream()
                    .flatMap(Failures::terms)
                    .filter(Term.Cel.class::isInstance)
                    .forEach(term -> values(channel, term));
        } else {
            passed(channel);
        }
    }

    /** The rules that no guard over cells alone disables. */
    private List<Rule> enabled(int channel, Primitive.Rules automaton) {
        RuleScope scope = new RuleScope(_ -> null, cell -> contents.apply(new Cell(channel, cell)));
        return automaton.rules().stream()
                .filter(rule -> rule.guards().stream().allMatch(guard -> mayHold(scope, guard)))
                .toList();
    }

    private static boolean mayHold(RuleScope scope, Guard guard) {
        try {
            return !scope.knows(RuleScope.parts(guard)) || scope.allHold(List.of(guard));
        } catch (ExpressionFailure _) {
            return true;
        }
    }

    private List<Made> arriving(int input) {
        int node = wiring.node(input);
        List<Made> values = new ArrayList<>();
        if (affordable(1) && path.add(node)) {
            for (int writer : wiring.writers(node)) {
                values.addAll(written(wiring.wire(writer)));
            }
            path.remove(node);
        }
        return values.stream().distinct().toList();
    }

    private boolean affordable(long cost) {
        work += cost;
        cutShort |= work > WORK_LIMIT || path.size() > DEPTH_LIMIT;
        return !cutShort;
    }

    private List<Made> written(Wiring.Wire wire) {
        int channel = wire.channel();
        if (channel == Wiring.NONE || wiring.isBuffer(channel)) {
            List<Value> items = offers.at(wire);
            return items == null
                    ? List.of(new Made(null, Set.of()))
                    : items.stream().map(item -> new Made(item, Set.of())).toList();
        }
        return switch (wiring.primitive(channel)) {
            case Primitive.SyncSpout _ -> List.of(new Made(Value.NULL, Set.of()));
            case Primitive.Rules automaton -> {
                List<Made> values = new ArrayList<>();
                enabled(channel, automaton).stream()
                        .flatMap(rule -> rule.outputs().stream())
                        .filter(output -> output.target() == wire.index())
                        .forEach(output -> values.addAll(values(channel, output.term())));
                yield values;
            }
            default -> passed(channel);
        };
    }

    /** What a channel without rules gives out. */
    private List<Made> passed(int channel) {
        List<Made> values = new ArrayList<>();
        for (int input : wiring.inputs(channel)) {
            for (Made made : arriving(input)) {
                if (made.value() == null) {
                    values.add(Failures.canFail(wiring.primitive(channel)) ? unknownResult(made.from()) : made);
                    continue;
                }
                if (Failures.mayCostTooMuch(wiring.primitive(channel), made.value())
                        || Failures.mayRefuse(wiring, input, made.value(), null)) {
                    blame(made.from());
                }
                try {
                    Failures.onward(wiring.primitive(channel), made.value())
                            .forEach(value -> values.add(new Made(value, made.from())));
                } catch (ExpressionFailure _) {
                    blame(made.from());
                }
            }
        }
        return values;
    }

    private List<Made> values(int channel, Term term) {
        return switch (term) {
            case Term.Empty _ -> List.of();
            case Term.Constant constant -> List.of(new Made(constant.value(), Set.of()));
            case Term.Input input -> arriving(wiring.inputs(channel)[input.index()]);
            case Term.Memory memory -> {
                Cell cell = new Cell(channel, memory.cell());
                Value content = contents.apply(cell);
                yield content == null ? List.of() : List.of(new Made(content, Set.of(cell)));
            }
            case Term.Cel cel -> results(channel, cel);
        };
    }

    private List<Made> results(int channel, Term.Cel cel) {
        List<Set<Made>> choices = new ArrayList<>();
        long combinations = 1;
        for (Term argument : cel.arguments()) {
            choices.add(Set.copyOf(values(channel, argument)));
            combinations = Math.min(combinations * choices.getLast().size(), WORK_LIMIT + 1);
        }
        if (combinations == 0 || !affordable(combinations)) {
            return List.of();
        }
        List<Made> results = new ArrayList<>();
        for (List<Made> arguments : Sets.cartesianProduct(choices)) {
            Set<Cell> from =
                    arguments.stream().flatMap(made -> made.from().stream()).collect(Collectors.toSet());
            if (arguments.stream().anyMatch(made -> made.value() == null)) {
                results.add(unknownResult(from));
                continue;
            }
            try {
                Expression expression = Expression.over(cel.expression(), cel.variables());
                List<Value> values = Lists.transform(arguments, made -> Objects.requireNonNull(made.value()));
                results.add(new Made(expression.apply(values), from));
                if (expression.mayCostTooMuch(values)) {
                    blame(from);
                }
            } catch (ExpressionFailure _) {
                blame(from);
            }
        }
        return results;
    }

    private Made unknownResult(Set<Cell> from) {
        blame(from);
        return new Made(null, from);
    }

    private void blame(Set<Cell> cells) {
        cells.stream().filter(this::holdsItems).forEach(failing::add);
    }

    private boolean holdsItems(Cell cell) {
        List<Rule> rules = ((Primitive.Rules) wiring.primitive(cell.channel())).rules();
        return isRefilled(rules, cell.index(), new HashSet<>());
    }

    /** Whether an input's item can get into the cell, though it and the cells on the way were emptied. A total never counts. */
    private static boolean isRefilled(List<Rule> rules, int cell, Set<Integer> seen) {
        Term self = new Term.Memory(cell);
        if (!seen.add(cell)
                || rules.stream().flatMap(rule -> sources(rule, cell)).anyMatch(self::equals)) {
            return false;
        }
        boolean inRing = comesFrom(rules, cell, cell, new HashSet<>());
        return getsItem(rules, rule -> !inRing || isForEmpty(rule, cell), cell, seen);
    }

    private static boolean isForEmpty(Rule rule, int cell) {
        Term self = new Term.Memory(cell);
        return rule.guards().contains(new Guard.Equal(self, new Term.Empty()))
                || rule.guards().contains(new Guard.Equal(new Term.Empty(), self));
    }

    private static boolean getsItem(List<Rule> rules, Predicate<Rule> by, int cell, Set<Integer> seen) {
        return rules.stream()
                .filter(by)
                .flatMap(rule -> sources(rule, cell))
                .anyMatch(term -> term instanceof Term.Input
                        || (term instanceof Term.Memory(int other) && isRefilled(rules, other, seen)));
    }

    private static boolean comesFrom(List<Rule> rules, int cell, int origin, Set<Integer> seen) {
        return seen.add(cell)
                && rules.stream()
                        .flatMap(rule -> sources(rule, cell))
                        .anyMatch(term -> term instanceof Term.Memory(int other)
                                && (other == origin || comesFrom(rules, other, origin, seen)));
    }

    /** The terms from which the rule makes a new content for the cell. */
    private static Stream<Term> sources(Rule rule, int cell) {
        return rule.updates().stream()
                .filter(update -> update.target() == cell && !update.term().equals(new Term.Memory(cell)))
                .flatMap(update -> RuleScope.parts(update.term()));
    }
}
