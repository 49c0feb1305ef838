package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.proto.Messages;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds an instant at which all that a round's fragments saw was true together.
 *
 * <p>What a fragment saw had become true before its vote arrived, and an absence was still true after it was asked for. So
 * there is such an instant once each fragment with an absence has been asked later than anything changed at any other. All
 * times are on the coordinator's clock of {@code Context.ticket}.
 */
final class OneInstant {
    /** A round that has asked so often and bound nothing gives way to other steps. */
    private static final int MOST_FUTILE_LOOKS = 16;

    private record Absence(int firstStep, long askedTicket) {}

    private final long plannedTicket;
    private final Map<Piece, Absence> absences = new LinkedHashMap<>(0);

    /** When what a fragment saw at first had become true, for this round or one before it. Its own looks came later. */
    private final Map<Piece, Long> changes = new HashMap<>(0);

    /** The same for what it saw when it looked again, which may have been after it first looked for a later round. */
    private final Map<Piece, Long> revisions = new HashMap<>(0);

    /** No look before this counts, at any fragment. */
    private long floorTicket;

    private int futileLooks;

    OneInstant(long plannedTicket) {
        this.plannedTicket = plannedTicket;
    }

    /** The coordinator's own fragment was seen when the round was planned. */
    void planned(Piece own, Messages.Look look) {
        absences.put(own, new Absence(look.getFirstAbsence(), plannedTicket));
    }

    void heard(Piece piece, Messages.Look look, long askedTicket, long nowTicket) {
        if (absences.put(piece, new Absence(look.getFirstAbsence(), askedTicket)) == null) {
            // The other clock may run faster.
            noteChange(piece, nowTicket - look.getQuietNanos() / 2);
        } else if (look.getBound() || look.getStirred()) {
            revisions.put(piece, nowTicket);
            futileLooks = look.getBound() ? 0 : futileLooks;
        }
    }

    /** Counts one more asking of the fragments, and returns whether it is worth making. */
    boolean mayAskAgain() {
        return futileLooks++ < MOST_FUTILE_LOOKS;
    }

    /** Its steps take effect after those of a round that holds some of the same ends. */
    void follow(OneInstant earlier) {
        earlier.changes.forEach(this::noteChange);
        earlier.revisions.values().forEach(this::notBefore);
        notBefore(earlier.floorTicket);
    }

    void notBefore(long ticket) {
        floorTicket = Math.max(floorTicket, ticket);
    }

    /** The instant is no later than this. */
    long latestTicket() {
        long latest = Math.max(plannedTicket, floorTicket);
        for (Map<Piece, Long> tickets : List.of(changes, revisions)) {
            for (long ticket : tickets.values()) {
                latest = Math.max(latest, ticket);
            }
        }
        return latest;
    }

    /** The fragments that must look again before so many steps can commit. */
    List<Piece> toAsk(int prefix) {
        if (absences.isEmpty()) {
            return List.of();
        }
        return absences.entrySet().stream()
                .filter(entry ->
                        entry.getValue().firstStep < prefix && isOutdated(entry.getKey(), entry.getValue().askedTicket))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isOutdated(Piece piece, long askedTicket) {
        return floorTicket > askedTicket
                || changedElsewhere(changes, piece, askedTicket)
                || changedElsewhere(revisions, piece, askedTicket);
    }

    private static boolean changedElsewhere(Map<Piece, Long> tickets, Piece piece, long after) {
        return tickets.entrySet().stream().anyMatch(change -> change.getKey() != piece && change.getValue() > after);
    }

    private void noteChange(Piece piece, long ticket) {
        if (ticket > plannedTicket) {
            changes.merge(piece, ticket, Math::max);
        }
    }
}
