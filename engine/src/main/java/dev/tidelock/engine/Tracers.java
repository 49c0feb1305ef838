package dev.tidelock.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Who listens to one part's steps, for as long as it runs under one leader. Steps are numbered through the part's
 * life whether or not anybody listens, so a listener can tell how many it has missed. It belongs to the engine's thread.
 */
public final class Tracers {
    private final List<Consumer<TracedStep>> listeners = new ArrayList<>(0);
    private final AtomicLong steps;
    private final int origin;

    /** @param steps how many the part took under earlier leaders */
    public Tracers(int origin, long steps) {
        this.origin = origin;
        this.steps = new AtomicLong(steps);
    }

    /** The shard on which the part was deployed. */
    public int origin() {
        return origin;
    }

    /** Tells the listener of each saved step, until the result is run. */
    public Runnable add(Consumer<TracedStep> listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    public boolean isEmpty() {
        return listeners.isEmpty();
    }

    /** The last step's number. Any thread may ask. */
    public long steps() {
        return steps.get();
    }

    public void countSteps(int count) {
        steps.setRelease(steps.getPlain() + count);
    }

    public void tell(TracedStep step) {
        List.copyOf(listeners).forEach(listener -> listener.accept(step));
    }
}
