package dev.tidelock.engine.part;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Pool;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's share of its server's pool of queues, as its leader spends it. Each {@link Kind} has a {@link Pool}, so that full
 * buffers never stop the takes that would empty them. A pool is assured a little, and may use whatever the others leave.
 *
 * <p>Each part counts through its {@link Account}, and whatever can be held back is an {@link Occupant}. Occupants that can
 * use the disk are evicted long before their pool is short, so they are held back only while the disk lags. What they hold lies in each
 * snapshot too, so a nearly full disk bounds them as well.
 */
public final class Budget {
    private static final int SHARES = 64;
    private static final int COMMON_SHARES = SHARES
            - Arrays.stream(Kind.values()).mapToInt(kind -> kind.assuredShares).sum();

    private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 4;
    private static final long SMALL_STEP_BYTES = 64 << 10;
    private static final long LEAST_STEP_BYTES = 4L * Limits.VALUE_BYTES;

    /** What each kind that snapshots hold may still add at a full disk. The disk's reserve covers it. */
    private static final long LEAST_DISK_BYTES = 6 << 20;

    /** Room comes an item at a time, and is offered to all who wait once in this time. */
    private static final long RELIEF_MILLIS = 5;

    /** An eviction may come to nothing, if the disk fails. */
    private static final long RETRY_MILLIS = 100;

    public enum Kind {
        /** Buffers' items that are in no chunk. */
        LOOSE_ITEMS(6),

        /** Items of chunks that have been read, or are being read. */
        LOADED_ITEMS(4),

        /** Small chunks that are being joined. That can wait, so it borrows nothing. */
        MERGES(2),

        /** They bound the backlogs, so the other pools make way for them. */
        CHUNK_LISTS(0),

        KEPT_TAKES(4),

        /** Lanes, and outcomes of puts. */
        CLIENTS(1),

        /** Refusals of requests that timed out. They come without a step, so holding steps back does not bound them. */
        TIMEOUTS(1),

        /** Cells and tables, which cannot go to the disk. */
        STATE(1),

        /** Requests that wait, with their values. */
        REQUESTS(6),

        /** The values of undecided rounds. */
        ROUNDS(1),

        /** Tombstones, former names, and what parts that have ended cannot keep on disk. No client can free these. */
        ENDED(0);

        private final int assuredShares;

        Kind(int assuredShares) {
            this.assuredShares = assuredShares;
        }
    }

    public final Quotas quotas = new Quotas();

    final Context context;
    final Set<Account> accounts = new LinkedHashSet<>();
    final Set<Occupant> heldBack = new LinkedHashSet<>();

    /** Those with a {@linkplain Account.Use#reserve reservation} that waits. They take turns. */
    final SequencedSet<Account.Use> reserving = new LinkedHashSet<>();

    /** All kinds together. */
    final Pool whole = new Pool(() -> this.limitBytes);

    /** A reserve for puts that others wait for, and for which those others have left no room among the {@link Kind#REQUESTS}. */
    final Pool awaitedPuts = new Pool(() -> Math.max(this.limitBytes / 16, 5L * Limits.VALUE_BYTES / 2));

    /** Whether the last review found a pool closed to some account. */
    boolean anyClosed;

    long tombstones;
    long namePages;

    private final Map<Kind, Pool> pools = new EnumMap<>(Kind.class);
    private final Chore closeAccounts;
    private final Chore relief;
    private final Chore retry;
    private final Chore grant;
    private long limitBytes = UNLIMITED_BYTES;

    /** What a pool that snapshots hold has free at most. By the rule of fairness, its large holders then stop at three times that. */
    private long diskBytes = UNLIMITED_BYTES;

    private long ampleBytes = UNLIMITED_BYTES / 4;

    /** What all pools use beyond their assured shares. */
    private long borrowedBytes;

    private long allowedStepBytes;
    private long parkedBytes;

    public Budget(Context context) {
        this.context = context;
        for (Kind kind : Kind.values()) {
            pools.put(kind, new Pool(() -> limitBytes(kind)));
        }
        closeAccounts = sweep(this::reviewAccounts);
        grant = sweep(this::grant);
        Chore afterFiring = sweep(this::relieve);
        relief = new Chore(context.timers.afterMillis(RELIEF_MILLIS), afterFiring::schedule);
        retry = new Chore(context.timers.afterMillis(RETRY_MILLIS), afterFiring::schedule);
    }

    /** It is the shard's work, whichever part asks for it. */
    private Chore sweep(Runnable work) {
        return new Chore(context.sweeping::add, () -> context.owner.runFor(null, work));
    }

    /** See {@link dev.tidelock.engine.Admin#limitMemory}. */
    public void limit(long newLimitBytes, long stepBytes) {
        allowedStepBytes = stepBytes;
        if (limitBytes != Math.min(newLimitBytes, UNLIMITED_BYTES)) {
            limitBytes = Math.min(newLimitBytes, UNLIMITED_BYTES);
            borrowedBytes = Arrays.stream(Kind.values())
                    .mapToLong(kind -> borrowedBytes(kind, pool(kind)))
                    .sum();
            noteNewLimit();
        }
    }

    /** Takes what one buffer may keep on the disk. Returns whether every part must be told, as {@link Quotas} says. */
    public boolean limitDisk(long bufferDiskBytes) {
        long before = diskBytes;
        diskBytes = LEAST_DISK_BYTES + Math.min(bufferDiskBytes, UNLIMITED_BYTES);
        if (before != diskBytes && Math.min(before, diskBytes) < limitBytes) {
            noteNewLimit();
        }
        return quotas.setBufferDiskBytes(bufferDiskBytes);
    }

    /** To be called with all parts, after {@link #limitDisk} has left no allowance. */
    public void weighReserve(Stream<LivePart> parts) {
        quotas.addedBytes = parts.mapToLong(part -> part.backlog.reserve.weigh(
                        part.backlog.bytes() + part.account.of(Kind.STATE).bytes()))
                .sum();
    }

    private void noteNewLimit() {
        ampleBytes = Math.min(limitBytes / 4, diskBytes);
        // Each deploy on the server moves the limit, so thousands of accounts are visited only if it concerns any.
        if (anyClosed || pools.values().stream().anyMatch(this::isShort)) {
            closeAccounts.schedule();
        }
        relief.schedule();
    }

    public void countEnded(long moreBytes) {
        add(Kind.ENDED, pool(Kind.ENDED), moreBytes);
    }

    /** What one step may add. It cannot be held back halfway, and is copied several times on its way to the disks. */
    public long stepBytes() {
        return Math.clamp(Math.max(allowedStepBytes, limitBytes * 3 / 10), LEAST_STEP_BYTES, Step.MOST_BYTES);
    }

    /** Steps that are found and cannot fire yet may hold as much together as one may add. A small one is always kept. */
    public boolean tryPark(long valueBytes) {
        boolean fits = valueBytes <= SMALL_STEP_BYTES || parkedBytes == 0 || parkedBytes + valueBytes <= stepBytes();
        parkedBytes += fits ? valueBytes : 0;
        return fits;
    }

    public void unpark(long valueBytes) {
        parkedBytes -= valueBytes;
    }

    /** Nothing that a client can do removes a tombstone, so they must not crowd out the rest. */
    public boolean hasRoomForTombstone() {
        return tombstones * Account.TOMBSTONE_BYTES < limitBytes / 16;
    }

    /** Former names, and the hashes of retired ones, have a share of their own. Without it a port reads the disk, or before level 3 it errs. */
    public boolean hasRoomForNamePage() {
        return namePages * Account.NAME_PAGE_BYTES < limitBytes / 16;
    }

    /** These count as tombstones, and leave half of the room to the real ones. */
    public boolean hasRoomForErasedWorker() {
        return tombstones * Account.TOMBSTONE_BYTES < limitBytes / 32;
    }

    /** For a deployment whose contents take so many bytes here. What a move or a change brings may pass the limit until it is sealed. */
    public Space space(long usedBytes, @Nullable PartStore part) {
        long mostBytes = limitBytes * 3 / 2;
        Map<String, Long> excessBytes = new HashMap<>();
        if (part != null) {
            part.keyed().forEach(table -> excessBytes.put(table.buffer.name(), table.excessBytes()));
            excessBytes.put(Space.CLIENTS, part.excessOfClients());
            excessBytes.values().removeIf(bytes -> bytes == 0);
        }
        return new Space(
                usedBytes,
                Math.max(usedBytes, mostBytes - Math.max(0, whole.usedBytes() - usedBytes)),
                Map.copyOf(Maps.transformValues(excessBytes, bytes -> (double) bytes / Math.max(1, mostBytes))));
    }

    Pool pool(Kind kind) {
        return requireNonNull(pools.get(kind));
    }

    /** So little is used that no pool can be short, which spares puts and takes all further arithmetic. */
    public boolean isAmple() {
        return whole.usedBytes() < ampleBytes;
    }

    void add(Kind kind, Pool pool, long moreBytes) {
        borrowedBytes -= borrowedBytes(kind, pool);
        pool.add(moreBytes);
        borrowedBytes += borrowedBytes(kind, pool);
        whole.add(moreBytes);
        if (moreBytes < 0) {
            if (!heldBack.isEmpty()) {
                relief.schedule();
            }
            if (!reserving.isEmpty()) {
                grant.schedule();
            }
        } else if (!isAmple()) {
            relief.schedule();
            if (isShort(pool)) {
                // An occupant notices a shortage with its next item, and thousands of empty ones could each take one.
                closeAccounts.schedule();
            }
        }
    }

    /** Whether it would turn away an empty holder of some part. */
    private boolean isShort(Pool pool) {
        return !isAmple() && !pool.allows(pool.usedBytes(), 0, 0);
    }

    private void reviewAccounts() {
        anyClosed = false;
        accounts.forEach(Account::reviewIfClosed);
    }

    /** Somebody waits for room. */
    void scheduleRelief() {
        relief.schedule();
    }

    private long limitBytes(Kind kind) {
        long heapBytes = heapLimitBytes(kind);
        return switch (kind) {
            case LOOSE_ITEMS, KEPT_TAKES, STATE ->
                Math.min(heapBytes, pool(kind).usedBytes() + diskBytes);
            // These are not saved, are small beside the chunks that they stand for, or have a bound for each client.
            case LOADED_ITEMS, MERGES, CHUNK_LISTS, CLIENTS, TIMEOUTS, REQUESTS, ROUNDS, ENDED -> heapBytes;
        };
    }

    private long heapLimitBytes(Kind kind) {
        long othersBytes = borrowedBytes - borrowedBytes(kind, pool(kind));
        long commonBytes = limitBytes / SHARES * COMMON_SHARES;
        return assuredBytes(kind)
                + switch (kind) {
                    case MERGES -> 0;
                    case CHUNK_LISTS -> commonBytes;
                    default -> Math.max(0, commonBytes - othersBytes);
                };
    }

    private long assuredBytes(Kind kind) {
        return limitBytes / SHARES * kind.assuredShares;
    }

    private long borrowedBytes(Kind kind, Pool pool) {
        return Math.max(0, pool.usedBytes() - assuredBytes(kind));
    }

    /**
     * Brings each pool that is over five eighths full as far below that, and lets those go on who now may. A fixed step down
     * would start hundreds of writes at once among thousands of small buffers.
     */
    private void relieve() {
        for (Pool pool : pools.values()) {
            var _ = pool.evict(2 * (pool.usedBytes() - pool.limitBytes() / 8 * 5), context.nowNanos);
        }
        grant();
        if (!heldBack.isEmpty()) {
            reviewAccounts();
            List.copyOf(heldBack).forEach(occupant -> occupant.use.relieve(occupant));
            retry.schedule();
        }
    }

    private void grant() {
        for (int refused = 0; refused < reserving.size(); ) {
            Account.Use next = reserving.removeFirst();
            refused = next.grantFirst() ? 0 : refused + 1;
            if (next.isReserving()) {
                reserving.add(next);
                relief.schedule();
            }
        }
    }
}
