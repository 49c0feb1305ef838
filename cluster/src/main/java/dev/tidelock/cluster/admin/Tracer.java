package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Queries;
import dev.tidelock.cluster.shard.Taps;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** One run of {@code trace}. It polls whoever leads the connector's shards, so it outlasts failovers and redeploys. */
final class Tracer {
    private static final Duration POLL_EVERY = Duration.ofMillis(50);
    private static final Duration POLL_PATIENCE = Duration.ofSeconds(1);

    private final String reader = UUID.randomUUID().toString();
    private final String connector;
    private final CatalogView view;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Consumer<Trace.Step> listener;

    Tracer(String connector, CatalogView view, Calls calls, LeaderCalls leaders, Consumer<Trace.Step> listener) {
        this.connector = connector;
        this.view = view;
        this.calls = calls;
        this.leaders = leaders;
        this.listener = listener;
    }

    /** Returns, with what stops it, once every shard that answers is tapped. */
    Runnable start() {
        poll();
        Future<?> polling = calls.background(() -> {
            while (true) {
                Waiting.sleep(POLL_EVERY);
                poll();
            }
        });
        return () -> polling.cancel(true);
    }

    private void poll() {
        Deployment deployment = view.get().deployed(connector);
        if (deployment == null) {
            return;
        }
        calls.answers(deployment.layout().shards(), shard -> {
                    var poll = new Taps.Poll(
                            reader,
                            new Queries.PartOf(shard, deployment.layout().id()));
                    return leaders.call(shard, Taps.POLL, poll, POLL_PATIENCE);
                })
                .values()
                .forEach(steps -> steps.all().forEach(listener));
    }
}
