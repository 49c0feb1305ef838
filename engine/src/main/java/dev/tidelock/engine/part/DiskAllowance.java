package dev.tidelock.engine.part;

/** What any one buffer of a shard may keep in chunks, and whether some part may be that far. While none is, none need hear of a new figure. */
public final class DiskAllowance {
    private long bufferBytes = Long.MAX_VALUE;

    /** The most that a part has held since all were last told. */
    private long mostHeldBytes;

    /** Returns whether every part's {@linkplain BacklogQuota#limit quota} must be told. */
    public boolean set(long newBufferBytes) {
        bufferBytes = newBufferBytes;
        boolean concernsAll = mostHeldBytes >= newBufferBytes;
        if (concernsAll) {
            mostHeldBytes = 0;
        }
        return concernsAll;
    }

    long bufferBytes() {
        return bufferBytes;
    }

    void noteHeld(long partBytes) {
        mostHeldBytes = Math.max(mostHeldBytes, partBytes);
    }

    /** That part must hear when there is room again. */
    void noteShortage() {
        mostHeldBytes = Long.MAX_VALUE;
    }
}
