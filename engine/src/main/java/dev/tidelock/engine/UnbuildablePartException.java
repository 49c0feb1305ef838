package dev.tidelock.engine;

/** A bug kept a new leader from building a part. */
public final class UnbuildablePartException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient PartId part;

    public UnbuildablePartException(PartId part, Throwable cause) {
        super("could not build " + part, cause);
        this.part = part;
    }

    public PartId part() {
        return part;
    }
}
