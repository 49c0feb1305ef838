package dev.tidelock.cluster.shard.chunk;

import com.google.common.hash.HashCode;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that reads all of a server's chunks over and over, so that damage is found while other copies are still sound.
 * A chunk that fails counts as missing, and {@link ChunkRepair} replaces it.
 */
public final class ChunkScrubber implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkScrubber.class);
    private static final Duration ROUND_EVERY = Duration.ofSeconds(5);

    /** Shared by the copies. A pass over 10 GB takes 20 minutes. */
    private static final long BYTES_PER_ROUND = 40 << 20;

    private final ChunkHolders copies;
    private final CountDownLatch closed = new CountDownLatch(1);

    /** What is left of each copy's pass. */
    private final Map<ChunkHolder, Queue<HashCode>> unread = new HashMap<>();

    public ChunkScrubber(ChunkHolders copies) {
        this.copies = copies;
    }

    public void start() {
        Threads.startPlatform("chunk-scrub", () -> {
            while (!Time.awaitUninterruptibly(closed, ROUND_EVERY)) {
                round();
            }
        });
    }

    private void round() {
        List<? extends ChunkHolder> holders = copies.all().stream()
                .filter(copy -> copy.repair().findings().listed() > 0)
                .toList();
        unread.keySet().retainAll(holders);
        for (ChunkHolder copy : holders) {
            try {
                copy.chunks().files().checkNames();
                read(copy, BYTES_PER_ROUND / holders.size());
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot check the chunks of shard {}: {}", copy.shard(), e.toString());
            }
        }
    }

    private void read(ChunkHolder copy, long mostBytes) {
        Queue<HashCode> pass = unread.computeIfAbsent(copy, _ -> new ArrayDeque<>());
        if (pass.isEmpty()) {
            // In any fixed order, a server that is often restarted would never reach the end.
            List<HashCode> listed = new ArrayList<>(copy.machine().chunks());
            Collections.shuffle(listed, Chance.random());
            pass.addAll(listed);
        }
        for (long bytes = 0; bytes < mostBytes && !pass.isEmpty(); ) {
            HashCode hash = pass.remove();
            try {
                bytes += copy.chunks().files().read(hash).length;
            } catch (IOException _) {
                // It has been swept since the pass began, or else the store has logged it.
            }
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
