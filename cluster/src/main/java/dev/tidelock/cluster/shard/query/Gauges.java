package dev.tidelock.cluster.shard.query;

import dev.tidelock.cluster.Reading;
import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.api.Pages;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.shard.chunk.ChunkRepair;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.CopyReport;
import dev.tidelock.cluster.shard.forward.Forwarding;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.host.PartSample;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.engine.PartReport;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.net.Bugs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** This server's figures for monitoring. Engines are sampled on their own threads, so that reading never waits. */
public final class Gauges {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final int SUBSCRIBERS_LISTED = 20;
    /** An engine that is not sampled for so long has no gauges, since its old figures would pass for new ones. */
    private static final Duration SAMPLE_LIFE = Duration.ofSeconds(10);

    private static final Map<String, String> ENGINE_HELP = Map.ofEntries(
            Map.entry("steps", "Steps that were decided here"),
            Map.entry("negotiated_steps", "Those of the steps that needed the votes of other shards"),
            Map.entry("runs", "Runs of like steps that were logged as one"),
            Map.entry("steps_in_runs", "Steps in those runs, which cost less than single ones"),
            Map.entry("uncounted_retries", "Retries of jobs whose leases ran out before a worker confirmed them"),
            Map.entry("refusals", "Puts and takes that were refused here"),
            Map.entry("rounds", "Batches of steps that were put to other shards' votes"),
            Map.entry("short_prefixes", "Rounds of which a shard could do only the first steps"),
            Map.entry("aborted_rounds", "Rounds in which no step fired; they cost time and lose nothing"),
            Map.entry("bids", "Times that a fragment of a mesh changed its bids for the ends around it"),
            Map.entry("searches_aside", "Searches for a step that were too long for one turn"),
            Map.entry(
                    "sleeps",
                    "Waiting puts and items of bags that were found unable to flow, and left out of searches"));

    private static final String RARE_PATH_HELP =
            "Times that engines here took this path of their protocol; only for debugging";

    private record Sample(long term, Map<String, Long> counters, PartSample parts, Deadline expiry) {}

    private final Copies copies;
    private final Tally tally;
    private final Forwarding forwarding;
    private final Map<Integer, Sample> samples = new ConcurrentHashMap<>();
    // An engine counts from the start of its term; these go on across terms.
    private final Map<String, Long> engineTotals = new ConcurrentHashMap<>();
    private volatile List<CopyReport> reports = List.of();
    private volatile Deadline reportsExpiry = Deadline.after(Duration.ZERO);
    private final ConnectorCounters connectorCounters;
    private volatile Catalog catalog = Catalog.EMPTY;

    public Gauges(Copies copies, Tally tally, Forwarding forwarding, Trends trends) {
        this.forwarding = forwarding;
        this.connectorCounters = new ConnectorCounters(trends);
        this.copies = copies;
        this.tally = tally;
    }

    public void sample(Catalog catalog, List<CopyReport> latest) {
        reports = latest;
        reportsExpiry = Deadline.after(SAMPLE_LIFE);
        connectorCounters.forgetUndeployed(this.catalog, catalog);
        this.catalog = catalog;
        samples.keySet().removeIf(shard -> copies.host(shard) == null);
        for (CopyReport report : latest) {
            EngineHost host = copies.host(report.shard());
            if (host != null && report.used() && !host.full()) {
                CompletableFuture<Map<String, Long>> counters = host.ask((engine, done) ->
                        done.complete(Map.copyOf(engine.admin().counters())));
                var _ = host.samples()
                        .take()
                        .thenAcceptBoth(
                                counters,
                                (parts, counts) -> record(
                                        host.shard(),
                                        new Sample(host.term(), counts, parts, Deadline.after(SAMPLE_LIFE))));
            }
        }
    }

    private synchronized void record(int shard, Sample now) {
        Sample before = samples.get(shard);
        if (before == null || before.term() < now.term()) {
            before = new Sample(now.term(), Map.of(), PartSample.NONE, now.expiry());
        } else if (before.term() > now.term()
                || before.parts().number() >= now.parts().number()) {
            return;
        }
        samples.put(shard, now);
        connectorCounters.add(before.parts(), now.parts(), catalog);
        Map<String, Long> earlier = before.counters();
        now.counters()
                .forEach((name, count) -> engineTotals.merge(name, count - earlier.getOrDefault(name, 0L), Long::sum));
    }

    /** With a {@linkplain Pages#SIZE page} at most of the wanted connectors. */
    public List<Reading> readings(Predicate<String> wanted) {
        List<Reading> all = new ArrayList<>(List.of(
                counter("leader_terms", "Times that this server became a leader", tally.terms.sum()),
                counter("engine_failures", "Terms ended by a broken invariant", tally.engineFailures.sum()),
                counter("bugs", "Unexpected exceptions, each of which is in the log", Bugs.count()),
                counter("records", "Records appended by the shards led here", tally.records.sum()),
                counter("record_bytes", "Bytes in those records", tally.recordBytes.sum()),
                counter("commit_seconds", "Time until those records committed", seconds(tally.commitNanos.sum())),
                counter("turn_seconds", "Time that engines spent in turns", seconds(tally.turnNanos.sum())),
                counter("frames_sent", "Frames sent to other shards", tally.framesSent.sum()),
                counter("frames_dropped", "Frames that found no leader or no room", tally.framesDropped.sum()),
                counter(
                        "forwarded_bytes",
                        "Cargo passed on to other shards' followers",
                        forwarding.forwardedBytes.sum()),
                counter(
                        "spared_bytes",
                        "Bytes of records that others forwarded in this server's place",
                        forwarding.sparedBytes.sum()),
                counter("missed_cargoes", "Times that forwarded cargo did not come", forwarding.misses.sum()),
                new Reading(
                        "catalog_version", "The catalog as known here", false, Map.of(), (double) catalog.version())));
        new TreeMap<>(engineTotals)
                .forEach(
                        (name, count) -> all.add(counter(name, ENGINE_HELP.getOrDefault(name, RARE_PATH_HELP), count)));
        // Sampling stands still while the disk hangs, and the copies then take no part.
        boolean stale = reportsExpiry.passed();
        reports.forEach(report -> addShard(all, stale ? report.stalled() : report));
        all.add(gauge(
                "disk_free_bytes",
                "Free space on this disk",
                Map.of(),
                copies.space().freeBytes()));
        all.add(gauge(
                "disk_reserve_bytes",
                "What backlogs must leave of that",
                Map.of(),
                copies.space().reserveBytes()));
        addConnectors(all, wanted);
        all.addAll(MemoryPlan.ofServer().readings());
        return all;
    }

    private void addShard(List<Reading> all, CopyReport report) {
        Map<String, String> labels = Map.of("shard", Integer.toString(report.shard()));
        EngineHost host = copies.host(report.shard());
        all.add(gauge("shard_leader", "1 if this copy leads", labels, report.leading() ? 1 : 0));
        all.add(gauge(
                "shard_waiting", "1 if this copy takes no full part", labels, report.waitingFor() == null ? 0 : 1));
        all.add(gauge(
                "lagging_copies",
                "Copies behind this leader",
                labels,
                report.lagging().size()));
        all.add(gauge("log_bytes", "The log on this disk", labels, report.logBytes()));
        all.add(gauge("inbox_bytes", "Input that waits for the engine", labels, host == null ? 0 : host.inboxBytes()));
        Copy copy = copies.get(report.shard());
        ChunkRepair.Findings chunks =
                copy == null ? ChunkRepair.Findings.NONE : copy.repair().findings();
        all.add(gauge(
                "shard_copies",
                "The members that this copy knows of",
                labels,
                report.members().size()));
        all.add(gauge(
                "shard_hollow",
                "1 if this copy acknowledges records before it has its chunks",
                labels,
                copy != null && copy.started() && copy.group().isHollow() ? 1 : 0));
        all.add(gauge("listed_chunks", "Chunk files that this copy needs", labels, chunks.listed()));
        all.add(gauge("missing_chunks", "Those of them that it lacks", labels, chunks.missing()));
        all.add(gauge(
                "lost_chunks",
                "Those that no copy has, at the leader",
                labels,
                report.leading() ? chunks.lost().size() : 0));
    }

    private void addConnectors(List<Reading> all, Predicate<String> wanted) {
        var connectors = connectorCounters.latestFirst().stream()
                .filter(connector -> wanted.test(connector.getKey()))
                .toList();
        all.add(gauge(
                "unlisted_connectors",
                "Connectors here that this answer has no room for",
                Map.of(),
                Math.max(0, connectors.size() - Pages.SIZE)));
        connectors.stream().limit(Pages.SIZE).forEach(connector -> {
            addTraffic(all, connector.getKey(), connector.getValue());
            addHoldings(all, connector.getKey());
        });
    }

    private static void addTraffic(List<Reading> all, String name, ConnectorCounters.Counts counts) {
        Map<String, String> labels = Map.of("connector", name);
        all.add(new Reading("connector_steps", "Steps decided here", true, labels, (double) counts.steps()));
        all.add(new Reading("connector_puts", "Puts that steps took here", true, labels, (double) counts.puts()));
        all.add(new Reading("connector_takes", "Takes that steps served here", true, labels, (double) counts.takes()));
        if (counts.keyed()) {
            all.add(new Reading(
                    "failed_jobs", "Jobs that used up their tries here", true, labels, (double) counts.failedJobs()));
            all.add(new Reading(
                    "expired_leases", "Leases that ran out here, counted as tries or not", true, labels, (double)
                            counts.expiredLeases()));
            all.add(new Reading(
                    "late_groups", "Groups that a join gave up on here", true, labels, (double) counts.lateGroups()));
            all.add(new Reading("unclaimed_items", "Items that a mailbox gave up on here", true, labels, (double)
                    counts.unclaimedItems()));
        }
    }

    private void addHoldings(List<Reading> all, String name) {
        Deployment deployment = catalog.deployed(name);
        if (deployment == null) {
            return;
        }
        List<PartReport> parts = samples.values().stream()
                .filter(sample -> !sample.expiry().passed())
                .flatMap(sample -> deployment.layouts().stream()
                        .flatMap(layout ->
                                Stream.ofNullable(sample.parts().parts().get(layout.id()))))
                .filter(part -> !part.frozen())
                .toList();
        if (parts.isEmpty()) {
            return;
        }
        BufferTotals buffers = BufferTotals.of(deployment.layout(), parts);
        Map<String, String> labels = Map.of("connector", name);
        long inDoubt = parts.stream().mapToLong(PartReport::inDoubt).sum();
        long crossing = sum(parts, kind -> kind == End.Kind.PUSH, end -> end.nextItem() == null ? 0 : end.waiting());
        long waiting = sum(parts, End.Kind::port, PartReport.EndReport::waiting);
        all.add(gauge("in_doubt_rounds", "Prepared rounds that wait for a decision", labels, inDoubt));
        all.add(gauge("buffer_bytes", "Bytes of the items in the buffers read here", labels, buffers.bytes()));
        parts.stream()
                .flatMap(part -> Stream.ofNullable(part.historyBytes()))
                .reduce(Long::sum)
                .ifPresent(bytes -> all.add(gauge("history_bytes", "Bytes of the steps recorded here", labels, bytes)));
        all.add(gauge("buffer_items", "Items in the buffers read here", labels, buffers.items()));
        all.add(gauge(
                "buffer_items_crossing",
                "Items written here that the reader's shard has not confirmed",
                labels,
                crossing));
        all.add(gauge("buffer_capacity", "Places in the buffers read here", labels, buffers.places()));
        all.add(new Reading(
                "buffer_fullness",
                "Of the fullest buffer here, by places or by bytes, from 0 to 1",
                false,
                labels,
                buffers.fullness()));
        buffers.backlogs().forEach(backlog -> addBacklog(all, name, backlog, mayHaveWaitingPut(deployment, parts)));
        parts.forEach(part -> part.ends().forEach(end -> addLog(all, name, end)));
        all.add(gauge("dead_letters", "Items here that an expression failed on", labels, buffers.deadLetters()));
        all.add(gauge(
                "blocked_holders",
                "Buffers and cells on whose items a step has failed here, though none is shown to be at fault",
                labels,
                parts.stream()
                        .flatMap(part -> part.blockages().stream())
                        .flatMap(blockage -> blockage.holders().stream())
                        .distinct()
                        .count()));
        all.add(gauge(
                "port_clients",
                "Names that the ports here remember",
                labels,
                sum(parts, End.Kind::port, end -> end.clients().size())));
        all.add(gauge(
                "full_ports",
                "Ports here that turn new clients away",
                labels,
                sum(parts, End.Kind::port, end -> end.closedToNewClients() == null ? 0 : 1)));
        all.add(gauge("waiting_operations", "Puts and takes that wait for a step", labels, waiting));
    }

    private static void addLog(List<Reading> all, String connector, PartReport.EndReport end) {
        PartReport.Log log = end.keyed() == null ? null : end.keyed().log();
        if (log == null) {
            return;
        }
        Map<String, String> labels = Map.of("connector", connector, "buffer", end.name());
        all.add(gauge("oldest_offset", "Of the items that a log keeps", labels, log.oldest()));
        all.add(gauge("next_offset", "Of the next item to enter a log", labels, log.next()));
        all.add(gauge("subscribers", "Names with a cursor in a log", labels, log.subscribers()));
        all.add(new Reading(
                "filter_failures",
                "Items on which a subscriber's filter has failed, under this leader",
                true,
                labels,
                (double) log.filterFailures()));
        log.slowest().stream()
                .filter(each -> !each.throwaway())
                .limit(SUBSCRIBERS_LISTED)
                .forEach(each -> {
                    var named = Map.of("connector", connector, "buffer", end.name(), "client", each.client());
                    all.add(gauge(
                            "subscriber_lag",
                            "Items that one of a log's slowest subscribers has yet to pass or acknowledge",
                            named,
                            each.lag()));
                    all.add(gauge(
                            "subscriber_lag_seconds",
                            "How long ago the first of those came",
                            named,
                            each.lagMillis() / 1000));
                });
    }

    /** Of the writers at another server's shards nothing is known here. */
    private static boolean mayHaveWaitingPut(Deployment deployment, List<PartReport> parts) {
        long putPorts = deployment.layout().ports().values().stream()
                .filter(port -> port.operation() == Operation.PUT)
                .count();
        return sum(parts, End.Kind.PUT::equals, PartReport.EndReport::waiting) > 0
                || sum(parts, End.Kind.PUT::equals, _ -> 1) < putPorts;
    }

    private static void addBacklog(List<Reading> all, String connector, BufferBacklog backlog, boolean mayHaveWriter) {
        Map<String, String> labels = Map.of("connector", connector, "buffer", backlog.buffer());
        all.add(gauge("backlog_items", "Items in a backlog here", labels, backlog.items()));
        all.add(gauge("backlog_bytes", "Bytes of a backlog's items", labels, backlog.bytes()));
        all.add(gauge(
                "backlog_age_seconds",
                "How long a backlog's oldest item has been ready to leave",
                labels,
                backlog.oldestMs() / 1000));
        if (backlog.growthPerSecond() != null) {
            all.add(new Reading(
                    "backlog_growth",
                    "Items that a backlog gains each second",
                    false,
                    labels,
                    backlog.growthPerSecond()));
        }
        // Items that are not ready to leave may fill all places by design, as the permits of a rate limit do.
        boolean isAtRest = backlog.limit() == BufferBacklog.Limit.PLACES && backlog.oldestMs() == 0 && !mayHaveWriter;
        if (backlog.limit() != null && !isAtRest) {
            var named = Map.of(
                    "connector",
                    connector,
                    "buffer",
                    backlog.buffer(),
                    "limit",
                    backlog.limit().word());
            all.add(gauge("backlog_limit", "1 for the limit that holds a backlog's writers back", named, 1));
        }
    }

    private static long sum(
            List<PartReport> parts, Predicate<End.Kind> kinds, ToLongFunction<PartReport.EndReport> figure) {
        return parts.stream()
                .flatMap(part -> part.ends().stream())
                .filter(end -> kinds.test(end.kind()))
                .mapToLong(figure)
                .sum();
    }

    private static double seconds(long nanos) {
        return nanos / NANOS_PER_SECOND;
    }

    private static Reading counter(String name, String help, Number value) {
        return new Reading(name, help, true, Map.of(), value.doubleValue());
    }

    private static Reading gauge(String name, String help, Map<String, String> labels, long value) {
        return new Reading(name, help, false, labels, (double) value);
    }
}
