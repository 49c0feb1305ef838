package dev.tidelock.engine.buffer;

import dev.tidelock.engine.proto.Messages;

/** Answers {@link RoomQuestions}, but only as a leader that has committed since the question came, and has no take in doubt. */
final class RoomAnswers {
    private final BufferHalf.Reading half;

    // The question that is yet to be answered, and when it came.
    private long question = Questions.NONE;
    private long heardTicket;

    RoomAnswers(BufferHalf.Reading half) {
        this.half = half;
    }

    void hear(Messages.Room asked) {
        if (question != asked.getQuestion()) {
            question = asked.getQuestion();
            heardTicket = half.context.ticket();
        }
        answerIfDue();
    }

    void answerIfDue() {
        BufferEnd end = half.end;
        if (question == Questions.NONE || end.mayHaveBeenUsedBy(heardTicket)) {
            return;
        }
        if (end.region.part.isRunning() && !end.hasUsesInDoubt()) {
            Messages.Room.Builder answer = Messages.Room.newBuilder()
                    .setBuffer(end.buffer.name())
                    .setQuestion(question)
                    .setLimit(end.store.items().start() + end.buffer.capacity());
            half.context.afterCommit(() -> half.context.closing.add(
                    () -> half.send(Messages.Message.newBuilder().setRoom(answer))));
        }
        question = Questions.NONE;
    }
}
