package dev.tidelock.engine;

/** What a shard accepts. */
public final class Limits {
    public static final int VALUE_BYTES = 2 << 20;

    /** How far a client's {@code seq} may run ahead of its {@code done}. */
    public static final int OPERATIONS_PER_CLIENT = 1 << 16;

    /** Bytes of waiting puts at one port. More are rejected. */
    public static final long WAITING_BYTES = 64L << 20;

    /** Bytes of one client's kept takes. Beyond it, the client's takes wait until it says {@code done}. */
    public static final long KEPT_BYTES = 64L << 20;

    /** Bytes of kept takes in one connector on one shard. Beyond it, every client that keeps over 1 MiB waits. */
    public static final long CONNECTOR_KEPT_BYTES = 256L << 20;

    public static final int CLIENTS_PER_PORT = 1 << 16;

    /** Bytes in one buffer that are in no chunk. Beyond it, writers wait even if places are free. */
    public static final long BUFFER_BYTES = 128L << 20;

    /** What each client may keep once its connector keeps {@link #CONNECTOR_KEPT_BYTES}. */
    public static final long MODEST_BYTES = 1 << 20;

    private Limits() {}
}
