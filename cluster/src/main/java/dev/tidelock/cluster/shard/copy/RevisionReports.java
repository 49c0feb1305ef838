package dev.tidelock.cluster.shard.copy;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Channels;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.cluster.shard.state.RevisionReport;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.net.Transport;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.Group;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets a copy show its neighbours that they were rolled back while its own shard has no leader or is stopped. The steward has
 * it send its {@link RevisionReport} every second, so any report may be lost.
 */
final class RevisionReports {
    private static final long READ_PATIENCE_SECONDS = 10;

    /** A report's first byte, if its shard waits for an operator. */
    private static final byte STOPPED = 1;

    /** In place of a server. */
    private static final String ANY_STOPPED = "";

    private record Sender(int receiver, int shard, String server) {}

    /** What a copy's log says through {@code readIndex}, while it has applied that far and no further. */
    private record Scan(long appliedIndex, long readIndex, RevisionReport known) {}

    private final Transport transport;
    private final CatalogView view;
    private final Leaders leaders;
    private final Calls calls;
    private final IntFunction<@Nullable EngineHost> hosts;
    private final Set<Integer> beingRead = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Scan> scans = new ConcurrentHashMap<>();

    /** The latest term in which the receiving shard's engine has heard each. */
    private final Map<Sender, Long> heardInTerm = new ConcurrentHashMap<>();

    RevisionReports(
            Transport transport,
            CatalogView view,
            Leaders leaders,
            Calls calls,
            IntFunction<@Nullable EngineHost> hosts) {
        this.transport = transport;
        this.view = view;
        this.leaders = leaders;
        this.calls = calls;
        this.hosts = hosts;
        transport.onMessage(Channels.REVISIONS, (server, message) -> receive(server, ByteBuffer.wrap(message)));
    }

    void review(Catalog catalog, Copy copy, boolean stopped) {
        int shard = copy.shard();
        if (!copy.started() || !isSilent(copy, stopped)) {
            scans.remove(shard);
        } else if (copy.machine() instanceof ShardMachine data
                && !Leaders.neighbours(catalog, shard).isEmpty()
                && beingRead.add(shard)) {
            var _ = calls.background(() -> {
                try {
                    report(catalog, copy, data, stopped);
                } catch (ClusterException stillOpening) {
                    // The next review reads its log again.
                } finally {
                    beingRead.remove(shard);
                }
            });
        }
    }

    /** Whether the neighbour has said what it knows, and that it will run no engine that could say more. */
    boolean hasHeardStop(EngineHost leader, int neighbour) {
        return hasHeard(leader, neighbour, ANY_STOPPED);
    }

    boolean hasHeard(EngineHost leader, int neighbour, String server) {
        return heardInTerm.getOrDefault(new Sender(leader.shard(), neighbour, server), 0L) == leader.term();
    }

    /** A copy that has restarted applies nothing until it has a leader, so most of what it knows may be in its log. */
    private void report(Catalog catalog, Copy copy, ShardMachine data, boolean stopped) {
        long applied = copy.position();
        Scan scan = scans.remove(copy.shard());
        if (scan == null || scan.appliedIndex() != applied) {
            scan = new Scan(applied, applied, data.revisionReport());
        }
        RevisionReport known = scan.known();
        for (long index = scan.readIndex(); isSilent(copy, stopped); ) {
            Group.Records next = Waiting.result(
                    Time.orTimeout(copy.group().readUnapplied(index), Duration.ofSeconds(READ_PATIENCE_SECONDS)));
            if (copy.position() != applied) {
                return;
            } else if (next.lastIndex() == index) {
                scans.put(copy.shard(), new Scan(applied, index, known));
                send(
                        catalog,
                        copy.shard(),
                        ByteString.copyFrom(new byte[] {stopped ? STOPPED : 0}).concat(known.encode()));
                return;
            }
            next.records().forEach(known::add);
            index = next.lastIndex();
        }
    }

    private static boolean isSilent(Copy copy, boolean stopped) {
        return stopped || copy.leader() == null || copy.awaitsCatalog();
    }

    private void send(Catalog catalog, int shard, ByteString known) {
        LossNotices.tellNeighbours(transport, leaders, Channels.REVISIONS, catalog, shard, known);
    }

    private void receive(String server, ByteBuffer message) {
        var sender = new Sender(message.getInt(), message.getInt(), message.get() == STOPPED ? ANY_STOPPED : server);
        ByteString known = ByteString.copyFrom(message);
        EngineHost host = hosts.apply(sender.receiver());
        if (host != null) {
            host.submit(0, engine -> {
                // A shard that was made after a restore has loaded nothing, but restored parts may move there.
                engine.admin().hearRevisions(known, Math.max(host.loadedStamp(), RestoreMark.restoredAt(view.get())));
                heardInTerm.put(sender, host.term());
            });
        }
    }
}
