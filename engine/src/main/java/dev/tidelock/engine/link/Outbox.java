package dev.tidelock.engine.link;

import dev.tidelock.engine.proto.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * What waits to go on one link, and when it goes. Messages with far to go leave as parcels, which may overtake others
 * that can wait. An urgent message for the neighbour takes everything along, in order.
 */
final class Outbox {
    /** A relay passes a frame on only once it has all of it, so a large one would cross each hop in turn. */
    private static final int FRAME_BYTES = 64 << 10;

    /** A parcel is one more frame, which it must make up for at the relays. */
    private static final int PARCEL_HOPS = 3;

    static final long HEARTBEAT_NANOS = Urgency.EVENTUALLY.waitNanos;

    private final List<Messages.Message> all = new ArrayList<>();
    private final List<Messages.Message> near = new ArrayList<>();
    private final List<Messages.Message> far = new ArrayList<>(0);
    private List<Integer> farWay = List.of();
    private Urgency nearUrgency = Urgency.EVENTUALLY;
    private Urgency farUrgency = Urgency.EVENTUALLY;
    private long frameDueNanos;
    private long parcelDueNanos = Long.MAX_VALUE;

    Outbox(long nowNanos) {
        frameDueNanos = nowNanos;
    }

    long dueNanos() {
        return Math.min(frameDueNanos, parcelDueNanos);
    }

    boolean holdsParcel() {
        return !far.isEmpty();
    }

    void add(Messages.Message message, List<Integer> way, Urgency urgency) {
        all.add(message);
        if (way.size() < PARCEL_HOPS) {
            near.add(message);
            nearUrgency = nearUrgency.atLeast(urgency);
        } else {
            farWay = far.isEmpty() ? way : Links.commonWay(farWay, way);
            far.add(message);
            farUrgency = farUrgency.atLeast(urgency);
        }
    }

    /** Has a frame go now, even if it is empty. */
    void hurry() {
        nearUrgency = Urgency.NOW;
    }

    /** A parcel has left, which does for a heartbeat. */
    void sentParcel(long nowNanos) {
        if (near.isEmpty()) {
            frameDueNanos = nowNanos + HEARTBEAT_NANOS;
        }
    }

    /** Hands over the frames that are due, each with its way if it is a parcel. */
    void flush(long nowNanos, BiConsumer<List<Messages.Message>, List<Integer>> send) {
        if (nearUrgency != Urgency.NOW && holdsParcel()) {
            parcelDueNanos = Math.min(parcelDueNanos, nowNanos + farUrgency.waitNanos);
            if (dueNanos() <= nowNanos) {
                split(far, farWay, send);
                clearFar();
                all.clear();
                all.addAll(near);
                sentParcel(nowNanos);
            }
        }
        frameDueNanos = Math.min(frameDueNanos, nowNanos + nearUrgency.waitNanos);
        if (frameDueNanos <= nowNanos) {
            split(all, List.of(), send);
            clear(nowNanos + HEARTBEAT_NANOS);
        }
    }

    void clear(long nextFrameNanos) {
        all.clear();
        near.clear();
        nearUrgency = Urgency.EVENTUALLY;
        frameDueNanos = nextFrameNanos;
        clearFar();
    }

    private void clearFar() {
        far.clear();
        farUrgency = Urgency.EVENTUALLY;
        parcelDueNanos = Long.MAX_VALUE;
    }

    /** Makes at least one frame. */
    private static void split(
            List<Messages.Message> messages,
            List<Integer> way,
            BiConsumer<List<Messages.Message>, List<Integer>> send) {
        int next = 0;
        do {
            int first = next;
            for (long bytes = 0; next < messages.size() && bytes < FRAME_BYTES; next++) {
                bytes += messages.get(next).getSerializedSize();
            }
            send.accept(messages.subList(first, next), way);
        } while (next < messages.size());
    }
}
