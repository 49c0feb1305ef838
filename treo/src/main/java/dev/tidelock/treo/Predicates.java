package dev.tidelock.treo;

import com.google.common.collect.Lists;
import dev.tidelock.treo.syntax.TreoParser.ClauseContext;
import dev.tidelock.treo.syntax.TreoParser.ComparisonContext;
import dev.tidelock.treo.syntax.TreoParser.ComponentContext;
import dev.tidelock.treo.syntax.TreoParser.ComponentTermContext;
import dev.tidelock.treo.syntax.TreoParser.ConjunctionContext;
import dev.tidelock.treo.syntax.TreoParser.ConstantContext;
import dev.tidelock.treo.syntax.TreoParser.FlagContext;
import dev.tidelock.treo.syntax.TreoParser.InlineContext;
import dev.tidelock.treo.syntax.TreoParser.LocalDefinitionContext;
import dev.tidelock.treo.syntax.TreoParser.MembershipContext;
import dev.tidelock.treo.syntax.TreoParser.NegationContext;
import dev.tidelock.treo.syntax.TreoParser.NestedContext;
import dev.tidelock.treo.syntax.TreoParser.PredicateContext;
import dev.tidelock.treo.syntax.TreoParser.QuantifiedContext;
import dev.tidelock.treo.syntax.TreoParser.ReferenceContext;
import dev.tidelock.treo.syntax.TreoParser.StructContext;
import dev.tidelock.treo.syntax.TreoParser.TermContext;
import dev.tidelock.treo.syntax.TreoParser.VariableContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Solves the predicate of a set into the assignments that satisfy it, and tests the predicate of an {@code if}. Under
 * a test, a negation or an implication, nothing is bound.
 */
final class Predicates {
    private final Budget budget;
    private final Terms terms;
    private final Formals formals;

    Predicates(Budget budget, Terms terms, Formals formals) {
        this.budget = budget;
        this.terms = terms;
        this.formals = formals;
    }

    /** Each result is {@code outer} and one assignment. */
    List<Scope> assignments(PredicateContext predicate, Scope outer) {
        return Lists.transform(solve(predicate, outer, outer), scope -> close(scope, outer));
    }

    boolean holds(PredicateContext predicate, Scope scope) {
        boolean premise = predicate.disjunction().conjunction().stream()
                .anyMatch(conjunction -> conjunction.clause().stream().allMatch(clause -> holds(clause, scope)));
        return predicate.predicate() == null ? premise : !premise || holds(predicate.predicate(), scope);
    }

    private boolean holds(ClauseContext clause, Scope scope) {
        return budget.nest(clause, () -> switch (clause) {
            case NegationContext negation -> !holds(negation.clause(), scope);
            case NestedContext nested -> holds(nested.predicate(), scope);
            case ConstantContext constant -> Boolean.parseBoolean(constant.value.getText());
            case StructContext _ -> true;
            case QuantifiedContext quantified -> holdsQuantified(quantified, scope);
            case MembershipContext membership -> {
                Datum value = Terms.lookUp(membership.ID().getText(), membership, scope);
                yield terms.members(membership.term(), scope).stream()
                        .anyMatch(member -> Arithmetic.same(member, value));
            }
            case ComparisonContext comparison ->
                Arithmetic.compare(
                        terms.evaluate(comparison.term(0), scope),
                        comparison.operator.getText(),
                        terms.evaluate(comparison.term(1), scope),
                        comparison);
            case FlagContext flag -> {
                Datum value = terms.read(flag.variable(), scope);
                if (value instanceof Datum.Truth truth) {
                    yield truth.value();
                }
                throw new Fault(flag, "expected a bool, not " + value.kind());
            }
            default -> throw new Fault(clause, "a component can be defined only in the predicate of a set");
        });
    }

    private boolean holdsQuantified(QuantifiedContext quantified, Scope scope) {
        Stream<Datum> members = terms.members(quantified.term(), scope).stream();
        Predicate<Datum> body = member ->
                holds(quantified.predicate(), scope.with(quantified.ID().getText(), member));
        return quantified.quantifier.getText().equals("forall") ? members.allMatch(body) : members.anyMatch(body);
    }

    private List<Scope> solve(PredicateContext predicate, Scope scope, Scope outer) {
        if (predicate.predicate() != null) {
            return holds(predicate, scope) ? List.of(scope) : List.of();
        }
        List<ConjunctionContext> options = predicate.disjunction().conjunction();
        if (options.size() == 1) {
            return solveAll(options.getFirst().clause(), scope, outer);
        }
        Map<Map<String, Datum>, Scope> distinct = new LinkedHashMap<>();
        for (ConjunctionContext option : options) {
            solveAll(option.clause(), scope, outer)
                    .forEach(solution -> distinct.putIfAbsent(solution.boundSince(scope), solution));
            Budget.limit(distinct.size(), Budget.MAX_MEMBERS, predicate, "assignments from one predicate");
        }
        return List.copyOf(distinct.values());
    }

    /**
     * Solves the first clause that needs no name from the others, then the others under each of its solutions. A
     * comparison that fails waits too, since another clause may rule those values out.
     */
    private List<Scope> solveAll(List<ClauseContext> clauses, Scope scope, Scope outer) {
        Fault firstFault = null;
        for (ClauseContext clause : generatorsFirst(clauses)) {
            budget.spend(clauses.size(), clause);
            List<Scope> partial;
            try {
                partial = budget.nest(clause, () -> solve(clause, scope, outer));
            } catch (Fault fault) {
                if (!(fault instanceof Unbound || clause instanceof ComparisonContext)) {
                    throw fault;
                }
                firstFault = Objects.requireNonNullElse(firstFault, fault);
                continue;
            }
            List<ClauseContext> rest = new ArrayList<>(clauses);
            rest.remove(clause);
            List<Scope> solutions = new ArrayList<>();
            for (Scope solution : partial) {
                solutions.addAll(budget.nest(clause, () -> solveAll(rest, solution, outer)));
                Budget.limit(solutions.size(), Budget.MAX_MEMBERS, clause, "assignments from one predicate");
            }
            return solutions;
        }
        if (firstFault != null) {
            throw firstFault;
        }
        return List.of(scope);
    }

    // A membership may hide an outer name, and the other clauses must see the new one.
    private static List<ClauseContext> generatorsFirst(List<ClauseContext> clauses) {
        return clauses.size() < 2
                ? clauses
                : clauses.stream()
                        .sorted(Comparator.comparing(clause -> !generates(clause)))
                        .toList();
    }

    private static boolean generates(ClauseContext clause) {
        return clause instanceof MembershipContext
                || (clause instanceof NestedContext nested
                        && nested.predicate().disjunction().conjunction().stream()
                                .flatMap(option -> option.clause().stream())
                                .anyMatch(Predicates::generates));
    }

    private List<Scope> solve(ClauseContext clause, Scope scope, Scope outer) {
        switch (clause) {
            case NestedContext nested -> {
                return solve(nested.predicate(), scope, outer);
            }
            case MembershipContext membership
            when !scope.boundSince(outer).containsKey(membership.ID().getText()) -> {
                String name = membership.ID().getText();
                return terms.members(membership.term(), scope).stream()
                        .distinct()
                        .map(member -> scope.with(name, member))
                        .toList();
            }
            case LocalDefinitionContext definition -> {
                ComponentContext component = definition.component();
                return bind(
                        definition.variable(),
                        component.inline() == null
                                ? Terms.lookUp(component.getText(), component, scope)
                                : define(definition.variable(), component.inline(), scope),
                        scope);
            }
            case ComparisonContext equation
            when equation.operator.getText().equals("=") -> {
                for (int side = 0; side < 2; side++) {
                    TermContext other = equation.term(1 - side);
                    if (equation.term(side) instanceof ReferenceContext target && isFree(target.variable(), scope)) {
                        return bind(
                                target.variable(),
                                other instanceof ComponentTermContext component
                                        ? define(target.variable(), component.inline(), scope)
                                        : terms.evaluate(other, scope),
                                scope);
                    }
                }
            }
            default -> {}
        }
        return holds(clause, scope) ? List.of(scope) : List.of();
    }

    private boolean isFree(VariableContext variable, Scope scope) {
        return formals.unknownBound(variable, scope) != null
                || terms.names(variable, scope).stream().allMatch(name -> scope.find(name) == null);
    }

    private static Datum define(VariableContext name, InlineContext syntax, Scope scope) {
        return new Datum.Component(name.name().getText(), syntax, scope, true);
    }

    private List<Scope> bind(VariableContext target, Datum value, Scope scope) {
        Scope inner = scope.child();
        List<Datum> values = Terms.hasRange(target) ? value.spliced() : List.of(value);
        if (!formals.match(List.of(target), values, inner, (formal, name, member) -> inner.put(name, member))) {
            throw new Fault(target, "this does not have room for exactly " + values.size() + " values");
        }
        return List.of(inner);
    }

    /** Lets the components that a predicate defines see all that it binds, themselves included. */
    private static Scope close(Scope solution, Scope outer) {
        Scope closed = outer.child();
        solution.boundSince(outer)
                .forEach((name, value) -> closed.put(
                        name,
                        value instanceof Datum.Component local && local.open()
                                ? new Datum.Component(local.name(), local.syntax(), closed, false)
                                : value));
        return closed;
    }
}
