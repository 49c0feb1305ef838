package dev.tidelock.engine.turn;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Shares a shard's log between the parts that have puts to fire. Each has a slice of every record. One that needs more is
 * <i>held</i> until the {@link BulkWindow} has room to grant it that. So a quiet connector never waits for another's backlog,
 * and those that have one share what the others leave.
 */
public final class LogShares {
    /** A part is granted n slices at a time if n² times this waits at its ports. */
    private static final int BYTES_FOR_A_SLICE = 256 << 10;

    private static final int MOST_SLICES = 6;

    /** What one part may fire. */
    public final class Share {
        private final LongSupplier waitingBytes;
        private final List<Runnable> awaitingGrant = new ArrayList<>(0);
        private long bytesLeft;
        private long slicedRecord = -1;

        /** {@code waitingBytes} are those of the puts at the part's ports. */
        public Share(LongSupplier waitingBytes) {
            this.waitingBytes = waitingBytes;
        }

        /** Whether the part may fire more now. If not, {@code goOn} runs once it may. */
        public boolean hasRoom(Runnable goOn) {
            if (awaitingGrant.isEmpty()) {
                if (slicedRecord != openRecord.getAsLong()) {
                    slicedRecord = openRecord.getAsLong();
                    bytesLeft = Math.max(bytesLeft, sliceBytes.getAsInt());
                }
                if (bytesLeft == 0 && held.isEmpty() && window.hasRoom()) {
                    grant();
                }
                if (bytesLeft > 0) {
                    return true;
                }
                held.add(this);
            }
            awaitingGrant.add(goOn);
            return false;
        }

        /** It has added so much to the record, or to a round. A run of steps or a large item may be more than was left. */
        public void spend(long bytes) {
            window.add(Math.max(0, bytes - bytesLeft));
            bytesLeft = Math.max(0, bytesLeft - bytes);
        }

        /** The grant rises more slowly than the backlog, so that connectors which stay behind tend to equal shares. */
        private void grant() {
            long slices = (long) Math.sqrt((double) waitingBytes.getAsLong() / BYTES_FOR_A_SLICE);
            bytesLeft = (long) Math.clamp(slices, 1, MOST_SLICES) * sliceBytes.getAsInt();
            window.add(bytesLeft);
        }
    }

    final BulkWindow window;

    private final IntSupplier sliceBytes;
    private final LongSupplier openRecord;
    private final Deque<Share> held = new ArrayDeque<>();

    LogShares(IntSupplier sliceBytes, LongSupplier openRecord) {
        this.sliceBytes = sliceBytes;
        this.openRecord = openRecord;
        this.window = new BulkWindow(sliceBytes);
    }

    /** Gives out the room that commits have made. */
    void advanceTo(long nowNanos) {
        window.advanceTo(nowNanos);
        while (!held.isEmpty() && window.hasRoom()) {
            Share share = held.remove();
            share.grant();
            share.awaitingGrant.forEach(Runnable::run);
            share.awaitingGrant.clear();
        }
    }

    /** Whether {@link #advanceTo} may have something to give. */
    boolean hasWork() {
        return !held.isEmpty() && (window.hasRoom() || window.hasUntimedCommits());
    }

    /** Whether parts wait for room that only the open record's commit can make. Steps that went into a round add nothing to that record. */
    boolean awaitRecord() {
        return !held.isEmpty() && window.hasUncutBytes();
    }
}
