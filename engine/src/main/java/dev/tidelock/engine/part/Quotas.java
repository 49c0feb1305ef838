package dev.tidelock.engine.part;

import java.util.Set;
import java.util.TreeSet;

/** What the {@link BacklogQuota}s of one shard share. It knows which parts a limit concerns, so that the others need not hear of it. */
public final class Quotas {
    private final Set<Long> concerned = new TreeSet<>();

    /** What any one buffer may keep in chunks. */
    private long bufferDiskBytes = Long.MAX_VALUE;

    /** The most that a part has held since all were last told. */
    private long mostHeldBytes;

    /** How often that allowance has fallen to nothing. */
    private long shortages;

    /** The sum of the parts' {@link ReserveUse}s. */
    long addedBytes;

    /** Returns whether some part may hold that much, so that every part's {@linkplain BacklogQuota#limit quota} must be told. */
    boolean setBufferDiskBytes(long bytes) {
        shortages += bytes == 0 && bufferDiskBytes > 0 ? 1 : 0;
        bufferDiskBytes = bytes;
        boolean concernsAll = mostHeldBytes >= bytes;
        if (concernsAll) {
            mostHeldBytes = 0;
        }
        return concernsAll;
    }

    /** The deployments in whose connectors a limit is set or met, or that still have marks from one. */
    public Set<Long> concerned() {
        return concerned;
    }

    long shortages() {
        return shortages;
    }

    long bufferDiskBytes() {
        return bufferDiskBytes;
    }

    void noteHeld(long partBytes) {
        mostHeldBytes = Math.max(mostHeldBytes, partBytes);
    }
}
