package dev.tidelock.cluster.shard.copy;

import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.rpc.Deadline;
import java.io.IOException;
import java.time.Duration;

/** Whether this server can keep copies. One that answers but cannot is replaced like a silent one. */
final class StorageHealth {
    /** Longer than a stopped copy takes to be tried again and to stop again. */
    private static final Duration CALM_FOR = Duration.ofSeconds(8);

    /** A disk with less than this free counts as full, and must gain as much to count no longer. */
    private static final long MARGIN_BYTES = 32 << 20;

    private static final Duration HUNG_AFTER = Duration.ofSeconds(5);

    private final DataFolder folder;
    private volatile boolean working = true;
    private Deadline calm = Deadline.after(Duration.ZERO);
    private long neededBytes;

    StorageHealth(DataFolder folder) {
        this.folder = folder;
    }

    /** Any thread. It does not rely on {@link #judge}, whose thread may be waiting for the disk too. */
    boolean isFit() {
        return working && folder.disk().longestWait().compareTo(HUNG_AFTER) < 0;
    }

    /**
     * Call regularly. The copies' own files count as room, since deleting copies that have moved away must not make a
     * full disk ask for them back.
     */
    void judge(boolean aCopyHasStopped) {
        if (aCopyHasStopped) {
            calm = Deadline.after(CALM_FOR);
        }
        try {
            if (neededBytes > 0 && folder.freeBytes() + folder.usedBytes() >= neededBytes) {
                neededBytes = 0;
            } else if (neededBytes == 0 && aCopyHasStopped && folder.freeBytes() < MARGIN_BYTES) {
                neededBytes = folder.usedBytes() + MARGIN_BYTES;
            }
        } catch (IOException unreadable) {
            working = false;
            return;
        }
        working = neededBytes == 0 && calm.passed();
    }
}
