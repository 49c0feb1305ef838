package dev.tidelock.engine.turn;

import java.util.ArrayDeque;
import java.util.Queue;

/** The work of one stage of a turn. Each piece runs for the {@link Owner} that added it. */
public final class WorkQueue {
    private final Queue<Runnable> queue = new ArrayDeque<>();
    private final Owner owner;

    WorkQueue(Owner owner) {
        this.owner = owner;
    }

    public void add(Runnable work) {
        queue.add(owner.bind(work));
    }

    /** Also runs what is added meanwhile. */
    public void drain() {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }
}
