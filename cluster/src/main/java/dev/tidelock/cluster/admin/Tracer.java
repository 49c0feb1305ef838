package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Trace;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.query.Queries;
import dev.tidelock.cluster.shard.query.Traces;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.net.environment.Chance;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One {@code trace}. It polls whoever leads the connector's shards, so it outlasts failovers, moves and changes. A part is
 * followed until it has gone, and the gaps in its steps' numbers are counted as skipped. So are the steps that the catalog
 * has counted for a deployment that is over, and that no poll has found.
 */
final class Tracer {
    private static final Duration POLL_EVERY = Duration.ofMillis(50);
    private static final Duration POLL_PATIENCE = Duration.ofSeconds(1);

    private final String reader = Chance.uuid();
    private final String connector;
    private final CatalogView view;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Consumer<Trace.Step> listener;
    private final Map<Name, Cursor> cursors = new LinkedHashMap<>();
    private final Set<Long> runningAtStart = new HashSet<>();

    /** The parts that ran at the start and have never answered. Nobody knows which of their steps came before it. */
    private final Set<Name> unheard = new HashSet<>();

    /** How many steps of the deployments that are no longer followed were shown, skipped or taken before the start. */
    private long accounted;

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
        Deployment first = view.get().deployments().get(connector);
        if (first != null) {
            runningAtStart.add(first.layout().id());
            first.layout()
                    .parts()
                    .forEach(part -> unheard.add(new Name(first.layout().id(), part.origin())));
            accounted = first.earlierSteps();
        }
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
        Set<Queries.PartOf> present = partsOf(deployment);
        Set<Queries.PartOf> parts = new LinkedHashSet<>();
        cursors.values().stream().filter(cursor -> !cursor.isAmong(present)).forEach(cursor -> parts.add(cursor.place));
        parts.addAll(present);
        Map<Queries.PartOf, Traces.Steps> answers = calls.answers(
                parts, part -> leaders.call(part.shard(), Traces.POLL, new Traces.Poll(reader, part), POLL_PATIENCE));
        for (Queries.PartOf part : parts) {
            if (deployment != null
                    && present.contains(part)
                    && cursors.values().stream().allMatch(cursor -> cursor.isAmong(present))) {
                accountForEarlier(deployment);
            }
            Traces.Steps steps = answers.get(part);
            Traces.Run run = steps == null ? null : steps.run();
            if (steps != null && run != null) {
                follow(part, run, steps);
                // A part that an undeploy has cleared answers too, but without its count.
                if (deployment != null && !deployment.hasEnded()) {
                    unheard.remove(new Name(part.deployment(), run.origin()));
                }
            } else if (!present.contains(part)) {
                finish(part);
            }
        }
    }

    private void accountForEarlier(Deployment deployment) {
        if (!unheard.removeIf(part -> part.deployment() != deployment.layout().id())) {
            skipped += Math.max(0, deployment.earlierSteps() - accounted);
        }
        accounted = deployment.earlierSteps();
    }

    private static Set<Queries.PartOf> partsOf(@Nullable Deployment deployment) {
        return deployment == null
                ? Set.of()
                : deployment.layout().shards().stream()
                        .map(shard ->
                                new Queries.PartOf(shard, deployment.layout().id()))
                        .collect(Collectors.toSet());
    }

    private void follow(Queries.PartOf place, Traces.Run run, Traces.Steps steps) {
        Cursor cursor = cursors.computeIfAbsent(
                new Name(place.deployment(), run.origin()),
                _ -> new Cursor(place, run, runningAtStart.contains(place.deployment()) ? steps.count() : 0));
        if (!cursor.run.equals(run)) {
            relayRest(cursor);
        }
        cursor.place = place;
        cursor.run = run;
        cursor.count = steps.count();
        relay(cursor, steps);
    }

    /** The part's deployment is over, so no later number will show what was missed. */
    private void finish(Queries.PartOf place) {
        for (Iterator<Cursor> each = cursors.values().iterator(); each.hasNext(); ) {
            Cursor cursor = each.next();
            if (cursor.place.equals(place)) {
                relayRest(cursor);
                skipped += Math.max(0, cursor.count - cursor.shown);
                accounted += Math.max(cursor.count, cursor.shown);
                each.remove();
            }
        }
    }

    private void relayRest(Cursor cursor) {
        try {
            Traces.Steps rest = calls.call(cursor.run.server(), Traces.REST, cursor.run, POLL_PATIENCE);
            cursor.count = Math.max(cursor.count, rest.count());
            relay(cursor, rest);
        } catch (ClusterException e) {
            // The steps after its last poll cannot be shown, but the part's next leader has their count.
        }
    }

    private void relay(Cursor cursor, Traces.Steps steps) {
        for (Traces.Numbered numbered : steps.all()) {
            skipped += Math.max(0, numbered.number() - cursor.shown - 1);
            // The numbers go back only if a shard is restored.
            cursor.shown = numbered.number();
            listener.accept(numbered.step().afterSkipping(skipped));
            skipped = 0;
        }
    }

    /** Of a part, wherever it moves. */
    private record Name(long deployment, int origin) {}

    /** How far a part has been followed, and where it last answered. */
    private static final class Cursor {
        Queries.PartOf place;
        Traces.Run run;
        long shown;
        long count;

        Cursor(Queries.PartOf place, Traces.Run run, long shown) {
            this.place = place;
            this.run = run;
            this.shown = shown;
        }

        boolean isAmong(Set<Queries.PartOf> parts) {
            return parts.stream().anyMatch(part -> part.deployment() == place.deployment());
        }
    }
}
