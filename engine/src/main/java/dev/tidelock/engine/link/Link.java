package dev.tidelock.engine.link;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.proto.Messages;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The conversation with one neighbouring shard. Within a session, messages arrive once and in order. A gap, the
 * host's suspicion or a new leader on either side ends the session, and both sides then say everything afresh. Only
 * progress depends on this; rounds are safe whatever happens to their messages. A new leader's {@link Greeting} goes ahead of its first session.
 */
final class Link {
    private static final int VERSION = 1;

    /** The host can judge a peer only once that has been sent something to answer. A stall here sends no heartbeats. */
    private static final int UNANSWERED_HEARTBEATS = 3;

    /** An earlier epoch wins over so long a silence: a shard that was put back from a backup, or recovered, may have one. */
    private static final long FORGET_EPOCH_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final Messages.Epoch UNKNOWN = Messages.Epoch.getDefaultInstance();

    final OfferWindow offers = new OfferWindow();

    private final Links links;
    private final int peer;
    private final Outbox outbox;
    private Messages.Epoch own;
    private Messages.Epoch theirs = UNKNOWN;
    private long theirsHeardNanos;
    private long sent;
    private long received;
    private boolean up;
    private boolean silent;

    /** The next frame is a greeting. */
    private boolean greeting;

    /** The peer may be in a session with this epoch on the strength of a greeting, though it has never been heard. */
    private boolean greeted;

    private int unansweredHeartbeats;
    private long nextHeartbeatNanos;

    Link(Links links, int peer, long nowNanos) {
        this.links = links;
        this.peer = peer;
        this.own = links.newEpoch();
        this.outbox = new Outbox(nowNanos);
        heard(nowNanos);
    }

    static Messages.Frame.Builder head(int shard, Messages.Epoch sender, Messages.Epoch receiver, long seq) {
        return Messages.Frame.newBuilder()
                .setVersion(VERSION)
                .setShard(shard)
                .setSender(sender)
                .setReceiver(receiver)
                .setSeq(seq);
    }

    boolean isUp() {
        return up;
    }

    boolean isSilent() {
        return silent;
    }

    long dueNanos() {
        return outbox.dueNanos();
    }

    void send(Messages.Message message, List<Integer> way, Urgency urgency) {
        if (up) {
            if (message.hasOffer()) {
                offers.sent(message.getSerializedSize());
            }
            outbox.add(message, way, urgency);
        } else if (greeting && Greeting.mayHave(message)) {
            greeted = true;
            outbox.add(message, List.of(peer), Urgency.NOW);
        }
    }

    void beginGreeting() {
        greeting = true;
    }

    /**
     * Counts a parcel as received here and as sent on the other link, and addresses it anew. Declines one that is out of
     * turn, and one that messages are waiting to join.
     */
    boolean pass(Label label, Link onward, long nowNanos) {
        boolean inTurn = up && label.seq() == received + 1 && label.isBetween(theirs, own);
        if (!inTurn || !onward.up || onward.outbox.holdsParcel()) {
            return false;
        }
        received++;
        theirsHeardNanos = nowNanos;
        heard(nowNanos);
        label.advance();
        onward.address(label);
        onward.outbox.sentParcel(nowNanos);
        return true;
    }

    void receive(Messages.Frame frame, long nowNanos) {
        if (frame.getVersion() != VERSION) {
            return;
        }
        if (isAfter(theirs, frame.getSender())) {
            if (nowNanos - theirsHeardNanos < FORGET_EPOCH_NANOS) {
                return;
            }
            // As if the link were made anew.
            theirs = UNKNOWN;
            breakSession(nowNanos);
        }
        theirsHeardNanos = nowNanos;
        if (isAfter(frame.getSender(), theirs)) {
            theirs = frame.getSender();
            endSession(nowNanos);
            if (frame.getMessagesCount() > 0 && frame.getReceiver().equals(UNKNOWN)) {
                accept(frame, nowNanos);
            }
        }
        if (!frame.getReceiver().equals(own) || frame.getSeq() <= received) {
            return;
        }
        if (frame.getSeq() > received + 1) {
            breakSession(nowNanos);
            return;
        }
        received++;
        accept(frame, nowNanos);
    }

    private void accept(Messages.Frame frame, long nowNanos) {
        heard(nowNanos);
        if (!up) {
            up = true;
            links.listener().linkUp(peer);
        }
        offers.confirmed(frame.getOfferBytesRead());
        for (Messages.Message message : frame.getMessagesList()) {
            if (message.hasOffer() && offers.read(message.getSerializedSize())) {
                outbox.hurry();
            }
            links.listener().receive(peer, message);
        }
    }

    void checkSilence(long nowNanos) {
        if (nowNanos >= nextHeartbeatNanos) {
            nextHeartbeatNanos = nowNanos + Outbox.HEARTBEAT_NANOS;
            unansweredHeartbeats++;
        }
        boolean wasSilent = silent;
        silent = unansweredHeartbeats >= UNANSWERED_HEARTBEATS && links.suspects(peer);
        boolean wasUp = up;
        if (silent && (up || greeted)) {
            breakSession(nowNanos);
        }
        if (silent && !wasSilent && !wasUp) {
            links.listener().linkStaysDown(peer);
        }
    }

    void flush(long nowNanos, Consumer<Turn.Frame> sender) {
        greeting = false;
        outbox.flush(nowNanos, (messages, way) -> sender.accept(encode(messages, way)));
    }

    private void heard(long nowNanos) {
        unansweredHeartbeats = 0;
        nextHeartbeatNanos = nowNanos + Outbox.HEARTBEAT_NANOS;
    }

    private Turn.Frame encode(List<Messages.Message> messages, List<Integer> way) {
        if (way.isEmpty()) {
            ByteString frame = head(links.shard(), own, theirs, ++sent)
                    .setOfferBytesRead(offers.tell())
                    .addAllMessages(messages)
                    .build()
                    .toByteString();
            return new Turn.Frame(peer, frame, links.cargoes.in(frame, messages));
        }
        Label label = Label.along(way);
        address(label);
        return new Turn.Frame(
                peer,
                label.attachTo(
                        Messages.Frame.newBuilder().addAllMessages(messages).build()));
    }

    private void address(Label label) {
        label.address(links.shard(), own, theirs, ++sent);
    }

    private void breakSession(long nowNanos) {
        own = links.newEpoch();
        greeted = false;
        endSession(nowNanos);
    }

    private void endSession(long nowNanos) {
        sent = 0;
        received = 0;
        outbox.clear(nowNanos);
        offers.endSession();
        if (up) {
            up = false;
            links.listener().linkDown(peer);
        }
    }

    private static boolean isAfter(Messages.Epoch one, Messages.Epoch other) {
        return one.getTerm() != other.getTerm() ? one.getTerm() > other.getTerm() : one.getNumber() > other.getNumber();
    }
}
