package dev.tidelock.server.ports;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Lets the clients of a shard without a leader wait here for news of one. Sent away at once, they would come back
 * several times a second, and take the processor from the very copies that they wait for. Any thread may call it.
 */
final class LeaderWatch {
    private static final int LOOK_EVERY_MILLIS = 10;

    /** This server may be the one that is cut off, so in the end a client must try another. */
    private static final int LOOKS = 100;

    private static final Executor NEXT_LOOK =
            CompletableFuture.delayedExecutor(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);

    private final IntPredicate hasLeader;
    private final Map<Integer, CompletableFuture<Void>> watches = new ConcurrentHashMap<>();

    LeaderWatch(IntPredicate hasLeader) {
        this.hasLeader = hasLeader;
    }

    /** Completes when the shard's leader is known, or within about a second. */
    CompletableFuture<Void> await(int shard) {
        var watch = new CompletableFuture<Void>();
        if (hasLeader.test(shard)) {
            watch.complete(null);
            return watch;
        }
        CompletableFuture<Void> shared = watches.putIfAbsent(shard, watch);
        if (shared != null) {
            return shared;
        }
        lookLater(shard, watch, LOOKS);
        return watch;
    }

    private void lookLater(int shard, CompletableFuture<Void> watch, int looksLeft) {
        NEXT_LOOK.execute(() -> {
            if (looksLeft == 0 || hasLeader.test(shard)) {
                watches.remove(shard);
                watch.complete(null);
            } else {
                lookLater(shard, watch, looksLeft - 1);
            }
        });
    }
}
