package dev.tidelock.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import dev.tidelock.replication.raft.Checkpoint;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.storage.SnapshotStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the leader's snapshot. It asks for each piece when the one before has been written.
 *
 * <p>The snapshot stays a draft until the chunks that it lists are on this disk too. So a copy that acknowledges a record holds
 * all that the state then has, and gives up its log only for something that replaces all of it. The exception is a
 * {@link dev.tidelock.replication.raft.Hollow} copy.
 */
final class SnapshotFetch {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetch.class);

    /** It doubles each time that it runs out, since the leader reads a large snapshot through before it sends any. */
    private static final long FIRST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long LAST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(16);

    /** One attempt. */
    private static final class Transfer {
        final String source;
        final long id;
        long offset;
        long askedNanos;
        boolean writing;

        /** Set once all that it waits for is chunks. */
        volatile @Nullable Checkpoint arrived;

        // These belong to the writer.
        SnapshotStore.@Nullable Draft draft;

        @Nullable
        CompletableFuture<Boolean> gathering;

        boolean over;

        Transfer(String source, long id) {
            this.source = source;
            this.id = id;
        }
    }

    private final Run run;
    private final SnapshotStore store;
    private final Executor writer;
    private @Nullable Transfer transfer;
    private long patienceNanos = FIRST_PATIENCE_NANOS;

    // These belong to the writer. The pin outlasts a transfer, since the next will want most of the same chunks.
    private Runnable unpin = () -> {};
    private long pinnedForIndex;

    SnapshotFetch(Run run, Executor writer) {
        this.run = run;
        this.writer = writer;
        store = run.storage.snapshots();
    }

    /** Begins a transfer, unless one from this leader is getting on. */
    void pursue(String leader) {
        Transfer running = transfer;
        if (running != null && running.writing) {
            return;
        }
        if (running != null && running.source.equals(leader)) {
            if (run.nowNanos() - running.askedNanos < patienceNanos) {
                return;
            }
            patienceNanos = Math.min(2 * patienceNanos, LAST_PATIENCE_NANOS);
        }
        abandon();
        var begun = new Transfer(leader, run.randomLong());
        transfer = begun;
        ask(begun);
    }

    boolean isUnderWay() {
        return transfer != null && (transfer.writing || run.nowNanos() - transfer.askedNanos < patienceNanos);
    }

    private void ask(Transfer running) {
        running.writing = false;
        running.askedNanos = run.nowNanos();
        run.send(running.source, new Message.Fetch(running.id, running.offset));
    }

    void receive(Message.Piece piece) {
        Transfer running = transfer;
        if (running != null && !running.writing && piece.transfer() == running.id && piece.offset() == running.offset) {
            running.writing = true;
            running.offset += piece.bytes().size();
            run.offLoop(writer, () -> write(running, piece));
        }
    }

    private void write(Transfer running, Message.Piece piece) throws IOException {
        byte[] label = piece.label().toByteArray();
        Checkpoint checkpoint = Checkpoint.ofLabel(label);
        if (checkpoint.index() <= store.index()) {
            run.post(() -> finish(running));
            return;
        }
        SnapshotStore.Draft draft = running.draft != null ? running.draft : store.receive(checkpoint.index(), label);
        running.draft = draft;
        draft.append(piece.bytes().asReadOnlyByteBuffer());
        if (piece.offset() + piece.bytes().size() < piece.fileBytes()) {
            run.post(() -> {
                if (running.equals(transfer)) {
                    ask(running);
                }
            });
        } else {
            gatherChunks(running, draft, checkpoint);
        }
    }

    private void gatherChunks(Transfer running, SnapshotStore.Draft draft, Checkpoint checkpoint) throws IOException {
        Set<HashCode> listed;
        try (InputStream state = draft.state()) {
            listed = run.setting.machine.chunksOf(state);
        }
        replacePin(run.chunks.pin(listed));
        pinnedForIndex = checkpoint.index();
        List<HashCode> missing = run.chunks.missing(listed);
        if (missing.isEmpty()) {
            commit(running, draft, checkpoint);
            return;
        }
        if (run.setting.shortOfSpace) {
            // Chunks that the group is done with must not keep out their successors, which a majority has.
            run.storage.chunks().sweep(listed, run.storage.chunks().mark(), false);
        }
        CompletableFuture<Boolean> gathering = run.setting.machine.gather(missing, checkpoint.index());
        running.gathering = gathering;
        running.arrived = checkpoint;
        var _ = gathering.whenComplete((gathered, failure) -> run.offLoop(writer, () -> {
            if (failure == null && gathered && !running.over) {
                commit(running, draft, checkpoint);
            } else {
                running.over = true;
                run.post(() -> finish(running));
            }
        }));
    }

    void dropDraftBefore(long index) {
        Checkpoint arrived = transfer == null ? null : transfer.arrived;
        if (arrived != null && arrived.index() < index) {
            abandon();
        }
    }

    /**
     * See {@link dev.tidelock.replication.raft.Host#earlyInstall}.
     *
     * @param then runs on the loop after the attempt
     */
    Optional<Runnable> earlyInstall(long index, Runnable then) {
        Transfer running = transfer;
        Checkpoint checkpoint = running == null ? null : running.arrived;
        if (running == null || checkpoint == null || checkpoint.index() != index) {
            return Optional.empty();
        }
        return Optional.of(() -> run.offLoop(writer, () -> {
            if (!running.over) {
                LOG.warn(
                        "{} needs this copy, which acknowledges records before it has its chunks", run.setting.groupId);
                // It takes no snapshot, and so sweeps no more, until it has them. The pin keeps those that the draft
                // lists.
                run.storage.chunks().sweep(Set.of(), run.storage.chunks().mark(), false);
                commit(running, requireNonNull(running.draft), checkpoint);
            }
            run.post(then);
        }));
    }

    private void commit(Transfer running, SnapshotStore.Draft draft, Checkpoint checkpoint) throws IOException {
        running.over = true;
        run.chunks.sync();
        draft.commit();
        noteSnapshot(checkpoint.index());
        run.post(() -> {
            finish(running);
            run.raft.snapshotSaved(checkpoint);
        });
    }

    /** On the writer: the copy has saved a snapshot, so it needs no chunks for an earlier one. */
    void noteSnapshot(long index) {
        if (index >= pinnedForIndex) {
            replacePin(() -> {});
        }
    }

    private void replacePin(Runnable next) {
        unpin.run();
        unpin = next;
    }

    private void finish(Transfer running) {
        patienceNanos = FIRST_PATIENCE_NANOS;
        if (running.equals(transfer)) {
            abandon();
        }
    }

    void abandon() {
        Transfer ended = transfer;
        transfer = null;
        if (ended != null) {
            writer.execute(() -> discard(ended));
        }
    }

    private void discard(Transfer ended) {
        ended.over = true;
        if (ended.gathering != null) {
            ended.gathering.cancel(false);
        }
        try {
            if (ended.draft != null) {
                ended.draft.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close a snapshot of {}: {}", run.setting.groupId, e.toString());
        }
    }
}
