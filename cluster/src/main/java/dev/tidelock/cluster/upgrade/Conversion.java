package dev.tidelock.cluster.upgrade;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.catalog.Forcing;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.net.environment.Mutex;
import dev.tidelock.net.environment.PerServer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a connector that an earlier release deployed to the present format, so that no other code need know the earlier ones.
 * The connector's rollout calls it, at the catalog's leader, before any stage or admin call that would depend on the result.
 *
 * <p>Each step gives only orders that may be given again, and then returns the connector's next row, which is saved in one record.
 * So after a crash the step is done afresh. No step drops an item or an outcome.
 */
public final class Conversion {
    private static final Logger LOG = LoggerFactory.getLogger(Conversion.class);

    /** The next row, and the definition of its layout if that has changed. */
    public record Step(Deployment row, @Nullable Definition definition) {}

    /** Says that only an operator can settle what the data means. */
    static final class AmbiguousException extends Exception {
        private static final long serialVersionUID = 1L;

        AmbiguousException(String message) {
            super(message, null, false, false);
        }
    }

    /** What is left to do with a definition, which is large, once the shards have answered. */
    private record Outline(
            Map<Integer, Layout.Ties> ties,
            @Nullable Definition relisted,
            @Nullable UnrecordedLineage lineage) {}

    /** All connectors are converted at once, and the heap may have room for only one definition. */
    private static final PerServer<Mutex> READING = new PerServer<>(Mutex::new);

    private final Shards shards;
    private final Function<Layout, @Nullable Definition> definitions;

    /** {@code definitions} gives null for one that was lost with the catalog. */
    public Conversion(Shards shards, Function<Layout, @Nullable Definition> definitions) {
        this.shards = shards;
        this.definitions = definitions;
    }

    /** The other stages need nothing that a conversion adds, and end in one of these. */
    public static boolean isDue(Deployment row) {
        return switch (unstranded(row)) {
            case State.Running _, State.Stopped _, Changing.Freezing _, Undeploying.Stopping _, Forcing.Halting _ ->
                row.layout().needsConversion();
            case State.Resuming _, Changing.Filling _ -> row.layout().lineage() == null;
            default -> false;
        };
    }

    private static State unstranded(Deployment row) {
        return row.state() instanceof Changing.Stranded stranded ? stranded.at() : row.state();
    }

    public Step next(Deployment row) {
        Layout layout = row.layout();
        if (unstranded(row) instanceof Changing.Filling change) {
            return new Step(row.in(finishChange(row.name(), change)), null);
        }
        List<Found> stocks = shards.count(layout);
        boolean doubtful = layout.lineage() == null && !layout.tokenBuffers().isEmpty();
        if (doubtful && row.isRunning()) {
            // Tokens can be counted only while they stand still. This stage sees to it that they go on afterwards.
            return new Step(row.in(new State.Resuming(layout, null)), null);
        }
        Outline outline = row.isStopped() ? null : outline(layout);
        if (outline != null) {
            layout = layout.withTies(outline.ties());
        }
        if (outline != null && outline.lineage() != null) {
            Set<String> withItems = doubtful ? withItems(row, outline.lineage()) : Set.of();
            layout = layout.withLineage(outline.lineage().assumed(withItems, Found.stocks(stocks)));
        } else if (layout.lineage() == null) {
            layout = layout.withLineage(UnrecordedLineage.withoutDefinition(layout));
        }
        layout = UnrecordedLineage.doubtingTokens(layout, Found.stocks(stocks));
        Definition relisted = outline == null ? null : outline.relisted();
        if (relisted != null) {
            List<String> ports = SavingPorts.of(relisted);
            shards.order(layout, Orders.SAVE_AT, target -> new Orders.SaveAt(target, ports));
        }
        LOG.info("Converted {} from the format of an earlier release", row.name());
        return new Step(
                row.withLayout(
                        layout.withClosedPorts(closedPorts(layout, stocks)).converted()),
                relisted);
    }

    private @Nullable Outline outline(Layout layout) {
        return READING.get().get(() -> {
            Definition definition = definitions.apply(layout);
            return definition == null
                    ? null
                    : new Outline(
                            Layouts.ties(definition),
                            SavingPorts.addedTo(definition),
                            layout.lineage() == null ? new UnrecordedLineage(definition) : null);
        });
    }

    /** Of the buffers that no put can reach, those that may hold an acknowledged item. */
    private Set<String> withItems(Deployment row, UnrecordedLineage lineage) {
        Layout layout = row.layout();
        try {
            return lineage.withItems(layout, shards.drain(layout), buffer -> shards.items(layout, buffer));
        } catch (ClusterException e) {
            // A shard that is merely away is waited for.
            shards.count(layout);
            LOG.warn("The tokens of {} count as items, since they could not be read: {}", row.name(), e.getMessage());
            return layout.tokenBuffers();
        }
    }

    /** Releases before 0.3 kept the outcomes of ports that are gone, but did not record where. */
    private static Map<String, Layout.ClosedPort> closedPorts(Layout layout, List<Found> stocks) {
        Map<String, Layout.ClosedPort> closed = new LinkedHashMap<>(Layouts.closedPorts(stocks));
        layout.ports().forEach((name, port) -> closed.remove(Layout.ClosedPort.key(name, port.operation())));
        closed.putAll(layout.closedPorts());
        return closed;
    }

    /** Releases before 0.3 let each new part fire once it was installed. From then on, their change cannot be called off. */
    private State finishChange(String name, Changing.Filling filling) {
        Layout coming = filling.next();
        Layout going = filling.old();
        Set<Integer> installed = shards.order(coming, Orders.LOOK, target -> target).stream()
                .flatMap(held -> Stream.ofNullable(held.part()))
                .map(part -> part.origin())
                .collect(Collectors.toSet());
        if (installed.containsAll(coming.shards())) {
            return switching(going, coming);
        }
        List<Found> stocks = shards.count(going);
        try {
            Definition before = definitions.apply(going);
            Definition after = definitions.apply(coming);
            if (before == null || after == null) {
                throw new AmbiguousException("its definition was lost with the catalog");
            }
            var change = new RecordedChange(going, before, coming, after, Found.stocks(stocks));
            if (coming.parts().getFirst().ties() == null) {
                return switching(going, shards.install(filling, stocks, change.heirsByName()));
            }
            shards.order(coming, Orders.PAUSE, target -> target);
            return switching(
                    going, shards.install(filling, stocks, change.successors(installed, shards.remains(coming))));
        } catch (AmbiguousException e) {
            if (!installed.isEmpty()) {
                return new Changing.Stranded(
                        filling,
                        "an earlier release has changed only some of its parts, and " + e.getMessage()
                                + ". Let that release finish on the folders from before the upgrade, or use `undeploy --force`");
            }
            LOG.warn("Calling off the change to {} that an earlier release began: {}", name, e.getMessage());
            shards.order(coming, Orders.REMOVE, target -> target);
            return new State.Resuming(going, null);
        }
    }

    private static State switching(Layout going, Layout coming) {
        return new Changing.Switching(going, coming, Fetching.Fetch.BEGUN);
    }
}
