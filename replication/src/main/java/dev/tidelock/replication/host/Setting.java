package dev.tidelock.replication.host;

import dev.tidelock.net.Loop;
import dev.tidelock.replication.ReplicationOptions;
import dev.tidelock.replication.StateMachine;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What stays the same over a copy's {@linkplain Run runs}. */
final class Setting {
    final ReplicaEnvironment environment;
    final Loop loop;
    final String self;
    final String groupId;
    final GroupSender groupSender;
    final Path directory;
    final ReplicationOptions options;
    final StateMachine machine;
    final BooleanSupplier hadRecords;

    /** Empty while it is not known. */
    final Supplier<String> clusterId;

    final BooleanSupplier noEarlierRelease;

    /** Makes every call of the state machine, and of the records' completions. */
    final Executor machineStrand;

    /** Opens, changes and closes the files, but for snapshots. */
    final Executor writer;

    /** See {@link dev.tidelock.replication.Group#setShortOfSpace}. */
    volatile boolean shortOfSpace;

    volatile long freeBytes = Long.MAX_VALUE;

    /** See {@link dev.tidelock.replication.Group#nextSnapshotBytes}. */
    volatile long nextSnapshotBytes;

    Setting(
            ReplicaEnvironment environment,
            GroupSender groupSender,
            Path directory,
            ReplicationOptions options,
            StateMachine machine,
            BooleanSupplier hadRecords,
            Supplier<String> clusterId,
            BooleanSupplier noEarlierRelease) {
        this.environment = environment;
        this.groupSender = groupSender;
        this.directory = directory;
        this.options = options;
        this.machine = machine;
        this.hadRecords = hadRecords;
        this.clusterId = clusterId;
        this.noEarlierRelease = noEarlierRelease;
        loop = environment.messenger().loop();
        self = environment.messenger().serverId();
        groupId = groupSender.groupId;
        machineStrand = loop.strand();
        writer = environment.workers().get();
    }
}
