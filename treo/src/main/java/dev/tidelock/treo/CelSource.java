package dev.tidelock.treo;

import com.google.common.base.Ascii;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.model.ConnectorLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;

/** Checks the CEL expressions of one connector, each distinct one once. */
final class CelSource {
    private static final Pattern JAVA_METHOD = Pattern.compile("[A-Za-z_][\\w.]*");

    private record Expression(String text, List<String> variables) {}

    private final Map<Expression, String> accepted = new HashMap<>();

    /** Returns the expression, as one shared string however often it is built. */
    String check(String text, List<String> variables, ParserRuleContext place) {
        return accepted.computeIfAbsent(new Expression(text, variables), _ -> {
            Budget.limit(
                    accepted.size() + 1L,
                    ConnectorLimits.DIFFERENT_EXPRESSIONS,
                    place,
                    "different expressions in a connector");
            Optional<String> problem = Expressions.problem(text, variables);
            if (problem.isEmpty()) {
                return text;
            }
            String quoted = "\"" + Ascii.truncate(text, 80, "...") + "\"";
            String over = variables.isEmpty() ? "" : " over " + String.join(", ", variables);
            throw new Fault(
                    place,
                    JAVA_METHOD.matcher(text).matches()
                            ? quoted + " looks like a Java method, which cannot be run; write a CEL expression" + over
                                    + " instead, such as \"" + example(variables) + "\""
                            : quoted + " is not a valid CEL expression" + over + ": " + problem.get());
        });
    }

    private static String example(List<String> variables) {
        return variables.size() == 1 ? "value.tonnes > 4" : variables.isEmpty() ? "42" : "a + b";
    }
}
