package dev.tidelock.cluster.slow;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.slow.Probes.Peer;
import dev.tidelock.cluster.slow.Report.Standing;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.storage.WatchedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether this server or a peer is slow. It measures, exchanges reports with the servers that share a shard with
 * this one, and asks the {@link Judge}. One thread calls {@link #review}, and any may ask. Only who
 * leads rests on it, never an answer.
 */
public final class SlowWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SlowWatch.class);

    /** A sound disk also takes long over some fsyncs, such as a snapshot's. */
    private static final double SYNC_QUANTILE = 0.25;

    /** A handover that had to wait so long behind a link's queue would be given up. */
    private static final long CONGESTED_MILLIS = 400;

    private final String self;
    private final Transport transport;
    private final WatchedDisk disk;
    private final ClientContact clients;
    private final Probes probes;
    private final Samples syncs = new Samples(Samples.PRESENT);

    /** One for each review. An idle disk reports these, since a peer's hung disk may be what has stopped the commits. */
    private final Samples recentSyncs = new Samples(Samples.RECENT);

    private final Samples lateTicks = new Samples(Samples.PRESENT);
    private volatile @Nullable Symptom verdict;
    private volatile List<Peer> peers = List.of();

    // Owned by the reviewing thread.
    private Judge judge = new Judge();
    private boolean caughtUp;
    private long peersVersion;
    private long cpuNanos;
    private long cpuReadNanos = Time.nanos();
    private double cores;

    public SlowWatch(Transport transport, WatchedDisk disk, ClientContact clients) {
        self = transport.serverId();
        this.transport = transport;
        this.disk = disk;
        this.clients = clients;
        probes = new Probes(transport);
        disk.onSync(syncs::add);
    }

    /** For each tick of the loop. */
    public void tick(long lateNanos) {
        lateTicks.add(lateNanos);
        probes.sendAll();
    }

    /** Why this server is slow; null if it is not. */
    public @Nullable Symptom verdict() {
        return verdict;
    }

    /** Why each slow one among this server and its peers is slow. A peer may be too slow to answer for itself. */
    public Map<String, Symptom> verdicts() {
        Map<String, Symptom> verdicts = new HashMap<>();
        peers.forEach(peer -> peer.report().map(Report::verdict).ifPresent(why -> verdicts.put(peer.server.id(), why)));
        Optional.ofNullable(verdict).ifPresent(why -> verdicts.put(self, why));
        return verdicts;
    }

    /** The peers that are still heard, but only after a long queue. */
    public Set<String> congestedPeers() {
        return peers.stream()
                .filter(peer ->
                        peer.delayMillis() >= CONGESTED_MILLIS && peer.report().isPresent())
                .map(peer -> peer.server.id())
                .collect(Collectors.toSet());
    }

    /** Whether this server or a peer should lead nothing, since it is slow or an operator has demoted it. */
    public boolean isDemoted(Catalog catalog, String server) {
        return catalog.isDemoted(server) || (server.equals(self) ? verdict != null : says(server, Standing.SLOW));
    }

    /** Whether a peer may be given a lead that need not move: it has lately said that it has no symptom. */
    public boolean isSound(Catalog catalog, String peer) {
        return !catalog.isDemoted(peer) && says(peer, Standing.SOUND);
    }

    private boolean says(String peer, Standing standing) {
        return probes.reportOf(peer)
                .filter(report -> report.standing() == standing)
                .isPresent();
    }

    /** Call it a few times a second, with the shards that this server leads, and whether its copies have caught up. */
    public void review(Catalog catalog, Set<Integer> led, BooleanSupplier ready) {
        caughtUp = caughtUp || ready.getAsBoolean();
        if (catalog.version() != peersVersion) {
            peersVersion = catalog.version();
            peers = probes.aimAt(peersIn(catalog));
            // No report would ever clear a server that has been drained.
            judge = peers.isEmpty() ? new Judge() : judge;
        }
        var own = new Judge.Own(
                syncMillis(),
                lateTicks.quantileMillis(Probes.DELAY_QUANTILE),
                peers.isEmpty() ? 0 : cores(),
                clients.unvisitedMillis(),
                led.stream().anyMatch(shard -> shard != Shard.CATALOG),
                caughtUp);
        if (own.syncMillis() != Samples.NONE) {
            recentSyncs.add(TimeUnit.MILLISECONDS.toNanos(own.syncMillis()));
        }
        List<Report> reports = peers.stream()
                .flatMap(peer -> peer.report().map(report -> report.delayedAtLeast(peer.delayMillis())).stream())
                .toList();
        judge.review(own, reports, TimeUnit.NANOSECONDS.toMillis(Time.nanos()));
        publish(judge.verdict());
        peers.forEach(peer -> peer.tell(reportFor(peer, own)));
        Symptom why = verdict;
        if (why != null && why.cause() == Symptom.Cause.LINKS && !led.isEmpty()) {
            dropQueuesIfAllCongested();
        }
    }

    /** Followers would go on hearing a leader's old messages, and its resignation only after them. */
    private void dropQueuesIfAllCongested() {
        Set<String> congested = congestedPeers();
        if (congested.size() == peers.size()) {
            congested.forEach(peer -> transport.disconnect(peer, "its queue would hold up a handover"));
        }
    }

    private void publish(@Nullable Symptom next) {
        if (next != null && verdict == null) {
            LOG.warn("This server is slow and gives up its leads, since {}", next.words());
        } else if (next == null && verdict != null) {
            LOG.info("This server is no longer slow");
        }
        verdict = next;
    }

    private Report reportFor(Peer peer, Judge.Own own) {
        var others = peers.stream().filter(other -> !other.equals(peer)).mapToLong(Peer::yardstickMillis);
        return new Report(
                judge.standing(),
                judge.verdict(),
                own.syncMillis() == Samples.NONE ? recentSyncs.quantileMillis(SYNC_QUANTILE) : own.syncMillis(),
                own.cores(),
                peer.delayMillis(),
                Samples.quantile(others, 0.5),
                clients.missedMillis(peer.server.address()));
    }

    private Set<Server> peersIn(Catalog catalog) {
        return catalog.shards().stream()
                .filter(shard -> shard.holders().contains(self))
                .flatMap(shard -> shard.holders().stream())
                .filter(server -> !server.equals(self))
                .flatMap(server -> Stream.ofNullable(catalog.server(server)))
                .filter(Server::hasAddresses)
                .collect(Collectors.toSet());
    }

    /** A disk that has ended no fsync may be idle, or hung. */
    private long syncMillis() {
        long ended = syncs.quantileMillis(SYNC_QUANTILE);
        long waiting = disk.longestWait().toMillis();
        return ended == Samples.NONE && waiting > 0 ? waiting : ended;
    }

    private double cores() {
        long now = Time.nanos();
        if (now - cpuReadNanos >= TimeUnit.SECONDS.toNanos(1)) {
            long used = Environment.current().processNanos();
            cores = (double) (used - cpuNanos) / (now - cpuReadNanos);
            cpuNanos = used;
            cpuReadNanos = now;
        }
        return cores;
    }
}
