package dev.tidelock.cluster.shard.host;

import dev.tidelock.cluster.catalog.Table;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.PartReport;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.pcollections.TreePSet;

/**
 * The reports of all parts at one leader, for monitoring. Samples share the reports that have not changed.
 *
 * @param number counts the term's samples, from 1
 * @param nanos when it was finished
 * @param parts by deployment, stamped with the number of the sample in which each last changed
 * @param holding the deployments whose parts do not {@linkplain PartReport#rests rest}
 * @param troubled those that may need an operator
 */
public record PartSample(
        long number, long nanos, Table<Long, PartReport> parts, TreePSet<Long> holding, TreePSet<Long> troubled) {
    public static final PartSample NONE = new PartSample(0, 0, Table.empty(), TreePSet.empty(), TreePSet.empty());

    /** The parts that are new, or whose reports differ from those of an earlier sample of the term. */
    public Stream<PartReport> changedSince(PartSample earlier) {
        return parts.keysAfter(earlier.number).map(this::part);
    }

    public Stream<PartReport> reportsOf(Set<Long> deployments) {
        return deployments.stream().map(this::part);
    }

    PartSample with(Admin.Sample piece, long newNumber, long newNanos) {
        Table<Long, PartReport> reports = parts.without(piece.gone());
        TreePSet<Long> nowHolding = holding.minusAll(piece.gone());
        TreePSet<Long> nowTroubled = troubled.minusAll(piece.gone());
        for (PartReport part : piece.parts()) {
            long id = part.deployment();
            if (!part.equals(reports.get(id))) {
                reports = reports.with(id, newNumber, part);
                nowHolding = part.rests() ? nowHolding.minus(id) : nowHolding.plus(id);
                nowTroubled = isTroubled(part) ? nowTroubled.plus(id) : nowTroubled.minus(id);
            }
        }
        return new PartSample(newNumber, newNanos, reports, nowHolding, nowTroubled);
    }

    private PartReport part(long deployment) {
        return Objects.requireNonNull(parts.get(deployment));
    }

    private static boolean isTroubled(PartReport part) {
        return part.whyAsleep() != null
                || part.outOfStep()
                || !part.blockages().isEmpty()
                || part.ends().stream()
                        .anyMatch(end -> end.closedToNewClients() != null
                                || end.storageLimit() != null
                                || (end.delay() != null && end.delay().heldBack()));
    }
}
