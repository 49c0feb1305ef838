package dev.tidelock.cluster.slow;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Time;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Times round trips to this server's peers for {@link SlowWatch}, and carries {@link Report}s. A probe shares its packet
 * with Raft's heartbeats, and the peer's loop echoes it, so it waits wherever a record would. A message is its kind, the
 * time at which the probe left, and perhaps a report.
 */
final class Probes {
    /** A server that stands still for part of the time answers some probes at once. */
    static final double DELAY_QUANTILE = 0.7;

    private static final double BAD_MOMENTS_QUANTILE = 0.9;
    private static final byte PROBE = 0;
    private static final byte ECHO = 1;

    /** A route that has been longer for so long is the usual one. */
    private static final Duration QUICKEST_LIFE = Duration.ofDays(1);

    /** One server with which this one shares a shard. */
    final class Peer {
        final Server server;

        /** What round trips took beyond the quickest, so that distance is no fault. */
        private final Samples delays = new Samples(Samples.PRESENT);

        private final Samples recentDelays = new Samples(Samples.RECENT);
        private volatile long echoedNanos = Time.nanos();
        private final AtomicReference<ByteString> unsent = new AtomicReference<>(ByteString.EMPTY);
        private volatile @Nullable ByteString received;

        // Owned by the loop.
        private long quickestNanos = Long.MAX_VALUE;
        private long nextQuickestNanos = Long.MAX_VALUE;
        private Deadline renewal = Deadline.after(QUICKEST_LIFE);

        private Peer(Server server) {
            this.server = server;
        }

        /** A congested link may give no echo for seconds. */
        long delayMillis() {
            long millis = delays.quantileMillis(DELAY_QUANTILE);
            return millis == Samples.NONE ? TimeUnit.NANOSECONDS.toMillis(Time.nanos() - echoedNanos) : millis;
        }

        /** What another peer's delay is compared with: the worse of this one's present and its recent bad moments. */
        long yardstickMillis() {
            return Math.max(delayMillis(), recentDelays.quantileMillis(BAD_MOMENTS_QUANTILE));
        }

        /** It leaves with the next probe. */
        void tell(Report report) {
            unsent.set(Codec.write(report));
        }

        /** The latest, for as long as the peer is heard. A later one may be queued for seconds on a thin link. */
        Optional<Report> report() {
            return Optional.ofNullable(received)
                    .filter(_ -> transport.loop().nowNanos() < transport.suspectedFromNanos(server.id()))
                    .map(last -> Codec.read(last, Report.class));
        }

        /** The next connection starts with no queue, and perhaps with a restarted peer. */
        private void disconnected() {
            received = null;
            delays.clear();
            echoedNanos = Time.nanos();
        }

        private void echoed(long nanos) {
            if (renewal.passed()) {
                renewal = Deadline.after(QUICKEST_LIFE);
                quickestNanos = nextQuickestNanos;
                nextQuickestNanos = Long.MAX_VALUE;
            }
            quickestNanos = Math.min(quickestNanos, nanos);
            nextQuickestNanos = Math.min(nextQuickestNanos, nanos);
            delays.add(nanos - quickestNanos);
            recentDelays.add(nanos - quickestNanos);
            echoedNanos = Time.nanos();
        }
    }

    private final Transport transport;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();

    Probes(Transport transport) {
        this.transport = transport;
        transport.onMessage(Channels.PROBES, this::receive);
        transport.onPeerLost(server -> Optional.ofNullable(peers.get(server)).ifPresent(Peer::disconnected));
    }

    /** Probes these servers from now on. One that has moved starts afresh. */
    List<Peer> aimAt(Set<Server> servers) {
        peers.values().removeIf(peer -> !servers.contains(peer.server));
        return servers.stream()
                .map(server -> peers.computeIfAbsent(server.id(), _ -> new Peer(server)))
                .toList();
    }

    Optional<Report> reportOf(String server) {
        return Optional.ofNullable(peers.get(server)).flatMap(Peer::report);
    }

    void sendAll() {
        peers.forEach((id, peer) -> send(id, PROBE, Time.nanos(), peer.unsent.getAndSet(ByteString.EMPTY)));
    }

    private void receive(String from, byte[] message) {
        ByteBuffer fields = ByteBuffer.wrap(message);
        byte kind = fields.get();
        long sentNanos = fields.getLong();
        Peer peer = peers.get(from);
        if (kind == PROBE) {
            send(from, ECHO, sentNanos, ByteString.EMPTY);
        } else if (peer != null) {
            peer.echoed(Time.nanos() - sentNanos);
        }
        if (peer != null && fields.hasRemaining()) {
            peer.received = ByteString.copyFrom(fields);
        }
    }

    private void send(String server, byte kind, long sentNanos, ByteString report) {
        ByteBuffer message = ByteBuffer.allocate(1 + Long.BYTES + report.size());
        report.copyTo(message.put(kind).putLong(sentNanos));
        transport.send(server, Channels.PROBES, message.array());
    }
}
