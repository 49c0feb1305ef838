package dev.tidelock.server.metrics;

import dev.tidelock.cluster.Reading;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the cluster's readings into metrics. */
final class Readings {
    private Readings() {}

    static Stream<MetricSnapshot> families(Stream<Reading> readings) {
        return readings.collect(Collectors.groupingBy(Reading::name)).values().stream()
                .map(Readings::family);
    }

    private static MetricSnapshot family(List<Reading> readings) {
        Reading first = readings.getFirst();
        String name = Metrics.PREFIX + first.name();
        if (first.counter()) {
            var counter = CounterSnapshot.builder().name(name).help(first.help());
            for (Reading reading : readings) {
                counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .labels(labels(reading))
                        .value(reading.value())
                        .build());
            }
            return counter.build();
        }
        var gauge = GaugeSnapshot.builder().name(name).help(first.help());
        for (Reading reading : readings) {
            gauge.dataPoint(new GaugeSnapshot.GaugeDataPointSnapshot(reading.value(), labels(reading), null));
        }
        return gauge.build();
    }

    private static Labels labels(Reading reading) {
        Labels.Builder labels = Labels.builder();
        reading.labels().forEach(labels::label);
        return labels.build();
    }
}
