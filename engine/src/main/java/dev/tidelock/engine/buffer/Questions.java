package dev.tidelock.engine.buffer;

import dev.tidelock.engine.turn.Timers;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A half that looks empty, or full, may only not have heard of an item or a place. So before a request is refused for that, it asks the
 * other half. One that is out of reach counts as having nothing, like a fragment of a cut region.
 */
final class Questions {
    static final long NONE = 0;

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BufferHalf half;
    /** Whether the other half has spoken since it may have changed leader. */
    private boolean isPeerHeard;

    // Questions are tickets, so each says when it was put.
    private long open = NONE;
    private long answered = NONE;
    private long heard = NONE;

    // The other half's latest question, and when it came.
    private long received = NONE;
    private long receivedTicket;

    private Timers.@Nullable Timer patience;
    private boolean late;

    Questions(BufferHalf half) {
        this.half = half;
    }

    long open() {
        return open;
    }

    /** The other half's latest that this one can answer. */
    long heard() {
        return heard;
    }

    /** Whether the other half may have had something at that ticket which has not come. It is asked if need be. */
    boolean mayLackSince(long ticket) {
        if ((late && !isPeerHeard) || half.isPeerSilent()) {
            return false;
        }
        if (answered < ticket && open == NONE) {
            ask();
        }
        return answered < ticket || half.lacksAnnounced();
    }

    /** Whether an answer, or what it announced, should have come by now. */
    boolean areOverdue() {
        return late && isPeerHeard && (open != NONE || half.lacksAnnounced());
    }

    /** Takes in a message's fields. Returns whether they answer the open question. */
    boolean hear(long question, long answer) {
        boolean isAnswer = open != NONE && answer == open;
        if (question != NONE && question != received) {
            received = question;
            receivedTicket = half.context.ticket();
        }
        isPeerHeard = true;
        if (isAnswer) {
            answered = open;
            open = NONE;
            restartPatience();
            half.end.changed();
        }
        return isAnswer;
    }

    /** The answer must cover every step that may have been acknowledged when the question came. */
    void answerIfDue() {
        if (heard != received && !half.end.mayHaveBeenUsedBy(receivedTicket)) {
            heard = received;
            half.answer();
        }
    }

    /** The other half may have another leader, or none. What it has announced may be lost. */
    void forgetPeer() {
        isPeerHeard = false;
        late = false;
        if (open != NONE || half.lacksAnnounced()) {
            ask();
        }
    }

    private void ask() {
        open = half.context.ticket();
        restartPatience();
        half.speak();
    }

    private void restartPatience() {
        if (patience != null) {
            patience.cancel();
        }
        late = false;
        patience = half.context.timers.after(PATIENCE_NANOS, () -> {
            late = open != NONE || half.lacksAnnounced();
            if (late && half.end.region.part.isAlive()) {
                half.end.changed();
            }
        });
    }
}
