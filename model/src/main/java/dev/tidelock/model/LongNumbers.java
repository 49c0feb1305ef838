package dev.tidelock.model;

import com.google.common.collect.MapMaker;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Numbers that a double would round. CEL has no type for them, so each is a {@link Double} whose digits are kept here, by its identity.
 * It keeps them while it is passed on, and loses them when it is unboxed. See journal/long-numbers.md.
 */
public final class LongNumbers {
    /** A double keeps any decimal of so many digits. */
    private static final int SAFE_DIGITS = 15;

    /** Longer texts are no numbers of items, which come with 1,000 digits at most, and may gain a few here. */
    private static final int MOST_CHARACTERS = 1016;

    private static final Pattern DECIMAL = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

    /** @param side how it compares with its double */
    private record Written(Decimal value, String text, int side) {}

    private static final Map<Double, Written> KEPT = new MapMaker().weakKeys().makeMap();

    private LongNumbers() {}

    /** Of a JSON integer beyond 64 bits, which stays an integer when it is written. */
    public static Double ofInteger(String text) {
        return keep(Double.parseDouble(text), Decimal.parse(text), text);
    }

    /** Of a text that {@link Double#parseDouble} reads as {@code nearest}. */
    public static Double of(String text, double nearest) {
        boolean isShort = text.length() <= SAFE_DIGITS && text.indexOf('e') < 0 && text.indexOf('E') < 0;
        if (isShort
                || text.length() > MOST_CHARACTERS
                || (Math.abs(nearest) < 0x1p53 && text.equals(Double.toString(nearest)))
                || !DECIMAL.matcher(text).matches()) {
            return nearest;
        }
        Decimal value = Decimal.parse(text);
        if (side(value, nearest) == 0) {
            return nearest;
        }
        return keep(nearest, value, asDouble(value));
    }

    /** The text of a double literal that begins at that code point of an expression, or null if its double says as much. */
    public static @Nullable String literal(String expression, int position, double nearest) {
        Matcher number = DECIMAL.matcher(expression);
        if (!number.find(expression.offsetByCodePoints(0, position))) {
            return null;
        }
        boolean lacksSign = Double.compare(nearest, 0.0) < 0 && !number.group().startsWith("-");
        String text = (lacksSign ? "-" : "") + number.group();
        return Double.parseDouble(text) == nearest ? keptText(of(text, nearest)) : null;
    }

    /** Null if it is just a double. */
    public static @Nullable String keptText(Double number) {
        Written written = KEPT.get(number);
        return written == null ? null : written.text();
    }

    /** Whether its double is another number. */
    public static boolean isRounded(Double number) {
        Written written = KEPT.get(number);
        return written != null && written.side() != 0;
    }

    /** False for NaN and the infinities. */
    public static boolean hasValue(Double number) {
        return Double.isFinite(number) || KEPT.containsKey(number);
    }

    /** If it {@linkplain #hasValue has a value}, this is JSON that is read as the same number, and as a double. */
    public static String text(Double number) {
        String kept = keptText(number);
        if (kept != null) {
            return kept;
        }
        String shortest = number.toString();
        return isAmongIntegers(number) && side(Decimal.parse(shortest), number) != 0
                ? asDouble(plain(number))
                : shortest;
    }

    /** Null for NaN and the infinities. */
    public static @Nullable Decimal value(Number number) {
        if (!(number instanceof Double real)) {
            return Decimal.parse(number.toString());
        }
        Written written = KEPT.get(real);
        return written != null ? written.value() : Double.isFinite(real) ? plain(real) : null;
    }

    /** Compares two whose doubles are equal. */
    public static int compareAlike(Double left, Double right) {
        Written one = KEPT.get(left);
        Written other = KEPT.get(right);
        if (one == null) {
            return other == null ? 0 : -other.side();
        }
        return other == null ? one.side() : one.value().compareTo(other.value());
    }

    /** A finite number without its fraction. */
    public static BigInteger whole(Double number) {
        return Math.abs(number) < (KEPT.containsKey(number) ? 1 : 0x1p63)
                ? BigInteger.valueOf(number.longValue())
                : new BigDecimal(String.valueOf(value(number))).toBigInteger();
    }

    private static Double keep(double nearest, Decimal value, String text) {
        Double number = nearest;
        KEPT.put(number, new Written(value, text, side(value, nearest)));
        return number;
    }

    private static int side(Decimal value, double nearest) {
        return Double.isFinite(nearest) ? value.compareTo(plain(nearest)) : -value.sign();
    }

    /** A double stands for its shortest decimal, so that 0.1 is 0.1. Where it meets 64-bit integers, it stands for the one that it is. */
    private static Decimal plain(double real) {
        return Decimal.parse(isAmongIntegers(real) ? new BigDecimal(real).toString() : Double.toString(real));
    }

    private static boolean isAmongIntegers(double real) {
        return Math.abs(real) >= 0x1p53 && Math.abs(real) <= 0x1p64;
    }

    private static String asDouble(Decimal value) {
        String text = value.toString();
        return text.contains(".") ? text : text + ".0";
    }
}
