package dev.tidelock.cluster.shard.query;

import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.LogStatus;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.engine.PartReport;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the {@link BufferBacklog}s of every view from what ends report. A split buffer has a side at each of its shards. */
public final class BufferBacklogs {
    private static final int MOST_LISTED = 100;

    private BufferBacklogs() {}

    /** Null if the end has none. Only {@link #of} can tell whether all places are taken. */
    public static @Nullable BufferBacklog side(PartReport.EndReport end) {
        PartReport.Delay delay = end.delay();
        if (delay == null) {
            return null;
        }
        BufferBacklog.Limit limit = switch (end.storageLimit()) {
            case MAX_BYTES -> BufferBacklog.Limit.MAX_BYTES;
            case DISK -> BufferBacklog.Limit.DISK;
            case null -> delay.heldBack() ? BufferBacklog.Limit.MEMORY : null;
        };
        return new BufferBacklog(
                end.name(),
                end.items(),
                end.groups() ? end.waiting() : null,
                end.heldBytes(),
                delay.oldestMillis(),
                delay.growthPerSecond(),
                limit,
                Optional.ofNullable(LogStatus.of(end, 1))
                        .flatMap(LogStatus::laggard)
                        .orElse(null));
    }

    public static List<BufferBacklog> ofEnds(Layout layout, Stream<PartReport.EndReport> ends) {
        return of(layout, ends.flatMap(end -> Stream.ofNullable(side(end))));
    }

    /** The worst first. Tokens and dead letters are there to stay, so they count only at a limit other than their places. */
    public static List<BufferBacklog> of(Layout layout, Stream<BufferBacklog> sides) {
        Map<String, BufferBacklog> found =
                sides.collect(Collectors.toMap(BufferBacklog::buffer, side -> side, BufferBacklogs::sum));
        return found.isEmpty()
                ? List.of()
                : layout.buffers().stream()
                        .flatMap(buffer -> Stream.ofNullable(found.get(buffer.name()))
                                .filter(backlog ->
                                        backlog.limit() != null || !(buffer.tokensOnly() || buffer.holdsDeadLetters()))
                                .map(backlog -> within(buffer.capacity(), backlog)))
                        .sorted(BufferBacklog.WORST_FIRST)
                        .limit(MOST_LISTED)
                        .toList();
    }

    private static BufferBacklog within(int places, BufferBacklog backlog) {
        return Objects.requireNonNullElse(backlog.groups(), backlog.items()) < places
                ? backlog
                : new BufferBacklog(
                        backlog.buffer(),
                        backlog.groups() == null ? places : backlog.items(),
                        backlog.groups(),
                        backlog.bytes(),
                        backlog.oldestMs(),
                        backlog.growthPerSecond(),
                        backlog.limit() == null ? BufferBacklog.Limit.PLACES : backlog.limit(),
                        backlog.laggard());
    }

    private static BufferBacklog sum(BufferBacklog one, BufferBacklog other) {
        return new BufferBacklog(
                one.buffer(),
                one.items() + other.items(),
                null,
                one.bytes() + other.bytes(),
                Math.max(one.oldestMs(), other.oldestMs()),
                one.growthPerSecond() == null || other.growthPerSecond() == null
                        ? null
                        : one.growthPerSecond() + other.growthPerSecond(),
                BinaryOperator.minBy(Top.greatestFirst(BufferBacklog::limit))
                        .apply(one, other)
                        .limit(),
                null);
    }
}
