package dev.tidelock.cluster.catalog;

/** Data that another release wrote, and this one cannot read. It must be left as it is. */
public final class UnknownFormatException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    public UnknownFormatException(String what, int found, int known) {
        super(what + " has format " + found + ", but this release reads only format " + known);
    }
}
