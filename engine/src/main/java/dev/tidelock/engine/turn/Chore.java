package dev.tidelock.engine.turn;

import java.util.function.Consumer;

/** Work that is done once, however often it is asked for before its queue gets to it. */
public final class Chore implements Runnable {
    private final Consumer<Runnable> queue;
    private final Runnable work;
    private boolean queued;

    public Chore(Consumer<Runnable> queue, Runnable work) {
        this.queue = queue;
        this.work = work;
    }

    public void schedule() {
        if (!queued) {
            queued = true;
            queue.accept(this);
        }
    }

    public boolean isQueued() {
        return queued;
    }

    @Override
    public void run() {
        queued = false;
        work.run();
    }
}
