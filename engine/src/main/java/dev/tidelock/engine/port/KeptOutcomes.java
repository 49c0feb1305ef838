package dev.tidelock.engine.port;

import com.google.common.primitives.Longs;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.part.Account;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.model.End;

/**
 * Counts a client's lane and kept outcomes towards its own limit, its connector's and its shard's. While it is over one
 * of them, its operations wait.
 *
 * <p>The outcomes of a client that keeps many and has stopped saying done are sealed, so it waits only for the disk. Those of one
 * that does say done would be gone before they were written.
 */
final class KeptOutcomes extends Occupant.Paged {
    /** A lane with its ledger's first page and without its name. A follower needs about half of this. */
    static final long LANE_BYTES = 1024;

    private static final long QUIET_MILLIS = 100;

    private final ClientLane lane;
    private boolean watched;
    private boolean evicted;
    private long valueBytes;
    private long timeoutBytes;
    private long listBytes;

    KeptOutcomes(ClientLane lane) {
        super(lane.part, lane.port.kind() == End.Kind.TAKE ? Budget.Kind.KEPT_TAKES : Budget.Kind.CLIENTS);
        this.lane = lane;
        lane.part.account.of(Budget.Kind.CLIENTS).add(laneBytes());
    }

    /** To be called when outcomes have come or gone, and before the lane is refreshed. */
    void weigh() {
        lane.part.keptBytes += lane.ledger.keptBytes() - valueBytes;
        valueBytes = lane.ledger.keptBytes();
        if (timeoutBytes != lane.ledger.timeoutBytes()) {
            lane.part.account.of(Budget.Kind.TIMEOUTS).add(lane.ledger.timeoutBytes() - timeoutBytes);
            timeoutBytes = lane.ledger.timeoutBytes();
        }
        if (listBytes != lane.ledger.listBytes()) {
            countList(lane.ledger.listBytes());
        }
        weigh(lane.ledger.heapBytes() - timeoutBytes);
        watch();
    }

    private void countList(long bytes) {
        lists().add(bytes - listBytes);
        listBytes = bytes;
    }

    private Account.Use lists() {
        return lane.part.account.of(Budget.Kind.CHUNK_LISTS);
    }

    @Override
    public long evict() {
        evicted = true;
        watch();
        return sealing().isWorthAFile(lane.ledger) && !EphemeralNames.isEphemeral(lane) ? heapBytes() : 0;
    }

    void watch() {
        if (!watched && isHeavy()) {
            watched = true;
            lookLater();
        }
    }

    private boolean isHeavy() {
        return lane.ledger.heapBytes() > lane.part.context.host.chunks().headBytes()
                || isOverLimit()
                || evicted
                || !hasRoomForTimeout();
    }

    private void lookLater() {
        long firstSeq = lane.ledger.firstLooseSeq();
        boolean soon = lane.ledger.hasSealed() && maySeal();
        lane.part.context.timers.afterMillis(soon ? 0 : QUIET_MILLIS).accept(() -> look(firstSeq));
    }

    private void look(long firstSeqBefore) {
        boolean heavy = isHeavy();
        evicted = false;
        if (!lane.part.isAlive() || !heavy || !sealing().isWorthAFile(lane.ledger)) {
            watched = false;
        } else if (lane.ledger.firstLooseSeq() == firstSeqBefore && maySeal()) {
            sealing().sealOldest(lane.ledger, () -> {
                watched = false;
                if (lane.part.isAlive() && lane.port.store.holds(lane.ledger)) {
                    weigh();
                    reviewed();
                    lane.sweep.schedule();
                }
            });
        } else {
            lookLater();
        }
    }

    private Sealing sealing() {
        return new Sealing(lane.part, () -> lane.part.isRunning() && lane.port.store.holds(lane.ledger));
    }

    /** Answers that wait for a slow client keep their items in the heap, sealed or not. On a nearly full disk, the limits of memory hold the client back. */
    private boolean maySeal() {
        return lane.part.isRunning()
                && !EphemeralNames.isEphemeral(lane)
                && sealing().hasRoom()
                && (listBytes == 0 || lists().allows(listBytes))
                && lane.sessions.stream().noneMatch(PortSession::isCongested);
    }

    boolean hasRoomForTimeout() {
        return timeoutBytes == 0 || lane.part.account.of(Budget.Kind.TIMEOUTS).allows(timeoutBytes);
    }

    @Override
    public void close() {
        weigh();
        countList(0);
        super.close();
        lane.part.account.of(Budget.Kind.CLIENTS).add(-laneBytes());
    }

    /** A writer that keeps nothing always may, since its put may be what lets an item out of a buffer. */
    @Override
    protected boolean hasRoom() {
        long mostBytes = lane.part.keptBytes > Limits.CONNECTOR_KEPT_BYTES ? Limits.MODEST_BYTES : Limits.KEPT_BYTES;
        return valueBytes <= mostBytes && (super.hasRoom() || (heapBytes() == 0 && lane.port.kind() == End.Kind.PUT));
    }

    @Override
    public long roomBytes() {
        long withinConnector =
                Math.max(Limits.CONNECTOR_KEPT_BYTES - lane.part.keptBytes, Limits.MODEST_BYTES - valueBytes);
        return Longs.min(super.roomBytes(), Limits.KEPT_BYTES - valueBytes, withinConnector);
    }

    @Override
    protected void reviewed() {
        watch();
        lane.refresh();
        lane.part.noteActivity();
    }

    private long laneBytes() {
        return LANE_BYTES + 2L * lane.ledger.client().length();
    }
}
