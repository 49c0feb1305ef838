package dev.tidelock.engine.commit;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Completion;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.part.Witness;
import dev.tidelock.engine.port.PortEnd;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The operations that a round completes at other fragments' ports, as their votes say. A coordinator knows no client's name, nor the ports in a
 * fold. With these it records a whole step in its own commit, and a participant records nothing. No decision rests on them.
 */
final class FarCompletions {
    /** A vote brings at most about so much of puts that the coordinator has not seen. */
    private static final long MOST_TOLD_BYTES = 4L << 20;

    private static final class Share {
        /** In the order of their steps. */
        final List<Messages.Notice.Completed> all;

        int next;

        /** Of those before this place, all that were taken along have been told. */
        int nextAlong;

        Share(List<Messages.Notice.Completed> all) {
            this.all = all;
        }
    }

    private final Map<Piece, Share> shares = new HashMap<>(0);
    private boolean hasTakenAlong;

    /** @param withPuts whether it has the values that the coordinator lacks, which a trace does without */
    static List<Messages.Notice.Completed> describe(List<Hold> share, boolean withPuts) {
        List<Messages.Notice.Completed> all = new ArrayList<>(share.size());
        for (Hold hold : share) {
            Completion own = hold.end() instanceof PortEnd port ? port.completion(hold, 1) : null;
            if (own == null) {
                continue;
            }
            Messages.Notice.Completed.Builder told = Messages.Notice.Completed.newBuilder()
                    .setStep(hold.step())
                    .setSteps(hold.steps())
                    .setPort(own.end())
                    .setClient(own.client())
                    .setSeq(own.firstSeq());
            if (hold.end().fold != null) {
                told.setFold(hold.end().fold.definition.name());
            }
            if (isTakenAlong(hold)) {
                told.setOwnStepId(hold.stepId());
            }
            if (withPuts && isUnseen(hold)) {
                own.values().forEach(value -> told.addPuts(Wire.item(value)));
            }
            all.add(told.build());
        }
        return all;
    }

    /** What {@link #describe} would tell of these holds' values. */
    static long toldBytes(List<Hold> holds) {
        return holds.stream()
                .filter(FarCompletions::isUnseen)
                .mapToLong(Hold::valueBytes)
                .sum();
    }

    /** Whether a vote that tells so much has room for the step. The puts that it would take along fire at home meanwhile. */
    static boolean fits(List<Hold> step, long toldBytes) {
        return toldBytes + toldBytes(step) <= MOST_TOLD_BYTES
                || (toldBytes == 0 && step.stream().noneMatch(FarCompletions::isTakenAlong));
    }

    /** A put that a fold's filter has stopped is a step of its own, which crosses no cut. */
    private static boolean isTakenAlong(Hold hold) {
        return !Journal.isNegotiated(hold.stepId());
    }

    private static boolean isUnseen(Hold hold) {
        LiveEnd end = hold.end();
        return hold.isUseOf(End.Kind.PUT)
                && (isTakenAlong(hold) || end.definition.stamps() || (end.fold != null && end.fold.changesItems()));
    }

    /** A later vote replaces an earlier one, since a second look may bind a take. */
    void heard(Piece piece, List<Messages.Notice.Completed> completed) {
        if (!completed.isEmpty()) {
            shares.put(piece, new Share(completed));
            hasTakenAlong |= completed.stream().anyMatch(told -> told.getOwnStepId() != 0);
        }
    }

    /** If so, a run must commit step by step, or a client's puts would be recorded out of order. */
    boolean hasTakenAlong() {
        return hasTakenAlong;
    }

    /** To be called once for each step or run that commits, in order, and before anything else of it is noted. */
    void tell(Witness witness, List<Hold> planned) {
        if (shares.isEmpty()) {
            return;
        }
        int first = planned.getFirst().step();
        int past = first + planned.getFirst().steps();
        List<Completion> completions = new ArrayList<>(planned.size());
        for (Hold hold : planned) {
            Share share = shares.get(hold.end().piece);
            if (share == null) {
                continue;
            }
            while (share.next < share.all.size() && pastOf(share.all.get(share.next)) <= first) {
                share.next++;
            }
            tellTakenAlong(share, past, witness);
            if (hold.value() != null && hold.end().kind().port()) {
                gather(share, hold, past, completions);
            }
        }
        completions.forEach(witness::note);
    }

    /** Any need of a fold can take puts along, also one that passes no item. */
    private static void tellTakenAlong(Share share, int past, Witness witness) {
        for (;
                share.nextAlong < share.all.size()
                        && share.all.get(share.nextAlong).getStep() < past;
                share.nextAlong++) {
            Messages.Notice.Completed told = share.all.get(share.nextAlong);
            // A round that is only traced has no values.
            if (told.getOwnStepId() != 0 && told.getPutsCount() > 0) {
                witness.note(new Completion(
                        Completion.Kind.PUT,
                        told.getPort(),
                        told.getClient(),
                        told.getSeq(),
                        told.getOwnStepId(),
                        1,
                        List.of(Wire.value(told.getPuts(0)))));
                witness.stepsHappened(told.getOwnStepId(), 1);
            }
        }
    }

    /** Adds what the share has for that hold. */
    private static void gather(Share share, Hold hold, int past, List<Completion> completions) {
        String name = hold.end().definition.name();
        for (Messages.Notice.Completed told : share.all.subList(share.next, share.all.size())) {
            if (told.getStep() >= past) {
                return;
            }
            boolean isOfHold =
                    told.getOwnStepId() == 0 && name.equals(told.getFold().isEmpty() ? told.getPort() : told.getFold());
            Completion completion = isOfHold ? clip(told, hold) : null;
            if (completion != null) {
                completions.add(completion);
            }
        }
    }

    /** What it has of the planned steps. The two sides may have split a run differently. */
    private static @Nullable Completion clip(Messages.Notice.Completed told, Hold planned) {
        int from = Math.max(told.getStep(), planned.step());
        int past = Math.min(pastOf(told), planned.step() + planned.steps());
        if (from >= past) {
            return null;
        }
        List<Value> values;
        if (told.getPutsCount() > 0) {
            values = told.getPutsList().subList(from - told.getStep(), past - told.getStep()).stream()
                    .map(Wire::value)
                    .toList();
        } else {
            values = planned.isRun()
                    ? planned.run().subList(from - planned.step(), past - planned.step())
                    : List.of(requireNonNull(planned.value()));
        }
        return new Completion(
                planned.end().kind() == End.Kind.PUT ? Completion.Kind.PUT : Completion.Kind.TAKE,
                told.getPort(),
                told.getClient(),
                told.getSeq() + from - told.getStep(),
                Effect.Run.step(planned.stepId(), from - planned.step()),
                1,
                values);
    }

    private static int pastOf(Messages.Notice.Completed told) {
        return told.getStep() + told.getSteps();
    }
}
