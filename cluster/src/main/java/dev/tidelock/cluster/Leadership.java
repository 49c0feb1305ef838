package dev.tidelock.cluster;

import dev.tidelock.engine.Engine;
import java.util.function.Consumer;

/** This server's lead of one shard, for one term. It owns the thread on which the engine and its callbacks run. */
public interface Leadership {
    int shard();

    /**
     * Runs a task on the engine's thread, after all that were submitted before it. A task that throws ends the term.
     *
     * @param bytes roughly what the task holds, for {@link #full}
     * @return false if the term has ended. Even after true, the term may end first: see {@link #onEnd}.
     */
    boolean submit(int bytes, Consumer<Engine> task);

    /** The same for a client's task, which keeps its order only among those of its port. */
    boolean submit(PortName port, int bytes, Consumer<Engine> task);

    /**
     * Whether the shard has a turn's worth of tasks waiting, and not only ones that this port's would pass. New work that can wait should
     * be left unread.
     */
    boolean behind(PortName port);

    /** Whether the shard is far {@link #behind}. Tasks are still accepted, but new work should be refused. */
    boolean full(PortName port);

    /** Whether its records queue on their way to a majority, as they do when this server cannot send more. */
    default boolean isBackedUp() {
        return false;
    }

    /** Runs {@code action}, on any thread, as soon as the shard is not {@link #behind} or the term has ended. */
    void whenRoom(PortName port, Runnable action);

    /**
     * From the engine's thread only: runs {@code action} once, on that thread, after the present batch of callbacks.
     * This is the place to send what the callbacks gathered. It may call the engine and its sessions.
     */
    void afterBatch(Runnable action);

    /** From the engine's thread only: how long answers that nobody is blocked on may wait for more to join them. */
    long gatheringNanos();

    /** Like {@link #afterBatch}, but {@code action} waits for up to {@link #gatheringNanos}. */
    void afterGathering(Runnable action);

    /** From the engine's thread only: how long a busy writer does best to gather its puts. */
    long requestGapNanos();

    /**
     * Runs {@code action} once the term has ended and no task or callback will run any more; at once if that is so
     * already.
     *
     * @return what withdraws the action
     */
    Runnable onEnd(Runnable action);

    /**
     * Tells the listener, on any thread, of each server that may soon take over the connector here.
     *
     * @return what withdraws the listener
     */
    Runnable onSuccessor(String connector, Consumer<Server> listener);
}
