package dev.tidelock.engine.part;

import com.google.common.math.LongMath;
import dev.tidelock.automaton.Step;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Space;
import dev.tidelock.engine.store.Sharing;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one shard's buffers and clients may take, and who waits when it runs short.
 *
 * <p>Past the limit, each occupant still has a modest allowance, so that one hoarder does not stop the rest. Very many
 * occupants would fill any heap so. The allowance therefore halves with each <i>notch</i> that such occupants take past
 * the limit, until even an empty occupant gets nothing. Each {@link Kind} is judged by its own occupants, so full buffers
 * never close the takes that would empty them.
 *
 * <p>An empty occupant that {@linkplain Occupant#makesRoom makes room} stays open for some more notches. After those, items
 * are <i>rationed</i>: it opens only for a step that has been given a pass, and such steps may add only a few notches in all.
 */
public final class Budget {
    private static final int NOTCHES_IN_LIMIT = 32;
    private static final int NOTCHES_BEFORE_HALVING = 8;
    private static final int NOTCHES_UNTIL_CLOSED = 16;
    private static final int NOTCHES_UNTIL_RATIONED = 20;

    /** What the steps with a pass may add to one connector's items. All connectors together get twice as much. */
    private static final int NOTCHES_LENT = 4;

    /** A connector whose occupants take more than so many notches feels the shortage that much sooner. */
    private static final int NOTCHES_OF_A_HOARDER = 4;

    /** A change of placement may gather the items of several full shards on one, for a while. */
    private static final int LIMITS_INHERITED = 3;

    private static final int TOMBSTONE_BYTES = 104;
    private static final long SMALL_STEP_BYTES = 64 << 10;
    private static final long LEAST_STEP_BYTES = 4L * Limits.VALUE_BYTES;

    /** Room comes an item at a time, and is offered to all who wait once in this time. */
    private static final long WAKE_MILLIS = 5;

    public enum Kind {
        ITEMS(0, Limits.MODEST_BYTES),
        KEPT_TAKES(1, Limits.MODEST_BYTES),

        /** Lanes, and outcomes of puts. The whole allowance covers {@link Limits#OPERATIONS_PER_CLIENT} of those. */
        CLIENTS(2, 2 * Limits.MODEST_BYTES),

        /** Refusals of requests that timed out. They come without a step, so holding steps back does not bound them. */
        TIMEOUTS(3, 2 * Limits.MODEST_BYTES);

        final int index;
        final long allowance;

        Kind(int index, long allowance) {
            this.index = index;
            this.allowance = allowance;
        }
    }

    final RoundLoad rounds = new RoundLoad();

    private final Set<Account> accounts = new LinkedHashSet<>();
    private final Set<Occupant> heldBack = new LinkedHashSet<>();
    private final Chore wake;
    private final Chore reviewAll;

    /** For each kind, what its occupants have, up to the size of one value each. */
    private final long[] modestBytes = new long[Kind.values().length];

    private long bytes;
    private long savedPutBytes;
    private long requestBytes;
    private long lentBytes;
    private long tombstones;
    private long allowedStepBytes;
    private long parkedBytes;
    private long endedBytes;
    private long limitBytes = Long.MAX_VALUE;
    private long requestLimitBytes = Long.MAX_VALUE;
    private long notchBytes = Long.MAX_VALUE;

    public Budget(Context context) {
        wake = new Chore(context.timers.afterMillis(WAKE_MILLIS), () -> {
            List.copyOf(heldBack).forEach(Occupant::review);
            accounts.forEach(Account::reconsiderPasses);
        });
        reviewAll = new Chore(
                context.sweeping::add,
                () -> accounts.forEach(account -> {
                    account.review();
                    account.reconsiderPasses();
                }));
    }

    public void limit(long newLimitBytes) {
        if (newLimitBytes == limitBytes) {
            return;
        }
        changeEnded(() -> limitBytes = newLimitBytes);
        notchBytes = Math.max(Limits.MODEST_BYTES, limitBytes / NOTCHES_IN_LIMIT);
        rounds.limit(limitBytes);
        reviewAll.run();
    }

    /**
     * Counts what parts that have ended cannot keep on disk. No client can free that, so it has half the limit to itself, and
     * only the rest is taken from the parts that run.
     */
    public void countEnded(long moreBytes) {
        changeEnded(() -> endedBytes += moreBytes);
    }

    public void limitRequests(long newLimitBytes) {
        requestLimitBytes = newLimitBytes;
    }

    public void allowSteps(long bytes) {
        allowedStepBytes = bytes;
    }

    /** What one step may add. It cannot be held back halfway, and is copied several times on its way to the disks. */
    public long stepBytes() {
        return Math.clamp(Math.max(allowedStepBytes, limitBytes / 2), LEAST_STEP_BYTES, Step.MOST_BYTES);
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

    /** Whether the shard is so far past its limit that not even items which another shard has accepted should come. */
    public boolean isSwamped() {
        return (bytes - limitBytes) / notchBytes >= NOTCHES_UNTIL_CLOSED - NOTCHES_OF_A_HOARDER;
    }

    /**
     * Saved puts outlive their connections, which are what bounds other waiting puts. They have a quarter of the limit to
     * themselves, and as much again for connectors that have little waiting and for puts that others wait behind.
     */
    public boolean hasRoomToSave(long connectorsWaitingBytes, boolean next) {
        return savedPutBytes < limitBytes / (next || connectorsWaitingBytes < Limits.MODEST_BYTES ? 2 : 4);
    }

    /** Tombstones have an eighth of the limit to themselves, since nothing that a client can do removes one. */
    public boolean hasRoomForTombstone() {
        return tombstones * TOMBSTONE_BYTES < limitBytes / 8;
    }

    /** The account is null if the deployment has no part here. */
    public Space space(@Nullable Account account) {
        return space(account == null ? 0 : account.ownBytes);
    }

    /** For a deployment whose contents take so many bytes here. */
    public Space space(long used) {
        long most = LongMath.saturatedMultiply(LIMITS_INHERITED, LongMath.saturatedAdd(limitBytes, notchBytes));
        return new Space(used, Math.max(used, most - Math.max(0, bytes - used)));
    }

    private void changeEnded(Runnable change) {
        long before = endedExcessBytes();
        change.run();
        if (endedExcessBytes() != before) {
            bytes += endedExcessBytes() - before;
            reviewAll.schedule();
        }
    }

    private long endedExcessBytes() {
        return Math.max(0, endedBytes - limitBytes / 2);
    }

    /** Ended parts close an allowance only once they alone pass the limit, and never that of items. */
    private long notches(Kind kind) {
        if (bytes <= limitBytes) {
            return 0;
        }
        long ended = kind == Kind.ITEMS ? 0 : Math.max(0, endedExcessBytes() - limitBytes);
        return Math.min(bytes - limitBytes, modestBytes[kind.index] + ended) / notchBytes;
    }

    private void noteFreed() {
        if (!heldBack.isEmpty()) {
            wake.schedule();
        }
    }

    /** One part's share. */
    public final class Account {
        private final Sharing sharing;
        private final Set<Occupant> occupants = new LinkedHashSet<>();
        private final long[] ownModestBytes = new long[Kind.values().length];
        private long ownBytes;
        private long savedBytes;
        private long ownSavedPutBytes;
        private long ownRequestBytes;
        private long ownLentBytes;
        private long ownTombstones;
        private boolean borrowing;
        private @Nullable Chore passes;
        private boolean open = true;

        Account(Sharing sharing) {
            this.sharing = sharing;
            accounts.add(this);
        }

        /** Counts what cannot be held back. */
        public void add(Kind kind, long moreBytes) {
            add(kind, moreBytes, moreBytes);
        }

        public boolean isClosed(Kind kind) {
            return shortage(kind) >= NOTCHES_UNTIL_CLOSED;
        }

        /** Whether a holder of so many bytes may have more. One that has nothing always may. */
        public boolean allows(Kind kind, long heldBytes) {
            return bytes <= limitBytes
                    || heldBytes
                            <= kind.allowance >> Math.clamp(shortage(kind) - NOTCHES_BEFORE_HALVING, 0, Long.SIZE - 1);
        }

        public boolean isRationed() {
            return shortage(Kind.ITEMS) >= NOTCHES_UNTIL_RATIONED;
        }

        public boolean mayBorrow() {
            return ownLentBytes / NOTCHES_LENT < notchBytes && lentBytes / (2 * NOTCHES_LENT) < notchBytes;
        }

        /** While it borrows, all that its items grow by counts as lent. */
        public void setBorrowing(boolean now) {
            borrowing = now;
            if (!now) {
                lend(-ownLentBytes);
            }
        }

        /** The chore runs when passes may have to be given or taken back. */
        public void onRationing(Chore chore) {
            passes = chore;
        }

        public void reconsiderPasses() {
            if (passes != null && open && (borrowing || isClosed(Kind.ITEMS))) {
                passes.schedule();
            }
        }

        public void review() {
            occupants.forEach(Occupant::review);
        }

        /**
         * Waiting requests may fill three quarters of their limit. A quarter more is for those that others wait
         * behind, and another for connectors that have little waiting.
         */
        public boolean hasRoomToWait(boolean next) {
            int quarters = ownRequestBytes < Limits.MODEST_BYTES ? 5 : (next ? 4 : 3);
            return requestBytes / quarters < requestLimitBytes / 4;
        }

        public void countRequests(long moreBytes) {
            if (open) {
                ownRequestBytes += moreBytes;
                requestBytes += moreBytes;
            }
        }

        public void countSavedPuts(long moreBytes) {
            if (open) {
                ownSavedPutBytes += moreBytes;
                savedPutBytes += moreBytes;
            }
        }

        public void countTombstones(long more) {
            if (open) {
                ownTombstones += more;
                tombstones += more;
            }
        }

        /** The part has dropped its items, and takes no more. */
        public void close() {
            for (Kind kind : Kind.values()) {
                add(kind, -ownBytes, -ownModestBytes[kind.index]);
            }
            countSavedPuts(-ownSavedPutBytes);
            countRequests(-ownRequestBytes);
            countTombstones(-ownTombstones);
            setBorrowing(false);
            open = false;
            accounts.remove(this);
            heldBack.removeAll(occupants);
        }

        private void add(Kind kind, long moreBytes, long moreModestBytes) {
            if (!open) {
                return;
            }
            long change = moreBytes - (sharing.savedBytes() - savedBytes);
            savedBytes = sharing.savedBytes();
            ownBytes += change;
            bytes += change;
            ownModestBytes[kind.index] += moreModestBytes;
            modestBytes[kind.index] += moreModestBytes;
            if (borrowing && kind == Kind.ITEMS) {
                lend(Math.max(change, -ownLentBytes));
            }
            if (moreBytes < 0) {
                noteFreed();
            } else if (change > 0
                    && kind != Kind.TIMEOUTS
                    && notches(kind) >= NOTCHES_UNTIL_CLOSED - NOTCHES_OF_A_HOARDER) {
                // An occupant notices a shortage with its next item, but from here on that is one item too many.
                reviewAll.schedule();
            }
        }

        private void lend(long moreBytes) {
            ownLentBytes += moreBytes;
            lentBytes += moreBytes;
        }

        private long shortage(Kind kind) {
            boolean hoards = ownModestBytes[kind.index] / NOTCHES_OF_A_HOARDER > notchBytes;
            return notches(kind) + (hoards ? NOTCHES_OF_A_HOARDER : 0);
        }
    }

    /** A buffer, or a client's kept outcomes. */
    public abstract static class Occupant {
        private final Budget budget;
        private final Account account;
        private final Kind kind;
        private long heapBytes;
        private boolean overLimit;

        protected Occupant(LivePart part, Kind kind) {
            this.budget = part.budget;
            this.account = part.account;
            this.kind = kind;
            account.occupants.add(this);
        }

        protected abstract boolean isOverOwnLimit();

        /** Whether it must wait when it holds much and the shard is past its limit, though not yet closed. */
        protected boolean hasAllowance() {
            return true;
        }

        /** Whether others could never get rid of what they hold if this occupant took nothing even when empty. */
        protected abstract boolean makesRoom();

        /** {@link #isOverLimit} has changed, although the occupant's contents have not. */
        protected abstract void reviewed();

        public final boolean isOverLimit() {
            return overLimit;
        }

        /** What it holds, as a share of what it could hold beside the shard's other occupants. */
        public final double fullness() {
            double room = Math.max(0.0, (double) budget.limitBytes - budget.bytes);
            return overLimit ? 1 : heapBytes / Math.max((double) kind.allowance, heapBytes + room);
        }

        /** Returns whether {@link #isOverLimit} has changed. */
        public final boolean weigh(long newHeapBytes) {
            account.add(
                    kind,
                    newHeapBytes - heapBytes,
                    Math.min(newHeapBytes, Limits.VALUE_BYTES) - Math.min(heapBytes, Limits.VALUE_BYTES));
            heapBytes = newHeapBytes;
            return judge();
        }

        /** The occupant is gone, and must be empty. */
        public void close() {
            account.occupants.remove(this);
            budget.heldBack.remove(this);
        }

        private void review() {
            if (judge()) {
                reviewed();
            }
        }

        private boolean judge() {
            boolean over = isOverOwnLimit() || (budget.bytes > budget.limitBytes && isOverAllowance());
            if (over == overLimit) {
                return false;
            }
            overLimit = over;
            if (over && account.open) {
                budget.heldBack.add(this);
            } else {
                budget.heldBack.remove(this);
            }
            return true;
        }

        private boolean isOverAllowance() {
            return (account.isClosed(kind) && !makesRoom()) || (hasAllowance() && !account.allows(kind, heapBytes));
        }
    }
}
