package dev.tidelock.engine.port;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.StoredGenerations;
import dev.tidelock.engine.turn.Context;

/**
 * Keeps out of one port what was sent before its client resumed or was erased. A stream shows its generation. A single
 * request shows the last that its server heard of, and is otherwise judged by its age.
 *
 * <p>An erasure begins a negative generation. A tombstone keeps the generation of a name that has no ledger, and another
 * keeps each that was replaced, so that a late attempt to begin it fails.
 */
final class Generations {
    /** A port may have this many tombstones though its shard has no room for them. */
    private static final int ASSURED_TOMBSTONES = 16;

    private final PortEnd port;
    private final Context context;
    private final StoredGenerations stored;

    /** By when every generation had begun that went with its tombstone. */
    private long lostNanos;

    /** An erasure that came after all of those, if one is known. */
    private long lostBefore;

    Generations(PortEnd port) {
        this.port = port;
        this.context = port.region.context;
        this.stored = port.store.generations();
        Effect.Tombstone witness = stored.erasureAfterDisplaced();
        lostNanos = witness == null ? Long.MIN_VALUE : began(witness);
        lostBefore = witness == null ? ANY_GENERATION : witness.generation();
        port.region.part.account.countTombstones(stored.tombstones());
    }

    /** Whether the session may open. If not, it has been ended. */
    boolean admit(PortSession session, String client, Opening opening) {
        long current = of(client);
        long shown = opening.generation();
        boolean single = opening.arrivedNanos().isPresent();
        long arrivedNanos = opening.arrivedNanos().orElse(Long.MAX_VALUE);
        long bornNanos = current != FIRST_GENERATION
                ? context.births.of(current)
                : port.existingLane(client) == null ? lostNanos : Long.MIN_VALUE;
        boolean vouched =
                shown == current || (opening.resume() && (current == FIRST_GENERATION || opening.follows() == current));
        long since = current == FIRST_GENERATION ? lostBefore : current;
        boolean stale;
        if (current == FIRST_GENERATION) {
            stale = arrivedNanos < bornNanos && (since == ANY_GENERATION || opening.follows() != since);
        } else if (vouched) {
            stale = false;
        } else if (single) {
            stale = arrivedNanos < bornNanos;
        } else {
            stale = !opening.resume() && shown != ANY_GENERATION;
        }
        if (stale && single && since != ANY_GENERATION && !context.births.isOwn(since)) {
            session.endWith(caller -> caller.maybeSuperseded(current, since, reason(current)));
            return false;
        }
        if (stale || (opening.resume() && shown != ANY_GENERATION && stored.tombstone(key(client, shown)) != null)) {
            boolean erased = current < 0 && !single;
            session.fail(erased ? Problem.FORGOTTEN : Problem.SUPERSEDED, reason(current));
            return false;
        }
        if (single && !vouched) {
            session.askAgain(current, bornNanos, current == FIRST_GENERATION);
            return false;
        }
        return true;
    }

    /** Gives an admitted session's lane its generation. Returns whether that ends the lane's other sessions. */
    boolean enter(ClientLane lane, Opening opening) {
        long current = of(lane.ledger.client());
        long shown = opening.generation();
        if (opening.resume() && shown != current) {
            begin(lane, shown == ANY_GENERATION ? unique() : shown);
            return true;
        }
        // Where the tombstone has gone, the first session to come back says what it was.
        set(lane, current == FIRST_GENERATION && shown != ANY_GENERATION ? shown : current);
        return false;
    }

    long of(ClientLane lane) {
        return stored.of(lane.id);
    }

    /** The client is about to be erased at its own wish. */
    void end(ClientLane lane) {
        begin(lane, -unique());
    }

    /** The lane is about to go. */
    void keep(ClientLane lane) {
        if (of(lane) != FIRST_GENERATION) {
            bury(key(lane.ledger.client(), ANY_GENERATION), of(lane));
        }
    }

    private long of(String client) {
        ClientLane lane = port.existingLane(client);
        if (lane != null && (of(lane) != FIRST_GENERATION || lane.position() > 1)) {
            return of(lane);
        }
        Effect.Tombstone tombstone = stored.tombstone(key(client, ANY_GENERATION));
        return tombstone == null ? FIRST_GENERATION : tombstone.generation();
    }

    private long began(Effect.Tombstone tombstone) {
        return Math.min(context.births.of(tombstone.generation()), context.nowNanos);
    }

    private void begin(ClientLane lane, long generation) {
        String client = lane.ledger.client();
        long replaced = of(client);
        if (replaced > FIRST_GENERATION) {
            bury(key(client, replaced), FIRST_GENERATION);
        }
        context.births.noteOwn(generation);
        set(lane, generation);
    }

    private void set(ClientLane lane, long generation) {
        if (generation != of(lane)) {
            lane.part.write(new Effect.Generation(port.store.index(), lane.id, generation));
        }
    }

    private void bury(long key, long generation) {
        LivePart part = port.region.part;
        int before = stored.tombstones();
        int most = part.budget.hasRoomForTombstone() ? StoredGenerations.TOMBSTONES : ASSURED_TOMBSTONES;
        if (before >= most && stored.tombstone(key) == null) {
            Effect.Tombstone oldest = stored.oldestTombstone();
            if (oldest.generation() != FIRST_GENERATION && !stored.isOfLedger(oldest.generation())) {
                lostNanos = Math.max(lostNanos, began(oldest));
                lostBefore = ANY_GENERATION;
            }
            if (before < StoredGenerations.TOMBSTONES) {
                part.write(new Effect.Tombstone(port.store.index(), 0, StoredGenerations.PUSH_OUT));
            }
        }
        part.write(new Effect.Tombstone(port.store.index(), key, generation));
        part.account.countTombstones(stored.tombstones() - before);
        if (stored.mayHaveDisplaced() && stored.erasureAfterDisplaced() == null) {
            // The next leader dates the lost tombstones by an erasure, so there is always one, if only of nobody.
            long erasure = -unique();
            context.births.noteOwn(erasure);
            bury(key("", erasure), erasure);
        }
    }

    private long unique() {
        return context.journal.newStepId(false);
    }

    private static long key(String client, long generation) {
        return Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(generation)
                .putString(client, UTF_8)
                .hash()
                .asLong();
    }

    private static String reason(long current) {
        return current < 0
                ? "the client has been erased"
                : current == FIRST_GENERATION
                        ? "the client may have been erased since the request was sent"
                        : "the client has resumed on another connection";
    }
}
