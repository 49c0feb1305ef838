package dev.tidelock.automaton.cel;

import com.google.common.base.Ascii;
import dev.tidelock.model.Expectations;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An expression gave no usable result for an item. */
public final class ExpressionException extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_CHARACTERS = 300;

    public final String expression;

    /** The one field of its item that a check has turned down, if there is one. */
    final @Nullable String field;

    public ExpressionException(String expression, String cause) {
        this(expression, cause, null);
    }

    ExpressionException(String expression, String cause, @Nullable String field) {
        super(describe(expression, cause), null, false, false);
        this.expression = Expectations.testIn(expression).orElse(expression);
        this.field = field;
    }

    private static String describe(String expression, String cause) {
        Optional<String> test = Expectations.testIn(expression);
        return test.isPresent() && Expectations.isUnmet(cause)
                ? "the item fails the test `" + shorten(test.get()) + "`"
                : "the expression `" + shorten(test.orElse(expression)) + "` failed: " + shorten(cause);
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
