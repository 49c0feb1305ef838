package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** The rules of one rule-based atom, with what each reads worked out. Ports are numbered in a row, inputs first. */
public final class RuleTable {
    private static final Value TRUE = Value.json("true");

    /** What a guard requires of two inputs, if the left one asks, and if the right one does. */
    record Match(int left, int right, Fit fromLeft, Fit fromRight) {}

    /** One rule. */
    public static final class Row {
        final Rule rule;
        final BitSet ports = new BitSet();
        /** For each of the rule's outputs, the inputs that its value is made from. */
        final List<BitSet> feeds = new ArrayList<>();
        /** Those that read no input, and so can be judged as soon as the rule is chosen. */
        final List<Guard> earlyGuards = new ArrayList<>();

        final List<Guard> lateGuards = new ArrayList<>();

        /** Parts of the late guards, which can be judged as soon as their two inputs flow. Those with an equality come last. */
        final List<Match> matches = new ArrayList<>(0);
        /** The ends of the cells that it reads or writes. */
        public int[] cells = IntList.NONE;

        private Row(Rule rule) {
            this.rule = rule;
        }

        /** Whether it can begin a step: it makes a value from no input, or has no ports at all. */
        boolean originates;

        boolean covers(Row other) {
            for (int port = other.ports.nextSetBit(0); port >= 0; port = other.ports.nextSetBit(port + 1)) {
                if (!ports.get(port)) {
                    return false;
                }
            }
            return true;
        }
    }

    public final Row[] rows;
    /** Each cell's end. */
    public final int[] cells;

    public final List<Expression> calls = new ArrayList<>();
    public final List<Value> constants = new ArrayList<>();
    final boolean originates;

    /** Whether it is the {@linkplain Primitive.Pool#picker picker} of a pool. */
    final boolean isPicker;

    /** For each output, the inputs that it is made from in any rule. */
    final BitSet[] feeds;
    /** The outputs that some rule makes from no input. */
    final BitSet originated = new BitSet();

    private final BitSet itemCells;
    private final IdentityHashMap<Term.Cel, Expression> expressions = new IdentityHashMap<>();

    RuleTable(Primitive.Rules automaton, int inputs, int outputs, int[] cells) {
        List<Rule> rules = automaton.rules();
        this.cells = cells;
        itemCells = ItemCells.of(rules);
        feeds = new BitSet[outputs];
        Arrays.setAll(feeds, _ -> new BitSet());
        rows = rules.stream().map(rule -> row(rule, inputs)).toArray(Row[]::new);
        originates = Arrays.stream(rows).anyMatch(row -> row.originates);
        isPicker = automaton.picksFromPool();
        if (isPicker) {
            // So a search that needs the output seeks the request first, and can then look the item up.
            feeds[0].clear();
            feeds[0].set(Primitive.Pool.ASK);
        }
    }

    Collection<Expression> expressions() {
        return expressions.values();
    }

    Expression expression(Term.Cel term) {
        return Objects.requireNonNull(expressions.get(term));
    }

    boolean hasMatches() {
        return Arrays.stream(rows).anyMatch(row -> !row.matches.isEmpty());
    }

    /** See {@link ItemCells}. */
    public boolean holdsItems(int cell) {
        return itemCells.get(cell);
    }

    private Row row(Rule rule, int inputs) {
        Row row = new Row(rule);
        BitSet usedCells = new BitSet();
        rule.inputs().forEach(row.ports::set);
        for (Rule.Assignment output : rule.outputs()) {
            BitSet read = new BitSet();
            scan(output.term(), read, usedCells);
            row.ports.set(inputs + output.target());
            row.feeds.add(read);
            feeds[output.target()].or(read);
            if (read.isEmpty()) {
                originated.set(output.target());
                row.originates = true;
            }
        }
        for (Guard guard : rule.guards()) {
            BitSet read = new BitSet();
            scan(guard, read, usedCells);
            (read.isEmpty() ? row.earlyGuards : row.lateGuards).add(guard);
            addMatches(guard, row.matches);
        }
        for (Rule.Assignment update : rule.updates()) {
            scan(update.term(), new BitSet(), usedCells);
            usedCells.set(update.target());
        }
        row.matches.sort(Comparator.comparing(match -> match.fromLeft().hasEquality()));
        row.originates |= row.ports.isEmpty();
        row.cells = usedCells.stream().map(cell -> cells[cell]).toArray();
        return row;
    }

    private void addMatches(Guard guard, List<Match> matches) {
        if (guard instanceof Guard.Fits(String fits)) {
            Fit fit = Fit.ofPool(fits);
            matches.add(new Match(Primitive.Pool.ASK, Primitive.Pool.HELD, fit, fit));
        } else if (guard instanceof Guard.Equal(Term.Cel cel, Term.Constant(Value truth)) && truth.equals(TRUE)) {
            Expression test = expression(cel);
            for (BitSet pair : Fit.pairsIn(test)) {
                int one = pair.nextSetBit(0);
                int other = pair.length() - 1;
                if (cel.arguments().get(one) instanceof Term.Input(int left)
                        && cel.arguments().get(other) instanceof Term.Input(int right)) {
                    matches.add(new Match(left, right, new Fit(test, one, other), new Fit(test, other, one)));
                }
            }
        }
    }

    private void scan(Guard guard, BitSet inputs, BitSet usedCells) {
        switch (guard) {
            case Guard.Equal(Term left, Term right) -> {
                scan(left, inputs, usedCells);
                scan(right, inputs, usedCells);
            }
            case Guard.Not(List<Guard> guards) -> guards.forEach(inner -> scan(inner, inputs, usedCells));
            case Guard.Fits fits -> fits.arguments().forEach(input -> scan(input, inputs, usedCells));
        }
    }

    private void scan(Term term, BitSet inputs, BitSet usedCells) {
        switch (term) {
            case Term.Input(int index) -> inputs.set(index);
            case Term.Memory(int cell) -> usedCells.set(cell);
            case Term.Cel cel -> {
                expressions.put(cel, Expressions.compile(cel.expression(), cel.variables()));
                calls.add(expression(cel));
                cel.arguments().forEach(argument -> scan(argument, inputs, usedCells));
            }
            case Term.Constant(Value value) -> constants.add(value);
            case Term.Empty _ -> {}
        }
    }
}
