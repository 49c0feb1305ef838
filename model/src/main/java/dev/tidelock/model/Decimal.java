package dev.tidelock.model;

import com.google.common.base.CharMatcher;
import java.math.BigInteger;

/**
 * A number with all its digits, as {@code 0.DIGITS} times a power of ten. Unlike a {@link java.math.BigDecimal} it has one form for each
 * value, takes any exponent, and compares in linear time.
 */
public record Decimal(int sign, String digits, BigInteger exponent) implements Comparable<Decimal> {
    private static final CharMatcher ZEROS = CharMatcher.is('0');

    /** Every whole double is written without an exponent. */
    private static final BigInteger MOST_WHOLE_DIGITS = BigInteger.valueOf(309);

    /** The text must be a decimal number. */
    public static Decimal parse(String text) {
        int mark = CharMatcher.anyOf("eE").indexIn(text);
        String plain = CharMatcher.anyOf("+-").trimLeadingFrom(mark < 0 ? text : text.substring(0, mark));
        int fraction = plain.contains(".") ? plain.length() - plain.indexOf('.') - 1 : 0;
        String digits = ZEROS.trimLeadingFrom(plain.replace(".", ""));
        if (digits.isEmpty()) {
            return new Decimal(0, "", BigInteger.ZERO);
        }
        BigInteger written = mark < 0 ? BigInteger.ZERO : new BigInteger(text.substring(mark + 1));
        return new Decimal(
                text.startsWith("-") ? -1 : 1,
                ZEROS.trimTrailingFrom(digits),
                written.add(BigInteger.valueOf(digits.length() - fraction)));
    }

    @Override
    public int compareTo(Decimal other) {
        if (sign != other.sign) {
            return Integer.compare(sign, other.sign);
        }
        return sign
                * (exponent.equals(other.exponent)
                        ? Integer.signum(digits.compareTo(other.digits))
                        : exponent.compareTo(other.exponent));
    }

    /** As JSON. */
    @Override
    public String toString() {
        if (sign == 0) {
            return "0";
        }
        String minus = sign < 0 ? "-" : "";
        if (exponent.signum() <= 0 || exponent.compareTo(MOST_WHOLE_DIGITS) > 0) {
            return minus + "0." + digits + (exponent.signum() == 0 ? "" : "E" + exponent);
        }
        int whole = exponent.intValue();
        return minus
                + (whole < digits.length()
                        ? digits.substring(0, whole) + "." + digits.substring(whole)
                        : digits + "0".repeat(whole - digits.length()));
    }
}
