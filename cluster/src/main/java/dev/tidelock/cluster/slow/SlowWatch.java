package dev.tidelock.cluster.slow;

import com.sun.management.OperatingSystemMXBean;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.slow.Probes.Peer;
import dev.tidelock.cluster.slow.Report.Standing;
import dev.tidelock.net.Transport;
import dev.tidelock.replication.storage.WatchedDisk;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether this server or a peer is slow. It measures, exchanges reports with the servers that share a shard with
 * this one, and asks the {@link Judge}. The steward's thread calls {@link #review}, and any thread may ask. Only who
 * leads rests on it, never an answer.
 */
public final class SlowWatch {
    private static final Logger LOG = LoggerFactory.getLogger(SlowWatch.class);

    /** A sound disk also takes long over some fsyncs, such as a snapshot's. */
    private static final double SYNC_QUANTILE = 0.25;

    private final String self;
    private final WatchedDisk disk;
    private final ClientContact clients;
    private final Probes probes;
    private final Samples syncs = new Samples(Samples.PRESENT);
    private final Samples lateTicks = new Samples(Samples.PRESENT);
    private volatile @Nullable Symptom verdict;

    // Owned by the steward's thread.
    private Judge judge = new Judge();
    private List<Peer> peers = List.of();
    private long peersVersion;
    private long cpuNanos;
    private long cpuReadNanos = System.nanoTime();
    private double cores;

    public SlowWatch(Transport transport, WatchedDisk disk, ClientContact clients) {
        self = transport.serverId();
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

    /** Call it a few times a second, with whether this server leads a shard other than the catalog. */
    public void review(Catalog catalog, boolean leading) {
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
                leading);
        List<Report> reports =
                peers.stream().flatMap(peer -> peer.report().stream()).toList();
        judge.review(own, reports, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        publish(judge.verdict());
        peers.forEach(peer -> peer.tell(reportFor(peer, own)));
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
                own.syncMillis(),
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
        long now = System.nanoTime();
        if (now - cpuReadNanos >= TimeUnit.SECONDS.toNanos(1)) {
            long used = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getProcessCpuTime();
            cores = (double) (used - cpuNanos) / (now - cpuReadNanos);
            cpuNanos = used;
            cpuReadNanos = now;
        }
        return cores;
    }
}
