package dev.tidelock.server.ports;

import dev.tidelock.cluster.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells the requests that wait at a leader when another has taken over. A paused leader neither answers nor closes its
 * connection, so nothing else would move them. One timer serves them all. Any thread may call it.
 */
final class SuccessorWatch {
    private static final Executor NEXT_LOOK = CompletableFuture.delayedExecutor(25, TimeUnit.MILLISECONDS);

    private record Reign(int shard, String server) {}

    private final IntFunction<@Nullable Server> leaders;

    // Guarded by this. A look is due exactly while it has an entry.
    private final Map<Reign, Set<Runnable>> waiting = new HashMap<>();

    SuccessorWatch(IntFunction<@Nullable Server> leaders) {
        this.leaders = leaders;
    }

    /** Runs the action once, when a server other than {@code leader} leads the shard. The result withdraws it. */
    synchronized Runnable onSuccessor(int shard, Server leader, Runnable action) {
        if (waiting.isEmpty()) {
            NEXT_LOOK.execute(this::look);
        }
        Set<Runnable> actions = waiting.computeIfAbsent(new Reign(shard, leader.id()), _ -> new LinkedHashSet<>());
        actions.add(action);
        return () -> withdraw(actions, action);
    }

    private synchronized void withdraw(Set<Runnable> actions, Runnable action) {
        actions.remove(action);
    }

    private void look() {
        List<Reign> over = new ArrayList<>();
        try {
            reigns().stream().filter(this::isOver).forEach(over::add);
        } finally {
            endLook(over).forEach(Runnable::run);
        }
    }

    private synchronized List<Reign> reigns() {
        return List.copyOf(waiting.keySet());
    }

    private boolean isOver(Reign reign) {
        Server leader = leaders.apply(reign.shard());
        return leader != null && !leader.id().equals(reign.server());
    }

    /** Returns the actions that are due. */
    private synchronized List<Runnable> endLook(List<Reign> over) {
        List<Runnable> due = new ArrayList<>();
        over.forEach(reign -> due.addAll(waiting.remove(reign)));
        waiting.values().removeIf(Set::isEmpty);
        if (!waiting.isEmpty()) {
            NEXT_LOOK.execute(this::look);
        }
        return due;
    }
}
