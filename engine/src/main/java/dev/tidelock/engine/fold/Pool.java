package dev.tidelock.engine.fold;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.end.Fold;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The room behind one replicator of a {@link SinkFold}, as a lane of places. A place names no take. Those are chosen when a share is
 * prepared, and a number is never used twice.
 *
 * <p>A take that times out is refused here if no item could reach it. Otherwise the holder gets a <i>question</i>: all the places are
 * offered as closing, with the limit that would be left. Its verdict refuses the takes that had timed out when the question was put.
 */
final class Pool extends Lane {
    private record State(long position, long limit, long question, long firmLimit) {}

    final Chore review;

    private final Outlet outlet;
    private final List<LiveEnd> ends;

    /** The clients whose first take has timed out, with their ports. */
    private final Map<Lane, Outlet> closing = new LinkedHashMap<>(0);

    /** Those that the holder has been asked about, with their closing limits at that time. */
    private final Map<Lane, Long> asked = new LinkedHashMap<>(0);

    private long questions;
    private long askedLimit;
    private long firmLimit;
    private long position;

    /** The number of the first place that is not held. */
    private long firstFree;

    private int held;
    private State reported = new State(0, 0, 0, 0);

    /** As of the last review, less the places that have been held since. */
    private long room;

    Pool(Fold fold, int id, Outlet outlet) {
        super(fold, id);
        this.outlet = outlet;
        this.ends = fold.piece.ends;
        this.review = new Chore(fold.region.context.reporting::add, this::review);
        this.cursor = 0;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long limit() {
        return firstFree + room;
    }

    @Override
    public Value item(long index) {
        throw new IllegalStateException("a sink has no items");
    }

    /** Steps under way may get the takes that have timed out, and so leave more than the firm limit. */
    @Override
    public boolean hasMore() {
        return isAsking() && room > 0;
    }

    @Override
    public long closingLimit() {
        return isAsking() ? askedLimit : position;
    }

    @Override
    public long question() {
        return isAsking() ? questions : 0;
    }

    @Override
    public long firmLimit() {
        return isAsking() ? firmLimit : 0;
    }

    @Override
    public void dismiss(long question) {
        if (!isAsking() || question != questions) {
            return;
        }
        end.region.context.count(Counter.POOL_VERDICTS);
        Map<Lane, Long> dismissed = new LinkedHashMap<>(asked);
        asked.clear();
        askedLimit = firstFree;
        dismissed.keySet().removeIf(Lane::isHeld);
        dismissed.forEach(Lane::dismiss);
        review();
    }

    @Override
    public void refuse(long index, String cause) {
        outlet.ports()
                .filter(port -> port.isReachable(ends))
                .map(port -> requireNonNull(ends.get(port.end).first()))
                .min(Comparator.comparingLong(client -> client.since))
                .ifPresent(client -> client.refuse(client.cursor, cause));
    }

    void addClosing(Lane client, Outlet port) {
        closing.put(client, port);
        review.schedule();
    }

    boolean bind(Hold hold, List<Hold> bound) {
        boolean hasRoom = outlet.room(ends) > 0;
        if (hasRoom) {
            outlet.bind(hold, ends, bound);
        }
        return hasRoom;
    }

    void noteHeld() {
        end.region.context.count(Counter.POOLED_HOLDS);
        held++;
        firstFree++;
        room--;
    }

    void noteReleased() {
        position = --held == 0 ? firstFree : position + 1;
        review.schedule();
    }

    /** A question stands until it has its verdict, or steps have had all its places. */
    private boolean isAsking() {
        return firstFree < askedLimit;
    }

    private void review() {
        if (!closing.isEmpty()) {
            refuseUnreachable();
        }
        room = outlet.room(ends);
        if (!isAsking() && !closing.isEmpty()) {
            asked.clear();
            closing.keySet().forEach(client -> asked.put(client, client.closingLimit()));
            askedLimit = limit();
            questions++;
        }
        if (isAsking()) {
            firmLimit = firstFree + roomWithoutAsked();
        }
        State state = new State(position, limit(), question(), firmLimit());
        if (!state.equals(reported)) {
            reported = state;
            refresh();
        }
        backdateTo(outlet.since(ends));
        if (isAsking()) {
            var _ = end.region.awaitsVerdict(this);
        }
    }

    private long roomWithoutAsked() {
        Map<LiveEnd, Long> takes = new HashMap<>();
        asked.forEach((client, limit) -> takes.merge(client.end, Math.max(0, limit - client.cursor), Long::sum));
        return outlet.roomWithout(takes, ends);
    }

    /** A client that a round holds is added again when that is over. */
    private void refuseUnreachable() {
        new LinkedHashMap<>(closing).forEach((client, port) -> {
            if (!client.isHeld() && client.isFree() && !client.end.isOutOfService() && !port.isReachable(ends)) {
                client.dismiss(client.closingLimit());
            }
        });
        closing.keySet().removeIf(client -> client.isHeld() || !client.isFree() || !client.isClosing());
    }
}
