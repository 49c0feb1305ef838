package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a coordinator's fragments look again until a round has {@link OneInstant}.
 *
 * <p>A request that has come cuts a round short. If that leaves it no step, the next step that relies on an absence goes
 * <i>alone</i>: no round follows it, so it can bind the takes that come. A bound take stays, so that ends after one look for
 * each port at most.
 */
final class SecondLooks {
    private final Region region;
    private final Context context;
    private final Topology topology;
    private final Relay relay;

    /** Whether any step here has relied on an absence. Until then, no instant matters. */
    private boolean needed;

    private boolean nextGoesAlone;
    private @Nullable Round alone;

    /** A round has fallen short, perhaps since takes behind a lossy have come or gone. */
    private boolean wantsOptions;

    SecondLooks(Region region, Topology topology, Relay relay) {
        this.topology = topology;
        this.region = region;
        this.context = region.context;
        this.relay = relay;
    }

    /** Whether steps must wait for one that goes alone. */
    boolean holdsBack() {
        return alone != null;
    }

    /** Whether the next step that has optional takes should leave them to their fragments, and so go alone. */
    boolean wantsOptions() {
        return wantsOptions;
    }

    void fellShort() {
        wantsOptions = true;
    }

    /** The round has come to nothing. Its ends come free one by one, and younger steps must not have them before it is tried again. */
    void awaitRetry(Round round) {
        alone = round;
    }

    void stepAdded(Round round, boolean mayRelyOnAbsence, boolean hasOptions) {
        needed |= mayRelyOnAbsence;
        if (hasOptions || (mayRelyOnAbsence && nextGoesAlone)) {
            nextGoesAlone = false;
            wantsOptions = false;
            alone = round;
        }
    }

    /** The round is over, or so late that it must hold up nobody. */
    void letOthersGo(Round round) {
        if (alone == round) {
            alone = null;
            region.schedule();
        }
    }

    void closed(Round round) {
        if (needed) {
            round.notePlaces();
            Messages.Look look = round.sight.look(context.ticket());
            if (look != null) {
                round.instant.planned(region.own, look);
            }
        }
    }

    void heard(Round round, Piece piece, int prefix, Messages.Look look) {
        nextGoesAlone |= prefix == 0;
        round.instant.heard(piece, look, round.askedTicket, context.ticket());
    }

    /**
     * To be called when all votes are in. Returns whether no fragment had to be asked.
     *
     * @param last whether the round waits for nothing else, and so would bind its own sinks now
     */
    boolean settle(Round round, boolean last) {
        if (!needed) {
            return true;
        }
        round.predecessors.forEach(earlier -> round.instant.follow(earlier.instant));
        List<Piece> due = due(round);
        if (due.isEmpty() && last && round.prefix > 0) {
            due = dueForPlaces(round);
        }
        if (due.stream().anyMatch(piece -> topology.piece(piece.shard()) != piece)) {
            // It has been lost since it voted.
            round.prefix = 0;
        }
        if (!due.isEmpty() && !round.instant.mayAskAgain()) {
            round.prefix = 0;
            nextGoesAlone = true;
        }
        if (due.isEmpty() || round.prefix == 0) {
            return true;
        }
        round.askedNanos = context.nowNanos;
        round.askedTicket = context.ticket();
        round.overdue = false;
        round.notePlaces();
        for (Piece piece : due) {
            context.count(Counter.SECOND_LOOKS);
            round.yetToVote.add(piece);
            relay.forward(Wire.notice(Messages.Notice.Kind.LOOK, round.id, piece.route, Round.WHOLE)
                    .setMayBind(round.steps == 1)
                    .build());
        }
        return false;
    }

    /** Places that keep coming and going are held from the second time on. */
    private List<Piece> dueForPlaces(Round round) {
        if (round.places.suffice()) {
            round.instant.notBefore(round.places.usedTicket());
        } else {
            round.notePlaces();
            round.instant.notBefore(context.ticket());
        }
        List<Piece> due = due(round);
        if (!due.isEmpty() && round.missedPlaces) {
            round.bindPlaces();
        }
        round.missedPlaces |= !due.isEmpty();
        return due;
    }

    /** The other fragments that must look again. This one does so at once. */
    private List<Piece> due(Round round) {
        List<Piece> due = round.instant.toAsk(round.prefix);
        if (!due.contains(region.own)) {
            return due;
        }
        Sight.Finding finding = round.sight.lookAgain(round.steps == 1);
        round.prefix = Math.min(round.prefix, finding.prefix());
        nextGoesAlone |= finding.prefix() == 0;
        long nowTicket = context.ticket();
        round.instant.heard(region.own, finding.look(), nowTicket, nowTicket);
        return round.instant.toAsk(round.prefix);
    }
}
