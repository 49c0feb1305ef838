package dev.tidelock.engine.commit;

import dev.tidelock.automaton.search.Sieve;
import dev.tidelock.engine.end.History;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Sifting;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.End;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one fragment saw of its own ends for a round, where the coordinator could not know it when it planned: which takes a
 * lossy sink had, and that requests were absent. A hold cannot keep a request from arriving, so it may have to look again.
 */
final class Sight {
    /** The outcome of looking again. The round's steps before {@code prefix} still stand. */
    record Finding(int prefix, Messages.Look look) {}

    private record State(int stirs, int advances, long digest) {
        static State of(LiveEnd end) {
            History history = end.history;
            return new State(history.stirs, history.advances, end.digest());
        }
    }

    private record Rivals(Sifting sifting, int count) {
        static Rivals of(LiveEnd end, Sieve sieve) {
            Sifting sifting = end.sifting(sieve);
            return new Rivals(sifting, sifting.rivals());
        }
    }

    private final RoundId round;

    /** The round's own list, in which a loss may become a use. */
    private final List<Hold> holds;

    private final Map<LiveEnd, State> states = new HashMap<>(0);
    private final Map<LiveEnd, Rivals> rivals = new HashMap<>(0);

    Sight(RoundId round, List<Hold> holds) {
        this.round = round;
        this.holds = holds;
    }

    /** Whether the step may rely on there being no further request at a port. */
    static boolean mayBeAbsence(Hold hold) {
        LiveEnd end = hold.end();
        return end.kind().port()
                && (isWholeEnd(hold) || hold.optional() || (end.definition.lossy() && !end.piece.isOwn()));
    }

    /** To be called when the holds have been acquired. Null if the coordinator knew all that they rest on. */
    Messages.@Nullable Look look(long nowTicket) {
        long since = Long.MIN_VALUE;
        for (Hold hold : holds) {
            LiveEnd end = hold.end();
            Lane lane = hold.lane();
            if (!end.piece.isOwn() || end.kind() == End.Kind.CELL) {
                continue;
            }
            if (isWholeEnd(hold)) {
                since = Math.max(since, end.history.unchangedSince(nowTicket));
            } else if ((hold.optional() || (end.fold != null && end.kind().sink())) && lane != null) {
                since = Math.max(since, Math.max(end.history.usedTicket, lane.thereSince(hold.index(), nowTicket)));
            }
        }
        return since == Long.MIN_VALUE
                ? null
                : remember().setQuietNanos(Math.max(0, nowTicket - since)).build();
    }

    /** @param mayBind whether a take that has come may have the item that was to be lost, which keeps it from leaving */
    Finding lookAgain(boolean mayBind) {
        int prefix = Round.WHOLE;
        boolean bound = false;
        boolean stirred = false;
        Map<LiveEnd, State> now = new HashMap<>();
        states.keySet().forEach(end -> now.put(end, State.of(end)));
        for (ListIterator<Hold> each = holds.listIterator(); each.hasNext() && prefix == Round.WHOLE; ) {
            Hold hold = each.next();
            State then = isAbsence(hold) ? states.get(hold.end()) : null;
            State state = now.get(hold.end());
            if (then == null || state == null) {
                continue;
            }
            OwnEnd end = (OwnEnd) hold.end();
            Sieve sieve = hold.sieve();
            boolean same = state.stirs == then.stirs
                    || (sieve != null && Rivals.of(end, sieve).equals(rivals.get(end)));
            if (end.isKnown() && (same || isBack(hold, then, state))) {
                stirred |= !same;
            } else if (mayBind && canBind(hold)) {
                Hold use = end.sink(hold.step(), hold.stepId(), hold.value());
                end.acquire(use, Chain.of(round), round.number());
                end.release(hold, true);
                each.set(use);
                bound = true;
            } else {
                prefix = hold.step();
            }
        }

        return new Finding(
                prefix, remember().setBound(bound).setStirred(stirred).build());
    }

    /** Whether all that has come against the absence has gone unserved. */
    private static boolean isBack(Hold absence, State then, State now) {
        Sieve sieve = absence.sieve();
        return now.advances == then.advances
                && (now.digest == then.digest
                        || (sieve != null && absence.end().sifting(sieve).isClear()));
    }

    /** A take is bound only by the last round that holds its port, so that a client's takes stay in order. */
    private boolean canBind(Hold loss) {
        LiveEnd end = loss.end();
        return loss.value() != null
                && end.first() != null
                && end.reserved == 0
                && end.lastRound == round.number()
                && !end.isBlocked();
    }

    private Messages.Look.Builder remember() {
        states.clear();
        rivals.clear();
        int first = Round.WHOLE;
        for (Hold hold : holds) {
            if (isAbsence(hold)) {
                first = Math.min(first, hold.step());
                states.computeIfAbsent(hold.end(), State::of);
                Sieve sieve = hold.sieve();
                if (sieve != null) {
                    rivals.computeIfAbsent(hold.end(), end -> Rivals.of(end, sieve));
                }
            }
        }
        return Messages.Look.newBuilder().setFirstAbsence(first);
    }

    private static boolean isAbsence(Hold hold) {
        return hold.end().piece.isOwn() && hold.end().kind().port() && isWholeEnd(hold);
    }

    private static boolean isWholeEnd(Hold hold) {
        return hold.role() == Hold.Role.REASON && hold.lane() == null;
    }
}
