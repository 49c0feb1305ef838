package dev.tidelock.engine.commit;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Keeps a younger put from passing one that has had to wait. A round binds the coordinator's takes only when it is decided,
 * so the quickest vote would get the first. A round with such a put therefore goes before those of later waves at its sinks,
 * and together with those of its own, unless its vote is late. A put that was served as it came holds up nobody.
 *
 * <p>A round that relies on an absence is a wave by itself, since its instant is found for its steps as one run.
 */
final class Precedence {
    private static final BinaryOperator<Round> LATER = BinaryOperator.maxBy(Comparator.comparingLong(Round::number));

    private final Context context;

    /** The rounds that have precedence, and until when. */
    private final Map<Round, Long> untilNanos = new LinkedHashMap<>(0);

    private final SetMultimap<LiveEnd, Round> bySink = LinkedHashMultimap.create(0, 0);

    /** By sink, the last of those rounds that is still open. */
    private final Map<LiveEnd, Round> lastOpen = new LinkedHashMap<>(0);

    Precedence(Context context) {
        this.context = context;
    }

    /** To be called before the round acquires the holds. A put has had to wait if that took longer than the votes will. */
    void noteStep(Round round, List<Hold> holds) {
        long sinceTicket = Long.MAX_VALUE;
        long usualNanos = 0;
        long lateNanos = 0;
        for (Hold hold : holds) {
            LiveEnd end = hold.end();
            Lane lane = hold.lane();
            if (lane != null && end.kind() == End.Kind.PUT) {
                sinceTicket = Math.min(sinceTicket, lane.since);
            }
            if (!end.piece.isOwn()) {
                usualNanos = Math.max(usualNanos, end.piece.votes.usualNanos());
                lateNanos = Math.max(lateNanos, end.piece.votes.lateNanos());
            }
        }
        if (lateNanos > 0 && sinceTicket < context.ticket() - usualNanos) {
            for (Hold hold : holds) {
                if (hold.role() == Hold.Role.ROOM) {
                    bySink.put(hold.end(), round);
                    lastOpen.merge(hold.end(), round, LATER);
                    untilNanos.merge(round, context.nowNanos + lateNanos, Math::max);
                }
            }
        }
    }

    /** The lowest number that the round of a step at that end may have, so that no run with an absence has to be interleaved. */
    long earliestRound(LiveEnd end, boolean mayRelyOnAbsence) {
        Round last = lastOpen.isEmpty() ? null : lastOpen.get(end);
        if (last == null) {
            return 0;
        }
        return last.mayRelyOnAbsence ? last.number() : mayRelyOnAbsence ? last.number() + 1 : 0;
    }

    /** The rounds close together, and are in the order of their numbers. */
    void closed(List<Round> rounds) {
        lastOpen.clear();
        long wave = 0;
        boolean afterAbsence = true;
        for (Round round : rounds) {
            wave = afterAbsence || round.mayRelyOnAbsence ? round.number() : wave;
            afterAbsence = round.mayRelyOnAbsence;
            round.wave = wave;
            round.predecessors.forEach(earlier -> round.wave = Math.max(round.wave, earlier.wave + 1));
        }
    }

    /** Whether the round relies on an absence, and must wait for an earlier wave. */
    boolean holdsBack(Round round) {
        return round.mayRelyOnAbsence
                && !bySink.isEmpty()
                && round.sinks.stream()
                        .flatMap(sink -> bySink.get(sink).stream())
                        .anyMatch(other -> other.wave < round.wave);
    }

    boolean isOwedAt(LiveEnd sink) {
        return !bySink.isEmpty() && bySink.containsKey(sink);
    }

    /** Whether a round that is ready must be {@linkplain #dueAmong due} too. */
    boolean concerns(Round round) {
        return !bySink.isEmpty()
                && round.prefix > 0
                && !round.mayRelyOnAbsence
                && round.sinks.stream().anyMatch(bySink::containsKey);
    }

    /** Those of the ready rounds that wait for no other, as far as one turn can decide them. */
    List<Round> dueAmong(List<Round> ready) {
        Set<Round> due = new LinkedHashSet<>(ready);
        Map<LiveEnd, Long> firstAwaitedWaves = new LinkedHashMap<>();
        do {
            bySink.forEach((sink, round) -> {
                if (!due.contains(round)) {
                    firstAwaitedWaves.merge(sink, round.wave, Math::min);
                }
            });
        } while (due.removeIf(round -> round.sinks.stream()
                .anyMatch(sink -> firstAwaitedWaves.getOrDefault(sink, Long.MAX_VALUE) <= round.wave)));
        List<Round> fitting = new ArrayList<>();
        long holds = 0;
        long bytes = 0;
        for (Round round : due) {
            if (holds < Coordinator.HOLDS_IN_A_ROUND && bytes < Round.MOST_OWN_BYTES) {
                fitting.add(round);
                holds += round.singleHolds;
                bytes += round.heldBytes();
            }
        }
        return fitting;
    }

    void end(Round round) {
        if (untilNanos.remove(round) != null) {
            round.sinks.forEach(sink -> bySink.remove(sink, round));
        }
    }

    /** Returns whether any round has lost its precedence. */
    boolean endLate() {
        if (untilNanos.isEmpty()) {
            return false;
        }
        List<Round> late = untilNanos.entrySet().stream()
                .filter(entry -> context.nowNanos - entry.getValue() > 0)
                .map(Map.Entry::getKey)
                .toList();
        late.forEach(this::end);
        return !late.isEmpty();
    }
}
