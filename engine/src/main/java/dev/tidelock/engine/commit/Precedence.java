package dev.tidelock.engine.commit;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a younger put from passing one that has had to wait. A round binds the coordinator's takes only when it is decided,
 * so the quickest vote would get the first. A round with such a put therefore goes before those of later waves at its sinks,
 * and together with those of its own, unless its vote is late. A put that was served as it came holds up nobody.
 */
final class Precedence {
    private final Context context;

    /** The rounds that have precedence, and until when. */
    private final Map<Round, Long> untilNanos = new LinkedHashMap<>(0);

    private final SetMultimap<LiveEnd, Round> bySink = LinkedHashMultimap.create(0, 0);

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
                    untilNanos.merge(round, context.nowNanos + lateNanos, Math::max);
                }
            }
        }
    }

    /** To be called in the order of the rounds' numbers, with the first of those that close together. */
    void closed(Round round, Round first) {
        round.wave = first.id.number();
        round.predecessors.forEach(earlier -> round.wave = Math.max(round.wave, earlier.wave + 1));
        // Its instant was found for its steps as one run.
        if (round.mayRelyOnAbsence) {
            end(round);
        }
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
                holds += round.holds.size();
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
        List<Round> late = untilNanos.entrySet().stream()
                .filter(entry -> context.nowNanos - entry.getValue() > 0)
                .map(Map.Entry::getKey)
                .toList();
        late.forEach(this::end);
        return !late.isEmpty();
    }
}
