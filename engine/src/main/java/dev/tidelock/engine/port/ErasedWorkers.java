package dev.tidelock.engine.port;

import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.StoredGenerations;
import dev.tidelock.model.Primitive;
import java.util.concurrent.TimeUnit;

/**
 * Keeps how far a port's erased workers had got, so that one that returns knows which reports to put again. That matters while its
 * lease may run, so each is kept at least so long, if the shard has room. The latest few stay for good.
 */
final class ErasedWorkers {
    /** The buffer may be on another shard, or have had a longer lease before a change. */
    private static final long LEAST_MILLIS = TimeUnit.HOURS.toMillis(1);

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

    void add(long key, long nextSeq) {
        int before = stored.expiries();
        write(new Effect.Expiry(port.store.index(), key, nextSeq));
        recent++;
        if (!part.budget.hasRoomForErasedWorker()) {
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
