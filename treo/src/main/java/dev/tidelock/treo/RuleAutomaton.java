package dev.tidelock.treo;

import dev.tidelock.model.NearNames;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Value;
import dev.tidelock.treo.syntax.TreoParser.AlternativeContext;
import dev.tidelock.treo.syntax.TreoParser.AutomatonContext;
import dev.tidelock.treo.syntax.TreoParser.CellContext;
import dev.tidelock.treo.syntax.TreoParser.EquationContext;
import dev.tidelock.treo.syntax.TreoParser.InitialContext;
import dev.tidelock.treo.syntax.TreoParser.LiteralItemContext;
import dev.tidelock.treo.syntax.TreoParser.NamedItemContext;
import dev.tidelock.treo.syntax.TreoParser.TermContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Reads the {@code #RBA} part of one instance. It knows the ports, parameters and cells that the rules may name. */
final class RuleAutomaton {
    final Instance instance;
    final Budget budget;
    final CelSource cel;
    final List<String> inputs;
    final List<String> outputs;
    private final Map<String, Integer> cellIndices = new HashMap<>();
    private final List<Primitive.Cell> cells = new ArrayList<>();

    RuleAutomaton(Instance instance, Budget budget, CelSource cel) {
        this.instance = instance;
        this.budget = budget;
        this.cel = cel;
        inputs = instance.marked("?").stream().map(Instance.Boundary::name).toList();
        outputs = instance.marked("!").stream().map(Instance.Boundary::name).toList();
    }

    Primitive.Rules read(AutomatonContext automaton, Terms terms) {
        if (instance.boundary.isEmpty()) {
            throw new Fault(automaton.getStart(), "an automaton needs at least one port");
        }
        Budget.limit(instance.boundary.size(), Budget.MAX_AUTOMATON_PORTS, instance.use, "ports of an automaton");
        for (InitialContext initial : automaton.initial()) {
            TermContext term = initial.term();
            declare(
                    initial.ID(),
                    term == null ? null : terms.evaluate(term, instance.scope).toItem(term),
                    initial);
        }
        List<AlternativeContext> alternatives = automaton.alternative();
        int first = 0;
        while (first < alternatives.size() && declareIfInitial(alternatives.get(first))) {
            first++;
        }
        List<Rule> rules = alternatives.stream()
                .skip(first)
                .flatMap(alternative -> new RuleSolver(this, alternative).solve().stream())
                .sorted(Comparator.comparingInt(
                        rule -> rule.inputs().size() + rule.outputs().size()))
                .toList();
        return new Primitive.Rules(List.copyOf(cells), rules);
    }

    /** Without its semicolon, {@code $cell = constant} parses as a rule, but one that could do nothing. */
    private boolean declareIfInitial(AlternativeContext rule) {
        if (!rule.firing().isEmpty()
                || rule.formula().fact().size() > 1
                || !(rule.formula().fact(0) instanceof EquationContext equation)
                || !equation.operator.getText().equals("=")
                || !(equation.item(0) instanceof CellContext cell && cell.next == null)) {
            return false;
        }
        Datum value = switch (equation.item(1)) {
            case LiteralItemContext literal -> Terms.literal(literal.literal());
            case NamedItemContext named when !isPort(named.getText()) -> instance.scope.find(named.getText());
            default -> null;
        };
        if (value != null) {
            declare(cell.ID(), value.toItem(rule), rule);
        }
        return value != null;
    }

    private void declare(TerminalNode name, @Nullable Value initial, ParserRuleContext place) {
        if (cellIndices.containsKey(name.getText())) {
            throw new Fault(place, "$" + name.getText() + " already has an initial value");
        }
        cells.set(cell(name.getText(), place), new Primitive.Cell(name.getText(), initial));
    }

    /** Cells need no declaration: the first mention makes one. */
    int cell(String name, ParserRuleContext place) {
        return cellIndices.computeIfAbsent(name, _ -> {
            Budget.limit(name.length(), Budget.MAX_NAME_CHARACTERS, place, "characters in a name");
            cells.add(new Primitive.Cell(name, null));
            return cells.size() - 1;
        });
    }

    boolean isPort(String name) {
        return inputs.contains(name) || outputs.contains(name);
    }

    Fault unknownName(Token name) {
        Set<String> known = instance.scope.boundSince(null).keySet();
        List<String> candidates =
                Stream.of(inputs, outputs, known).flatMap(Collection::stream).toList();
        return new Fault(
                name,
                "'" + name.getText() + "' is neither a port nor a parameter"
                        + NearNames.suggest(name.getText(), candidates));
    }
}
