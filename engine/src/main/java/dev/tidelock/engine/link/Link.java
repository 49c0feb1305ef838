package dev.tidelock.engine.link;

import dev.tidelock.engine.proto.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The conversation with one neighbouring shard. Within a session, messages arrive once and in order. A gap, a silence
 * or a new leader on either side ends the session, and both sides then say everything afresh. Only progress depends on
 * this; rounds are safe whatever happens to their messages.
 */
final class Link {
    private static final int VERSION = 1;
    /** A relay passes a frame on only once it has all of it, so a large one would cross each hop in turn. */
    private static final int FRAME_BYTES = 64 << 10;

    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private final Links links;
    private final int peer;
    private final List<Messages.Message> outbox = new ArrayList<>();
    private Messages.Epoch own;
    private Messages.Epoch theirs = Messages.Epoch.getDefaultInstance();
    private long sent;
    private long received;
    private boolean up;
    private boolean urgent;
    private long heardNanos;
    private long frameDueNanos;

    Link(Links links, int peer, long nowNanos) {
        this.links = links;
        this.peer = peer;
        this.own = links.newEpoch();
        this.frameDueNanos = nowNanos;
    }

    boolean isUp() {
        return up;
    }

    long dueNanos() {
        return frameDueNanos;
    }

    void send(Messages.Message message, boolean urgentMessage) {
        if (up) {
            outbox.add(message);
            urgent |= urgentMessage;
        }
    }

    void receive(Messages.Frame frame, long nowNanos) {
        if (frame.getVersion() != VERSION || isAfter(theirs, frame.getSender())) {
            return;
        }
        if (isAfter(frame.getSender(), theirs)) {
            theirs = frame.getSender();
            endSession(nowNanos);
        }
        if (!frame.getReceiver().equals(own) || frame.getSeq() <= received) {
            return;
        }
        if (frame.getSeq() > received + 1) {
            breakSession(nowNanos);
            return;
        }
        received++;
        heardNanos = nowNanos;
        if (!up) {
            up = true;
            links.listener().linkUp(peer);
        }
        frame.getMessagesList().forEach(message -> links.listener().receive(peer, message));
    }

    void checkSilence(long nowNanos) {
        if (up && nowNanos - heardNanos > SILENCE_NANOS) {
            breakSession(nowNanos);
        }
    }

    void flush(long nowNanos, Links.Sender sender) {
        if (!urgent && nowNanos < frameDueNanos) {
            frameDueNanos = outbox.isEmpty() ? frameDueNanos : Math.min(frameDueNanos, nowNanos + LINGER_NANOS);
            return;
        }
        urgent = false;
        frameDueNanos = nowNanos + HEARTBEAT_NANOS;
        int next = 0;
        do {
            Messages.Frame.Builder frame = Messages.Frame.newBuilder()
                    .setVersion(VERSION)
                    .setShard(links.shard())
                    .setSender(own)
                    .setReceiver(theirs)
                    .setSeq(++sent);
            for (long bytes = 0; next < outbox.size() && bytes < FRAME_BYTES; next++) {
                frame.addMessages(outbox.get(next));
                bytes += outbox.get(next).getSerializedSize();
            }
            sender.send(peer, frame.build().toByteString());
        } while (next < outbox.size());
        outbox.clear();
    }

    private void breakSession(long nowNanos) {
        own = links.newEpoch();
        endSession(nowNanos);
    }

    private void endSession(long nowNanos) {
        sent = 0;
        received = 0;
        outbox.clear();
        frameDueNanos = nowNanos;
        if (up) {
            up = false;
            links.listener().linkDown(peer);
        }
    }

    private static boolean isAfter(Messages.Epoch one, Messages.Epoch other) {
        return one.getTerm() != other.getTerm() ? one.getTerm() > other.getTerm() : one.getNumber() > other.getNumber();
    }
}
