package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.model.End;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Lets {@link Closings} ask an end in a lower fragment whether its offer is still true. The question goes the way
 * of loans, and the answer rides on the end's offer, so it never overtakes the item.
 */
final class FarQuestions {
    /** A question is lost with any link on its way. */
    private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Heard(long number, long ticket) {}

    private final Negotiation negotiation;
    private final Region region;

    /** For each of this fragment's ends, by the shard that asked. */
    private final Map<LiveEnd, Map<Integer, Heard>> heard = new HashMap<>(0);

    FarQuestions(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
    }

    /** As {@link LiveEnd#mayHaveUnseen}. The end's home is asked if need be. */
    boolean mayHaveUnseen(LiveEnd end, long ticket) {
        if (!(end instanceof MirrorEnd mirror)
                || !mirror.answersQuestions()
                || !mayBeOutdated(mirror)
                || mirror.answered >= ticket) {
            return false;
        }
        if (mirror.asked == mirror.answered) {
            mirror.asked = region.context.ticket();
            ask(mirror, mirror.asked);
        }
        return true;
    }

    /**
     * No client is told that a request has arrived, so an empty port is not asked. But clients do hear of a step, by which another holder
     * may have used up a rival.
     */
    private boolean mayBeOutdated(MirrorEnd mirror) {
        if (mirror.kind() == End.Kind.CELL) {
            return mirror.custody != Custody.HERE;
        }
        return mirror.hasSupply()
                ? mirror.custody != Custody.HERE
                        && !mirror.definition.lossy()
                        && negotiation.view().scope.prospects().hasRivals()
                : !mirror.kind().port();
    }

    void receive(int asker, Messages.Loans loans) {
        loans.getQuestionsMap().forEach((index, number) -> {
            LiveEnd end = region.own.offeredEnds().get(index);
            heard.computeIfAbsent(end, _ -> new TreeMap<>()).put(asker, new Heard(number, region.context.ticket()));
            region.report(end);
        });
    }

    /** For the end's offer. Another half that does not answer counts as out of reach. */
    Map<Integer, Long> answers(LiveEnd end) {
        if (end instanceof MirrorEnd mirror) {
            return mirror.answers;
        }
        if (!heard.containsKey(end)) {
            return end.offeredAnswers;
        }
        Map<Integer, Long> answers = new TreeMap<>(end.offeredAnswers);
        heard.getOrDefault(end, Map.of()).forEach((asker, question) -> {
            if (answers.getOrDefault(asker, 0L) != question.number()
                    && (!end.mayHaveUnseen(question.ticket()) || ((OwnEnd) end).isOverdue())) {
                answers.put(asker, question.number());
            }
        });
        return answers;
    }

    private void ask(MirrorEnd mirror, long number) {
        if (mirror.answered < number
                && region.part.isAlive()
                && mirror.piece.equals(negotiation.piece(mirror.piece.shard()))) {
            negotiation.forward(Messages.Loans.newBuilder()
                    .addAllRoute(mirror.piece.route)
                    .putQuestions(mirror.index, number)
                    .build());
            region.context.timers.after(REPEAT_NANOS, () -> ask(mirror, number));
        } else if (mirror.asked == number) {
            // The mirror may be chosen again.
            mirror.asked = mirror.answered;
        }
    }
}
