package dev.tidelock.engine.part;

import com.google.common.math.LongMath;
import dev.tidelock.engine.BacklogUse;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.StorageLimit;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.Part;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes in one part's buffers, in memory or not, and the {@link StorageLimit}s on them. Buffers report their growth, and ask
 * whether they must wait. The host tells it what it hears of the disks and of the connector's other parts.
 *
 * <p>A limit keeps new items out of long buffers. Items that are there may move on and grow, until a buffer is {@linkplain #isOverdrawn overdrawn}.
 * See journal/limits-stop-new-work.md.
 */
public final class BacklogQuota {
    /** What short buffers may add to the connector's limit, as a share of it. */
    private static final int SHORT_BUFFERS_SHARE = 16;

    /** What a part may add before its host has heard from the other parts, as a share of the connector's limit. */
    private static final int FIRST_SHARE = 64;

    /** What jobs' results, or dead letters, may add to a connector that is at its limit, as a share of it. */
    private static final int EXCESS_SHARE = 8;

    /** Once a buffer may keep less than this, a disk is well into its reserve. */
    private static final long LEAST_DISK_BYTES = 16 << 20;

    /** For the last puts that got in, however small the limit. */
    private static final long SLACK_BYTES = 2L * Limits.VALUE_BYTES;

    private final Part part;
    private final boolean isSpread;
    private final long maxBytes;
    private final long shortBytes;
    private final long mostBytesForWork;
    private final long mostBytesForMoves;
    private final Quotas quotas;
    private final Chore review;
    final ReserveUse reserve;
    private Runnable watcher = () -> {};
    private long bytes;
    private long partBytes;

    private boolean lacksDisk;
    private List<String> marks = List.of();

    private long historyBytes;
    private long historyDiskBytes;
    private boolean historyHasMemory = true;
    private boolean historyOverdrawsMemory;

    // What the other parts last said.
    private long othersHistoryBytes;
    private boolean othersHistoryFillsShard;
    private long othersBytes;
    private boolean othersLackDisk;
    private List<String> othersMarks = List.of();

    BacklogQuota(PartStore store, boolean isSpread, Quotas quotas, Consumer<Runnable> soon) {
        this.quotas = quotas;
        this.reserve = new ReserveUse(quotas);
        this.isSpread = isSpread;
        review = new Chore(soon, () -> watcher.run());
        part = store.part();
        maxBytes = Objects.requireNonNullElse(part.settings().maxBytes(), Long.MAX_VALUE);
        shortBytes = Math.min(
                Limits.MODEST_BYTES,
                maxBytes / SHORT_BUFFERS_SHARE / Math.max(1, part.buffers().size()));
        mostBytesForWork = LongMath.saturatedAdd(maxBytes, maxBytes / EXCESS_SHARE + SLACK_BYTES);
        mostBytesForMoves = LongMath.saturatedMultiply(2, LongMath.saturatedAdd(maxBytes, SLACK_BYTES));
        partBytes = isSpread && isLimited() ? Math.min(maxBytes, heldBytes(store) + maxBytes / FIRST_SHARE) : maxBytes;
        noteConcern();
    }

    private static long heldBytes(PartStore store) {
        return store.ends().stream()
                        .map(EndStore::items)
                        .distinct()
                        .mapToLong(Items::bytes)
                        .sum()
                + (store.hasHistory() ? store.history().bytes() : 0);
    }

    /** The watcher is run when any answer may have changed. */
    public void watch(Runnable newWatcher) {
        watcher = newWatcher;
    }

    public void reviewSoon() {
        review.schedule();
    }

    /** {@link Long#MAX_VALUE} if the connector has no limit. */
    public long maxBytes() {
        return maxBytes;
    }

    private boolean isLimited() {
        return maxBytes != Long.MAX_VALUE;
    }

    /** Empty unless the connector has a limit or goes on in another part. */
    public Optional<BacklogUse> use() {
        return isSpread || isLimited()
                ? Optional.of(new BacklogUse(
                        part.connector(),
                        part.deployment(),
                        bytes,
                        maxBytes,
                        lacksDisk,
                        marks,
                        historyBytes,
                        historyFillsShard()))
                : Optional.empty();
    }

    public void add(long moreBytes) {
        long before = bytes;
        bytes += moreBytes;
        quotas.noteHeld(bytes);
        boolean growsPastLimit = moreBytes > 0 && bytes >= partBytes;
        if (isLimited()
                && (growsPastLimit
                        || hasCrossed(partBytes, before)
                        || hasCrossed(mostBytesForWork - othersBytes, before))) {
            review.schedule();
        }
    }

    /**
     * Takes the figures of the part's history. Returns whether a {@link #limitOfPuts} or the {@link #limitOfTakes} may have changed.
     *
     * @param hasMemory whether the shard has room to list more of its blocks
     * @param overdrawsMemory whether such lists are far past that limit
     */
    public boolean setHistory(long newBytes, long diskBytes, boolean hasMemory, boolean overdrawsMemory) {
        StorageLimit before = limitOfPuts(false);
        StorageLimit ofResults = limitOfPuts(true);
        StorageLimit ofTakes = limitOfTakes();
        if (historyLacksDisk() != (!hasMemory || isTooMuchForDisk(diskBytes))) {
            review.schedule();
        }
        add(newBytes - historyBytes);
        historyBytes = newBytes;
        historyDiskBytes = diskBytes;
        historyHasMemory = hasMemory;
        historyOverdrawsMemory = overdrawsMemory;
        return before != limitOfPuts(false) || ofResults != limitOfPuts(true) || ofTakes != limitOfTakes();
    }

    public boolean historyLacksDisk() {
        return !historyHasMemory || isTooMuchForDisk(historyDiskBytes);
    }

    /**
     * Why the puts of a connector that records its steps wait, or null. Every put adds to a history, whichever way its item takes. A small
     * one closes no port, so that a backlog alone keeps out only what it always does, and not the partners of a join.
     *
     * @param ofResults whether they end work that is under way, and so go on until the connector is overdrawn
     */
    public @Nullable StorageLimit limitOfPuts(boolean ofResults) {
        long allHistoryBytes = historyBytes + othersHistoryBytes;
        boolean isAtLimit = ofResults ? bytes + othersBytes >= mostBytesForMoves : bytes >= partBytes;
        if (isAtLimit && allHistoryBytes > maxBytes / SHORT_BUFFERS_SHARE) {
            return StorageLimit.MAX_BYTES;
        }
        boolean lacksRoom = ofResults ? isDiskFull() : historyLacksDisk() || othersLackDisk;
        return lacksRoom && allHistoryBytes > 0 ? StorageLimit.DISK : null;
    }

    /**
     * Why the takes of a connector that records its steps wait, or null. They go on at the connector's own limit. But an
     * item can be taken again and again, as from a log or a variable, and is recorded each time.
     */
    public @Nullable StorageLimit limitOfTakes() {
        return historyFillsShard() || othersHistoryFillsShard ? StorageLimit.DISK : null;
    }

    private boolean historyFillsShard() {
        return historyDiskBytes > Limits.MODEST_BYTES && (historyOverdrawsMemory || fillsDisk(historyDiskBytes));
    }

    /** Puts of so many bytes can be recorded before the connector's limit holds them back. */
    public long roomForPuts() {
        return Math.max(partBytes - bytes, maxBytes / SHORT_BUFFERS_SHARE - historyBytes - othersHistoryBytes);
    }

    private boolean hasCrossed(long limitBytes, long bytesBefore) {
        return (bytesBefore >= limitBytes) != (bytes >= limitBytes);
    }

    /** How much of its connector's limit that buffer takes, or 0 without one. */
    public double shareOf(EndStore buffer) {
        return isLimited() ? (double) buffer.liveBytes() / Math.max(1, maxBytes) : 0;
    }

    /** Whether that buffer meets a limit now, or would if the connector reached its own. */
    public boolean isLong(EndStore buffer) {
        return (isLimited() && buffer.liveBytes() > shortBytes)
                || isTooMuchForDisk(buffer.diskBytes())
                || (growsIntoReserve() && buffer.liveBytes() > 0);
    }

    /** Null if that buffer may take new items. */
    public @Nullable StorageLimit limitOf(EndStore buffer) {
        if (bytes >= partBytes && buffer.liveBytes() > shortBytes) {
            return StorageLimit.MAX_BYTES;
        }
        return isTooMuchForDisk(buffer.diskBytes()) || growsIntoReserve() ? StorageLimit.DISK : null;
    }

    /** The limit that the whole connector is at. A part that has only used up its share is given another. */
    public @Nullable StorageLimit connectorLimit() {
        if (isSpread ? partBytes == 0 : bytes >= partBytes) {
            return StorageLimit.MAX_BYTES;
        }
        return lacksDisk || othersLackDisk ? StorageLimit.DISK : null;
    }

    /** Whether the part has used up its share of a limit that the connector is not known to have reached. */
    public boolean awaitsShare() {
        return bytes >= partBytes && bytes + othersBytes < maxBytes && connectorLimit() == null;
    }

    /** Whether a limit is set or met anywhere in the connector. */
    public boolean applies() {
        return isLimited() || lacksDisk || othersLackDisk;
    }

    /** Whether a job may be begun whose result could go to that buffer. */
    public boolean hasRoomForResults(EndStore buffer) {
        return !isPast(mostBytesForWork, buffer) && !isTooMuchForDisk(buffer.diskBytes());
    }

    /** What dead letters may grow to that held so much when the connector reached its limit. */
    public long mostLetterBytes(long bytesAtLimit) {
        return Math.min(maxBytes, bytesAtLimit + maxBytes / EXCESS_SHARE);
    }

    /** Whether that buffer takes no item at all. Only steps that multiply or enlarge items bring a connector so far. */
    public boolean isOverdrawn(EndStore buffer) {
        return isPast(mostBytesForMoves, buffer) || fillsDisk(buffer.items());
    }

    private boolean isPast(long connectorBytes, EndStore buffer) {
        return bytes + othersBytes >= connectorBytes && buffer.liveBytes() > shortBytes;
    }

    /** That buffer can grow by so much before the connector's limit holds it back. */
    public long roomBytes(EndStore buffer) {
        return Math.max(partBytes - bytes - 1, shortBytes - buffer.liveBytes());
    }

    /** For anything that keeps chunks. */
    public boolean isTooMuchForDisk(long diskBytes) {
        return diskBytes > quotas.bufferDiskBytes();
    }

    /** Whether the disk has no room for that buffer, even to finish work that is under way. */
    public boolean fillsDisk(Items buffer) {
        return fillsDisk(buffer.diskBytes());
    }

    private boolean fillsDisk(long diskBytes) {
        return quotas.bufferDiskBytes() < LEAST_DISK_BYTES && isTooMuchForDisk(diskBytes);
    }

    /** See {@link ReserveUse}. Then none of its buffers takes a new item, and no cell a larger one. */
    public boolean growsIntoReserve() {
        return reserve.isTooMuch();
    }

    /** Of its buffers and its history. */
    long bytes() {
        return bytes;
    }

    /** Whether a disk is down to its reserve. */
    public boolean isDiskFull() {
        return quotas.bufferDiskBytes() == 0;
    }

    public void setLacksDisk(boolean lacks) {
        lacksDisk = lacks;
        noteConcern();
    }

    /** See {@link BacklogUse#marks}. */
    public void setMarks(List<String> newMarks) {
        marks = newMarks;
        noteConcern();
    }

    public List<String> othersMarks() {
        return othersMarks;
    }

    /** Takes in the shard's {@link Quotas}, and what the other parts say. See {@link dev.tidelock.engine.Admin#limitBacklogs}. */
    public void limit(@Nullable List<BacklogUse> others) {
        boolean applied = applies();
        quotas.noteHeld(bytes);
        if (others != null) {
            othersBytes = others.stream().mapToLong(BacklogUse::bytes).sum();
            othersHistoryBytes =
                    others.stream().mapToLong(BacklogUse::historyBytes).sum();
            othersHistoryFillsShard = others.stream().anyMatch(BacklogUse::historyFillsShard);
            othersLackDisk = others.stream().anyMatch(BacklogUse::lacksDisk);
            othersMarks = others.stream().flatMap(use -> use.marks().stream()).toList();
            if (isLimited()) {
                long shareBytes = (maxBytes - bytes - othersBytes) / (1 + others.size());
                partBytes = shareBytes > 0 ? bytes + shareBytes : 0;
            }
        }
        noteConcern();
        if (applied || applies() || bytes >= quotas.bufferDiskBytes()) {
            watcher.run();
        }
    }

    private void noteConcern() {
        if (applies() || !marks.isEmpty() || !othersMarks.isEmpty()) {
            quotas.concerned().add(part.deployment());
        } else {
            quotas.concerned().remove(part.deployment());
        }
    }
}
