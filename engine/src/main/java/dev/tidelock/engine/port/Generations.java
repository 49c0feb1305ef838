package dev.tidelock.engine.port;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Tenant;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.StoredGenerations;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Operation;

/**
 * Keeps out of one port what was sent before its client resumed or was erased. {@link PortSession} asks it at each opening,
 * and it only compares the generation that is shown with the name's.
 *
 * <p>A resume begins a generation above 1, and an erasure an even negative one. Any other is <i>pristine</i>: the name has
 * been neither resumed nor erased. A row of the {@link NameArchive} keeps the generation of a name that has no ledger, and
 * a tombstone keeps each that was replaced, so that it cannot begin again.
 *
 * <p>Before level 3 a name has a tombstone in place of a row. When that is dropped, the port still knows that the name is not pristine, and the next opening draws a
 * generation for it. So no generation that a client holds may rest on a tombstone. A resume or a stream <i>pins</i> the
 * ledger, which then stays though nothing is settled. Whoever shows a generation for an unknown name has thus been ended.
 * Sessions may share a name, so pins are counted: a session's first stream adds one, which it takes out if it leaves.
 */
final class Generations {
    /** A port may have this many tombstones though its shard has no room for them. */
    private static final int ASSURED_TOMBSTONES = 64;

    private static final int NUMBER_BITS = 49;
    private static final int TENANCY_LEVEL = 4;

    private final PortEnd port;
    private final Context context;
    private final StoredGenerations stored;
    private final ErasedWorkers erasedWorkers;

    Generations(PortEnd port) {
        this.port = port;
        this.context = port.region.context;
        this.stored = port.store.generations();
        this.erasedWorkers = new ErasedWorkers(port);
        port.region.part.account.countTombstones(stored.weight());
        port.region.part.account.countNamePages(stored.former().pages());
    }

    /** Whether the session may open, given the generation {@linkplain #atOpening of} its name. If not, it has been ended. */
    boolean admit(PortSession session, String client, long current, Opening opening) {
        if (opening.resume() ? wasReplaced(client, opening.generation()) : !continues(opening, current)) {
            erasedWorkers
                    .nextSeq(client, opening.generation(), current)
                    .ifPresent(nextSeq -> session.tell(caller -> caller.erased(nextSeq)));
            dismiss(session, current);
            return false;
        }
        if (opening.generation() != current && !matches(opening.follows(), current)) {
            session.tell(caller -> caller.outdated(current));
            dismiss(session, current);
            return false;
        }
        return true;
    }

    boolean admitsTenant(ClientLane lane, Opening opening) {
        Effect.Tenancy tenancy = opening.tenant().isConfined() ? stored.tenancy(lane.id) : null;
        return tenancy == null || tenancy.admits(opening.tenant(), opening.owner());
    }

    /** The opening has been admitted. One that only looks claims nothing, and an admin only a name that is new. */
    void noteTenant(ClientLane lane, Opening opening) {
        Tenant tenant = opening.tenant();
        boolean looks = opening.kind() == Opening.Kind.CALL && !opening.resume();
        if (tenant.id() == 0 || looks || context.host.level() < TENANCY_LEVEL) {
            return;
        }
        Effect.Tenancy known = stored.tenancy(lane.id);
        if (known == null
                ? tenant.isConfined() || lane.position() == 1
                : tenant.isConfined() && known.tenant() != tenant.id()) {
            lane.part.write(new Effect.Tenancy(port.store.index(), lane.id, tenant.id(), opening.owner()));
        }
    }

    private boolean wasReplaced(String client, long generation) {
        return generation != ANY_GENERATION && stored.tombstone(key(client, generation)) != null;
    }

    /** A reader that has not resumed pins nothing: it can double no item, and many are killed as they wait for their first. */
    boolean pins(Opening opening, long generation) {
        return opening.resume()
                || opening.kind() == Opening.Kind.EPHEMERAL_STREAM
                || (opening.kind().isStream() && generation != FIRST_GENERATION)
                || (opening.kind() == Opening.Kind.REPEATING_STREAM && port.operation() == Operation.PUT);
    }

    /** Whether the lane's first opening said so, and it has not been resumed since. */
    boolean isEphemeral(ClientLane lane) {
        return stored.isEphemeral(lane.id) && isPristine(of(lane));
    }

    /** Erases a worker's lane behind its session, which may come back to ask how far it had got. */
    void expire(ClientLane lane) {
        long generation = of(lane);
        long nextSeq = lane.position();
        lane.forget();
        erasedWorkers.add(lane.ledger.client(), generation, nextSeq);
    }

    boolean isPinned(ClientLane lane) {
        return stored.pins(lane.id) > 0;
    }

    void unpin(ClientLane lane) {
        if (isPinned(lane)) {
            set(lane, of(lane), stored.pins(lane.id) - 1);
        }
    }

    /** Ends a session that is not of its name's generation. */
    static void dismiss(PortSession session, long current) {
        if (current > FIRST_GENERATION) {
            session.fail(
                    Problem.SUPERSEDED,
                    "the client has resumed on another connection, or its connector has other partitions now");
        } else if (isPristine(current)) {
            session.fail(Problem.FORGOTTEN, "the port does not know this generation of the client");
        } else {
            session.fail(Problem.FORGOTTEN, "the client has been erased");
        }
    }

    /** Whether an opening that does not resume belongs to this generation. */
    static boolean continues(Opening opening, long current) {
        return matches(opening.generation(), current);
    }

    private static boolean matches(long shown, long current) {
        return shown == ANY_GENERATION || shown == current || (shown == FIRST_GENERATION && isPristine(current));
    }

    /** Whether no resume or erasure of the name is known. */
    private static boolean isPristine(long generation) {
        return generation == FIRST_GENERATION || (generation < 0 && (generation & 1) == 1);
    }

    /** Gives an admitted session's lane its generation. Returns whether that ends the lane's other sessions. */
    boolean enter(ClientLane lane, long current, Opening opening) {
        long shown = opening.generation();
        if (opening.resume() && shown != current) {
            begin(lane, shown == ANY_GENERATION ? unique() : shown, 1);
            return true;
        }
        if (opening.kind() == Opening.Kind.EPHEMERAL_STREAM && current == FIRST_GENERATION && lane.position() == 1) {
            lane.part.write(new Effect.Ephemeral(port.store.index(), lane.id));
        }
        boolean pinning = pins(opening, current);
        // A generation of its own ends with its ledger, whatever else the port remembers of the name.
        long joined = pinning && current == FIRST_GENERATION ? -(unique() | 1) : current;
        long pins = stored.pins(lane.id);
        boolean uncounted = shown == ANY_GENERATION || pins == 0;
        set(lane, joined, uncounted && pinning ? pins + 1 : pins);
        return false;
    }

    /** Begins the generation in a new lane. Its numbers are as random as the generation, and fit the 15 digits that any JSON reader keeps. */
    ClientLane renumber(ClientLane old, long generation) {
        begin(old, generation, 1);
        long done = Hashing.farmHashFingerprint64().hashLong(generation).asLong() >>> (Long.SIZE - NUMBER_BITS);
        Effect.Tenancy known = stored.tenancy(old.id);
        ClientLane lane = port.replace(old, done);
        if (known != null) {
            lane.part.write(new Effect.Tenancy(port.store.index(), lane.id, known.tenant(), known.session()));
        }
        set(lane, generation, 1);
        return lane;
    }

    long of(ClientLane lane) {
        return stored.of(lane.id);
    }

    /** The client is about to be erased at its own wish. An ephemeral one's generation ends with its ledger, and needs no tombstone. */
    void end(ClientLane lane) {
        if (!EphemeralNames.isEphemeral(lane)) {
            begin(lane, -unique(), 0);
        }
    }

    /** Gives each name a generation that no session has. A worker's stays one that is erased once it is gone. */
    void replaceAll() {
        for (ClientLane lane : port.lanes()) {
            begin(lane, isEphemeral(lane) ? -(unique() | 1) : unique(), stored.wasResumed(lane.id) ? 1 : 0);
            if (lane.position() > 1) {
                noteEarlierNumbers(lane);
            }
        }
        if (port.store.hasRetiredNames()) {
            port.region.part.write(new Effect.Era(port.store.index(), unique()));
        }
    }

    private void noteEarlierNumbers(ClientLane lane) {
        lane.part.write(new Effect.EarlierNumbers(port.store.index(), lane.id));
    }

    /** The lane is about to go. */
    void keep(ClientLane lane) {
        if (!isPristine(of(lane))) {
            keep(lane.ledger.client(), of(lane));
        }
    }

    private void keep(String client, long generation) {
        if (Retirement.isOn(port.region.part)) {
            port.retirement().archive.add(client, 0, generation, 0, false);
        } else {
            bury(key(client, ANY_GENERATION), generation);
        }
    }

    /** The lane is about to go, and may come back. */
    void retire(ClientLane lane) {
        port.retirement()
                .archive
                .add(
                        lane.ledger.client(),
                        lane.ledger.done(),
                        of(lane),
                        stored.pins(lane.id),
                        stored.hasEarlierNumbers(lane.id));
    }

    /** The lane has just been made from the row. */
    void revive(ClientLane lane, Effect.Retire row) {
        set(lane, row.generation(), row.pins());
        if (row.earlierNumbers()) {
            noteEarlierNumbers(lane);
        }
        if (row.done() == 0 && isPristine(row.generation())) {
            // Such a lane can go without leaving a row, and this one must not count again then.
            keep(row.name(), FIRST_GENERATION);
        }
    }

    /** The generation that an opening meets. A name that has lost its tombstone gets a new one, which no late request can show. */
    long atOpening(String client) {
        long key = key(client, ANY_GENERATION);
        if (port.existingLane(client) == null
                && stored.tombstone(key) == null
                && stored.former().mayContain(key)
                && port.retired(client) == null) {
            keep(client, -unique());
        }
        return of(client);
    }

    /** To be asked before the name is given a lane. */
    long of(String client) {
        ClientLane lane = port.existingLane(client);
        if (lane != null && (of(lane) != FIRST_GENERATION || lane.position() > 1)) {
            return of(lane);
        }
        Effect.Retire row = port.retired(client);
        if (row != null) {
            return row.generation();
        }
        Effect.Tombstone tombstone = stored.tombstone(key(client, ANY_GENERATION));
        return tombstone == null ? FIRST_GENERATION : tombstone.generation();
    }

    private void begin(ClientLane lane, long generation, long pins) {
        String client = lane.ledger.client();
        long replaced = of(client);
        if (replaced > FIRST_GENERATION) {
            bury(key(client, replaced), FIRST_GENERATION);
        }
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
        int end = port.store.index();
        long before = stored.weight();
        if (!part.budget.hasRoomForTombstone()) {
            // Two go for the one that comes, which makes room for other ports.
            for (int dropped = 0; dropped < 2 && stored.tombstones() >= ASSURED_TOMBSTONES; dropped++) {
                add(new Effect.Tombstone(end, 0, StoredGenerations.PUSH_OUT));
            }
        }
        add(new Effect.Tombstone(end, key, generation));
        part.account.countTombstones(stored.weight() - before);
    }

    private void add(Effect.Tombstone tombstone) {
        LivePart part = port.region.part;
        int pages = stored.former().pages();
        if (pages == 0 || Retirement.isOn(part) || part.budget.hasRoomForNamePage()) {
            stored.nameDroppedBy(tombstone)
                    .flatMap(key -> stored.former().pageWantedFor(tombstone.end(), key))
                    .ifPresent(part::write);
        }
        part.write(tombstone);
        part.account.countNamePages(stored.former().pages() - pages);
    }

    /** An even number. */
    private long unique() {
        return context.journal.newStepId(false);
    }

    static long key(String client, long generation) {
        return Hashing.farmHashFingerprint64()
                .newHasher()
                .putLong(generation)
                .putString(client, UTF_8)
                .hash()
                .asLong();
    }
}
