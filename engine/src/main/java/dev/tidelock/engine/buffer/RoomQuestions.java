package dev.tidelock.engine.buffer;

import dev.tidelock.engine.end.FarHalf;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chore;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Asks a reading half for its {@linkplain RoomAnswers exact room}. Unlike one to {@link Questions}, an answer may cost an item, so silence means nothing. */
final class RoomQuestions implements FarHalf {
    static final int LEVEL = 4;

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BufferHalf.Writing half;
    private final Chore watch;

    private long asked = Questions.NONE;
    private long askedNanos;
    private long answered = Questions.NONE;
    private long limit = Long.MIN_VALUE;

    /** The other half is not expected to answer. It is asked again and again until it does. */
    private boolean silent;

    RoomQuestions(BufferHalf.Writing half) {
        this.half = half;
        watch = new Chore(half.context.timers.afterMillis(100), this::watch);
    }

    /** Whether an answer could show that the end is as it looks. */
    boolean mayConfirm() {
        return half.end.lane.isFree() || (!silent && half.end.lane.cursor >= limit);
    }

    @Override
    public void ask(long ticket) {
        asked = ticket;
        askedNanos = half.context.nowNanos;
        silent = isOutOfReach();
        send();
    }

    @Override
    public boolean isAwaited(long ticket) {
        return asked == ticket && answered != ticket && !silent;
    }

    @Override
    public OptionalLong limit(long ticket) {
        return answered == ticket ? OptionalLong.of(limit) : OptionalLong.empty();
    }

    /** The other half may have been made afresh, without the places that it has announced. */
    void forgetPeer() {
        if (asked != Questions.NONE) {
            answered = Questions.NONE;
            limit = Long.MIN_VALUE;
            ask(asked);
            half.end.changed();
        }
    }

    void hear(Messages.Room answer) {
        if (answer.getQuestion() == asked && half.isInStep()) {
            answered = asked;
            limit = answer.getLimit() - half.end.store.credit().offset();
            silent = false;
            half.end.changed();
        }
    }

    private void watch() {
        if (answered == asked || !half.end.region.part.isAlive()) {
            return;
        }
        if (!silent && (isOutOfReach() || half.context.nowNanos - askedNanos >= PATIENCE_NANOS)) {
            silent = true;
            half.end.changed();
        }
        send();
    }

    private boolean isOutOfReach() {
        return half.end.isCutOff() || half.isPeerSilent();
    }

    private void send() {
        half.send(Messages.Message.newBuilder()
                .setRoom(Messages.Room.newBuilder()
                        .setBuffer(half.end.buffer.name())
                        .setQuestion(asked)));
        watch.schedule();
    }
}
