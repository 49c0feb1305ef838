package dev.tidelock.replication.host;

import dev.tidelock.replication.raft.Checkpoint;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.storage.SnapshotStore;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the leader's snapshot. It asks for each piece when the one before has been written. */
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

        /** Belongs to the writer. */
        SnapshotStore.@Nullable Draft draft;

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
            draft.commit();
            run.post(() -> {
                finish(running);
                run.raft.snapshotSaved(checkpoint);
            });
        }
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
        try {
            if (ended.draft != null) {
                ended.draft.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close a snapshot of {}: {}", run.setting.groupId, e.toString());
        }
    }
}
