package dev.tidelock.engine.part;

import dev.tidelock.engine.BacklogUse;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.StorageLimit;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.Part;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The bytes in one part's buffers, in memory or not, and the {@link StorageLimit}s on them. Buffers report their growth, and ask
 * whether they must wait. The host sets the limits, from what it hears of the disks and of the connector's other parts.
 *
 * <p>Short buffers stay open at either limit, since a long one may have to drain through them.
 */
public final class BacklogQuota {
    /** What short buffers may add to the connector's limit, as a share of it. */
    private static final int SHORT_BUFFERS_SHARE = 16;

    /** What a part may add before its host has heard from the other parts, as a share of the connector's limit. */
    private static final int FIRST_SHARE = 64;

    /** Once a buffer may keep less than this, a disk is well into its reserve. */
    private static final long LEAST_DISK_BYTES = 16 << 20;

    private final Part part;
    private final Runnable review;
    private final long maxBytes;
    private final long shortBytes;
    private long bytes;
    private long partBytes;
    private long bufferDiskBytes = Long.MAX_VALUE;

    /** @param review has each of the part's buffers ask again */
    BacklogQuota(PartStore store, boolean isSpread, Runnable review) {
        this.review = review;
        part = store.part();
        maxBytes = Objects.requireNonNullElse(part.settings().maxBytes(), Long.MAX_VALUE);
        shortBytes = Math.min(
                Limits.MODEST_BYTES,
                maxBytes / SHORT_BUFFERS_SHARE / Math.max(1, part.buffers().size()));
        partBytes = isSpread && isLimited() ? Math.min(maxBytes, heldBytes(store) + maxBytes / FIRST_SHARE) : maxBytes;
    }

    private static long heldBytes(PartStore store) {
        return store.ends().stream()
                .map(EndStore::items)
                .distinct()
                .mapToLong(Items::bytes)
                .sum();
    }

    private boolean isLimited() {
        return maxBytes != Long.MAX_VALUE;
    }

    /** Empty unless the connector has a limit. */
    public Optional<BacklogUse> use() {
        return isLimited()
                ? Optional.of(new BacklogUse(part.connector(), part.deployment(), bytes, maxBytes))
                : Optional.empty();
    }

    public void add(long moreBytes) {
        bytes += moreBytes;
    }

    /** How much of its connector's limit that buffer takes, or 0 without one. */
    public double shareOf(Items buffer) {
        return isLimited() ? (double) buffer.bytes() / Math.max(1, maxBytes) : 0;
    }

    /** Null if that buffer may grow. */
    public @Nullable StorageLimit limitOf(Items buffer) {
        if (bytes >= partBytes && buffer.bytes() > shortBytes) {
            return StorageLimit.MAX_BYTES;
        }
        return isTooMuchForDisk(buffer.diskBytes()) ? StorageLimit.DISK : null;
    }

    /** That buffer can grow by so much before the connector's limit holds it back. */
    public long roomBytes(Items buffer) {
        return Math.max(partBytes - bytes - 1, shortBytes - buffer.bytes());
    }

    /** For anything that keeps chunks. */
    public boolean isTooMuchForDisk(long diskBytes) {
        return diskBytes > bufferDiskBytes;
    }

    /** Whether the disk has no room for that buffer, even to finish work that is under way. */
    public boolean fillsDisk(Items buffer) {
        return bufferDiskBytes < LEAST_DISK_BYTES && isTooMuchForDisk(buffer.diskBytes());
    }

    /** Whether a disk is down to its reserve. */
    public boolean isDiskFull() {
        return bufferDiskBytes == 0;
    }

    /** See {@link dev.tidelock.engine.Admin#limitBacklogs}. */
    public void limit(long newBufferDiskBytes, @Nullable Long newPartBytes) {
        boolean mattered = mayHoldBack();
        bufferDiskBytes = newBufferDiskBytes;
        partBytes = newPartBytes == null ? partBytes : newPartBytes;
        if (mattered || mayHoldBack()) {
            review.run();
        }
    }

    private boolean mayHoldBack() {
        return bytes >= Math.min(partBytes, bufferDiskBytes);
    }
}
