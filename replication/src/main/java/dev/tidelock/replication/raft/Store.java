package dev.tidelock.replication.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.io.MoreFiles;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.Log;
import dev.tidelock.replication.storage.VoteFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A copy's open files: {@code vote}, {@code data/log} and {@code data/snapshots} in the group's folder. */
final class Store implements Closeable {
    private static final String DATA = "data";
    private static final long MAX_SEGMENT_BYTES = 16 << 20;

    final Log log;
    final LogAdapter logAdapter;
    private final VoteFile votes;
    private final Path snapshots;
    private final Health health;

    Store(Path directory, long snapshotAfterBytes, boolean repair, Health health) throws IOException {
        this.health = health;
        snapshots = directory.resolve(DATA).resolve("snapshots");
        Disk.createDirectory(snapshots);
        votes = new VoteFile(directory.resolve("vote"));
        List<Entry> memberships = new ArrayList<>();
        long segmentBytes = Math.min(MAX_SEGMENT_BYTES, snapshotAfterBytes / 4);
        try {
            log = Log.open(directory.resolve(DATA).resolve("log"), segmentBytes, repair, entry -> {
                if (entry.membership()) {
                    memberships.add(entry);
                }
            });
        } catch (IOException e) {
            votes.close();
            throw e;
        }
        logAdapter = new LogAdapter(log, memberships, health);
    }

    /** Leaves the copy without log or snapshot. They stay in {@code damaged} until that happens again. */
    static void setAside(Path directory) throws IOException {
        Path damaged = directory.resolve("damaged");
        Disk.delete(damaged);
        Files.move(directory.resolve(DATA), damaged);
        Disk.syncDirectory(directory);
    }

    void plugInto(NodeOptions options, Gate gate) {
        options.setSnapshotUri(snapshots.toString());
        options.setServiceFactory(new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
                return logAdapter;
            }

            @Override
            public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
                return new VoteAdapter(votes, gate, health);
            }
        });
    }

    Path snapshotFolder(long index) {
        return snapshots.resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
    }

    boolean hasSnapshot() throws IOException {
        return MoreFiles.listFiles(snapshots).stream()
                .anyMatch(path -> path.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX));
    }

    @Override
    public void close() throws IOException {
        try (votes) {
            log.close();
        }
    }
}
