package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.replication.storage.DamagedException;
import dev.tidelock.replication.storage.SnapshotStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Brings the leader's snapshot into this copy's store. The library sees it only once it is verified and saved. */
final class SnapshotFetch extends SnapshotCopier {
    static final String LABEL = "label";
    private static final String STATE = "state";
    private static final int PIECE_BYTES = 4 << 20;
    private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(30);

    private final Wire wire;
    private final String leader;
    private final long offer;
    private final SnapshotStore store;
    private final Health health;
    private final Supplier<@Nullable SnapshotReader> latest;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile CompletableFuture<byte[]> reply = new CompletableFuture<>();
    private volatile boolean cancelled;
    private volatile @Nullable SnapshotReader reader;

    SnapshotFetch(
            Wire wire,
            String leader,
            long offer,
            SnapshotStore store,
            Health health,
            Supplier<@Nullable SnapshotReader> latest) {
        this.wire = wire;
        this.leader = leader;
        this.offer = offer;
        this.store = store;
        this.health = health;
        this.latest = latest;
    }

    @Override
    public void start() {
        Workers.POOL.execute(() -> {
            try {
                fetch();
                reader = latest.get();
            } catch (CompletionException | CancellationException | DamagedException e) {
                // The leader will offer it again.
                setError(RaftError.EAGAIN, "the snapshot did not arrive: %s", e);
            } catch (IOException | RuntimeException e) {
                health.fail(e);
                setError(RaftError.EAGAIN, "the snapshot was not saved: %s", e);
            } finally {
                ended.countDown();
            }
        });
    }

    private void fetch() throws IOException {
        byte[] label = ask(LABEL, 0).getData().toByteArray();
        long index = SnapshotMeta.parseFrom(label).getLastIncludedIndex();
        // The library may have given up on an earlier fetch that was saved after all.
        if (index == store.index()) {
            return;
        } else if (index < store.index()) {
            throw new IOException("it holds a later snapshot than it has loaded");
        }
        try (SnapshotStore.Draft draft = store.receive(index, label)) {
            GetFileResponse piece;
            long offset = 0;
            do {
                piece = ask(STATE, offset);
                draft.append(piece.getData().asReadOnlyByteBuffer());
                offset += piece.getData().size();
            } while (!piece.getEof());
            draft.commit();
        }
    }

    private GetFileResponse ask(String part, long offset) {
        var request = GetFileRequest.newBuilder()
                .setReaderId(offer)
                .setFilename(part)
                .setOffset(offset)
                .setCount(PIECE_BYTES)
                .build();
        reply = wire.call(leader, Wire.SNAPSHOT_CHANNEL, request, PIECE_TIMEOUT).copy();
        if (cancelled) {
            throw new CancellationException();
        }
        return (GetFileResponse) Wire.decode(reply.join());
    }

    @Override
    public void cancel() {
        cancelled = true;
        reply.cancel(false);
    }

    @Override
    public void join() throws InterruptedException {
        ended.await();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
        return reader;
    }

    @Override
    public void close() {
        cancel();
        Uninterruptibles.awaitUninterruptibly(ended);
    }
}
