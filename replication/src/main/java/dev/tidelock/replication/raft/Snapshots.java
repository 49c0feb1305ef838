package dev.tidelock.replication.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.storage.DamagedException;
import dev.tidelock.replication.storage.SnapshotFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When snapshots are taken, and how they are written and read. Each one lets go of the log before the last one. */
final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
    private static final String FILE = "state";

    /** Keeps snapshots a small share of what is written, and gives a copy time to fetch one and catch up. */
    private static final int LOG_BYTES_PER_SNAPSHOT_BYTE = 4;

    /** What replaying a record costs beyond its size. */
    private static final int RECORD_WEIGHT_BYTES = 256;

    private final Node node;
    private final Store store;
    private final Health health;
    private final long afterBytes;

    /** Differs between copies, so that they do not all write a snapshot at the same moment. */
    private final double earliness = ThreadLocalRandom.current().nextDouble(0.75, 1);

    private final AtomicLong bytesSinceLast = new AtomicLong();
    private final AtomicBoolean underWay = new AtomicBoolean();
    private volatile long lastBytes;
    private volatile boolean loaded;

    Snapshots(Node node, Store store, Health health, long afterBytes) {
        this.node = node;
        this.store = store;
        this.health = health;
        this.afterBytes = afterBytes;
    }

    /** Counts an applied record, and asks for a snapshot when there is enough log. */
    void applied(int recordBytes) {
        long bytes = bytesSinceLast.addAndGet(RECORD_WEIGHT_BYTES + (long) recordBytes);
        if (bytes >= earliness * Math.max(afterBytes, LOG_BYTES_PER_SNAPSHOT_BYTE * lastBytes)
                && underWay.compareAndSet(false, true)) {
            Workers.POOL.execute(() -> node.snapshot(_ -> underWay.set(false)));
        }
    }

    void save(StateMachine.Snapshot state, SnapshotWriter writer, Closure done) {
        bytesSinceLast.set(0);
        Workers.POOL.execute(() -> {
            Path file = Path.of(writer.getPath(), FILE);
            // Not EIO, which would stop the node: the log still holds everything.
            Status status = new Status(RaftError.EAGAIN, "the snapshot was not written");
            try {
                SnapshotFile.write(file, writer.getCurrentMeta().toByteArray(), state);
                lastBytes = Files.size(file);
                writer.addFile(FILE);
                status = Status.OK();
            } catch (IOException e) {
                LOG.warn("Cannot write the snapshot {}: {}", file, e.getMessage());
            } catch (RuntimeException e) {
                health.fail(e);
            } finally {
                done.run(status);
            }
        });
    }

    /** Returns the index of the last record in the snapshot. */
    long load(SnapshotReader reader, StateMachine machine) throws IOException {
        SnapshotMeta meta = reader.load();
        Path file = Path.of(reader.getPath(), FILE);
        SnapshotFile.verify(file, meta.toByteArray());
        if (store.log.firstIndex() > meta.getLastIncludedIndex() + 1) {
            throw new DamagedException("the log that follows the snapshot " + file + " is missing");
        }
        try (InputStream state = SnapshotFile.open(file)) {
            machine.restore(state);
        }
        lastBytes = Files.size(file);
        bytesSinceLast.set(0);
        loaded = true;
        return meta.getLastIncludedIndex();
    }

    boolean hasLoadedOne() {
        return loaded;
    }

    /** Fails the run if its snapshot is damaged. Otherwise a follower would fetch it, refuse it and ask again. */
    void verifyBeforeSending(SnapshotMeta meta) {
        Path folder = store.snapshotFolder(meta.getLastIncludedIndex());
        try {
            SnapshotFile.verify(folder.resolve(FILE), meta.toByteArray());
        } catch (IOException e) {
            if (Files.exists(folder.resolve(FILE))) {
                health.fail(e);
            }
        }
    }
}
