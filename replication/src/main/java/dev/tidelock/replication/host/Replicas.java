package dev.tidelock.replication.host;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.replication.Replication;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.raft.Custody;
import dev.tidelock.replication.raft.Envelope;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.storage.CopyFolder;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** A server's copies, and the routing of messages to them. */
public final class Replicas implements Replication {
    private static final Pattern GROUP_ID = Pattern.compile("[a-zA-Z][a-zA-Z0-9_-]{0,99}");

    /** The folder of a copy that is being deleted. No group has such an id. */
    private static final String DOOMED = ".deleted";

    private final ReplicaEnvironment environment;
    private final OwnWitness ownWitness;
    private final Disk disk;
    private final Path directory;
    private final ReplicationOptions options;
    private final Map<String, Replica> running = new ConcurrentSkipListMap<>();

    /** The promises that this server witnesses, whether or not it is being given a copy. It belongs to the loop. */
    private final Map<String, Custody> witnessed = new HashMap<>();

    private volatile String clusterId = "";
    private volatile boolean noEarlierRelease;

    // Guarded by this.
    private int started;
    private boolean closed;

    public Replicas(ReplicaEnvironment environment, Path directory, ReplicationOptions options, MachineMemory memory)
            throws IOException {
        this.environment = environment;
        this.ownWitness = new OwnWitness(memory);
        this.disk = environment.disk();
        this.directory = directory;
        this.options = options;
        disk.ensureDirectory(directory);
        disk.delete(directory.resolve(DOOMED));
        GroupSender.channels().forEach(channel -> environment.messenger().onMessage(channel, this::route));
        environment.messenger().onPeerLost(_ -> running.values().forEach(Replica::tick));
    }

    private void route(String from, byte[] bytes) {
        Envelope envelope = Envelope.decode(bytes);
        String groupId = envelope.groupId();
        Message message = envelope.message();
        if (message instanceof Message.Promising || message instanceof Message.Question) {
            witness(from, groupId, message);
        }
        Replica replica = running.get(groupId);
        if (replica != null) {
            replica.receive(from, message);
        } else {
            post(groupId).decline(from, message, "it runs no copy of " + groupId);
        }
    }

    private void witness(String from, String groupId, Message message) {
        Custody custody = witnessed.computeIfAbsent(
                groupId, _ -> new Custody(environment.random()::nextLong, post(groupId)::send));
        if (!(message instanceof Message.Lodge lodge)
                || lodge.promise().witness().equals(environment.messenger().serverId())) {
            custody.hear(from, message);
        }
        if (custody.isEmpty()) {
            witnessed.remove(groupId);
        }
    }

    private GroupSender post(String groupId) {
        return post(groupId, 0);
    }

    private GroupSender post(String groupId, int groupNumber) {
        return new GroupSender(
                environment.messenger(),
                groupId,
                groupNumber,
                message -> ownWitness
                        .answer(groupId, message)
                        .ifPresent(answer ->
                                environment.messenger().loop().execute(() -> hearOwnWitness(groupId, answer))));
    }

    private void hearOwnWitness(String groupId, Message answer) {
        Replica replica = running.get(groupId);
        if (replica != null) {
            replica.receive(environment.messenger().serverId(), answer);
        }
    }

    @Override
    public void setClusterId(String clusterId) {
        this.clusterId = clusterId;
        running.values().forEach(Replica::checkClusterId);
    }

    @Override
    public void ruleOutEarlierReleases() {
        noEarlierRelease = true;
    }

    @Override
    public synchronized void adopt(String newClusterId) throws IOException {
        checkState(running.isEmpty(), "%s are running", running.keySet());
        for (String groupId : storedGroups()) {
            var copy = new CopyFolder(disk, folder(groupId));
            if (!copy.isForeignTo(clusterId) || !copy.isForeignTo(newClusterId)) {
                copy.adopt(newClusterId);
                ownWitness.drop(groupId);
            }
        }
        clusterId = newClusterId;
    }

    @Override
    public synchronized Replica startGroup(
            String groupId, Collection<String> members, StateMachine machine, BooleanSupplier hadRecords) {
        Path folder = folder(groupId);
        checkArgument(!members.isEmpty(), "a group needs members");
        checkState(!closed, "replication is closed");
        checkState(!running.containsKey(groupId), "%s is already running", groupId);
        GroupSender groupSender = post(groupId, started++);
        var replica = new Replica(
                new Setting(
                        environment,
                        groupSender,
                        folder,
                        options,
                        machine,
                        hadRecords,
                        () -> clusterId,
                        () -> noEarlierRelease),
                members.stream().distinct().toList(),
                stopped -> running.remove(groupId, stopped));
        running.put(groupId, replica);
        replica.start();
        return replica;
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
        stop(groupId);
        // Half a folder would pass for a damaged copy, which may hold what the others lack.
        Path doomed = directory.resolve(DOOMED);
        try {
            disk.delete(doomed);
            if (disk.kind(folder) != Disk.Kind.NOTHING) {
                disk.move(folder, doomed);
                disk.delete(doomed);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Path setAside(String groupId) {
        var copy = new CopyFolder(disk, folder(groupId));
        stop(groupId);
        try {
            return copy.setAside();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void stop(String groupId) {
        Replica replica = running.get(groupId);
        if (replica != null) {
            replica.close();
        }
        ownWitness.drop(groupId);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        Set<String> groupIds = Set.copyOf(running.keySet());
        CompletableFuture.allOf(running.values().stream().map(Replica::stop).toArray(CompletableFuture[]::new))
                .join();
        groupIds.forEach(ownWitness::drop);
    }
}
