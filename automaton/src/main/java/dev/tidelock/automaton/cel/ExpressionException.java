package dev.tidelock.automaton.cel;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;

/** An expression gave no usable result for an item. */
public final class ExpressionException extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_CHARACTERS = 300;

    public final String expression;

    /** The one field of its item that a check has turned down, if there is one. */
    final @Nullable String field;

    private final boolean outOfRange;

    public ExpressionException(String expression, String cause) {
        this(expression, cause, null);
    }

    ExpressionException(String expression, String cause, @Nullable String field) {
        this(expression, cause, field, false);
    }

    ExpressionException(String expression, String cause, @Nullable String field, boolean outOfRange) {
        super("the expression `" + shorten(expression) + "` failed: " + shorten(cause), null, false, false);
        this.expression = expression;
        this.field = field;
        this.outOfRange = outOfRange;
    }

    public String description() {
        return String.valueOf(getMessage());
    }

    /** Whether its values had the right types and fields, as in a division by 0. */
    public boolean isOutOfRange() {
        return outOfRange;
    }

    boolean isTooCostly() {
        return description().endsWith(Meter.EXCEEDED);
    }

    private static String shorten(String text) {
        return Ascii.truncate(text, MAX_CHARACTERS, "...");
    }
}
