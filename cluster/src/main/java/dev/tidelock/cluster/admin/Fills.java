package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.LogStatus;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.shard.query.BufferBacklogs;
import dev.tidelock.cluster.shard.query.Queries.Fill;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How many items buffers hold, from what their shards said. */
final class Fills {
    private record Side(long deployment, String buffer, boolean writing) {}

    private final Map<Side, Fill> sides = new HashMap<>();

    void add(Fill fill) {
        sides.put(new Side(fill.deployment(), fill.buffer(), fill.writing()), fill);
    }

    Set<Long> deployments() {
        return sides.keySet().stream().map(Side::deployment).collect(Collectors.toSet());
    }

    List<BufferBacklog> backlogs(Layout layout) {
        return BufferBacklogs.of(
                layout,
                layout.buffers().stream()
                        .flatMap(buffer -> sidesOf(layout, buffer))
                        .flatMap(side -> Stream.ofNullable(side.backlog())));
    }

    private Stream<Fill> sidesOf(Layout layout, Layout.BufferPlace buffer) {
        return Stream.of(false, true)
                .flatMap(writing -> Stream.ofNullable(sides.get(new Side(layout.id(), buffer.name(), writing))));
    }

    @Nullable
    LogStatus log(Layout layout, Layout.BufferPlace buffer) {
        return sidesOf(layout, buffer)
                .flatMap(side -> Stream.ofNullable(side.log()))
                .findAny()
                .orElse(null);
    }

    boolean countsGroups(Layout layout, Layout.BufferPlace buffer) {
        return sidesOf(layout, buffer).anyMatch(Fill::groups);
    }

    /** As {@link #of}, but a join's groups count as their items. */
    @Nullable
    Long items(Layout layout, Layout.BufferPlace buffer) {
        Long fill = of(layout, buffer);
        return fill == null
                ? null
                : sidesOf(layout, buffer).mapToLong(Fill::itemsInGroups).reduce(fill, Math::max);
    }

    /** What {@code top} and the metrics count too: the items of the buffers that answered, without tokens and dead letters. */
    long bufferedItems(Layout layout) {
        return layout.buffers().stream()
                .filter(buffer -> !buffer.tokensOnly() && !buffer.holdsDeadLetters())
                .flatMap(buffer -> Stream.ofNullable(items(layout, buffer)))
                .mapToLong(Long::longValue)
                .sum();
    }

    /** From 0 to 1; null if its items are not known. */
    @Nullable
    Double fullness(Layout layout, Layout.BufferPlace buffer) {
        Long items = of(layout, buffer);
        if (items == null) {
            return null;
        }
        return sidesOf(layout, buffer)
                .mapToDouble(Fill::fullness)
                .reduce((double) items / buffer.capacity(), Math::max);
    }

    /** Counts the items that have yet to cross a split buffer too. Null if a shard that may hold some did not answer. */
    @Nullable
    Long of(Layout layout, Layout.BufferPlace buffer) {
        Fill reading = sides.get(new Side(layout.id(), buffer.name(), false));
        if (reading == null) {
            return null;
        }
        if (reading.nextItem() == null) {
            return reading.items();
        }
        Fill writing = sides.get(new Side(layout.id(), buffer.name(), true));
        if (writing == null || writing.nextItem() == null) {
            return null;
        }
        // The halves answer at different instants, and the writing one keeps an item until it hears that it is saved.
        long crossing = Math.clamp(writing.nextItem() - reading.nextItem(), 0, writing.items());
        return Math.min(reading.items() + crossing, buffer.capacity());
    }
}
