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
import dev.tidelock.model.Operation;

/**
 * Keeps out of one port what was sent before its client resumed or was erased. A stream shows its generation. A single
 * request shows the last that its server heard of, and is otherwise judged by its age.
 *
 * <p>An erasure begins a negative generation. A tombstone keeps the generation of a name that has no ledger, and another
 * keeps each that was replaced, so that a late attempt to begin it fails.
 *
 * <p>Tombstones are pushed out in the order of their burial, which says nothing of their ages. So some are
 * <i>watermarks</i>: generations of nobody, which begin as they are buried. A watermark is newer than all that has gone,
 * and once any has, a name that the port does not know is in the oldest watermark that is left.
 *
 * <p>A stream has no age, so a watermark cannot judge it. Instead it <i>pins</i> its lane, which then keeps its generation
 * until a resume or an erasure. If such a stream finds its name in a watermark, one of those has happened. Sessions may
 * share a name, so pins are counted: a session's first stream adds one, and it is taken out if the session says that it leaves.
 */
final class Generations {
    /** A port may have this many tombstones though its shard has no room for them. */
    private static final int ASSURED_TOMBSTONES = 16;

    private final PortEnd port;
    private final Context context;
    private final StoredGenerations stored;

    Generations(PortEnd port) {
        this.port = port;
        this.context = port.region.context;
        this.stored = port.store.generations();
        port.region.part.account.countTombstones(stored.tombstones());
    }

    /** Whether the session may open, given the generation {@linkplain #of(String) of} its name. If not, it has been ended. */
    boolean admit(PortSession session, String client, long current, Opening opening) {
        long shown = opening.generation();
        if (opening.resume() && shown != ANY_GENERATION && stored.tombstone(key(client, shown)) != null) {
            dismiss(session, current, opening);
            return false;
        }
        if (opening.arrivedNanos().isPresent()) {
            return admitSingle(session, current, opening);
        }
        if (!opening.resume() && !isPristine(current) && !continues(shown, current)) {
            dismiss(session, current, opening);
            return false;
        }
        if (!opening.resume() && StoredGenerations.isWatermark(current) && hasLostPin(current, opening)) {
            session.fail(Problem.FORGOTTEN, "the client has been erased, or has resumed on another connection");
            return false;
        }
        return true;
    }

    private boolean hasLostPin(long current, Opening opening) {
        long shown = opening.generation();
        return shown != ANY_GENERATION && shown != current && pins(opening, shown);
    }

    /** A reader that has not resumed pins nothing: it can double no item, and many are killed as they wait for their first. */
    boolean pins(Opening opening, long generation) {
        return opening.arrivedNanos().isEmpty()
                && (!isPristine(generation) || (opening.repeatsPuts() && port.operation() == Operation.PUT));
    }

    boolean isPinned(ClientLane lane) {
        return stored.pins(lane.id) > 0;
    }

    void unpin(ClientLane lane) {
        if (isPinned(lane)) {
            set(lane, of(lane), stored.pins(lane.id) - 1);
        }
    }

    private boolean admitSingle(PortSession session, long current, Opening opening) {
        boolean first = current == FIRST_GENERATION;
        if (opening.generation() == current || (opening.resume() && (first || opening.follows() == current))) {
            return true;
        }
        long bornNanos = first ? Long.MIN_VALUE : context.births.of(current);
        if (opening.arrivedNanos().orElseThrow() >= bornNanos) {
            session.askAgain(current, bornNanos, first);
        } else if (context.births.isOwn(current)) {
            session.fail(Problem.SUPERSEDED, Opening.IN_DOUBT);
        } else {
            session.endWith(caller -> caller.maybeSuperseded(current));
        }
        return false;
    }

    private static void dismiss(PortSession session, long current, Opening opening) {
        if (current < 0 && !isPristine(current)) {
            session.fail(
                    opening.arrivedNanos().isPresent() ? Problem.SUPERSEDED : Problem.FORGOTTEN,
                    "the client has been erased");
        } else {
            session.fail(Problem.SUPERSEDED, "the client has resumed on another connection");
        }
    }

    /** Whether a stream that shows one generation belongs to the other. */
    static boolean continues(long shown, long current) {
        return shown == ANY_GENERATION || shown == current || (isPristine(shown) && isPristine(current));
    }

    /** Whether no resume or erasure of the name is known. */
    private static boolean isPristine(long generation) {
        return generation == FIRST_GENERATION || StoredGenerations.isWatermark(generation);
    }

    /** Gives an admitted session's lane its generation. Returns whether that ends the lane's other sessions. */
    boolean enter(ClientLane lane, long current, Opening opening) {
        long shown = opening.generation();
        if (opening.resume() && shown != current) {
            long begun = shown == ANY_GENERATION ? unique() : shown;
            begin(lane, begun, pins(opening, begun) ? 1 : 0);
            return true;
        }
        // A port that has been put back to before a generation learns it from the first session to come back.
        long joined = continues(shown, current) ? current : shown;
        long pins = stored.pins(lane.id);
        boolean uncounted = shown == ANY_GENERATION || pins == 0;
        set(lane, joined, uncounted && pins(opening, joined) ? pins + 1 : pins);
        return false;
    }

    long of(ClientLane lane) {
        return stored.of(lane.id);
    }

    /** The client is about to be erased at its own wish. */
    void end(ClientLane lane) {
        begin(lane, -unique(), 0);
    }

    /** The lane is about to go. */
    void keep(ClientLane lane) {
        if (!isPristine(of(lane))) {
            bury(key(lane.ledger.client(), ANY_GENERATION), of(lane));
        }
    }

    /** To be asked before the name is given a lane. */
    long of(String client) {
        ClientLane lane = port.existingLane(client);
        if (lane != null && (of(lane) != FIRST_GENERATION || lane.position() > 1)) {
            return of(lane);
        }
        Effect.Tombstone tombstone = stored.tombstone(key(client, ANY_GENERATION));
        if (tombstone != null) {
            return tombstone.generation();
        }
        return lane == null ? stored.ofStrangers() : FIRST_GENERATION;
    }

    private void begin(ClientLane lane, long generation, long pins) {
        String client = lane.ledger.client();
        long replaced = of(client);
        if (replaced > FIRST_GENERATION) {
            bury(key(client, replaced), FIRST_GENERATION);
        }
        context.births.noteOwn(generation);
        set(lane, generation, pins);
    }

    /** Pins no longer matter once something is settled. */
    private void set(ClientLane lane, long generation, long pins) {
        if (generation != of(lane) || (pins != stored.pins(lane.id) && lane.position() == 1)) {
            lane.part.write(new Effect.Generation(port.store.index(), lane.id, generation, pins));
        }
    }

    private void bury(long key, long generation) {
        LivePart part = port.region.part;
        int before = stored.tombstones();
        if (before >= ASSURED_TOMBSTONES
                && before < StoredGenerations.TOMBSTONES
                && !part.budget.hasRoomForTombstone()
                && stored.tombstone(key) == null) {
            part.write(new Effect.Tombstone(port.store.index(), 0, StoredGenerations.PUSH_OUT));
        }
        part.write(new Effect.Tombstone(port.store.index(), key, generation));
        part.account.countTombstones(stored.tombstones() - before);
        if (stored.tombstones() >= ASSURED_TOMBSTONES / 2 && !stored.hasWatermarkInNewerHalf()) {
            // It is written long before it is needed, so that it is then older than any fresh request.
            long watermark = -(unique() | 1);
            context.births.noteOwn(watermark);
            bury(key("", watermark), watermark);
        }
    }

    /** An even number. */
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
}
