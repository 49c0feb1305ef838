package dev.tidelock.automaton;

import com.google.common.collect.Maps;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.ast.CelExpr;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A compiled CEL expression over items. Any thread may use it. */
final class Expression {
    private final String text;
    private final List<String> variables;
    private final CelRuntime.Program program;
    private final CelExpr syntax;
    private final Meter.Tariff tariff;
    private final Comparisons.@Nullable Test shortCut;

    Expression(String text, List<String> variables, CelAbstractSyntaxTree tree, CelRuntime.Program program) {
        this.text = text;
        this.variables = variables;
        this.program = program;
        syntax = tree.getExpr();
        tariff = Meter.tariff(syntax);
        shortCut = variables.equals(List.of(Expressions.ITEM)) ? Comparisons.of(syntax) : null;
    }

    String text() {
        return text;
    }

    /** Equalities between arguments that must all hold for the result to be true. */
    List<Equality> equalities() {
        return Equality.in(syntax, variables);
    }

    CelExpr syntax() {
        return syntax;
    }

    boolean holds(Effort effort, Value item) throws ExpressionException {
        effort.read(item.size());
        try {
            Boolean truth = shortCut == null ? null : shortCut.apply(item);
            if (truth != null) {
                return truth;
            }
        } catch (IOException e) {
            throw failure(e);
        }
        if (evaluate(effort, item) instanceof Boolean truth) {
            return truth;
        }
        throw new ExpressionException(text, "the result is neither true nor false");
    }

    Value apply(Effort effort, Value... arguments) throws ExpressionException {
        try {
            return Items.encode(evaluate(effort, arguments));
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** Asks the library, whatever the expression's shape. */
    Object evaluate(Effort effort, Value... arguments) throws ExpressionException {
        Meter meter = new Meter(tariff, effort);
        try {
            Map<String, Object> bindings = Maps.newHashMapWithExpectedSize(arguments.length);
            for (int i = 0; i < arguments.length; i++) {
                effort.read(arguments[i].size());
                bindings.put(variables.get(i), Items.tree(arguments[i]));
            }
            Object result = meter.run(program, bindings);
            if (!meter.exceeded()) {
                return result;
            }
        } catch (IOException | CelEvaluationException | RuntimeException e) {
            if (!meter.exceeded()) {
                throw failure(e);
            }
        }
        throw new ExpressionException(text, Meter.EXCEEDED);
    }

    private ExpressionException failure(Exception cause) {
        return new ExpressionException(
                text, String.valueOf(cause.getMessage()).replaceFirst("^evaluation error[^ ]*( at \\S+)? ", ""));
    }
}
