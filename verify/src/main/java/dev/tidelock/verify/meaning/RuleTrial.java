package dev.tidelock.verify.meaning;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tries an automaton's rules on an item at one input, knowing its cells but not what its other inputs will bring. */
final class RuleTrial {
    private final Term.Input input;
    private final RuleScope scope;
    private final boolean heedsGuards;

    private RuleTrial(int input, RuleScope scope, boolean heedsGuards) {
        this.input = new Term.Input(input);
        this.scope = scope;
        this.heedsGuards = heedsGuards;
    }

    static RuleTrial of(int input, Value item, IntFunction<@Nullable Value> cells) {
        return new RuleTrial(input, new RuleScope(index -> index == input ? item : null, cells), true);
    }

    /** Tries every rule with the partner in all cells, and at those inputs. */
    static RuleTrial beside(int input, Value item, Value partner, IntPredicate inputs) {
        return new RuleTrial(
                input,
                new RuleScope(index -> index == input ? item : inputs.test(index) ? partner : null, _ -> partner),
                false);
    }

    /** Hands on each value that a rule makes from the item, with its output. Throws if an expression may fail on it. */
    void run(Primitive.Rules automaton, ObjIntConsumer<Value> outputs) throws ExpressionFailure {
        for (Rule rule : automaton.rules()) {
            if (!rule.inputs().contains(input.index()) || !mayHold(rule.guards())) {
                continue;
            }
            for (Rule.Assignment update : rule.updates()) {
                madeFromItem(update.term());
            }
            for (Rule.Assignment output : rule.outputs()) {
                Value made = madeFromItem(output.term());
                if (made != null) {
                    outputs.accept(made, output.target());
                }
            }
        }
    }

    /** A false guard shields the guards after it. One that fails on something else decides nothing. */
    private boolean mayHold(List<Guard> guards) throws ExpressionFailure {
        for (Guard guard : guards) {
            if (heedsGuards && scope.knows(RuleScope.parts(guard))) {
                try {
                    requireAffordable(RuleScope.parts(guard));
                    if (!scope.allHold(List.of(guard))) {
                        return false;
                    }
                    continue;
                } catch (ExpressionFailure _) {
                    // Whose failure it is shows below.
                }
            }
            for (Term term : RuleScope.parts(guard).toList()) {
                madeFromItem(term);
            }
        }
        return true;
    }

    private @Nullable Value madeFromItem(Term term) throws ExpressionFailure {
        if (RuleScope.parts(term).noneMatch(input::equals)) {
            return null;
        }
        if (!scope.knows(RuleScope.parts(term))) {
            throw new ExpressionFailure("it also reads an item that is not known");
        }
        requireAffordable(RuleScope.parts(term));
        return scope.value(term);
    }

    private void requireAffordable(Stream<Term> terms) throws ExpressionFailure {
        for (Term term : terms.toList()) {
            if (scope.mayCostTooMuch(term)) {
                throw new ExpressionFailure("it may cost more than the limit");
            }
        }
    }
}
