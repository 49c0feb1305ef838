package dev.tidelock.cluster.shard.query;

import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Each connector's traffic at this server, for {@link Gauges}. A part counts afresh in each term and after each move, and these
 * totals never fall.
 */
final class ConnectorCounters {
    record Counts(long steps, long puts, long takes) {
        private static final Counts NONE = new Counts(0, 0, 0);

        private static Counts of(PartReport part) {
            return new Counts(part.steps(), flowed(part, End.Kind.PUT), flowed(part, End.Kind.TAKE));
        }

        private static long flowed(PartReport part, End.Kind kind) {
            return part.ends().stream()
                    .filter(end -> end.kind() == kind)
                    .mapToLong(PartReport.EndReport::flowed)
                    .sum();
        }

        private Counts plus(Counts more) {
            return new Counts(steps + more.steps, puts + more.puts, takes + more.takes);
        }

        private Counts since(Counts earlier) {
            boolean afresh = steps < earlier.steps || puts < earlier.puts || takes < earlier.takes;
            return afresh ? this : new Counts(steps - earlier.steps, puts - earlier.puts, takes - earlier.takes);
        }
    }

    private final Map<String, Counts> totals = new HashMap<>();

    /** Adds what a shard's parts have done between two samples of one term. */
    synchronized void add(List<PartReport> earlier, List<PartReport> now) {
        Map<Long, Counts> before = new HashMap<>();
        earlier.forEach(part -> before.put(part.deployment(), Counts.of(part)));
        for (PartReport part : now) {
            totals.merge(
                    part.connector(),
                    Counts.of(part).since(before.getOrDefault(part.deployment(), Counts.NONE)),
                    Counts::plus);
        }
    }

    synchronized void retain(Predicate<String> connectors) {
        totals.keySet().removeIf(connectors.negate());
    }

    synchronized Map<String, Counts> byConnector() {
        return new TreeMap<>(totals);
    }
}
