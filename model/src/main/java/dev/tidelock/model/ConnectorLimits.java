package dev.tidelock.model;

import java.util.concurrent.TimeUnit;

/** How large a {@link Connector} may be, whether it was compiled from text or arrived as JSON. */
public final class ConnectorLimits {
    public static final int CHANNELS = 500_000;
    public static final int NODES = 1_000_000;
    public static final int FIFO_PLACES = 1_000_000_000;
    public static final int DIFFERENT_EXPRESSIONS = 10_000;

    public static final int JOIN_INPUTS = 256;
    public static final int TRIES = 1_000_000_000;
    public static final long MILLIS = TimeUnit.DAYS.toMillis(3650);

    /** Of what a join or jobs makes of several items. Each input has an equal share. */
    public static final int COMBINED_BYTES = 16 << 20;

    /** A piece at {@code cancelled} has one group, job or item, and then as many more as keep it within both of these. */
    public static final int PIECE_ITEMS = 1000;

    public static final int PIECE_BYTES = 1 << 20;

    /** In characters. */
    public static final int CLIENT_NAME = 256;

    private ConnectorLimits() {}
}
