package dev.tidelock.replication;

import dev.tidelock.net.Messenger;
import dev.tidelock.replication.host.ReplicaEnvironment;
import dev.tidelock.replication.host.Replicas;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.MachineMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One server's copies of Raft groups. The methods here block on the disk, but never on another server. */
public interface Replication extends AutoCloseable {
    /** Keeps each group in a folder under {@code directory}. The caller closes the messenger, after this. */
    static Replication start(
            Messenger messenger, Disk disk, Path directory, ReplicationOptions options, Witnesses witnesses)
            throws IOException {
        return start(messenger, disk, MachineMemory.local(directory), directory, options, witnesses);
    }

    static Replication start(
            Messenger messenger,
            Disk disk,
            MachineMemory memory,
            Path directory,
            ReplicationOptions options,
            Witnesses witnesses)
            throws IOException {
        return new Replicas(ReplicaEnvironment.real(messenger, disk, witnesses), directory, options, memory);
    }

    /**
     * Names the cluster, without blocking. Call it before starting a group, if the id is known. A copy that names no cluster
     * takes this one. A copy that names another is set aside, and catches up from empty.
     */
    void setClusterId(String clusterId);

    /**
     * Says that no server runs a release before 0.6.0, or ever will again. Those neither confirm votes nor know of hollow copies. So
     * until this is called, a copy that starts needs every other, and one that is rebuilt acknowledges nothing without its chunks.
     */
    void ruleOutEarlierReleases();

    /**
     * Moves the stored copies of the present cluster to a new one, and accepts their files though they were put back. No group
     * may be running. After a crash, name the old cluster and call it again before starting any.
     */
    void adopt(String newClusterId) throws IOException;

    /**
     * Starts this server's copy of a group. The call is the same for a new group, a restart, a lost disk and a copy
     * that is about to be added: the copy asks the other members which it is, and takes no part until they answer.
     *
     * <p>A new group forms when every one of {@code members} has started with the same members and none has a log.
     * So never pass only this server for a group that may have grown: after a lost disk, it would form a second one.
     *
     * @param groupId letters, digits, '-' and '_', starting with a letter; never reused for another group
     * @param members ids of the servers believed to hold copies. What the logs say takes precedence. A copy that is
     *     about to be added passes the present members, with or without itself.
     * @param machine empty; it is restored from the copy's snapshot and log
     * @param hadRecords whether the group may have held records before. While it says so on any member, copies that are
     *     all empty do not form a new group. It must not block.
     */
    Group startGroup(String groupId, Collection<String> members, StateMachine machine, BooleanSupplier hadRecords);

    /** Starts a copy of a group of which nothing is known but what its copies hold. */
    default Group startGroup(String groupId, Collection<String> members, StateMachine machine) {
        return startGroup(groupId, members, machine, () -> false);
    }

    /** The groups that have a folder here, running or not. */
    Set<String> storedGroups();

    /** Stops this server's copy if it is running, and deletes its files. Remove it from the group first. */
    void destroyGroup(String groupId);

    /** As {@link #destroyGroup}, but keeps the files under another name, which it returns. */
    Path setAside(String groupId);

    /** Stops every copy, and keeps the files. */
    @Override
    void close();
}
