package dev.tidelock.server.ports;

import dev.tidelock.cluster.Server;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Tells those who wait for a shard's leader, or for its next one, as soon as it is known. Any thread may call it. */
final class LeaderWatch {
    private record Wish(int shard, @Nullable String otherThan) {}

    private final IntFunction<@Nullable Server> leaders;
    private final IntFunction<CompletableFuture<?>> news;

    // Guarded by this. Each entry has one look that is running or awaits news.
    private final Map<Wish, Set<Runnable>> waiting = new HashMap<>();

    LeaderWatch(IntFunction<@Nullable Server> leaders, IntFunction<CompletableFuture<?>> news) {
        this.leaders = leaders;
        this.news = news;
    }

    /** Runs the action once, when the shard has a leader other than the one named. The result withdraws it. */
    Runnable onLeader(int shard, @Nullable String otherThan, Runnable action) {
        var wish = new Wish(shard, otherThan);
        if (add(wish, action)) {
            look(wish);
        }
        return () -> withdraw(wish, action);
    }

    /** Returns whether the wish is new. */
    private synchronized boolean add(Wish wish, Runnable action) {
        boolean isNew = !waiting.containsKey(wish);
        waiting.computeIfAbsent(wish, _ -> new LinkedHashSet<>()).add(action);
        return isNew;
    }

    private synchronized void withdraw(Wish wish, Runnable action) {
        Set<Runnable> actions = waiting.get(wish);
        if (actions != null) {
            actions.remove(action);
        }
    }

    private void look(Wish wish) {
        // Taken first, so that news which comes during the look is not missed.
        CompletableFuture<?> next = news.apply(wish.shard());
        Server leader = leaders.apply(wish.shard());
        List<Runnable> due = end(wish, leader != null && !leader.id().equals(wish.otherThan()));
        if (due == null) {
            var _ = next.thenRun(() -> look(wish));
        } else {
            due.forEach(Runnable::run);
        }
    }

    /** The actions that are due, or null if the wish stands. */
    private synchronized @Nullable List<Runnable> end(Wish wish, boolean granted) {
        Set<Runnable> actions = waiting.getOrDefault(wish, Set.of());
        if (!granted && !actions.isEmpty()) {
            return null;
        }
        waiting.remove(wish);
        return List.copyOf(actions);
    }
}
