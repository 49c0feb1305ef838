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

    private final boolean wrongShape;

    public ExpressionException(String expression, String cause) {
        this(expression, cause, null, false);
    }

    ExpressionException(String expression, String cause, @Nullable String field, boolean wrongShape) {
        super("the expression `" + shorten(expression) + "` failed: " + shorten(cause), null, false, false);
        this.expression = expression;
        this.field = field;
        this.wrongShape = wrongShape;
    }

    static ExpressionException wrongShape(String expression, String cause) {
        return new ExpressionException(expression, cause, null, true);
    }

    public String description() {
        return String.valueOf(getMessage());
    }

    /** Whether it shows that a value has the wrong type or lacks a field. */
    public boolean isWrongShape() {
        return wrongShape;
    }

    boolean isTooCostly() {
        return description().endsWith(Meter.EXCEEDED);
    }

    private static String shorten(String text) {
        return Ascii.truncate(text, MAX_CHARACTERS, "...");
    }
}
