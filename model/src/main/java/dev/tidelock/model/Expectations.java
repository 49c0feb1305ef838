package dev.tidelock.model;

import java.util.Optional;

/**
 * An {@code expect} is a filter whose condition fails where its test is false. So it passes the very item, needs no reader to refuse one,
 * and is plain CEL to every release.
 */
public final class Expectations {
    private static final String BEFORE = "(";

    /** The test may end in a comment. */
    private static final String AFTER = "\n) ? true : {'expected': true}.unexpected";

    private Expectations() {}

    public static String condition(String test) {
        return BEFORE + test + AFTER;
    }

    /** Empty unless the expression is the {@link #condition} of a test. */
    public static Optional<String> testIn(String expression) {
        return expression.startsWith(BEFORE) && expression.endsWith(AFTER)
                ? Optional.of(expression.substring(BEFORE.length(), expression.length() - AFTER.length()))
                : Optional.empty();
    }

    /** Whether that is the library's error for a test that is false. */
    public static boolean isUnmet(String error) {
        return error.contains("'unexpected'");
    }
}
