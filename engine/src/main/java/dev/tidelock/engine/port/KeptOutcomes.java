package dev.tidelock.engine.port;

import dev.tidelock.engine.Limits;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.model.End;

/**
 * Counts a client's lane and kept outcomes towards its own limit, its connector's and its shard's. While it is over one
 * of them, its operations wait.
 */
final class KeptOutcomes extends Occupant {
    /** A lane with its ledger's first page and without its name. A follower needs about half of this. */
    private static final long LANE_BYTES = 1024;

    private final ClientLane lane;
    private long valueBytes;
    private long timeoutBytes;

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
        weigh(lane.ledger.heapBytes() - timeoutBytes);
    }

    boolean hasRoomForTimeout() {
        return timeoutBytes == 0 || lane.part.account.of(Budget.Kind.TIMEOUTS).allows(timeoutBytes);
    }

    @Override
    public void close() {
        weigh();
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
    protected void reviewed() {
        lane.refresh();
        lane.part.noteActivity();
    }

    private long laneBytes() {
        return LANE_BYTES + 2L * lane.ledger.client().length();
    }
}
