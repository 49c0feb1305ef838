package dev.tidelock.server.metrics;

import dev.tidelock.cluster.Reading;
import dev.tidelock.model.Operation;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One server's Prometheus metrics. No label takes its value from a client. */
public final class Metrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    static final String PREFIX = "tidelock_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter operations = counter("operations", "Answers given as a leader.", "operation", "outcome");
    private final Counter httpResponses = counter("http_responses", "HTTP responses sent.", "status");
    private final Counter redirects = counter("redirects", "Streams that were sent to another server.");
    private final Counter relays =
            counter("relays", "Streams that were passed on to a leader which their client cannot reach.");
    private final Counter pauses = counter("stream_pauses", "Times that a stream was left unread.", "cause");
    private final Counter shed = counter("streams_shed", "Stalled gRPC streams that were ended to free their buffers.");
    private final Counter feedLapses = counter("feed_lapses", "Times that a follower fell behind in feeding a reader.");
    private final Gauge feeds = Gauge.builder()
            .name(PREFIX + "feeds")
            .help("Readers that this leader has passed to a follower.")
            .withoutExemplars()
            .register(registry);
    private final Counter sentBytes = counter("stream_sent_bytes", "Bytes of responses to gRPC streams on ports.");
    private final Gauge streams = Gauge.builder()
            .name(PREFIX + "streams")
            .help("Open gRPC streams to ports.")
            .withoutExemplars()
            .register(registry);
    private final Histogram waits = Histogram.builder()
            .name(PREFIX + "wait_seconds")
            .help("From an operation's arrival to its completion, for one operation at a time of each session.")
            .unit(Unit.SECONDS)
            .labelNames("operation")
            .classicOnly()
            .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 10, 60)
            .withoutExemplars()
            .register(registry);
    private final Function<Predicate<String>, List<Reading>> readings;
    private final Outcomes puts = outcomes("put");
    private final Outcomes takes = outcomes("take");

    /** The counts of one kind of operation. */
    public record Outcomes(
            CounterDataPoint completed,
            CounterDataPoint refused,
            CounterDataPoint unknown,
            CounterDataPoint rejected,
            DistributionDataPoint waitSeconds) {}

    public Metrics(Function<Predicate<String>, List<Reading>> readings, BooleanSupplier ready) {
        this.readings = readings;
        List.of("shard", "memory", "reader").forEach(pauses::initLabelValues);
        gauge("ready", "1 if /readyz would answer 200.", () -> ready.getAsBoolean() ? 1 : 0);
        Runtime runtime = Runtime.getRuntime();
        gauge("heap_used_bytes", "Java heap in use, with garbage.", () -> runtime.totalMemory() - runtime.freeMemory());
        gauge("heap_limit_bytes", "The most that the Java heap may grow to.", runtime::maxMemory);
    }

    public Outcomes of(Operation operation) {
        return operation == Operation.PUT ? puts : takes;
    }

    public void httpResponse(int status) {
        httpResponses.labelValues(Integer.toString(status)).inc();
    }

    public void redirected() {
        redirects.inc();
    }

    public void relayed() {
        relays.inc();
    }

    public void pausedForShard() {
        pauses.labelValues("shard").inc();
    }

    public void pausedForMemory() {
        pauses.labelValues("memory").inc();
    }

    public void pausedForReader() {
        pauses.labelValues("reader").inc();
    }

    public void watchStreamBuffers(Supplier<Number> bytes) {
        gauge("stream_buffer_bytes", "Network buffers of gRPC clients, outside the heap.", bytes);
    }

    public void watchCertificate(Supplier<Instant> expires) {
        gauge(
                "certificate_expiry_timestamp_seconds",
                "When the certificate that this server shows expires.",
                () -> expires.get().getEpochSecond());
    }

    public void watchLog(Supplier<Number> droppedLines) {
        CounterWithCallback.builder()
                .name(PREFIX + "log_lines_dropped")
                .help("Lines that were lost since standard error was not read in time.")
                .callback(callback -> callback.call(droppedLines.get().doubleValue()))
                .register(registry);
    }

    public void streamShed() {
        shed.inc();
    }

    public void sentToStream(int bytes) {
        sentBytes.inc(bytes);
    }

    public void feedsOffered(int more) {
        feeds.inc(more);
    }

    public void feedLapsed() {
        feedLapses.inc();
    }

    public void streamOpened() {
        streams.inc();
    }

    public long openStreams() {
        return (long) streams.get();
    }

    public void streamClosed() {
        streams.dec();
    }

    /** Blocks while the server's loop stands still. */
    public byte[] scrape(Predicate<String> connectors) {
        MetricSnapshots.Builder all = MetricSnapshots.builder();
        registry.scrape().forEach(all::metricSnapshot);
        Readings.families(readings.apply(connectors).stream()).forEach(all::metricSnapshot);
        var text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, all.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    private Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    private void gauge(String name, String help, Supplier<Number> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(value.get().doubleValue()))
                .register(registry);
    }

    private Outcomes outcomes(String operation) {
        return new Outcomes(
                operations.labelValues(operation, "completed"),
                operations.labelValues(operation, "refused"),
                operations.labelValues(operation, "unknown"),
                operations.labelValues(operation, "rejected"),
                waits.labelValues(operation));
    }
}
