package dev.tidelock.cluster.shard.host;

import dev.tidelock.engine.Admin;
import dev.tidelock.net.environment.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Samples one term's parts, piece by piece, so that the engine serves its clients in between. Any thread may call. */
public final class PartSamples {
    /** Each new report lets a sample stand for so much longer, which keeps monitoring to a small share of a core. */
    private static final long STANDS_NANOS_A_REPORT = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long STANDS_NANOS_AT_MOST = TimeUnit.MILLISECONDS.toNanos(2500);

    private final EngineHost host;
    private volatile PartSample latest = PartSample.NONE;
    private volatile long staleAtNanos = Long.MIN_VALUE;

    // Guarded by this.
    private @Nullable CompletableFuture<PartSample> sweep;

    PartSamples(EngineHost host) {
        this.host = host;
    }

    public PartSample latest() {
        return latest;
    }

    /** Those who ask at the same time share a sample, as do those who ask soon after a large one. It fails if the term ends first. */
    public synchronized CompletableFuture<PartSample> take() {
        if (sweep == null || (sweep.isDone() && EngineHost.nowNanos() >= staleAtNanos)) {
            sweep = finish(latest, latest.number() + 1).thenApply(this::keep);
        }
        return sweep.copy();
    }

    private PartSample keep(PartSample whole) {
        long reports = whole.parts().keysAfter(latest.number()).count();
        staleAtNanos = whole.nanos() + Math.min(reports * STANDS_NANOS_A_REPORT, STANDS_NANOS_AT_MOST);
        latest = whole;
        return whole;
    }

    private CompletableFuture<PartSample> finish(PartSample begun, long number) {
        record Piece(Admin.Sample sample, long nanos) {}
        return host.<Piece>ask(
                        (engine, done) -> done.complete(new Piece(engine.admin().sample(), EngineHost.nowNanos())))
                .thenComposeAsync(
                        piece -> {
                            PartSample next = begun.with(piece.sample(), number, piece.nanos());
                            return piece.sample().last()
                                    ? CompletableFuture.completedFuture(next)
                                    : finish(next, number);
                        },
                        Threads.VIRTUAL);
    }
}
