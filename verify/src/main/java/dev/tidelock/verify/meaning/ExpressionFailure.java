package dev.tidelock.verify.meaning;

/** An expression has no result for its arguments. This is an ordinary event, so it carries no stack trace. */
public final class ExpressionFailure extends Exception {
    private static final long serialVersionUID = 1;

    ExpressionFailure(String cause) {
        super(cause, null, false, false);
    }
}
