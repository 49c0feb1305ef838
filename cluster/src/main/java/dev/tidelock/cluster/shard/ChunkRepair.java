package dev.tidelock.cluster.shard;

import com.google.common.hash.HashCode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.cluster.ClusterException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that fetches the chunks which this server's copies list and lack: after a snapshot, a move or damage. */
public final class ChunkRepair implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkRepair.class);
    private static final Duration ROUND_EVERY = Duration.ofMillis(250);
    private static final int BATCH = 64;

    private final Copies copies;
    private final Executor fetchers = DiskThreads.named("chunk-fetch");
    private volatile boolean closed;

    public ChunkRepair(Copies copies) {
        this.copies = copies;
    }

    public void start() {
        Thread.ofPlatform().name("chunk-repair").daemon().start(this::run);
    }

    private void run() {
        while (!closed) {
            boolean fetched = false;
            for (Copy copy : copies.all()) {
                try {
                    fetched |= fetchBatch(copy);
                } catch (RuntimeException e) {
                    LOG.warn("Cannot fetch the chunks of shard {}: {}", copy.shard(), e.toString());
                }
            }
            if (!fetched) {
                Uninterruptibles.sleepUninterruptibly(ROUND_EVERY);
            }
        }
    }

    private boolean fetchBatch(Copy copy) {
        List<HashCode> batch = copy.chunks().missing(copy.machine().chunks()).stream()
                .limit(BATCH)
                .toList();
        if (batch.isEmpty()) {
            return false;
        }
        ChunkTransfers.Sources sources = copies.transfers().locate(copy.shard(), batch);
        List<CompletableFuture<Boolean>> fetches = batch.stream()
                .map(hash -> CompletableFuture.supplyAsync(
                        () -> fetch(copy, hash, sources.servers().get(hash)), fetchers))
                .toList();
        return fetches.stream().map(CompletableFuture::join).toList().contains(true);
    }

    private boolean fetch(Copy copy, HashCode hash, List<String> servers) {
        try {
            var _ = copy.chunks().files().put(copies.transfers().fetchFrom(servers, hash));
            return true;
        } catch (IOException | ClusterException e) {
            LOG.debug("Cannot fetch a chunk of shard {}: {}", copy.shard(), e.toString());
            return false;
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
