package dev.tidelock.treo;

/** A fault in Treo source. The message is ready to print: the place, the cause and the line of text. */
public final class TreoException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    TreoException(String message) {
        super(message);
    }
}
