package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.replication.storage.SnapshotFile;
import dev.tidelock.replication.storage.SnapshotStore;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link SnapshotStore} to the library, whose own store ignores a failed fsync of what it fetches, and
 * trusts any name and any length that it finds.
 */
final class SnapshotAdapter implements SnapshotStorage {
    private final SnapshotStore store;
    private final Wire wire;
    private final Health health;
    private final Map<Long, SnapshotFile> offered = new ConcurrentHashMap<>();

    SnapshotAdapter(SnapshotStore store, Wire wire, Health health) {
        this.store = store;
        this.wire = wire;
        this.health = health;
    }

    /** Answers a {@link SnapshotFetch}. */
    Message serve(GetFileRequest request) throws IOException {
        SnapshotFile file = offered.get(request.getReaderId());
        if (file == null) {
            throw new IOException("the snapshot is no longer on offer");
        }
        try {
            ByteString data;
            if (request.getFilename().equals(SnapshotFetch.LABEL)) {
                // Otherwise a follower would fetch a damaged one, refuse it and ask again.
                file.verify();
                data = ByteString.copyFrom(file.label());
            } else {
                data = UnsafeByteOperations.unsafeWrap(file.read(request.getOffset(), (int) request.getCount()));
            }
            return GetFileResponse.newBuilder()
                    .setData(data)
                    .setEof(data.size() < request.getCount())
                    .build();
        } catch (ClosedChannelException withdrawn) {
            throw withdrawn;
        } catch (IOException e) {
            health.fail(e);
            throw e;
        }
    }

    @Override
    public @Nullable SnapshotReader open() {
        try {
            SnapshotFile file = store.openLatest();
            return file == null ? null : new Reader(file);
        } catch (IOException e) {
            health.fail(e);
            return null;
        }
    }

    @Override
    public SnapshotWriter create() {
        return new Writer();
    }

    @Override
    public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        int slash = uri.indexOf('/');
        var fetch = new SnapshotFetch(
                wire, uri.substring(slash + 1), Long.parseLong(uri.substring(0, slash)), store, health, this::open);
        fetch.start();
        return fetch;
    }

    @Override
    public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
        throw new UnsupportedOperationException("the library fetches in the background");
    }

    @Override
    public boolean setFilterBeforeCopyRemote() {
        return false;
    }

    @Override
    public void setSnapshotThrottle(SnapshotThrottle throttle) {}

    @Override
    public boolean init(Void nothing) {
        return true;
    }

    @Override
    public void shutdown() {}

    /** A snapshot that is being loaded or offered. */
    final class Reader extends SnapshotReader {
        final SnapshotFile file;
        private final SnapshotMeta meta;

        /** Random, since a request may be meant for an earlier run. */
        private final long id = ThreadLocalRandom.current().nextLong();

        Reader(SnapshotFile file) throws IOException {
            this.file = file;
            meta = SnapshotMeta.parseFrom(file.label());
        }

        @Override
        public SnapshotMeta load() {
            return meta;
        }

        @Override
        public String generateURIForCopy() {
            offered.put(id, file);
            return id + "/" + wire.self();
        }

        @Override
        public void close() throws IOException {
            offered.remove(id);
            file.close();
        }

        @Override
        public String getPath() {
            return "";
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String name) {
            return null;
        }

        @Override
        public boolean init(Void nothing) {
            return true;
        }

        @Override
        public void shutdown() {}
    }

    /** Only carries the label to {@link Snapshots#save}, which does all the writing. */
    private static final class Writer extends SnapshotWriter {
        @Override
        public boolean saveMeta(SnapshotMeta meta) {
            return true;
        }

        @Override
        public boolean addFile(String name, Message meta) {
            return false;
        }

        @Override
        public boolean removeFile(String name) {
            return false;
        }

        @Override
        public void close(boolean keepDataOnError) {}

        @Override
        public void close() {}

        @Override
        public String getPath() {
            return "";
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String name) {
            return null;
        }

        @Override
        public boolean init(Void nothing) {
            return true;
        }

        @Override
        public void shutdown() {}
    }
}
