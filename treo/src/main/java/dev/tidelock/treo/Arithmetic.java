package dev.tidelock.treo;

import dev.tidelock.model.Decimal;
import dev.tidelock.model.LongNumbers;
import org.antlr.v4.runtime.ParserRuleContext;

/** The operators of terms and predicates. */
final class Arithmetic {
    private Arithmetic() {}

    static Datum apply(Datum left, String operator, Datum right, ParserRuleContext place) {
        if (operator.equals("+") && (left instanceof Datum.Text || right instanceof Datum.Text)) {
            String joined = text(left, place) + text(right, place);
            Budget.limit(joined.length(), Budget.MAX_STRING_CHARACTERS, place, "characters in a string");
            return new Datum.Text(joined);
        }
        if (left instanceof Datum.Whole(long a) && right instanceof Datum.Whole(long b)) {
            return new Datum.Whole(apply(a, operator, b, place));
        }
        double a = number(left, operator, place);
        double b = number(right, operator, place);
        return decimal(
                switch (operator) {
                    case "+" -> a + b;
                    case "-" -> a - b;
                    case "*" -> a * b;
                    case "/" -> a / b;
                    case "%" -> a % b;
                    default -> Math.pow(a, b);
                },
                place);
    }

    static Datum negate(Datum value, ParserRuleContext place) {
        String digits = value instanceof Datum.Decimal(Double number) ? LongNumbers.keptText(number) : null;
        return digits == null
                ? apply(new Datum.Whole(0), "-", value, place)
                : decimal(("-" + digits).replace("--", ""), place);
    }

    static Datum decimal(String text, ParserRuleContext place) {
        return decimal(LongNumbers.of(text, Double.parseDouble(text)), place);
    }

    private static Datum decimal(Double value, ParserRuleContext place) {
        if (!Double.isFinite(value)) {
            throw new Fault(place, "this is not a finite number");
        }
        return new Datum.Decimal(value);
    }

    static boolean compare(Datum left, String operator, Datum right, ParserRuleContext place) {
        return switch (operator) {
            case "<" -> order(left, operator, right, place) < 0;
            case "<=" -> order(left, operator, right, place) <= 0;
            case ">" -> order(left, operator, right, place) > 0;
            case ">=" -> order(left, operator, right, place) >= 0;
            case "!=" -> !same(left, right);
            default -> same(left, right);
        };
    }

    static boolean same(Datum left, Datum right) {
        return switch (left) {
            case Datum.Whole(long a) when right instanceof Datum.Whole(long b) -> a == b;
            case Datum.Whole _, Datum.Decimal _
            when right instanceof Datum.Whole || right instanceof Datum.Decimal ->
                digits(left).equals(digits(right));
            case Datum.Component a
            when right instanceof Datum.Component b -> a.syntax().equals(b.syntax());
            default -> left.equals(right);
        };
    }

    private static int order(Datum left, String operator, Datum right, ParserRuleContext place) {
        if (left instanceof Datum.Text(String a) && right instanceof Datum.Text(String b)) {
            return a.compareTo(b);
        }
        if (left instanceof Datum.Whole(long a) && right instanceof Datum.Whole(long b)) {
            return Long.compare(a, b);
        }
        double difference = number(left, operator, place) - number(right, operator, place);
        return difference == 0 ? digits(left).compareTo(digits(right)) : (int) Math.signum(difference);
    }

    private static Decimal digits(Datum number) {
        return Decimal.parse(
                number instanceof Datum.Decimal(Double real)
                        ? LongNumbers.text(real)
                        : Long.toString(((Datum.Whole) number).value()));
    }

    private static long apply(long a, String operator, long b, ParserRuleContext place) {
        if (b == 0 && (operator.equals("/") || operator.equals("%"))) {
            throw new Fault(place, "division by zero");
        }
        if (b < 0 && operator.equals("^")) {
            throw new Fault(place, "an int cannot be raised to a negative power");
        }
        try {
            return switch (operator) {
                case "+" -> Math.addExact(a, b);
                case "-" -> Math.subtractExact(a, b);
                case "*" -> Math.multiplyExact(a, b);
                case "/" -> Math.divideExact(a, b);
                case "%" -> a % b;
                default -> Math.powExact(a, Math.toIntExact(b));
            };
        } catch (ArithmeticException e) {
            throw new Fault(place, "the result does not fit in a 64-bit int");
        }
    }

    private static double number(Datum value, String operator, ParserRuleContext place) {
        return switch (value) {
            case Datum.Whole whole -> (double) whole.value();
            case Datum.Decimal decimal -> decimal.value();
            default -> throw new Fault(place, "'" + operator + "' needs numbers, not " + value.kind());
        };
    }

    private static String text(Datum value, ParserRuleContext place) {
        return value instanceof Datum.Text text
                ? text.value()
                : value.toItem(place).toString();
    }
}
