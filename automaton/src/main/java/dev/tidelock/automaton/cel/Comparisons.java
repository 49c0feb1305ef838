package dev.tidelock.automaton.cel;

import com.google.common.collect.ImmutableSetMultimap;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A short cut for the usual filters: fields of the item compared with constants, and joined by {@code &&}, {@code ||}
 * and {@code !}. It answers only plain cases, and leaves the others, all failures among them, to the library.
 */
final class Comparisons {
    /** Up to here, a long and the double nearest to it compare alike with everything. */
    private static final long EXACT_IN_DOUBLE = 1L << 53;

    /** Null means "ask the library". */
    interface Test {
        @Nullable
        Boolean apply(Value item) throws IOException;
    }

    private Comparisons() {}

    /** Null if the expression, whose only variable is the item, has another shape. */
    static @Nullable Test of(CelExpr expression) {
        String field = field(expression);
        if (field != null) {
            return item -> Items.field(item, field) instanceof Boolean truth ? truth : null;
        }
        List<CelExpr> arguments = expression.callOrDefault().args();
        return switch (expression.callOrDefault().function()) {
            case "!_" -> not(of(arguments.getFirst()));
            case "_&&_" -> junction(of(arguments.get(0)), of(arguments.get(1)), false);
            case "_||_" -> junction(of(arguments.get(0)), of(arguments.get(1)), true);
            case "_==_" -> equality(arguments);
            case "_!=_" -> not(equality(arguments));
            case "_<_" -> order(arguments, sign -> sign < 0);
            case "_<=_" -> order(arguments, sign -> sign <= 0);
            case "_>_" -> order(arguments, sign -> sign > 0);
            case "_>=_" -> order(arguments, sign -> sign >= 0);
            default -> null;
        };
    }

    /** A test for an expression of any shape. It answers where the first operands of its junctions have one, and decide. */
    static Test leading(CelExpr expression) {
        Test whole = of(expression);
        String function = expression.callOrDefault().function();
        if (whole != null || !(function.equals("_&&_") || function.equals("_||_"))) {
            return whole == null ? _ -> null : whole;
        }
        Test first = leading(expression.call().args().getFirst());
        Boolean decisive = function.equals("_||_");
        return item -> decisive.equals(first.apply(item)) ? decisive : null;
    }

    /** For an expression that has a test: the fields that it reads, in order, each with the doubles, strings and truths that it is compared with. */
    static ImmutableSetMultimap<String, Object> constants(CelExpr expression) {
        String flag = field(expression);
        if (flag != null) {
            return ImmutableSetMultimap.of(flag, true);
        }
        List<CelExpr> arguments = expression.call().args();
        String field = field(arguments.getFirst());
        if (field != null && arguments.getLast().getKind() == CelExpr.ExprKind.Kind.CONSTANT) {
            CelConstant constant = arguments.getLast().constant();
            return constant.getKind() == CelConstant.Kind.STRING_VALUE
                    ? ImmutableSetMultimap.of(field, constant.stringValue())
                    : ImmutableSetMultimap.of(field, bound(constant));
        }
        ImmutableSetMultimap.Builder<String, Object> all = ImmutableSetMultimap.builder();
        arguments.forEach(argument -> all.putAll(constants(argument)));
        return all.build();
    }

    private static double bound(CelConstant constant) {
        return switch (constant.getKind()) {
            case INT64_VALUE -> plain(constant.int64Value());
            case DOUBLE_VALUE -> plain(constant.doubleValue());
            default -> Double.NaN;
        };
    }

    /** The field of the item that the expression picks, if that is all it does. */
    static @Nullable String field(CelExpr expression) {
        return expression.getKind() == CelExpr.ExprKind.Kind.SELECT
                        && !expression.select().testOnly()
                        && expression.select().operand().getKind() == CelExpr.ExprKind.Kind.IDENT
                        && expression.select().operand().ident().name().equals(Expressions.ITEM)
                ? expression.select().field()
                : null;
    }

    private static @Nullable Test not(@Nullable Test test) {
        if (test == null) {
            return null;
        }
        return item -> {
            Boolean truth = test.apply(item);
            return truth == null ? null : Boolean.valueOf(!truth);
        };
    }

    private static @Nullable Test junction(@Nullable Test left, @Nullable Test right, boolean decisive) {
        if (left == null || right == null) {
            return null;
        }
        return item -> {
            Boolean first = left.apply(item);
            return (first == null || first == decisive) ? first : right.apply(item);
        };
    }

    private static @Nullable Test equality(List<CelExpr> arguments) {
        String field = field(arguments.get(0));
        CelConstant constant = arguments.get(1).constantOrDefault();
        if (field == null || constant.getKind() != CelConstant.Kind.STRING_VALUE) {
            return order(arguments, sign -> sign == 0);
        }
        String wanted = constant.stringValue();
        return item -> Items.field(item, field) instanceof String text ? Boolean.valueOf(text.equals(wanted)) : null;
    }

    private static @Nullable Test order(List<CelExpr> arguments, IntPredicate accepts) {
        String field = field(arguments.get(0));
        double bound = bound(arguments.get(1).constantOrDefault());
        if (field == null || Double.isNaN(bound)) {
            return null;
        }
        return item -> {
            double number = plain(Items.field(item, field));
            return Double.isNaN(number) ? null : Boolean.valueOf(accepts.test(Double.compare(number, bound)));
        };
    }

    /** The number, or NaN for what needs care: no number, a huge one, or negative zero. */
    static double plain(@Nullable Object content) {
        double number = content instanceof Number known ? known.doubleValue() : Double.NaN;
        return Math.abs(number) < EXACT_IN_DOUBLE && Double.compare(number, -0.0) != 0 ? number : Double.NaN;
    }
}
