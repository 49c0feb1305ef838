package dev.tidelock.replication.host;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gets a {@linkplain dev.tidelock.replication.raft.Hollow hollow} copy the chunks that its state lists, and says when it has them.
 * It needs no leader, since none may be elected until then.
 */
final class Filling {
    private final Run run;
    private final Applier applier;
    private final Executor writer;

    /** Whether a round is to begin once the snapshot is restored. It belongs to the loop. */
    private boolean due;

    /** Belongs to the writer. */
    private CompletableFuture<Boolean> gathering = CompletableFuture.completedFuture(false);

    Filling(Run run, Applier applier) {
        this.run = run;
        this.applier = applier;
        writer = run.setting.environment.workers().get();
        due = run.raft.hollow().lacksChunks();
    }

    /** The snapshot that made the copy hollow is in its log's place, or never will be. */
    void begin() {
        due = true;
    }

    void review() {
        if (due && applier.appliedIndex() >= run.raft.snapshotIndex()) {
            due = false;
            if (run.raft.hollow().lacksChunks()) {
                run.onMachineStrand(() -> {
                    Set<HashCode> listed = run.setting.machine.chunks();
                    run.offLoop(writer, () -> gather(run.chunks.missing(listed)));
                });
            }
        }
    }

    private void gather(List<HashCode> missing) {
        gathering = missing.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : run.setting.machine.gather(missing, applier.appliedIndex());
        var _ = gathering.whenComplete(
                (gathered, failure) -> run.offLoop(writer, () -> endRound(failure == null && gathered)));
    }

    private void endRound(boolean gathered) throws IOException {
        if (gathered) {
            run.chunks.sync();
            run.post(run.raft.hollow()::fill);
        } else {
            run.post(this::begin);
        }
    }

    void close() {
        writer.execute(() -> gathering.cancel(false));
    }
}
