package dev.tidelock.replication.jraft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.net.StallLog;
import dev.tidelock.net.Transport;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.Replication;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.storage.Disk;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** A server's copies, and the routing of requests to them. */
public final class RaftReplication implements Replication {
    private static final Pattern GROUP_ID = Pattern.compile("[a-zA-Z][a-zA-Z0-9_-]{0,99}");

    static {
        JRaftSetup.setProperties();
    }

    private final Transport transport;
    private final Disk disk;
    private final Path directory;
    private final ReplicationOptions options;
    private final Map<String, RaftGroup> groups = new ConcurrentHashMap<>();
    private final ScheduledExecutorService pulses =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("raft-pulse", true));
    private final StallLog stallLog = new StallLog("This server");
    private int groupsStarted;
    private boolean closed;

    // Owned by the thread of the pulses.
    private long pulsedNanos;
    private long pulseNumber;
    private long collectedMillis;

    public RaftReplication(Transport transport, Disk disk, Path directory, ReplicationOptions options)
            throws IOException {
        this.transport = transport;
        this.disk = disk;
        this.directory = directory;
        this.options = options;
        disk.ensureDirectory(directory);
        for (int channel = Wire.CONTROL_CHANNEL;
                channel < Wire.FIRST_RECORD_CHANNEL + Wire.RECORD_CHANNELS;
                channel++) {
            transport.onRequest(channel, this::route);
        }
        transport.onPeerLost(serverId -> groups.values().forEach(group -> group.peerLost(serverId)));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Pulses go on until the executor is shut down.
    private void startPulses() {
        collectedMillis = StallLog.collectingMillis();
        pulsedNanos = System.nanoTime();
        long intervalNanos = options.electionTimeout().toNanos() / JRaftSetup.HEARTBEATS_PER_TIMEOUT;
        pulses.scheduleWithFixedDelay(() -> pulse(intervalNanos), 0, intervalNanos, TimeUnit.NANOSECONDS);
    }

    private void pulse(long intervalNanos) {
        long now = System.nanoTime();
        long lateNanos = now - pulsedNanos - intervalNanos;
        long collected = StallLog.collectingMillis();
        transport.stalls().note(lateNanos);
        stallLog.note(lateNanos, collected - collectedMillis);
        collectedMillis = collected;
        pulsedNanos = now;
        long number = pulseNumber++;
        groups.values().forEach(group -> group.pulse(number));
    }

    private CompletableFuture<byte[]> route(String from, byte[] request) {
        String groupId = Wire.groupId(request);
        RaftGroup group = groups.get(groupId);
        return group != null
                ? group.receive(from, request)
                : CompletableFuture.failedFuture(new IOException("it runs no copy of " + groupId));
    }

    @Override
    public synchronized Group startGroup(
            String groupId, Collection<String> members, StateMachine machine, BooleanSupplier hadRecords) {
        Path folder = folder(groupId);
        checkArgument(!members.isEmpty(), "a group needs members");
        checkState(!closed, "replication is closed");
        checkState(!groups.containsKey(groupId), "%s is already running", groupId);
        if (groupsStarted == 0) {
            startPulses();
        }
        var wire = new Wire(transport, groupId, groupsStarted++);
        var keeper = new Keeper(
                groupId,
                wire,
                disk,
                folder,
                options,
                members.stream().distinct().toList(),
                machine,
                hadRecords);
        var group = new RaftGroup(groupId, wire, keeper, stopped -> groups.remove(groupId, stopped));
        groups.put(groupId, group);
        keeper.start();
        return group;
    }

    private Path folder(String groupId) {
        checkArgument(GROUP_ID.matcher(groupId).matches(), "'%s' is not a group's id", groupId);
        return directory.resolve(groupId);
    }

    @Override
    public Set<String> storedGroups() {
        try {
            Set<String> stored = new HashSet<>();
            for (Path path : disk.list(directory)) {
                String name = path.getFileName().toString();
                if (GROUP_ID.matcher(name).matches() && disk.kind(path) == Disk.Kind.DIRECTORY) {
                    stored.add(name);
                }
            }
            return stored;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void destroyGroup(String groupId) {
        Path folder = folder(groupId);
        RaftGroup group = groups.get(groupId);
        if (group != null) {
            group.close();
        }
        try {
            disk.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        groups.values().forEach(RaftGroup::beginClosing);
        groups.values().forEach(RaftGroup::close);
        pulses.shutdownNow();
    }
}
