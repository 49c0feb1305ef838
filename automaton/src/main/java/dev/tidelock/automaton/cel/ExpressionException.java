package dev.tidelock.automaton;

import com.google.common.base.Ascii;

/** An expression gave no usable result for an item. */
final class ExpressionException extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_CHARACTERS = 300;

    final String expression;

    ExpressionException(String expression, String cause) {
        super("the expression `" + shorten(expression) + "` failed: " + shorten(cause), null, false, false);
        this.expression = expression;
    }

    String description() {
        return String.valueOf(getMessage());
    }

    boolean isTooCostly() {
        return description().endsWith(Meter.EXCEEDED);
    }

    private static String shorten(String text) {
        return Ascii.truncate(text, MAX_CHARACTERS, "...");
    }
}
