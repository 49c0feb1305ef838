package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.Log;
import dev.tidelock.replication.storage.Storage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/** A copy's open files, and the library's view of them. */
final class Store implements Closeable {
    private static final long MAX_SEGMENT_BYTES = 16 << 20;
    private static final SecureRandom SALTS = new SecureRandom();

    final Storage files;
    final Log log;
    final LogAdapter logAdapter;
    final SnapshotAdapter snapshotAdapter;
    private final Health health;

    Store(Disk disk, Path directory, long snapshotAfterBytes, boolean repair, Wire wire, Health health)
            throws IOException {
        this.health = health;
        List<Entry> memberships = new ArrayList<>();
        var options = new Storage.Options(Math.min(MAX_SEGMENT_BYTES, snapshotAfterBytes / 4), repair, SALTS);
        files = Storage.open(disk, directory, options, entry -> {
            if (entry.membership()) {
                memberships.add(entry);
            }
        });
        log = files.log();
        logAdapter = new LogAdapter(log, memberships, health);
        snapshotAdapter = new SnapshotAdapter(files.snapshots(), wire, health);
    }

    void plugInto(NodeOptions options, Gate gate) {
        // Without a name, the library takes no snapshots.
        options.setSnapshotUri("store");
        options.setServiceFactory(new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
                return logAdapter;
            }

            @Override
            public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
                return new VoteAdapter(files.votes(), gate, health);
            }

            @Override
            public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
                return snapshotAdapter;
            }
        });
    }

    @Override
    public void close() throws IOException {
        files.close();
    }
}
