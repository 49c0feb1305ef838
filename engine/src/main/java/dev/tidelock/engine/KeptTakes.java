package dev.tidelock.engine;

/** Counts the bytes of one client's kept takes towards its own limit, its connector's and its shard's. */
final class KeptTakes {
    private final PortEnd port;
    private long bytes;
    private boolean overLimit;

    KeptTakes(PortEnd port) {
        this.port = port;
    }

    /** While this holds, the client's takes are held back. */
    boolean isOverLimit() {
        return overLimit;
    }

    void weigh(long keptBytes) {
        LivePart part = port.region.part;
        part.keptBytes += keptBytes - bytes;
        part.noteStored(keptBytes - bytes);
        bytes = keptBytes;
        long ownLimit = part.keptBytes > Limits.CONNECTOR_KEPT_BYTES ? Limits.MODEST_BYTES : Limits.KEPT_BYTES;
        boolean over = bytes > part.allowance(ownLimit);
        if (over != overLimit) {
            overLimit = over;
            port.lanesOverLimit += over ? 1 : -1;
            port.changed();
        }
    }
}
