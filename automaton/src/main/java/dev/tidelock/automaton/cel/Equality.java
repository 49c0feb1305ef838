package dev.tidelock.automaton.cel;

import dev.cel.common.ast.CelExpr;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct such as {@code a.id == b.order.id}. If it is false, so is its whole expression, whatever the other arguments
 * are. A join can thus turn a pair of items down before it tries them with every third one.
 */
public record Equality(Path left, Path right) {
    /** A variable, by its number, and the fields that lead into it. */
    public record Path(int variable, List<String> fields) {
        @Nullable
        Object in(Value item, Effort effort) throws IOException {
            effort.read(item);
            Object content = fields.isEmpty() ? Items.tree(item).root() : Items.field(item, fields.getFirst());
            for (int depth = 1; depth < fields.size(); depth++) {
                content = content instanceof Map<?, ?> map ? map.get(fields.get(depth)) : null;
            }
            return content;
        }
    }

    static List<Equality> in(CelExpr expression, List<String> variables) {
        List<Equality> found = new ArrayList<>();
        CelExpr.CelCall call = expression.callOrDefault();
        if (call.function().equals("_&&_")) {
            call.args().forEach(conjunct -> found.addAll(in(conjunct, variables)));
        } else if (call.function().equals("_==_")) {
            Path left = path(call.args().get(0), variables);
            Path right = path(call.args().get(1), variables);
            if (left != null && right != null) {
                found.add(new Equality(left, right));
            }
        }
        return found;
    }

    /** It judges only two texts or two whole numbers, and leaves the other cases to the library. */
    public boolean isFalse(Value leftItem, Value rightItem, Effort effort) {
        effort.enter();
        try {
            Object one = left.in(leftItem, effort);
            Object other = right.in(rightItem, effort);
            boolean plain = (one instanceof String && other instanceof String)
                    || (one instanceof Long && other instanceof Long);
            return one != null && plain && !one.equals(other);
        } catch (IOException e) {
            // The library will name the cause.
            return false;
        } finally {
            effort.leave();
        }
    }

    private static @Nullable Path path(CelExpr expression, List<String> variables) {
        List<String> fields = new ArrayList<>();
        while (expression.getKind() == CelExpr.ExprKind.Kind.SELECT
                && !expression.select().testOnly()) {
            fields.addFirst(expression.select().field());
            expression = expression.select().operand();
        }
        int variable = variables.indexOf(expression.identOrDefault().name());
        return variable < 0 ? null : new Path(variable, fields);
    }
}
