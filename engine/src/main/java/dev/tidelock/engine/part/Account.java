package dev.tidelock.engine.part;

import dev.tidelock.engine.PartId;
import dev.tidelock.engine.Pool;
import dev.tidelock.engine.part.Budget.Kind;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Sharing;
import dev.tidelock.model.End;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one part holds of its shard's {@link Budget}. For the rule of fairness, it is the owner of all the part's holders. */
public final class Account {
    static final int TOMBSTONE_BYTES = 104;
    public static final int NAME_PAGE_BYTES = 4200;

    private record Reservation(long bytes, Runnable granted) {}

    private record OwnedHolder(Account account, Pool.Evictable holder) implements Pool.Evictable {
        @Override
        public long stalledSinceNanos(long nowNanos) {
            return holder.stalledSinceNanos(nowNanos);
        }

        @Override
        public long evict() {
            long[] freedBytes = new long[1];
            account.run(() -> freedBytes[0] = holder.evict());
            return freedBytes[0];
        }
    }

    private final Budget budget;
    private final PartStore store;
    private final PartId id;
    private final Map<Kind, Use> uses = new EnumMap<>(Kind.class);
    private final Use requests;
    private long tombstones;
    private long namePages;
    private long reserveBytes;
    private boolean open = true;

    Account(Budget budget, PartStore store) {
        this.budget = budget;
        this.store = store;
        this.id = PartId.of(store.part());
        this.requests = of(Kind.REQUESTS);
        budget.accounts.add(this);
    }

    public Use of(Kind kind) {
        return uses.computeIfAbsent(kind, Use::new);
    }

    /** What a copy of the part holds too. */
    public long storedBytes() {
        return uses.values().stream()
                .filter(use -> use.kind != Kind.LOADED_ITEMS && use.kind != Kind.REQUESTS && use.kind != Kind.ROUNDS)
                .mapToLong(use -> use.bytes)
                .sum();
    }

    /** A request that is next in its lane counts as a holder of its own, since all the others may be waiting for it. */
    public boolean hasRoomToWait(boolean next) {
        return requests.allows(next ? 0 : requests.bytes);
    }

    /** Whether the shard's {@linkplain Budget#awaitedPuts reserve} has room for a put. A part that holds much of it leaves some to others. */
    public boolean hasRoomInReserve(long putBytes) {
        return budget.awaitedPuts.allows(reserveBytes + putBytes, 0, putBytes);
    }

    public void countInReserve(long moreBytes) {
        if (open) {
            reserveBytes += moreBytes;
            budget.awaitedPuts.add(moreBytes);
        }
    }

    /** Requests of so many bytes surely {@linkplain #hasRoomToWait have room}. */
    public long roomToWait() {
        return requests.roomBytes(requests.bytes);
    }

    public void countRequests(long moreBytes) {
        requests.add(moreBytes);
    }

    public void countTombstones(long more) {
        if (open) {
            tombstones += more;
            budget.tombstones += more;
            of(Kind.ENDED).add(more * TOMBSTONE_BYTES);
        }
    }

    public void countNamePages(long more) {
        if (open) {
            namePages += more;
            budget.namePages += more;
            of(Kind.ENDED).add(more * NAME_PAGE_BYTES);
        }
    }

    /** The part has dropped its items, and takes no more. */
    public void close() {
        countTombstones(-tombstones);
        countNamePages(-namePages);
        countInReserve(-reserveBytes);
        uses.values().forEach(Use::close);
        open = false;
        budget.accounts.remove(this);
    }

    /** A limit that the part's occupants have of their own has changed. */
    public void review() {
        List.copyOf(uses.values()).forEach(Use::review);
    }

    void reviewIfClosed() {
        run(() -> uses.values().forEach(Use::reviewIfClosed));
    }

    /** For what the budget has this part do. */
    void run(Runnable work) {
        budget.context.owner.runFor(id, work);
    }

    /** The part's use of one pool. */
    public final class Use {
        private final Kind kind;
        private final Pool pool;
        private final @Nullable Sharing sharing;
        private final Set<Occupant> occupants = new LinkedHashSet<>(0);
        private final Deque<Reservation> reservations = new ArrayDeque<>(0);

        /** As if no value were shared. */
        private long grossBytes;

        private long bytes;
        private boolean wasClosed;

        private Use(Kind kind) {
            this.kind = kind;
            this.pool = budget.pool(kind);
            this.sharing = switch (kind) {
                case LOOSE_ITEMS -> store.sharing(End.Kind.PUSH);
                case KEPT_TAKES -> store.sharing(End.Kind.TAKE);
                case STATE -> store.sharing(End.Kind.CELL);
                default -> null;
            };
        }

        public long bytes() {
            return bytes;
        }

        public void add(long moreBytes) {
            grossBytes += moreBytes;
            if (open) {
                set(sharing == null ? grossBytes : Math.max(0, grossBytes - sharing.savedBytes()));
            }
        }

        /** Whether a holder of so many bytes may have more. Empty buffers and readers go on while the shard as a whole has room. */
        public boolean allows(long heldBytes) {
            return budget.isAmple()
                    || pool.allows(bytes, heldBytes, 0)
                    || (heldBytes == 0
                            && (kind == Kind.LOOSE_ITEMS || kind == Kind.KEPT_TAKES)
                            && budget.whole.allows(bytes, 0, 0));
        }

        /** The same for a holder that empties only if others can grow. It leaves them as much again, up to a quarter of the pool. */
        public boolean allowsWithSpare(long heldBytes) {
            return budget.isAmple() || pool.allows(bytes, heldBytes, Math.min(heldBytes, pool.limitBytes() / 4));
        }

        /** Whether the pool holds twice its limit, which holders reach that must grow before they can shrink. */
        public boolean isOverdrawn() {
            return pool.usedBytes() / 2 > pool.limitBytes();
        }

        /** See {@link Pool#roomBytes}. */
        long roomBytes(long heldBytes) {
            return pool.roomBytes(bytes, heldBytes);
        }

        /** Counts so many bytes as soon as there is room, and then runs {@code granted}. The caller gives them back. */
        public void reserve(long moreBytes, Runnable granted) {
            reservations.add(new Reservation(moreBytes, granted));
            if (open && reservations.size() == 1 && !grantFirst()) {
                budget.reserving.add(this);
                budget.scheduleRelief();
            }
        }

        boolean isReserving() {
            return !reservations.isEmpty();
        }

        boolean grantFirst() {
            Reservation first = reservations.peek();
            if (first == null) {
                return false;
            }
            var _ = pool.evict(pool.shortfallBytes(bytes, 0, first.bytes()), budget.context.nowNanos);
            if (!pool.allows(bytes, 0, first.bytes())) {
                return false;
            }
            add(reservations.remove().bytes());
            run(first.granted());
            return true;
        }

        void relieve(Occupant occupant) {
            run(occupant::relieve);
        }

        void join(Occupant occupant) {
            occupants.add(occupant);
            if (open && occupant instanceof Pool.Evictable evictable) {
                pool.watch(new OwnedHolder(Account.this, evictable));
            }
        }

        void leave(Occupant occupant) {
            occupants.remove(occupant);
            setHeldBack(occupant, false);
            if (occupant instanceof Pool.Evictable evictable) {
                pool.unwatch(new OwnedHolder(Account.this, evictable));
            }
        }

        void setHeldBack(Occupant occupant, boolean heldBack) {
            if (heldBack && open) {
                budget.heldBack.add(occupant);
                budget.scheduleRelief();
            } else {
                budget.heldBack.remove(occupant);
                wasClosed = false;
            }
        }

        private void set(long newBytes) {
            long moreBytes = newBytes - bytes;
            if (moreBytes != 0) {
                bytes = newBytes;
                budget.add(kind, pool, moreBytes);
            }
        }

        private void review() {
            List.copyOf(occupants).forEach(Occupant::rejudge);
        }

        private void reviewIfClosed() {
            boolean closed = !allows(0);
            if (closed && !wasClosed) {
                review();
            }
            wasClosed = closed;
            budget.anyClosed |= closed;
        }

        private void close() {
            List.copyOf(occupants).forEach(this::leave);
            reservations.clear();
            set(0);
        }
    }
}
