package dev.tidelock.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.model.Json;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.KeyedChecker;
import dev.tidelock.verify.LiveChecker;
import dev.tidelock.verify.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Turns results into the report. */
final class Reporter {
    static final int HELD_P99_MILLIS = 100;

    private static final int MAX_FINDINGS = 20;

    private final Results results;
    private final List<Entry> load;
    private final double seconds;

    Reporter(Results results) {
        this.results = results;
        load = results.workload.load();
        seconds = results.setting.durationNanos() / 1e9;
    }

    /** The report of one process among several, which cannot tell what became of its items. */
    Report partial() {
        return new Report(figures().put("partial", true));
    }

    Report whole() {
        ObjectNode report = figures();
        List<Findings> summed = Lists.newArrayList(LiveChecker.finish(results.checkers.values(), results.drained));
        List<String> gaps = new ArrayList<>();
        for (KeyedChecker checker : results.keyedCheckers.values()) {
            summed.add(checker.finish(results.drained));
            gaps.addAll(checker.gaps());
        }
        Findings live = Findings.of(summed);
        Map<String, Long> byConnector = new HashMap<>();
        if (live.count() > 0) {
            results.checkers
                    .keySet()
                    .forEach(name -> byConnector.put(
                            name, results.findings(name, results.drained).count()));
        }
        // The search would only find again what the sums have found.
        Map<String, Findings> searched = results.transcript.check(name -> byConnector.getOrDefault(name, 0L) == 0);
        searched.forEach((name, found) -> byConnector.merge(name, found.count(), Long::sum));
        Findings findings = Findings.of(List.of(
                live,
                Findings.of(searched.values()),
                new Findings(List.of(), gaps),
                ofCalls(IntStream.range(0, load.size()).boxed().toList()),
                ofBookings(IntStream.range(0, load.size()).boxed().toList()),
                ofSubscribers(IntStream.range(0, load.size()).boxed().toList())));
        report.put("violations", findings.count());
        report.put("drained", results.drained && live.undecided().isEmpty());
        for (int i = 0; i < load.size(); i++) {
            long count = load.get(i).ports().stream()
                    .map(Port::connector)
                    .distinct()
                    .flatMap(name -> results.clientPlan.connectorsOf(name).stream())
                    .mapToLong(name -> byConnector.getOrDefault(name, 0L))
                    .sum();
            ((ObjectNode) report.path("entries").path(i))
                    .put(
                            "violations",
                            count
                                    + ofCalls(List.of(i)).count()
                                    + ofBookings(List.of(i)).count()
                                    + ofSubscribers(List.of(i)).count());
        }
        List<String> misses = misses(report);
        report.put("held", misses.isEmpty());
        addTexts(report, "notHeldBecause", misses);
        addTexts(
                report,
                "findings",
                findings.violations().stream()
                        .map(violation -> violation.kind() + " x" + violation.count() + ": " + violation.text())
                        .toList());
        addTexts(report, "undecided", findings.undecided());
        // The long part goes last, so that the head of the line says what matters.
        report.set("entries", report.remove("entries"));
        return new Report(report);
    }

    private Findings ofCalls(List<Integer> entries) {
        Tally tally = sum(entries);
        return new Findings(
                Stream.of(
                                new Violation(
                                        Violation.Kind.CORRUPTED,
                                        tally.wrongReplies,
                                        "a call got a reply without its request's id"),
                                new Violation(
                                        Violation.Kind.DOUBLED,
                                        tally.strayReplies,
                                        "a caller got a reply for which no call waited"),
                                new Violation(
                                        Violation.Kind.LOST,
                                        results.drained ? tally.missingReplies : 0,
                                        "an acknowledged call got no reply"))
                        .filter(violation -> violation.count() > 0)
                        .toList(),
                List.of());
    }

    private Findings ofBookings(List<Integer> entries) {
        return new Findings(
                Bookings.violations(sum(entries)).stream()
                        .filter(violation -> violation.count() > 0)
                        .toList(),
                List.of());
    }

    private Findings ofSubscribers(List<Integer> entries) {
        return new Findings(
                Subscriber.violations(sum(entries), results.drained && results.errors.isEmpty()).stream()
                        .filter(violation -> violation.count() > 0)
                        .toList(),
                List.of());
    }

    private ObjectNode figures() {
        ObjectNode report = Json.MAPPER.createObjectNode();
        describe(report, IntStream.range(0, load.size()).boxed().toList());
        report.put("seed", results.setting.seed()).put("seconds", seconds).put("drained", results.drained);
        addTexts(report, "errors", List.copyOf(results.errors));
        ArrayNode entries = report.putArray("entries");
        for (int i = 0; i < load.size(); i++) {
            describe(
                    entries.addObject()
                            .put(load.get(i).role().key(), load.get(i).pattern()),
                    List.of(i));
        }
        return report;
    }

    private void describe(ObjectNode fields, List<Integer> entries) {
        Tally tally = sum(entries);
        Histogram delivery = Tally.histogram();
        double offered = 0;
        long backlog = 0;
        boolean writes = false;
        for (Member member : results.clientPlan.members()) {
            Deliveries deliveries = results.deliveries(member.number());
            Long acknowledged = results.acknowledgedAtStop.get(member.number());
            if (deliveries != null && acknowledged != null && entries.contains(member.entryIndex())) {
                writes = true;
                offered += member.putsPerSecond();
                backlog += deliveries.backlog(acknowledged);
                deliveries.addTo(delivery);
            }
        }
        fields.put("putsPerSecond", rounded(tally.puts / seconds, 1))
                .put("offeredPerSecond", rounded(offered, 1))
                .put("stepsPerSecond", rounded(steps(entries, tally) / seconds, 1))
                .put("takesPerSecond", rounded(tally.takes / seconds, 1))
                .put("p50Ms", millis(tally.putWaits.getValueAtPercentile(50)))
                .put("p99Ms", millis(tally.putWaits.getValueAtPercentile(99)))
                .put("p999Ms", millis(tally.putWaits.getValueAtPercentile(99.9)))
                .put("maxMs", millis(tally.putWaits.getMaxValue()))
                .put("deliveryP99Ms", millis((writes ? delivery : tally.takeWaits).getValueAtPercentile(99)))
                .put("worstClientP99Ms", millis(tally.worstClientP99))
                .put("backlog", writes ? backlog : tally.takesAfterStop)
                .put("refused", tally.refused)
                .put("unknown", tally.unknown)
                .put("unanswered", tally.unanswered)
                .put("negotiatedShare", rounded((double) tally.negotiated / Math.max(1, tally.puts), 4));
        if (tally.most < 0) {
            fields.putNull("fairness");
        } else {
            fields.put("fairness", rounded((double) tally.fewest / Math.max(1, tally.most), 4));
        }
    }

    /**
     * A step serves a port at most once, so the busiest port of each connector gives a lower bound, which is exact for
     * most connectors. It stands unless the estimate is clearly above it.
     */
    private long steps(List<Integer> entries, Tally tally) {
        StepCounter counter = new StepCounter();
        entries.forEach(entry -> counter.merge(results.steps(entry).registers()));
        Map<String, Long> busiest = new HashMap<>();
        tally.completionsByPort.forEach(
                (port, count) -> busiest.merge(port.substring(0, port.indexOf('/')), count, Math::max));
        long atLeast = busiest.values().stream().mapToLong(Long::longValue).sum();
        long estimate = counter.estimate();
        return estimate < atLeast * 1.01 ? atLeast : Math.min(estimate, tally.puts + tally.takes);
    }

    private List<String> misses(ObjectNode report) {
        Tally tally = sum(IntStream.range(0, load.size()).boxed().toList());
        List<String> misses = new ArrayList<>();
        if (tally.puts == 0) {
            misses.add("no put completed");
        } else if (tally.openLoopPuts < 0.99 * tally.openLoopDue) {
            misses.add("under 99% of the puts that fell due completed: " + tally.openLoopPuts + " of "
                    + tally.openLoopDue);
        }
        List.of(
                        Map.entry("p99Ms", HELD_P99_MILLIS),
                        Map.entry("deliveryP99Ms", 200),
                        Map.entry("worstClientP99Ms", 250),
                        Map.entry("refused", 0),
                        Map.entry("unknown", 0),
                        Map.entry("violations", 0))
                .forEach(limit -> {
                    if (report.path(limit.getKey()).asDouble() > limit.getValue()) {
                        misses.add(limit.getKey() + " is over " + limit.getValue());
                    }
                });
        if (report.path("backlog").asLong() >= Math.max(1, tally.puts / seconds)) {
            misses.add("the backlog is a second's worth or more");
        }
        if (!report.path("drained").asBoolean()) {
            misses.add("the connectors did not drain");
        }
        if (!results.errors.isEmpty()) {
            misses.add("a client failed");
        }
        return misses;
    }

    private Tally sum(List<Integer> entries) {
        Tally sum = new Tally();
        entries.forEach(entry -> sum.add(results.tallies.get(entry)));
        return sum;
    }

    private static void addTexts(ObjectNode report, String field, List<String> texts) {
        if (!texts.isEmpty()) {
            ArrayNode array = report.putArray(field);
            texts.stream().limit(MAX_FINDINGS).forEach(array::add);
        }
    }

    private static double millis(long micros) {
        return rounded(micros / 1e3, 2);
    }

    private static double rounded(double value, int decimals) {
        double scale = Math.pow(10, decimals);
        return Math.round(value * scale) / scale;
    }
}
