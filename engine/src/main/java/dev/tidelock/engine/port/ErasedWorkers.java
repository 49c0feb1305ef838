package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.StoredGenerations;
import dev.tidelock.model.Primitive;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Keeps how far a port's erased workers had got, so that one that returns knows which reports to put again. That matters while its
 * lease may run. The heap keeps each so long, and the latest few for good. If it has no room, or the port does not know the lease, the
 * worker gets a row in the {@link NameArchive}.
 */
final class ErasedWorkers {
    /** The buffer may have had a longer lease before a change. */
    private static final long LEAST_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** Below this level of formats, a leader may not look for a worker in the archive. */
    private static final int ARCHIVE_LEVEL = 4;

    private final PortEnd port;
    private final LivePart part;
    private final StoredGenerations stored;

    /** How many have come in this period. */
    private int recent;

    private boolean periodRuns;

    ErasedWorkers(PortEnd port) {
        this.port = port;
        this.part = port.region.part;
        this.stored = port.store.generations();
        beginPeriod();
    }

    /** To be called once its lane has gone. */
    void add(String client, long generation, long nextSeq) {
        if (mayArchive() && !(knowsLease() && hasRoom())) {
            port.retirement().archive.add(client, nextSeq - 1, erasureOf(generation), 0, false);
        } else {
            keep(Generations.key(client, generation), nextSeq);
        }
    }

    /** Of the worker that shows that generation, if its name is in the other now. Empty unless it has been erased. */
    OptionalLong nextSeq(String client, long shown, long current) {
        Effect.Expiry expiry = stored.expiry(Generations.key(client, shown));
        if (expiry != null) {
            return OptionalLong.of(expiry.nextSeq());
        }
        if (shown >= 0 || current != erasureOf(shown)) {
            return OptionalLong.empty();
        }
        // The opening has given the name its lane back, if it had settled anything.
        ClientLane lane = port.existingLane(client);
        return OptionalLong.of(lane == null ? 1 : lane.position());
    }

    /** A worker's generation is odd and negative, and that of an erased name even. */
    private static long erasureOf(long generation) {
        return (generation | 1) - 1;
    }

    /** Whether the port's puts go straight to a {@code jobs}, and to no other shard. */
    private boolean knowsLease() {
        return port.region.own.fragment.cuts().isEmpty()
                && port.region.bufferEnds.stream()
                        .anyMatch(end -> end.store.keyed() != null
                                && requireNonNull(end.store.keyed()).definition instanceof Primitive.Jobs);
    }

    private boolean mayArchive() {
        return part.context.host.level() >= ARCHIVE_LEVEL;
    }

    private boolean hasRoom() {
        return stored.expiries() < StoredGenerations.ASSURED_EXPIRIES
                || (stored.expiries() < StoredGenerations.MOST_EXPIRIES && part.budget.hasRoomForErasedWorker());
    }

    private void keep(long key, long nextSeq) {
        int before = stored.expiries();
        write(new Effect.Expiry(port.store.index(), key, nextSeq));
        recent++;
        if (!mayArchive() && !part.budget.hasRoomForErasedWorker()) {
            keepLatest(before);
        }
        beginPeriod();
    }

    private void beginPeriod() {
        if (periodRuns || stored.expiries() <= StoredGenerations.ASSURED_EXPIRIES) {
            return;
        }
        periodRuns = true;
        recent = 0;
        long millis = part.store.keyed().stream()
                .mapToLong(buffer -> buffer.definition instanceof Primitive.Jobs jobs ? jobs.leaseMillis() : 0)
                .reduce(LEAST_MILLIS, Math::max);
        part.context.timers.afterMillis(millis).accept(this::endPeriod);
    }

    private void endPeriod() {
        periodRuns = false;
        if (part.isRunning()) {
            keepLatest(recent);
        }
        if (part.isAlive()) {
            beginPeriod();
        }
    }

    private void keepLatest(int count) {
        int kept = Math.max(count, StoredGenerations.ASSURED_EXPIRIES);
        if (stored.expiries() > kept) {
            write(new Effect.KeepExpiries(port.store.index(), kept, port.region.context.spelling()));
        }
    }

    private void write(Effect effect) {
        long before = stored.weight();
        part.write(effect);
        part.account.countTombstones(stored.weight() - before);
    }
}
