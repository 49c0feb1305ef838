package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.storage.SnapshotFile;
import dev.tidelock.replication.storage.SnapshotStore;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When snapshots are taken, and how they are written and read. Each one lets go of the log before the last one. */
final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);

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
            SnapshotMeta meta = writer.getCurrentMeta();
            SnapshotStore files = store.files.snapshots();
            // Not EIO, which would stop the node: the log still holds everything.
            Status status = new Status(RaftError.EAGAIN, "the snapshot was not written");
            try {
                // A fetch that the library gave up on may have been saved after all.
                if (meta.getLastIncludedIndex() > files.index()) {
                    lastBytes = files.save(meta.getLastIncludedIndex(), meta.toByteArray(), state);
                    status = Status.OK();
                }
            } catch (IOException e) {
                LOG.warn("Cannot write a snapshot of {}: {}", node.getGroupId(), e.toString());
            } catch (RuntimeException e) {
                health.fail(e);
            } finally {
                done.run(status);
            }
        });
    }

    /** Returns the index of the last record in the snapshot. */
    long load(SnapshotReader reader, StateMachine machine) throws IOException {
        SnapshotFile file = ((SnapshotAdapter.Reader) reader).file;
        machine.restore(file.state());
        lastBytes = file.size();
        bytesSinceLast.set(0);
        return reader.load().getLastIncludedIndex();
    }
}
