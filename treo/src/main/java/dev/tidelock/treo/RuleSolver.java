package dev.tidelock.treo;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Rule.Assignment;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import dev.tidelock.treo.syntax.TreoParser.AlternativeContext;
import dev.tidelock.treo.syntax.TreoParser.CellContext;
import dev.tidelock.treo.syntax.TreoParser.ConstantFactContext;
import dev.tidelock.treo.syntax.TreoParser.EquationContext;
import dev.tidelock.treo.syntax.TreoParser.FactContext;
import dev.tidelock.treo.syntax.TreoParser.FiringContext;
import dev.tidelock.treo.syntax.TreoParser.ItemContext;
import dev.tidelock.treo.syntax.TreoParser.LiteralItemContext;
import dev.tidelock.treo.syntax.TreoParser.NamedItemContext;
import dev.tidelock.treo.syntax.TreoParser.NestedFactContext;
import dev.tidelock.treo.syntax.TreoParser.NestedItemContext;
import dev.tidelock.treo.syntax.TreoParser.NoItemContext;
import dev.tidelock.treo.syntax.TreoParser.NotFactContext;
import dev.tidelock.treo.syntax.TreoParser.RelationContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Turns one rule, which is a set of symmetric constraints, into assignments and guards. The unknowns are the outputs
 * that fire and the next contents of cells. An equation with an unknown alone on one side defines it, and everything
 * left over is a guard.
 */
final class RuleSolver {
    private static final Term EMPTY = new Term.Empty();
    private static final Guard NEVER = new Guard.Not(List.of());

    /** A fact of the top-level conjunction, with its negations counted. */
    private record Conjunct(FactContext fact, boolean positive) {}

    /** An item that mentions an unknown that has no definition yet. */
    private static final class Unsolved extends Fault {
        private static final long serialVersionUID = 1L;

        Unsolved(ItemContext unknown) {
            super(unknown, "cannot work out " + unknown.getText() + "; it must stand alone on one side of an '='");
        }
    }

    private final RuleAutomaton automaton;
    private final AlternativeContext rule;
    private final List<Conjunct> conjuncts = new ArrayList<>();
    private final Map<String, Boolean> fires = new HashMap<>();
    private final Map<String, Term> outputs = new HashMap<>();
    private final SortedMap<Integer, Term> updates = new TreeMap<>();

    RuleSolver(RuleAutomaton automaton, AlternativeContext rule) {
        this.automaton = automaton;
        this.rule = rule;
    }

    /** Empty if the rule can never hold. */
    Optional<Rule> solve() {
        rule.formula().fact().forEach(fact -> flatten(fact, true));
        if (!decideFiring()) {
            return Optional.empty();
        }
        defineUnknowns();
        keepCellsThatAreOnlyRead();
        // An output that no equation defines carries JSON null, as from a spout.
        for (String port : automaton.outputs) {
            if (fires.getOrDefault(port, false) && !outputs.containsKey(port) && isUnconstrained(port)) {
                outputs.put(port, new Term.Constant(Value.NULL));
                defineUnknowns();
            }
        }
        List<Guard> guards = conjuncts.stream()
                .map(conjunct -> guard(conjunct.fact(), conjunct.positive()))
                .flatMap(List::stream)
                .toList();
        return guards.contains(NEVER) ? Optional.empty() : Optional.of(assemble(guards));
    }

    private Rule assemble(List<Guard> guards) {
        List<Integer> inputs = IntStream.range(0, automaton.inputs.size())
                .filter(input -> fires.getOrDefault(automaton.inputs.get(input), false))
                .boxed()
                .toList();
        List<Assignment> written = outputs.entrySet().stream()
                .map(output -> new Assignment(automaton.outputs.indexOf(output.getKey()), output.getValue()))
                .sorted(Comparator.comparingInt(Assignment::target))
                .toList();
        List<Assignment> changed = updates.entrySet().stream()
                .filter(update -> !update.getValue().equals(new Term.Memory(update.getKey())))
                .map(update -> new Assignment(update.getKey(), update.getValue()))
                .toList();
        if (inputs.isEmpty() && written.isEmpty() && updates.isEmpty()) {
            throw new Fault(rule, "this rule fires no port and sets no cell");
        }
        return new Rule(inputs, written, guards, changed);
    }

    private void flatten(FactContext fact, boolean positive) {
        switch (fact) {
            case NotFactContext not -> flatten(not.fact(), !positive);
            case NestedFactContext nested
            when positive || nested.formula().fact().size() == 1 ->
                nested.formula().fact().forEach(inner -> flatten(inner, positive));
            default -> conjuncts.add(new Conjunct(fact, positive));
        }
    }

    /** Reads the port set, then {@code p = *} and {@code p != *}, then other mentions. False if they contradict. */
    private boolean decideFiring() {
        boolean consistent = true;
        for (FiringContext firing : rule.firing()) {
            if (!automaton.isPort(firing.ID().getText())) {
                throw automaton.unknownName(firing.ID().getSymbol());
            }
            consistent &= decide(firing.ID().getText(), firing.absent == null);
        }
        for (var rest = conjuncts.iterator(); rest.hasNext(); ) {
            Conjunct conjunct = rest.next();
            String port = portComparedWithNothing(conjunct.fact());
            if (port != null) {
                consistent &= decide(port, !isEquality(conjunct));
                rest.remove();
            }
        }
        conjuncts.forEach(conjunct -> noteMentions(conjunct.fact()));
        return consistent;
    }

    private boolean decide(String port, boolean firing) {
        return fires.computeIfAbsent(port, _ -> firing) == firing;
    }

    private void noteMentions(ParserRuleContext syntax) {
        automaton.budget.nest(syntax, () -> {
            String port = portComparedWithNothing(syntax);
            if (port != null && !fires.containsKey(port)) {
                throw new Fault(syntax, "say in the rule's port set whether '" + port + "' fires");
            }
            if (syntax instanceof NamedItemContext named && automaton.isPort(named.getText())) {
                fires.putIfAbsent(named.getText(), true);
            }
            syntax.getRuleContexts(ParserRuleContext.class).forEach(this::noteMentions);
            return syntax;
        });
    }

    private @Nullable String portComparedWithNothing(ParserRuleContext syntax) {
        for (int side = 0; side < 2; side++) {
            if (syntax instanceof EquationContext equation
                    && bare(equation.item(1 - side)) instanceof NoItemContext
                    && bare(equation.item(side)) instanceof NamedItemContext named
                    && automaton.isPort(named.getText())) {
                return named.getText();
            }
        }
        return null;
    }

    private static boolean isEquality(Conjunct conjunct) {
        return conjunct.fact() instanceof EquationContext equation
                && equation.operator.getText().equals("=") == conjunct.positive();
    }

    private static ItemContext bare(ItemContext item) {
        return item instanceof NestedItemContext nested ? bare(nested.item()) : item;
    }

    private void defineUnknowns() {
        while (conjuncts.removeIf(conjunct -> isEquality(conjunct) && defines((EquationContext) conjunct.fact()))) {
            automaton.budget.spend(conjuncts.size(), rule);
        }
    }

    /** In {@code b = $m'}, with nothing else to define either, the equation is the output's, and the cell has none. */
    private void keepCellsThatAreOnlyRead() {
        for (List<CellContext> read = cellsOnlyRead(); !read.isEmpty(); read = cellsOnlyRead()) {
            read.forEach(cell -> updates.put(index(cell), new Term.Memory(index(cell))));
            defineUnknowns();
        }
    }

    /** All at once, so that the equations' order does not matter. One that a computation may yet define comes last. */
    private List<CellContext> cellsOnlyRead() {
        automaton.budget.spend(conjuncts.size(), rule);
        Set<String> onLeft = new HashSet<>();
        Set<String> computed = new HashSet<>();
        List<CellContext> read = new ArrayList<>();
        for (Conjunct conjunct : conjuncts) {
            if (conjunct.fact() instanceof EquationContext equation && isEquality(conjunct)) {
                ItemContext left = bare(equation.item(0));
                onLeft.add(left.getText());
                if (bare(equation.item(1)) instanceof CellContext cell && isUnknown(cell)) {
                    if (isUnknown(left)) {
                        read.add(cell);
                    } else {
                        computed.add(cell.getText());
                    }
                }
            }
        }
        read.removeIf(cell -> onLeft.contains(cell.getText()));
        List<CellContext> plain =
                read.stream().filter(cell -> !computed.contains(cell.getText())).toList();
        return plain.isEmpty() ? read : plain;
    }

    private boolean defines(EquationContext equation) {
        for (int side = 0; side < 2; side++) {
            ItemContext target = bare(equation.item(side));
            if (isUnknown(target)) {
                try {
                    Term term = term(equation.item(1 - side));
                    if (target instanceof CellContext cell) {
                        updates.put(index(cell), term);
                    } else {
                        outputs.put(target.getText(), term);
                    }
                    return true;
                } catch (Unsolved later) {
                    return false;
                }
            }
        }
        return false;
    }

    private boolean isUnknown(ItemContext item) {
        return switch (item) {
            case CellContext cell -> cell.next != null && !updates.containsKey(index(cell));
            case NamedItemContext named ->
                automaton.outputs.contains(named.getText())
                        && fires.getOrDefault(named.getText(), false)
                        && !outputs.containsKey(named.getText());
            default -> false;
        };
    }

    /** Whether the output is mentioned only in equations that tie one unknown to another. */
    private boolean isUnconstrained(String port) {
        automaton.budget.spend(conjuncts.size(), rule);
        return conjuncts.stream()
                .allMatch(conjunct -> !mentions(conjunct.fact(), port)
                        || (isEquality(conjunct)
                                && ((EquationContext) conjunct.fact())
                                        .item().stream().allMatch(item -> isUnknown(bare(item)))));
    }

    private boolean mentions(ParserRuleContext syntax, String port) {
        return automaton.budget.nest(
                syntax,
                () -> syntax instanceof NamedItemContext
                        ? syntax.getText().equals(port)
                        : syntax.getRuleContexts(ParserRuleContext.class).stream()
                                .anyMatch(child -> mentions(child, port)));
    }

    /** The guards that must all hold for the fact to be true, or to be false if it is not {@code positive}. */
    private List<Guard> guard(FactContext fact, boolean positive) {
        return switch (fact) {
            case NotFactContext not -> guard(not.fact(), !positive);
            case ConstantFactContext constant ->
                signed(List.of(), positive == Boolean.parseBoolean(constant.getText()));
            case EquationContext equation ->
                signed(
                        List.of(new Guard.Equal(term(equation.item(0)), term(equation.item(1)))),
                        isEquality(new Conjunct(fact, positive)));
            case RelationContext relation ->
                signed(
                        List.of(new Guard.Equal(
                                cel(Computation.ofCall(automaton, relation.ID(), relation.item(), relation)),
                                new Term.Constant(Value.json("true")))),
                        positive);
            case NestedFactContext nested ->
                signed(
                        nested.formula().fact().stream()
                                .flatMap(inner -> guard(inner, true).stream())
                                .toList(),
                        positive);
            default -> throw new IllegalStateException("not a fact: " + fact.getClass());
        };
    }

    private static List<Guard> signed(List<Guard> guards, boolean positive) {
        return positive ? guards : List.of(new Guard.Not(guards));
    }

    private Term term(ItemContext item) {
        if (isUnknown(item)) {
            throw new Unsolved(item);
        }
        Term term = automaton.budget.nest(item, () -> switch (item) {
            case NoItemContext _ -> EMPTY;
            case NestedItemContext nested -> term(nested.item());
            case LiteralItemContext literal ->
                new Term.Constant(Terms.literal(literal.literal()).toItem(item));
            case CellContext cell ->
                cell.next == null ? new Term.Memory(index(cell)) : updates.getOrDefault(index(cell), EMPTY);
            case NamedItemContext named -> named(named);
            default -> {
                Computation computation = Computation.of(automaton, item);
                if (computation == null) {
                    throw new Fault(item, "a weighted choice cannot be run; write one rule for each outcome");
                }
                yield cel(computation);
            }
        });
        measure(term, 1, item);
        return term;
    }

    // A definition is copied into each use, so a short rule can stand for a huge term.
    private void measure(Term term, int depth, ItemContext place) {
        automaton.budget.spend(1, place);
        Budget.limit(depth, Budget.MAX_TERM_DEPTH, place, "nested operations in a rule");
        if (term instanceof Term.Cel cel) {
            cel.arguments().forEach(argument -> measure(argument, depth + 1, place));
        }
    }

    private Term named(NamedItemContext item) {
        String name = item.getText();
        if (automaton.isPort(name)) {
            int input = automaton.inputs.indexOf(name);
            return input >= 0 && fires.getOrDefault(name, false)
                    ? new Term.Input(input)
                    : outputs.getOrDefault(name, EMPTY);
        }
        Datum parameter = automaton.instance.scope.find(name);
        if (parameter == null) {
            throw automaton.unknownName(item.getStart());
        }
        return new Term.Constant(parameter.toItem(item));
    }

    private Term cel(Computation computation) {
        return new Term.Cel(
                computation.expression(),
                computation.variables(),
                computation.operands().stream().map(this::term).toList());
    }

    private int index(CellContext cell) {
        return automaton.cell(cell.ID().getText(), cell);
    }
}
