package dev.tidelock.cluster.load;

import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.catalog.Table;
import dev.tidelock.cluster.load.Meter.Scope;
import dev.tidelock.cluster.shard.host.PartSample;
import dev.tidelock.engine.PartReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Works out the traffic of one term's parts from its samples. Of the earlier samples it keeps only the counts: whole reports, which
 * last for seconds, would be copied by every collection. Any thread.
 */
final class PartMeter {
    /** The parts' counts as of the sample with that number. A row's stamp is the sample in which it last changed. */
    private record Counts(long number, Table<Long, PartCounts> parts) {}

    /** The parts at the latest sample. */
    final class Reading {
        private final PartSample sample;
        private final Recent.At<Counts> now;
        private final Recent.@Nullable At<Counts> earliest;

        private Reading(PartSample sample, Recent.At<Counts> now) {
            this.sample = sample;
            this.now = now;
            earliest = recent.earliest(now);
        }

        /** Without an earlier sample, no part is known to be idle. */
        boolean knowsIdleParts() {
            return earliest != null;
        }

        List<PartReport> within(@Nullable Scope scope) {
            if (scope == null || earliest == null) {
                return sample.parts().stream()
                        .limit(scope == null ? Long.MAX_VALUE : Pages.SIZE)
                        .toList();
            }
            Set<Long> listed = new TreeSet<>(scope == Scope.FLOWING_OR_HOLDING ? sample.holding() : Set.of());
            Counts earlier = earliest.totals();
            now.totals()
                    .parts()
                    .keysAfter(earlier.number())
                    .filter(deployment -> sum(now.totals(), deployment) != sum(earlier, deployment))
                    .forEach(listed::add);
            return sample.reportsOf(listed).toList();
        }

        /** Null if the part has only just started here. */
        @Nullable
        Traffic traffic(PartReport part, Duration span) {
            PartCounts counts = PartCounts.of(part);
            Function<Counts, Optional<PartCounts>> comparable = earlier ->
                    Optional.ofNullable(earlier.parts().get(part.deployment())).filter(counts::follows);
            Recent.At<Counts> before = recent.before(
                    now, span, earlier -> comparable.apply(earlier).isPresent());
            return before == null
                    ? null
                    : counts.since(comparable.apply(before.totals()).orElseThrow(), now.secondsSince(before));
        }
    }

    private final Recent<Counts> recent = new Recent<>();
    private PartSample latest = PartSample.NONE;
    private Table<Long, PartCounts> latestCounts = Table.empty();

    synchronized void add(PartSample sample) {
        if (sample.number() <= latest.number()) {
            return;
        }
        sample.changedSince(latest)
                .forEach(part ->
                        latestCounts = latestCounts.with(part.deployment(), sample.number(), PartCounts.of(part)));
        if (latestCounts.rows().size() > sample.parts().rows().size()) {
            latestCounts = latestCounts.without(latestCounts.rows().keySet().stream()
                    .filter(deployment -> sample.parts().get(deployment) == null)
                    .toList());
        }
        latest = sample;
        recent.add(sample.nanos(), new Counts(sample.number(), latestCounts));
    }

    /** Null if no sample is recent. */
    synchronized @Nullable Reading read(long nowNanos) {
        Recent.At<Counts> now = recent.latest(nowNanos);
        return now == null ? null : new Reading(latest, now);
    }

    private static long sum(Counts counts, long deployment) {
        PartCounts part = counts.parts().get(deployment);
        return part == null ? 0 : part.sum();
    }
}
