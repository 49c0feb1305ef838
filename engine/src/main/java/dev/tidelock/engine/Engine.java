package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader of a shard for one term. It has no thread, socket, disk, clock or random source. Its host, on one
 * thread, feeds it a batch of inputs, calls {@link #turn}, performs what that returns, and repeats; with no input it
 * still calls {@link #turn} by {@link #nextTurnNanos}.
 *
 * <p>Every callback runs on that thread, during a turn or inside {@link Turn#onCommit}, and must not call the engine.
 */
public interface Engine {
    /**
     * Opens a session for a client on a port. The caller hears {@link Caller#opened} or {@link Caller#failed} first,
     * but requests may follow at once.
     */
    Session open(String connector, String port, String client, Opening opening, Caller caller);

    /** For a client that knows nothing of generations. */
    default Session open(String connector, String port, String client, boolean resume, Caller caller) {
        return open(connector, port, client, new Opening(resume, Opening.ANY_GENERATION), caller);
    }

    /** To be called before the first turn. Without it, the host is {@link Host#NONE}. */
    void attach(Host host);

    /** A frame that another shard's engine sent. Frames may be lost, repeated and reordered. */
    void receive(ByteString frame);

    /**
     * Relays a frame without reading its messages or taking a turn, if they are all for shards further on. The array
     * then holds, from the same offset, the frame to send now. It may be tried at any time between turns.
     *
     * @return the shard to send it to; or a negative number, and the frame is unchanged and should go to {@link #receive}
     */
    int pass(byte[] frame, int offset, long nowNanos);

    /** Fires what can fire, for about {@link Host#turnNanos} at most, and returns what the host must do. */
    Turn turn(long nowNanos);

    /** A turn that returns no record, for a host that spaces its records. Its effects join that of the next {@link #turn}. */
    Turn fire(long nowNanos);

    /**
     * Part of a turn, for a host that spaces its records: it takes in frames and sends what is ready, but fires nothing
     * and returns no record. The rest is left for the next {@link #turn}.
     */
    Turn relay(long nowNanos);

    /** Before the first turn: the shard's last leader was last heard at that time, so its clients have waited since. */
    default void noteVacancy(long sinceNanos) {}

    /**
     * This leader is about to hand over, which redirects its streams. Runs {@code saved} once the log names them all. Until {@link
     * #endHandover}, it names each new one before that hears {@link Caller#opened}.
     */
    default void beginHandover(Runnable saved) {
        saved.run();
    }

    default void endHandover() {}

    /** When the next turn is due if no input arrives. It may lie in the past. */
    long nextTurnNanos();

    /** Whether the last turn ran out of time, so that {@link #fire} has more to do at once. */
    boolean isBehind();

    /** How many rejections and unknown outcomes wait for a commit. They are in no record, and no other limit counts them. */
    default int untoldAnswers() {
        return 0;
    }

    /** Whether the port is here, and a step may rely on the absence of a request at it. */
    boolean canBeReason(String connector, String port);

    /**
     * A request at such a port has reached the host, which will hand it over later and then run the result. What other shards say to
     * that connector meanwhile waits for it. A connector's requests must come in the order in which they were announced.
     */
    default Runnable expectRequest(String connector) {
        return () -> {};
    }

    /** Runs a task that uses the sessions of a connector, so that {@link #culprit} can name it. */
    default void runFor(String connector, Runnable task) {
        task.run();
    }

    /**
     * Runs an order about that part, so that {@link #culprit} can name it. If the part is halted already, an order that throws before it has
     * changed anything fails alone, since it would break each later engine too.
     */
    default void runFor(PartId part, Runnable order, Consumer<RuntimeException> failed) {
        order.run();
    }

    /** Once the engine has thrown: the part whose work that was, or null if it was the whole shard's. */
    default @Nullable PartId culprit() {
        return null;
    }

    Admin admin();
}
