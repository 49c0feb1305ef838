package dev.tidelock.cluster.shard.query;

import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the buffers that some parts read hold, for {@code top} and the metrics. Dead letters count only in their own figure, and
 * buffers that hold only the connector's own tokens in none.
 *
 * @param fullness of the fullest buffer, from 0 to 1
 */
public record BufferTotals(
        long items, long bytes, long places, double fullness, long deadLetters, List<BufferBacklog> backlogs) {
    public static BufferTotals of(Layout layout, List<PartReport> parts) {
        Set<String> tokenBuffers = layout.buffers().stream()
                .filter(Layout.BufferPlace::tokensOnly)
                .map(Layout.BufferPlace::name)
                .collect(Collectors.toSet());
        List<PartReport.EndReport> ends =
                parts.stream().flatMap(part -> part.ends().stream()).toList();
        List<PartReport.EndReport> ordinary = ends.stream()
                .filter(end -> !tokenBuffers.contains(end.name()) && !holdsDeadLetters(end))
                .toList();
        List<PartReport.EndReport> read =
                ordinary.stream().filter(BufferTotals::isRead).toList();
        return new BufferTotals(
                read.stream().mapToLong(PartReport.EndReport::items).sum(),
                read.stream().mapToLong(PartReport.EndReport::heldBytes).sum(),
                read.stream().mapToLong(PartReport.EndReport::capacity).sum(),
                ordinary.stream()
                        .mapToDouble(PartReport.EndReport::fullness)
                        .max()
                        .orElse(0),
                ends.stream()
                        .filter(end -> isRead(end) && holdsDeadLetters(end))
                        .mapToLong(PartReport.EndReport::waiting)
                        .sum(),
                BufferBacklogs.ofEnds(layout, ends.stream()));
    }

    private static boolean isRead(PartReport.EndReport end) {
        return end.kind() == End.Kind.POP;
    }

    private static boolean holdsDeadLetters(PartReport.EndReport end) {
        return Layout.BufferPlace.isForDeadLetters(end.name());
    }
}
