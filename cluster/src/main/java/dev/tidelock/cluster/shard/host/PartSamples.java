package dev.tidelock.cluster.shard.host;

import dev.tidelock.engine.Admin;
import dev.tidelock.net.environment.Threads;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Samples one term's parts, piece by piece, so that the engine serves its clients in between. Any thread may call. */
public final class PartSamples {
    private final EngineHost host;
    private volatile PartSample latest = PartSample.NONE;

    // Guarded by this.
    private @Nullable CompletableFuture<PartSample> sweep;

    PartSamples(EngineHost host) {
        this.host = host;
    }

    public PartSample latest() {
        return latest;
    }

    /** Those who ask at the same time share a sample. It fails if the term ends first. */
    public synchronized CompletableFuture<PartSample> take() {
        if (sweep == null || sweep.isDone()) {
            sweep = finish(latest, latest.number() + 1).thenApply(whole -> latest = whole);
        }
        return sweep.copy();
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
