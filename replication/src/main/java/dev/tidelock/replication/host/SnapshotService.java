package dev.tidelock.replication.host;

import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.replication.raft.Message;
import dev.tidelock.replication.storage.SnapshotFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers other copies' {@link SnapshotFetch}es. Each keeps its file open, so that a later snapshot does not end it. */
final class SnapshotService {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotService.class);
    private static final int PIECE_BYTES = 2 << 20;

    private record Offered(long transfer, SnapshotFile file) {}

    private final Run run;
    private final Executor reader;

    /** By the server that is fetching. Belongs to the reader. */
    private final Map<String, Offered> offers = new HashMap<>();

    SnapshotService(Run run) {
        this.run = run;
        reader = run.setting.environment.workers().get();
    }

    void serve(String to, Message.Fetch request) {
        run.offLoop(reader, () -> {
            if (request.offset() == 0) {
                offer(to, request.transfer());
            }
            Offered offered = offers.get(to);
            if (offered != null && offered.transfer() == request.transfer()) {
                send(to, offered, request.offset());
            }
        });
    }

    private void offer(String to, long transfer) throws IOException {
        withdraw(to);
        SnapshotFile file = run.storage.snapshots().openLatest();
        if (file != null) {
            offers.put(to, new Offered(transfer, file));
            // Otherwise a follower would fetch a damaged one, refuse it and ask again.
            file.verify();
        }
    }

    private void send(String to, Offered offered, long offset) throws IOException {
        SnapshotFile file = offered.file();
        ByteBuffer bytes = file.read(offset, (int) Math.min(PIECE_BYTES, run.setting.options.snapshotAfterBytes()));
        var piece = new Message.Piece(
                offered.transfer(),
                offset,
                file.size(),
                UnsafeByteOperations.unsafeWrap(file.label()),
                UnsafeByteOperations.unsafeWrap(bytes));
        if (offset + bytes.remaining() >= file.size()) {
            withdraw(to);
        }
        run.send(to, piece);
    }

    private void withdraw(String server) {
        Offered offered = offers.remove(server);
        try {
            if (offered != null) {
                offered.file().close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close a snapshot of {}: {}", run.setting.groupId, e.toString());
        }
    }

    void close() {
        reader.execute(() -> List.copyOf(offers.keySet()).forEach(this::withdraw));
    }
}
