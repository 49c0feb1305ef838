package dev.tidelock.treo;

import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.treo.syntax.TreoParser.ArithmeticContext;
import dev.tidelock.treo.syntax.TreoParser.CallContext;
import dev.tidelock.treo.syntax.TreoParser.ItemContext;
import dev.tidelock.treo.syntax.TreoParser.NegativeItemContext;
import dev.tidelock.treo.syntax.TreoParser.NestedItemContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * An operator or call in a rule, as a CEL expression. Its operands reach it as JSON, which has no timestamps, durations
 * or bytes. So an operand that works with those becomes part of the expression itself.
 */
record Computation(String expression, List<String> variables, List<ItemContext> operands) {
    private static final int MAX_ARGUMENTS = 26;

    /** @param write gives the expression over operands that are written so */
    private record Step(Function<List<String>, String> write, Computation alone) {}

    /** Null if the item is no operator or call. */
    static @Nullable Computation of(RuleAutomaton automaton, ItemContext item) {
        Step step = step(automaton, item);
        return step == null ? null : whole(automaton, step, item);
    }

    static Computation ofCall(
            RuleAutomaton automaton, TerminalNode name, List<ItemContext> arguments, ParserRuleContext place) {
        return whole(automaton, call(automaton, name, arguments, place), place);
    }

    private static Computation whole(RuleAutomaton automaton, Step step, ParserRuleContext place) {
        if (step.alone.operands.stream().noneMatch(operand -> exceedsJson(automaton, operand))) {
            return step.alone;
        }
        List<ItemContext> leaves = new ArrayList<>();
        String text = write(automaton, step, leaves);
        List<String> names =
                IntStream.range(0, leaves.size()).mapToObj(Computation::leaf).toList();
        return new Computation(automaton.cel.check(text, names, place), names, leaves);
    }

    private static String write(RuleAutomaton automaton, Step step, List<ItemContext> leaves) {
        List<String> written = new ArrayList<>();
        for (ItemContext operand : step.alone.operands) {
            Step inner = exceedsJson(automaton, operand) ? step(automaton, operand) : null;
            if (inner == null) {
                written.add(leaf(leaves.size()));
                leaves.add(operand);
            } else {
                String text = automaton.budget.nest(operand, () -> write(automaton, inner, leaves));
                written.add(operand instanceof CallContext ? text : "(" + text + ")");
            }
        }
        return step.write.apply(written);
    }

    private static String leaf(int number) {
        return "x" + (number + 1);
    }

    private static boolean exceedsJson(RuleAutomaton automaton, ItemContext item) {
        automaton.budget.spend(1, item);
        return automaton.budget.nest(item, () -> {
            Step step = step(automaton, item);
            return step != null
                    && (Expressions.mayExceedJson(step.alone.expression, step.alone.variables)
                            || step.alone.operands.stream().anyMatch(operand -> exceedsJson(automaton, operand)));
        });
    }

    private static @Nullable Step step(RuleAutomaton automaton, ItemContext item) {
        return switch (item) {
            case NestedItemContext nested -> automaton.budget.nest(item, () -> step(automaton, nested.item()));
            case NegativeItemContext negative ->
                builtIn(automaton, operand -> "-" + operand.getFirst(), List.of(negative.item()), item);
            case ArithmeticContext sum ->
                builtIn(automaton, sides -> String.join(" " + sum.operator.getText() + " ", sides), sum.item(), item);
            case CallContext call -> call(automaton, call.ID(), call.item(), item);
            default -> null;
        };
    }

    /** The name is a string parameter that holds an expression, or else one of CEL's own functions. */
    private static Step call(
            RuleAutomaton automaton, TerminalNode name, List<ItemContext> arguments, ParserRuleContext place) {
        Budget.limit(arguments.size(), MAX_ARGUMENTS, place, "arguments of a function");
        List<String> variables = variables(arguments.size());
        if (automaton.instance.scope.find(name.getText()) instanceof Datum.Text text) {
            String body = automaton.cel.check(text.value(), variables, place);
            return new Step(written -> bind(body, variables, written), new Computation(body, variables, arguments));
        }
        Function<List<String>, String> standard = written -> name.getText() + "(" + String.join(", ", written) + ")";
        if (Expressions.problem(standard.apply(variables), variables).isPresent()) {
            throw new Fault(
                    place,
                    "'" + name.getText() + "' is not a CEL function of " + arguments.size() + " arguments, and Java"
                            + " methods cannot be run; make it a string parameter that holds a CEL expression");
        }
        return builtIn(automaton, standard, arguments, place);
    }

    private static Step builtIn(
            RuleAutomaton automaton,
            Function<List<String>, String> write,
            List<ItemContext> operands,
            ParserRuleContext place) {
        List<String> variables = variables(operands.size());
        String text = automaton.cel.check(write.apply(variables), variables, place);
        return new Step(write, new Computation(text, variables, operands));
    }

    /** CEL names a value only in a macro. The body may end in a comment. */
    private static String bind(String body, List<String> variables, List<String> values) {
        String text = "(" + body + (body.contains("//") ? "\n)" : ")");
        for (int i = variables.size() - 1; i >= 0; i--) {
            text = "[" + values.get(i) + "].map(" + variables.get(i) + ", " + text + ")[0]";
        }
        return text;
    }

    private static List<String> variables(int count) {
        return count == 1
                ? List.of("value")
                : IntStream.range(0, count)
                        .mapToObj(position -> Character.toString('a' + position))
                        .toList();
    }
}
