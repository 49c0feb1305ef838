package dev.tidelock.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.io.CountingOutputStream;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.raft.Checkpoint;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.SnapshotFile;
import dev.tidelock.replication.storage.SnapshotStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes, restores, fetches and serves a run's snapshots. It writes one at a time, its own or a fetched one. */
final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);

    /** Keeps snapshots a small share of what is written, and gives a copy time to fetch one and catch up. */
    private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

    private static final int SOONER_IF_SHORT = 4;
    private static final int SOONER_IF_CRAMPED = 8;

    /** What a snapshot leaves to the log while it is written. */
    private static final long LEFT_BYTES = 16 << 20;

    final SnapshotFetch fetch;

    private final Run run;
    private final SnapshotStore store;
    private final Executor writer;
    private final SnapshotService service;
    private final LogTrail trail = new LogTrail();

    /** Differs between copies, so that they do not all write a snapshot at the same moment. */
    private final double earliness;

    private long bytesSinceLast;
    private long deliveredBytes;
    private long replayedIndex = Long.MAX_VALUE;
    private long lastBytes;

    /** The state's size when it was last known, less the {@link #deliveredBytes} of then. */
    private long sizeOffsetBytes;

    private boolean taking;

    Snapshots(Run run) {
        this.run = run;
        store = run.storage.snapshots();
        writer = run.setting.environment.workers().get();
        fetch = new SnapshotFetch(run, writer);
        service = new SnapshotService(run);
        earliness = run.setting.environment.random().nextDouble(0.75, 1);
    }

    void count(Entry delivered) {
        bytesSinceLast += delivered.weight();
        deliveredBytes += delivered.weight();
        trail.delivered(delivered.index(), deliveredBytes);
        run.setting.nextSnapshotBytes = sizeOffsetBytes + deliveredBytes;
    }

    private void noteSize(long stateBytes, long deliveredThen) {
        sizeOffsetBytes = stateBytes - deliveredThen;
        run.setting.nextSnapshotBytes = sizeOffsetBytes + deliveredBytes;
    }

    long deliveredBytes() {
        return deliveredBytes;
    }

    long lastBytes() {
        return lastBytes;
    }

    /** Call just after the entry has been handed to the strand. */
    void takeIfDue(long index) {
        boolean shortOfSpace = run.setting.shortOfSpace;
        long dueBytes = Math.max(run.setting.options.snapshotAfterBytes(), LOG_BYTES_PER_SNAPSHOT_BYTE * lastBytes);
        if (bytesSinceLast >= earliness * (shortOfSpace ? sooner(dueBytes) : dueBytes) && canTake(index)) {
            take(index, shortOfSpace);
        }
        // A copy that is away for less than the log between two snapshots needs only that log.
        run.raft.releaseThrough(trail.advanceTo(deliveredBytes - (long) (earliness * dueBytes)));
    }

    /** Only a snapshot frees the log, so the log must not take the room in which the next is written. */
    private long sooner(long dueBytes) {
        long spareBytes = run.setting.freeBytes - lastBytes;
        long mostBytes = dueBytes / SOONER_IF_SHORT;
        return spareBytes <= 0 ? mostBytes : Math.clamp(spareBytes / 2, mostBytes / SOONER_IF_CRAMPED, mostBytes);
    }

    /** Takes one that is not due, of the last entry handed to the strand. Returns false if it cannot now. */
    boolean takeEarly(long index, boolean shrinksLog) {
        boolean possible = canTake(index) && !fetch.isUnderWay() && hasReplayed(index);
        if (possible) {
            take(index, shrinksLog || run.setting.shortOfSpace);
        }
        return possible;
    }

    /** Finds out how large a snapshot would be now, and gives that to a listener on the loop. Returns false if it cannot now. */
    boolean measure(LongConsumer listener) {
        if (taking || fetch.isUnderWay()) {
            return false;
        }
        taking = true;
        long delivered = deliveredBytes;
        run.onMachineStrand(() -> {
            if (!run.setting.machine.canSnapshot()) {
                run.post(() -> taking = false);
                return;
            }
            StateMachine.Snapshot state = run.setting.machine.snapshot();
            run.offLoop(writer, () -> {
                long bytes = measure(state, delivered);
                run.post(() -> {
                    taking = false;
                    listener.accept(bytes);
                });
            });
        });
        return true;
    }

    private long measure(StateMachine.Snapshot state, long delivered) throws IOException {
        var counter = new CountingOutputStream(OutputStream.nullOutputStream());
        state.writeTo(counter);
        long bytes = counter.getCount();
        run.post(() -> noteSize(bytes, delivered));
        return bytes;
    }

    /** A hollow copy keeps the snapshot that it fetched. It may have to name its last entry to a copy whose log ends soon after. */
    private boolean canTake(long index) {
        return !taking && index >= run.raft.baseIndex() && !run.raft.hollow().lacksChunks();
    }

    /** Until then, a record that is still to be applied again may list a chunk that was fetched for it before the restart. */
    private boolean hasReplayed(long index) {
        if (run.raft.hasCaughtUp()) {
            replayedIndex = Math.min(replayedIndex, run.raft.lastPosition().index());
        }
        return index >= replayedIndex;
    }

    private void take(long index, boolean shrinksLog) {
        fetch.abandon();
        taking = true;
        bytesSinceLast = 0;
        Checkpoint checkpoint = run.raft.checkpointAt(index);
        boolean sweeps = hasReplayed(index);
        long delivered = deliveredBytes;
        run.onMachineStrand(() -> {
            if (!run.setting.machine.canSnapshot()) {
                run.post(() -> taking = false);
                return;
            }
            long mark = run.storage.chunks().mark();
            StateMachine.Snapshot state = run.setting.machine.snapshot();
            run.offLoop(writer, () -> {
                try {
                    save(checkpoint, state, delivered);
                    if (shrinksLog) {
                        run.post(run.raft::shrinkLog);
                    }
                    if (run.setting.shortOfSpace) {
                        store.trimSpare(false);
                    }
                    if (sweeps && index == store.index()) {
                        run.storage
                                .chunks()
                                .sweep(
                                        Sets.union(state.chunks(), run.setting.machine.chunks()),
                                        mark,
                                        !run.setting.shortOfSpace);
                    }
                } catch (IOException e) {
                    // The log still holds everything that no snapshot does.
                    LOG.warn("Cannot write a snapshot of {}: {}", run.setting.groupId, e.getMessage());
                }
                run.post(() -> taking = false);
            });
        });
    }

    /** Deletes the files that were kept to be written over, as far as they have not been needed lately or space is short. */
    void trimSpares() {
        run.offLoop(writer, () -> {
            try {
                store.trimSpare(!run.setting.shortOfSpace);
                run.storage.chunks().trimSpares(!run.setting.shortOfSpace);
            } catch (IOException e) {
                LOG.warn("Cannot delete a spare file of {}: {}", run.setting.groupId, e.getMessage());
            }
        });
    }

    private void save(Checkpoint checkpoint, StateMachine.Snapshot state, long delivered) throws IOException {
        if (checkpoint.index() > store.index()) {
            run.chunks.sync();
            requireRoom(state, delivered);
            long bytes = store.save(checkpoint.index(), checkpoint.toLabel(), state);
            fetch.noteSnapshot(checkpoint.index());
            run.post(() -> {
                lastBytes = bytes;
                noteSize(bytes, delivered);
                run.raft.snapshotSaved(checkpoint);
            });
        }
    }

    /** A large snapshot that fills the disk would stop the log, and with it the takes that make the next one smaller. */
    private void requireRoom(StateMachine.Snapshot state, long delivered) throws IOException {
        if (run.setting.nextSnapshotBytes <= Math.max(LEFT_BYTES, run.setting.freeBytes - LEFT_BYTES)) {
            return;
        }
        long bytes = measure(state, delivered);
        store.trimSpare(false);
        long freeBytes = run.setting.environment.disk().freeBytes(run.setting.directory);
        if (bytes > Math.max(LEFT_BYTES, freeBytes - LEFT_BYTES)) {
            throw new IOException("it takes %d MiB, and %d MiB are free; take or purge items, or free some space"
                    .formatted(bytes >> 20, freeBytes >> 20));
        }
    }

    /** Restores the latest, and gives its index to one listener on the strand and then to one on the loop. */
    void restore(LongConsumer onStrand, LongConsumer onLoop) {
        run.onMachineStrand(() -> {
            try (SnapshotFile file = requireNonNull(store.openLatest());
                    InputStream state = file.state()) {
                file.verify();
                run.setting.machine.restore(state);
                long index = Checkpoint.ofLabel(file.label()).index();
                long bytes = file.size();
                onStrand.accept(index);
                run.post(() -> {
                    lastBytes = bytes;
                    bytesSinceLast = 0;
                    noteSize(bytes, deliveredBytes);
                    onLoop.accept(index);
                });
            }
        });
    }

    void fetch(String leader) {
        if (!taking) {
            fetch.pursue(leader);
        }
    }

    void receive(String from, Message.Transfer message) {
        switch (message) {
            case Message.Fetch request -> service.serve(from, request);
            case Message.Piece piece -> fetch.receive(piece);
        }
    }

    void close() {
        fetch.abandon();
        service.close();
    }
}
