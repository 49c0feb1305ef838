package dev.tidelock.verify.meaning;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the terms of a rule see. Null is no item: an empty cell, or an input whose value is not known yet.
 *
 * @param inputs by the index of the automaton's input
 * @param cells as they were before the step
 */
public record RuleScope(IntFunction<@Nullable Value> inputs, IntFunction<@Nullable Value> cells) {
    /** A term and all terms within it. */
    public static Stream<Term> parts(Term term) {
        return term instanceof Term.Cel cel
                ? Stream.concat(Stream.of(term), cel.arguments().stream().flatMap(RuleScope::parts))
                : Stream.of(term);
    }

    /** All terms within a guard. */
    public static Stream<Term> parts(Guard guard) {
        return switch (guard) {
            case Guard.Equal equal -> Stream.concat(parts(equal.left()), parts(equal.right()));
            case Guard.Not not -> not.guards().stream().flatMap(RuleScope::parts);
            case Guard.Fits fits -> fits.arguments().stream();
        };
    }

    /** Whether every input among {@code terms} has a value. */
    public boolean knows(Stream<Term> terms) {
        return terms.noneMatch(term -> term instanceof Term.Input input && inputs.apply(input.index()) == null);
    }

    public @Nullable Value value(Term term) throws ExpressionFailure {
        return switch (term) {
            case Term.Empty _ -> null;
            case Term.Constant constant -> constant.value();
            case Term.Input input -> inputs.apply(input.index());
            case Term.Memory memory -> cells.apply(memory.cell());
            case Term.Cel cel -> apply(cel);
        };
    }

    private @Nullable Value apply(Term.Cel cel) throws ExpressionFailure {
        List<Value> arguments = arguments(cel);
        return arguments == null
                ? null
                : Expression.over(cel.expression(), cel.variables()).apply(arguments);
    }

    /** Whether the term is an expression that a server may find too costly. */
    boolean mayCostTooMuch(Term term) throws ExpressionFailure {
        if (!(term instanceof Term.Cel cel)) {
            return false;
        }
        List<Value> arguments = arguments(cel);
        return arguments != null
                && Expression.over(cel.expression(), cel.variables()).mayCostTooMuch(arguments);
    }

    private @Nullable List<Value> arguments(Term.Cel cel) throws ExpressionFailure {
        List<Value> arguments = new ArrayList<>();
        for (Term argument : cel.arguments()) {
            Value value = value(argument);
            if (value == null) {
                return null;
            }
            arguments.add(value);
        }
        return arguments;
    }

    private boolean fits(Guard.Fits test) {
        try {
            return Values.same(
                    apply(new Term.Cel(test.expression(), Guard.Fits.VARIABLES, test.arguments())), Value.json("true"));
        } catch (ExpressionFailure _) {
            return false;
        }
    }

    public boolean allHold(List<Guard> guards) throws ExpressionFailure {
        for (Guard guard : guards) {
            boolean holds = switch (guard) {
                case Guard.Equal equal -> Values.same(value(equal.left()), value(equal.right()));
                case Guard.Not not -> !allHold(not.guards());
                case Guard.Fits fits -> fits(fits);
            };
            if (!holds) {
                return false;
            }
        }
        return true;
    }
}
