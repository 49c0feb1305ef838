package dev.tidelock.replication.raft;

import java.util.ArrayDeque;
import java.util.Queue;

/** The writes that are on their way to the disk, and what waits for them. */
final class Writes {
    private record Waiter(long writes, Runnable action) {}

    private final Host host;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long issued;
    private long saved;

    Writes(Host host) {
        this.host = host;
    }

    void issue(Write write) {
        issued++;
        host.write(write);
    }

    /** Runs the action once every write so far is durable, which may be now. */
    void afterSaved(Runnable action) {
        if (isIdle()) {
            action.run();
        } else {
            waiters.add(new Waiter(issued, action));
        }
    }

    void saved(int count) {
        saved += count;
        while (!waiters.isEmpty() && waiters.element().writes() <= saved) {
            waiters.remove().action().run();
        }
    }

    boolean isIdle() {
        return saved == issued;
    }
}
