package dev.tidelock.engine.link;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the bytes of offers that are on their way in one session of a link. A new session offers all that waits, and
 * that much at once could overflow the receiver, which would end the session again.
 */
final class OfferWindow {
    private static final long BYTES = 8L << 20;

    private final Set<Runnable> waiting = new LinkedHashSet<>();
    private long sent;
    private long confirmed;
    private long read;
    private long told;

    /** If not, the sender is run when there is. */
    boolean hasRoomFor(Runnable sender) {
        boolean room = sent - confirmed < BYTES;
        if (!room) {
            waiting.add(sender);
        }
        return room;
    }

    void sent(int bytes) {
        sent += bytes;
    }

    /** The peer has read so many bytes in all. */
    void confirmed(long total) {
        confirmed = Math.max(confirmed, total);
        if (!waiting.isEmpty() && sent - confirmed < BYTES) {
            List<Runnable> senders = List.copyOf(waiting);
            waiting.clear();
            senders.forEach(Runnable::run);
        }
    }

    /** Returns whether the peer should hear of it now. */
    boolean read(int bytes) {
        read += bytes;
        return read - told >= BYTES / 8;
    }

    /** What to tell the peer. */
    long tell() {
        told = read;
        return read;
    }

    void endSession() {
        sent = 0;
        confirmed = 0;
        read = 0;
        told = 0;
        confirmed(0);
    }
}
