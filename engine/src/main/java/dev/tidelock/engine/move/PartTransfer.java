package dev.tidelock.engine.move;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.deploy.Stocks;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.part.PartLocations;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayDeque;
import java.util.Deque;

/** One attempt to copy a part, within one session of a link: its state at the start, and then every change to it. */
final class PartTransfer {
    /** Small, since the target's other connectors wait for the same records. */
    private static final long LEAST_WINDOW_BYTES = 2L << 20;

    private static final long MOST_WINDOW_BYTES = 16L << 20;
    private static final long BACKLOG_BYTES = 32L << 20;
    /** A target that lacks no more than this has nothing to gain from another lap. */
    private static final long CLOSE_BYTES = 256 << 10;

    /** A transfer that the target has yet to save, and the bytes of changes up to when it left. */
    private record Sent(long number, int bytes, long changedBytes) {}

    final long attempt;
    private final Context context;
    private final int target;
    private final Messages.Message head;
    private final Shipment state;
    private final RecordWriter changes = new RecordWriter();
    private final Deque<ByteString> backlog = new ArrayDeque<>();
    private final Deque<Sent> unsaved = new ArrayDeque<>();
    private long number;
    private long stateBytes;
    private long changedBytes;
    private long backlogBytes;
    private long unsavedBytes;
    /** A lap begins when everything has been sent, and ends when that is saved. Its last transfer, or 0 between laps. */
    private long lapEnd;

    private long lagBytes = Integer.MAX_VALUE;
    private boolean finished;

    PartTransfer(Context context, PartStore part, int target, long attempt) {
        context.count(Counter.COPIES_BEGUN);
        this.context = context;
        this.target = target;
        this.attempt = attempt;
        this.state = Stocks.copy(part);
        Effect.Locate own = part.location();
        this.head = Messages.Message.newBuilder()
                .setDeployment(part.part().deployment())
                .setReceiver(PartLocations.stay(own.origin(), own.moves() + 1))
                .build();
        // These go first, so that the target links to the neighbours while the rest arrives.
        part.locations().stream().filter(other -> !other.equals(own)).forEach(changes::write);
        transfer(changes.finish(), false);
    }

    void add(Effect effect) {
        changes.write(effect);
    }

    /** Sends what the window allows. With {@code last}, the target starts the part after that. */
    void send(boolean last) {
        if (!changes.isEmpty()) {
            ByteString record = changes.finish();
            backlog.add(record);
            backlogBytes += record.size();
            changedBytes += record.size();
        }
        while (!isAllSent() && unsavedBytes < windowBytes()) {
            ByteString record;
            if (state.hasMore()) {
                record = state.next(context.host.pieceBytes());
                stateBytes += record.size();
            } else {
                record = backlog.remove();
                backlogBytes -= record.size();
            }
            transfer(record, false);
        }
        if (isAllSent() && !finished && (last || lapEnd == 0)) {
            finished = last;
            transfer(ByteString.EMPTY, last);
            lapEnd = number;
        }
    }

    /** Returns whether this ends a lap after which the target is as close behind as it will get. */
    boolean acknowledge(long saved) {
        while (!unsaved.isEmpty() && unsaved.element().number() <= saved) {
            unsavedBytes -= unsaved.remove().bytes();
        }
        if (lapEnd == 0 || saved < lapEnd) {
            return false;
        }
        lapEnd = 0;
        long before = lagBytes;
        lagBytes = unsavedBytes + backlogBytes;
        return backlog.isEmpty() && (lagBytes <= CLOSE_BYTES || 4 * lagBytes >= 3 * before);
    }

    /** Whether the part changes faster than the target saves. */
    boolean isOverwhelmed() {
        return backlogBytes > BACKLOG_BYTES + stateBytes / 2;
    }

    private boolean isAllSent() {
        return !state.hasMore() && backlog.isEmpty();
    }

    /** The feed may go twice as fast as the part changes, whatever the round trip. */
    private long windowBytes() {
        long changedMeanwhile =
                unsaved.isEmpty() ? 0 : changedBytes - unsaved.element().changedBytes();
        return Math.min(MOST_WINDOW_BYTES, LEAST_WINDOW_BYTES + 2 * changedMeanwhile);
    }

    private void transfer(ByteString record, boolean last) {
        Messages.Transfer.Builder transfer = Messages.Transfer.newBuilder()
                .setAttempt(attempt)
                .setFirst(number == 0)
                .setNumber(++number)
                .setRecord(record)
                .setLast(last);
        unsaved.add(new Sent(number, record.size(), changedBytes));
        unsavedBytes += record.size();
        context.links.send(target, head.toBuilder().setTransfer(transfer).build(), Urgency.NOW);
    }
}
