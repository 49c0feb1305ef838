package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.LeaderCalls;
import dev.tidelock.cluster.shard.Queries;
import dev.tidelock.cluster.shard.Taps;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One {@code trace}. It polls whoever leads the connector's shards, so it outlasts failovers, moves and changes. A part is
 * followed until it has gone, and the gaps in its steps' numbers are counted as skipped.
 */
final class Tracer {
    private static final Duration POLL_EVERY = Duration.ofMillis(50);
    private static final Duration POLL_PATIENCE = Duration.ofSeconds(1);

    private final String reader = UUID.randomUUID().toString();
    private final String connector;
    private final CatalogView view;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Consumer<Trace.Step> listener;
    private final Map<Queries.PartOf, Cursor> cursors = new LinkedHashMap<>();
    private final Set<Queries.PartOf> unansweredSinceStart = new HashSet<>();
    private long skipped;

    Tracer(String connector, CatalogView view, Calls calls, LeaderCalls leaders, Consumer<Trace.Step> listener) {
        this.connector = connector;
        this.view = view;
        this.calls = calls;
        this.leaders = leaders;
        this.listener = listener;
    }

    /** Returns, with what stops it, once every shard that answers is tapped. */
    Runnable start() {
        unansweredSinceStart.addAll(presentParts());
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
        Set<Queries.PartOf> present = presentParts();
        Set<Queries.PartOf> parts = new LinkedHashSet<>(cursors.keySet());
        parts.addAll(present);
        Map<Queries.PartOf, Taps.Steps> answers = calls.answers(
                parts, part -> leaders.call(part.shard(), Taps.POLL, new Taps.Poll(reader, part), POLL_PATIENCE));
        for (Queries.PartOf part : parts) {
            Taps.Steps steps = answers.get(part);
            if (steps != null) {
                follow(part, steps);
            } else if (!present.contains(part)) {
                finish(part);
            }
        }
    }

    private Set<Queries.PartOf> presentParts() {
        Deployment deployment = view.get().deployed(connector);
        return deployment == null
                ? Set.of()
                : deployment.layout().shards().stream()
                        .map(shard ->
                                new Queries.PartOf(shard, deployment.layout().id()))
                        .collect(Collectors.toSet());
    }

    private void follow(Queries.PartOf part, Taps.Steps steps) {
        boolean ranBefore = unansweredSinceStart.remove(part);
        Taps.Run run = steps.run();
        Cursor cursor = cursors.get(part);
        if (cursor != null && !cursor.run.equals(run)) {
            finish(part);
        }
        if (run != null) {
            relay(cursors.computeIfAbsent(part, _ -> new Cursor(run, ranBefore ? steps.count() : 0)), steps);
        }
    }

    private void finish(Queries.PartOf part) {
        Cursor cursor = cursors.remove(part);
        if (cursor == null) {
            return;
        }
        try {
            relay(cursor, calls.call(cursor.run.server(), Taps.REST, cursor.run, POLL_PATIENCE));
        } catch (ClusterException e) {
            // What the run did after its last poll is lost with its server.
        }
        skipped += Math.max(0, cursor.count - cursor.shown);
    }

    private void relay(Cursor cursor, Taps.Steps steps) {
        cursor.count = Math.max(cursor.count, steps.count());
        for (Taps.Numbered numbered : steps.all()) {
            skipped += Math.max(0, numbered.number() - cursor.shown - 1);
            cursor.shown = Math.max(cursor.shown, numbered.number());
            Trace.Step step = numbered.step();
            listener.accept(new Trace.Step(step.step(), step.negotiated(), step.server(), step.uses(), skipped));
            skipped = 0;
        }
    }

    /** How far a run has been followed. */
    private static final class Cursor {
        final Taps.Run run;
        long shown;
        long count;

        Cursor(Taps.Run run, long shown) {
            this.run = run;
            this.shown = shown;
        }
    }
}
