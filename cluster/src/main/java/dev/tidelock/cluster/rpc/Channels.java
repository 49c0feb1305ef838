package dev.tidelock.cluster.rpc;

/** The transport's channels. A message whose layout changes moves to a new number. */
public final class Channels {
    public static final int FRAMES = 0;
    public static final int LEADERS = 1;
    static final int CALLS = 2;
    public static final int LOSSES = 3;

    /** Calls of their own, so that no other call waits behind a chunk. */
    public static final int CHUNKS = 4;

    public static final int PROBES = 5;

    /** Clients' requests and streams that another server passes on, so that no other call waits behind their values. */
    public static final int SERVICES = 6;

    public static final int REVISIONS = 7;
    public static final int CARGO = 8;

    private Channels() {}
}
