package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Obstacle;
import dev.tidelock.automaton.Patience;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a lower fragment from giving an end to younger requests than one that it cannot see. An end that is all that a
 * waiting request lacks is reserved: below it is only offered, so its next step is chosen here. Unlike a {@linkplain Claims
 * claim}, this stands for as long as the request waits, however far away the end is and however seldom it is ready.
 */
final class Reservations {
    private static final long REVIEW_MILLIS = 100;
    private static final int ENDS_EXAMINED_AT_A_TIME = 16;

    /** A request that a reserved end did not help may be stopped by a filter, and must not draw all that end's steps up here. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Lack(long ticket, List<LiveEnd> ends) {
        boolean hasBeenUsed(LiveEnd end) {
            return end.servedTicket > ticket;
        }
    }

    private final Negotiation negotiation;
    private final Region region;
    private final Context context;
    private final Chore review;
    private final Chore renew;

    /** By the end at which a request waits. */
    private final Map<LiveEnd, Lack> lacks = new LinkedHashMap<>(0);

    /** What each child was last told. */
    private final Map<Integer, Messages.Reservation> told = new TreeMap<>();

    private Set<Messages.Reservation.End> fromAbove = Set.of();

    Reservations(Negotiation negotiation) {
        this.negotiation = negotiation;
        this.region = negotiation.region;
        this.context = region.context;
        this.review = new Chore(context.timers.afterMillis(REVIEW_MILLIS), this::review);
        this.renew = new Chore(context.reporting::add, this::renew);
    }

    /** A request may have come, gone or been served. */
    void noteActivity() {
        if (negotiation.seesOthers()) {
            review.schedule();
        }
    }

    void receive(Messages.Reservation reservation) {
        fromAbove = new LinkedHashSet<>(reservation.getEndsList());
        markEnds();
        tellChildren(false);
    }

    void notePieces() {
        lacks.clear();
        markEnds();
        renew.schedule();
    }

    /** What is still lacked stays reserved with no break. A child that has found a new parent meanwhile has forgotten what it was told. */
    private void renew() {
        if (negotiation.seesOthers()) {
            review();
        }
        tellChildren(true);
    }

    private void markEnds() {
        for (Piece piece : negotiation.subtree.pieces()) {
            for (LiveEnd end : piece.ends) {
                if (end.leftToParent != (!fromAbove.isEmpty() && fromAbove.contains(name(end)))) {
                    end.leftToParent = !end.leftToParent;
                    negotiation.wake(end);
                }
            }
        }
    }

    void review() {
        if (!region.part.isRunning()) {
            return;
        }
        long nowTicket = context.ticket();
        lacks.entrySet().removeIf(entry -> isOver(entry.getKey(), entry.getValue(), nowTicket));
        View view = negotiation.view();
        Patience patience = new Allowance(context).renew(view);
        int examined = 0;
        for (int index = 0; index < view.size(); index++) {
            LiveEnd end = view.end(index);
            if (end.first() == null || !view.ready(index) || lacks.containsKey(end)) {
                continue;
            }
            if (hasWaited(end, nowTicket) && examined++ < ENDS_EXAMINED_AT_A_TIME) {
                lacks.put(end, new Lack(nowTicket, lackedBy(end, view, patience)));
            } else {
                review.schedule();
            }
        }
        tellChildren(false);
    }

    private static boolean isOver(LiveEnd waiting, Lack lack, long nowTicket) {
        boolean passedOver = lack.ends().stream()
                .anyMatch(end -> lack.hasBeenUsed(end)
                        || (end instanceof MirrorEnd mirror && mirror.busyTicket > lack.ticket()));
        return !hasWaited(waiting, nowTicket)
                || lack.hasBeenUsed(waiting)
                || (passedOver && nowTicket - lack.ticket() > PAUSE_NANOS);
    }

    private static boolean hasWaited(LiveEnd end, long nowTicket) {
        Lane first = end.first();
        return first != null && nowTicket - first.since >= TimeUnit.MILLISECONDS.toNanos(REVIEW_MILLIS);
    }

    /** Only ends behind another child count, since a child that sees both is fair by itself. */
    private List<LiveEnd> lackedBy(LiveEnd waiting, View view, Patience patience) {
        try {
            return view.automaton.explain(waiting.viewIndex, patience).stream()
                    .filter(obstacle -> obstacle.kind() == Obstacle.Kind.END)
                    .map(obstacle -> view.end(obstacle.end()))
                    .filter(end -> !end.piece.isOwn() && end.piece.branch() != waiting.piece.branch())
                    .filter(end -> view.automaton.lacksOnly(waiting.viewIndex, end.viewIndex, patience))
                    .toList();
        } catch (Patience.RanOut _) {
            return List.of();
        }
    }

    void tellChildren(boolean again) {
        Set<Messages.Reservation.End> reserved = new LinkedHashSet<>(fromAbove);
        negotiation.gathering.ends().forEach(end -> reserved.add(name(end)));
        lacks.values()
                .forEach(lack -> lack.ends().stream()
                        .filter(end -> !lack.hasBeenUsed(end))
                        .forEach(end -> reserved.add(name(end))));
        Map<Integer, Messages.Reservation.Builder> byChild = new TreeMap<>();
        told.keySet().forEach(child -> byChild.put(child, Messages.Reservation.newBuilder()));
        for (Messages.Reservation.End end : reserved) {
            Piece piece = negotiation.piece(end.getShard());
            if (piece != null && !piece.isOwn()) {
                byChild.computeIfAbsent(piece.branch(), _ -> Messages.Reservation.newBuilder())
                        .addEnds(end);
            }
        }
        byChild.forEach((child, builder) -> {
            Messages.Reservation reservation = builder.build();
            if (negotiation.tree.isChild(child) && (!reservation.equals(told.put(child, reservation)) || again)) {
                region.send(child, Messages.Message.newBuilder().setReservation(reservation));
            }
        });
    }

    static boolean areBehindOneChild(List<LiveEnd> ends) {
        int way = ends.getFirst().piece.branch();
        return ends.stream().allMatch(end -> !end.piece.isOwn() && end.piece.branch() == way);
    }

    private static Messages.Reservation.End name(LiveEnd end) {
        return Messages.Reservation.End.newBuilder()
                .setShard(end.piece.shard())
                .setEnd(end.index)
                .build();
    }
}
