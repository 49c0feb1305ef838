package dev.tidelock.cluster.shard.query;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.shard.host.PartSample;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/**
 * Each connector's traffic at this server, for {@link Gauges}. A part counts afresh in each term and after each move, and these
 * totals never fall.
 */
final class ConnectorCounters {
    /** @param keyed whether the connector has a keyed buffer here, so that the last four apply */
    record Counts(
            long steps,
            long puts,
            long takes,
            boolean keyed,
            long failedJobs,
            long expiredLeases,
            long lateGroups,
            long unclaimedItems) {
        private static final Counts NONE = new Counts(0, 0, 0, false, 0, 0, 0, 0);

        private static Counts of(PartReport part) {
            List<PartReport.Keyed> keyed = part.ends().stream()
                    .flatMap(end -> Stream.ofNullable(end.keyed()))
                    .toList();
            return new Counts(
                    part.steps(),
                    flowed(part, End.Kind.PUT),
                    flowed(part, End.Kind.TAKE),
                    !keyed.isEmpty(),
                    keyed.stream().mapToLong(PartReport.Keyed::failedJobs).sum(),
                    keyed.stream().mapToLong(PartReport.Keyed::expiredLeases).sum(),
                    keyed.stream().mapToLong(PartReport.Keyed::lateGroups).sum(),
                    keyed.stream().mapToLong(PartReport.Keyed::unclaimedItems).sum());
        }

        private static long flowed(PartReport part, End.Kind kind) {
            return part.ends().stream()
                    .filter(end -> end.kind() == kind)
                    .mapToLong(PartReport.EndReport::flowed)
                    .sum();
        }

        private Counts plus(Counts more) {
            return with(more, Long::sum);
        }

        private Counts with(Counts other, LongBinaryOperator combine) {
            return new Counts(
                    combine.applyAsLong(steps, other.steps),
                    combine.applyAsLong(puts, other.puts),
                    combine.applyAsLong(takes, other.takes),
                    keyed || other.keyed,
                    combine.applyAsLong(failedJobs, other.failedJobs),
                    combine.applyAsLong(expiredLeases, other.expiredLeases),
                    combine.applyAsLong(lateGroups, other.lateGroups),
                    combine.applyAsLong(unclaimedItems, other.unclaimedItems));
        }

        private Counts since(Counts earlier) {
            boolean afresh = !with(earlier, Math::max).equals(this);
            return afresh ? this : with(earlier, Math::subtractExact);
        }
    }

    /** The connector whose reports changed last comes last. */
    private final SequencedMap<String, Counts> totals = new LinkedHashMap<>();

    private final Trends trends;

    ConnectorCounters(Trends trends) {
        this.trends = trends;
    }

    /** Adds what a shard's parts have done between two samples of one term. */
    synchronized void add(PartSample earlier, PartSample now, Catalog catalog) {
        now.changedSince(earlier).forEach(part -> {
            PartReport before = earlier.parts().get(part.deployment());
            add(part, Counts.of(part).since(before == null ? Counts.NONE : Counts.of(before)), catalog);
        });
        now.reportsOf(now.troubled()).forEach(part -> add(part, Counts.NONE, catalog));
    }

    /** A part may be sampled before this server hears of its deploy. */
    private void add(PartReport part, Counts more, Catalog catalog) {
        String name = part.connector();
        if (catalog.deployed(name) != null || part.deployment() > catalog.version()) {
            trends.noteTraffic(name, more.puts, more.takes);
            totals.putLast(name, totals.getOrDefault(name, Counts.NONE).plus(more));
        }
    }

    synchronized void forgetUndeployed(Catalog earlier, Catalog now) {
        now.namesChangedSince(earlier).stream()
                .filter(name -> now.deployed(name) == null)
                .forEach(totals::remove);
    }

    /** Those that have had a problem or any change most lately come first. */
    synchronized List<Map.Entry<String, Counts>> latestFirst() {
        return totals.reversed().entrySet().stream().map(Map.Entry::copyOf).toList();
    }
}
