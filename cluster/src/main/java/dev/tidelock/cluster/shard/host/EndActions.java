package dev.tidelock.cluster.shard.host;

import dev.tidelock.net.Bugs;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What must run once when a shard's term has ended. Any thread. */
final class EndActions {

    // Guarded by this.
    private final Set<Runnable> actions = new LinkedHashSet<>();
    private boolean finished;

    /** Returns what withdraws the action. After the end, it runs at once. */
    Runnable add(Runnable action) {
        synchronized (this) {
            if (!finished) {
                actions.add(action);
                return () -> remove(action);
            }
        }
        action.run();
        return () -> {};
    }

    void runAll(int shard) {
        List<Runnable> due;
        synchronized (this) {
            finished = true;
            due = List.copyOf(actions);
            actions.clear();
        }
        for (Runnable action : due) {
            try {
                action.run();
            } catch (RuntimeException e) {
                Bugs.report("An action at the end of shard " + shard + "'s term failed", e);
            }
        }
    }

    private synchronized void remove(Runnable action) {
        actions.remove(action);
    }
}
