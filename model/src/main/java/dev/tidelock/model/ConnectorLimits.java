package dev.tidelock.model;

/** How large a {@link Connector} may be, whether it was compiled from text or arrived as JSON. */
public final class ConnectorLimits {
    public static final int CHANNELS = 500_000;
    public static final int NODES = 1_000_000;
    public static final int FIFO_PLACES = 1_000_000_000;
    public static final int DIFFERENT_EXPRESSIONS = 10_000;

    private ConnectorLimits() {}
}
