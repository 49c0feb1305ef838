package dev.tidelock.automaton.cel;

import com.google.common.base.Ascii;

/** An expression gave no usable result for an item. */
public final class ExpressionException extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_CHARACTERS = 300;

    public final String expression;

    public ExpressionException(String expression, String cause) {
        super("the expression `" + shorten(expression) + "` failed: " + shorten(cause), null, false, false);
        this.expression = expression;
    }

    public String description() {
        return String.valueOf(getMessage());
    }

    boolean isTooCostly() {
        return description().endsWith(Meter.EXCEEDED);
    }

    private static String shorten(String text) {
        return Ascii.truncate(text, MAX_CHARACTERS, "...");
    }
}
