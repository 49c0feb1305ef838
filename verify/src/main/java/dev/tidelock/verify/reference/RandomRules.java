package dev.tidelock.verify.reference;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Rule.Assignment;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes rule-based automata: familiar one-place memories, and arbitrary ones. */
final class RandomRules {
    private static final Term CELL = new Term.Memory(0);
    private static final Term EMPTY = new Term.Empty();
    private static final Guard VACANT = new Guard.Equal(CELL, EMPTY);
    private static final List<Assignment> STORE = List.of(new Assignment(0, new Term.Input(0)));
    private static final List<Assignment> GIVE = List.of(new Assignment(0, CELL));

    private final Random random;
    private final String function;
    private final @Nullable String operator;
    private final int cells;

    /** {@code function} is an expression over {@code value} for terms to use, and {@code operator} one over {@code a} and {@code b}. */
    RandomRules(Random random, String function, @Nullable String operator) {
        this.operator = operator;
        this.random = random;
        this.function = function;
        cells = random.nextInt(3);
    }

    /** A variable, a one-place buffer that overwrites, or one that can give and take in the same step. */
    static Primitive.Rules memory(Random random) {
        Rule write = new Rule(List.of(0), List.of(), List.of(), STORE);
        Rule read = new Rule(List.of(), GIVE, List.of(), List.of());
        Rule fill = new Rule(List.of(0), List.of(), List.of(VACANT), STORE);
        Rule empty = new Rule(List.of(), GIVE, List.of(), List.of(new Assignment(0, EMPTY)));
        Rule shift = new Rule(List.of(0), GIVE, List.of(), STORE);
        List<List<Rule>> kinds =
                List.of(List.of(write, read), List.of(write, empty, shift), List.of(fill, empty, shift));
        return new Primitive.Rules(List.of(cell(random, 0)), kinds.get(random.nextInt(kinds.size())));
    }

    /** Gives what the operator makes of its two inputs. */
    static Primitive.Rules binary(String operator) {
        var result = new Assignment(0, apply(operator, new Term.Input(0), new Term.Input(1)));
        return new Primitive.Rules(List.of(), List.of(new Rule(List.of(0, 1), List.of(result), List.of(), List.of())));
    }

    /** A running total, which is read by itself or given with each item. Some start with their first item. */
    static Primitive.Rules total(Random random, String operator) {
        var sum = List.of(new Assignment(0, apply(operator, CELL, new Term.Input(0))));
        Value start = constant(random);
        var cell = List.of(new Primitive.Cell("total", start));
        Rule read = new Rule(List.of(), GIVE, List.of(), List.of());
        if (random.nextBoolean()) {
            return new Primitive.Rules(cell, List.of(new Rule(List.of(0), sum, List.of(), sum)));
        }
        if (!start.equals(Value.json("-2"))) {
            return new Primitive.Rules(cell, List.of(new Rule(List.of(0), List.of(), List.of(), sum), read));
        }
        return new Primitive.Rules(
                List.of(new Primitive.Cell("total", null)),
                List.of(
                        new Rule(List.of(0), List.of(), List.of(VACANT), STORE),
                        new Rule(List.of(0), List.of(), List.of(new Guard.Not(List.of(VACANT))), sum),
                        read));
    }

    private static Term apply(String operator, Term left, Term right) {
        return new Term.Cel(operator, List.of("a", "b"), List.of(left, right));
    }

    private static Primitive.Cell cell(Random random, int index) {
        return new Primitive.Cell("m" + index, random.nextInt(3) == 0 ? constant(random) : null);
    }

    static Value constant(Random random) {
        return Value.json(Integer.toString(-random.nextInt(3)));
    }

    Primitive.Rules arbitrary(int inputs, int outputs) {
        return new Primitive.Rules(
                IntStream.range(0, cells).mapToObj(index -> cell(random, index)).toList(),
                IntStream.range(0, 1 + random.nextInt(3))
                        .mapToObj(_ -> rule(inputs, outputs))
                        .toList());
    }

    private Rule rule(int inputs, int outputs) {
        List<Integer> reads = subset(inputs);
        List<Integer> writes = subset(outputs);
        if (reads.isEmpty() && writes.isEmpty()) {
            return rule(inputs, outputs);
        }
        List<Guard> guards = new ArrayList<>();
        if (random.nextInt(3) == 0) {
            Guard equal = new Guard.Equal(term(reads), random.nextBoolean() ? EMPTY : term(reads));
            guards.add(random.nextInt(3) == 0 ? equal : new Guard.Not(List.of(equal)));
        }
        return new Rule(
                reads,
                writes.stream()
                        .map(output -> new Assignment(output, term(reads)))
                        .toList(),
                guards,
                subset(cells).stream()
                        .map(cell -> new Assignment(cell, random.nextInt(4) == 0 ? EMPTY : term(reads)))
                        .toList());
    }

    private List<Integer> subset(int size) {
        return IntStream.range(0, size)
                .filter(_ -> random.nextInt(3) > 0)
                .boxed()
                .toList();
    }

    private Term term(List<Integer> reads) {
        int kind = random.nextInt(10);
        if (kind == 1 && operator != null) {
            return apply(operator, term(reads), term(reads));
        }
        if (kind == 0) {
            return new Term.Cel(function, List.of("value"), List.of(term(reads)));
        }
        if (kind < 6 && !reads.isEmpty()) {
            return new Term.Input(reads.get(random.nextInt(reads.size())));
        }
        return kind < 9 && cells > 0 ? new Term.Memory(random.nextInt(cells)) : new Term.Constant(constant(random));
    }

    /** Has one rule or two. Each passes an input on, if every input passes a test over {@code a} and {@code b} beside another. */
    static Primitive.Rules matching(int inputs, Supplier<String> tests, Random random) {
        List<Integer> all = IntStream.range(0, inputs).boxed().toList();
        List<Term> arguments = all.stream().<Term>map(Term.Input::new).toList();
        List<Rule> rules = new ArrayList<>();
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            String test = tests.get()
                    + (inputs == 2 ? "" : " && " + tests.get().replace(random.nextBoolean() ? 'a' : 'b', 'c'));
            var guard = new Guard.Equal(
                    new Term.Cel(test, List.of("a", "b", "c").subList(0, inputs), arguments),
                    new Term.Constant(Value.json("true")));
            rules.add(new Rule(
                    all,
                    List.of(new Rule.Assignment(0, arguments.get(random.nextInt(inputs)))),
                    List.of(guard),
                    List.of()));
        }
        return new Primitive.Rules(List.of(), rules);
    }
}
