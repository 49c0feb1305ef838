package dev.tidelock.engine;

import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import java.util.List;

/**
 * One connection of one client to one port. A client may have several at once. An open session is a sign of its client,
 * so one that has fallen silent must be detached.
 */
public interface Session {
    long NO_TIMEOUT = Long.MAX_VALUE;

    /** As a timeout: the operation is refused in its turn without being offered, unless a step has it already. */
    long CANCELLED = -1;

    /** Says who is asking, before the first request. A saved request keeps the ticket of the last to ask for it. */
    void identify(long ticket);

    /**
     * Says when the requests that follow came from their client, on the clock of {@link Engine#turn}. A forwarder's copy then stays
     * behind a later repeat, whichever reaches this leader first.
     *
     * @param again whether they may have reached a leader before
     */
    default void sentAt(long nanos, boolean again) {}

    /**
     * The client has closed the connection that had this session's ticket, so the operation no longer waits for anyone
     * who asked under that ticket, unless it stays. There is no answer, but whatever the caller hears next waits for the withdrawal.
     */
    void withdraw(long seq);

    /**
     * A {@link #done} that comes with operations. If the port has the other direction, it was meant for another, and does nothing. Nor
     * does that of a session with a ticket, unless one of its operations is accepted, since its client hears only an error then.
     */
    default void doneBefore(Operation operation, long seq) {
        done(seq);
    }

    /** The highest seq that is settled, or that a step in progress has taken up. It is 0 if that is not known. */
    default long steppedThrough() {
        return 0;
    }

    void put(long seq, Value value, long timeoutNanos);

    /** A put that does not belong in this partition. Unless it repeats one that was accepted, it is rejected in those words. */
    void putMisrouted(long seq, Value value, long timeoutNanos, Problem problem, String message);

    void take(long seq, long timeoutNanos);

    /** The same as a {@link #put} of each value, numbered from {@code firstSeq}. */
    default void putAll(long firstSeq, List<Value> values, long timeoutNanos) {
        for (int index = 0; index < values.size(); index++) {
            put(firstSeq + index, values.get(index), timeoutNanos);
        }
    }

    /** The same as so many of {@link #take}, numbered from {@code firstSeq}. */
    default void takeAll(long firstSeq, int count, long timeoutNanos) {
        for (int index = 0; index < count; index++) {
            take(firstSeq + index, timeoutNanos);
        }
    }

    /**
     * The operation that was just asked for was first sent so long ago, so it gets back its place among those that wait.
     * Only a client's first operation under a new leader or deployment can have lost its place.
     */
    void waited(long seq, long waitedNanos);

    /** Answers with a kept outcome, or rejects. It needs no value, and never starts an operation. */
    void recall(long seq);

    /** Lets the shard forget the client's outcomes up to and including {@code seq}. */
    void done(long seq);

    /** Refuses every operation of this session that is still waiting, as if its timeout had passed. */
    void cancel();

    /**
     * Erases the client from this port, with its kept outcomes, and ends its sessions with {@link Problem#FORGOTTEN}.
     * Only for a name that will never be used again.
     */
    void forget();

    /**
     * The client will not come back to this session on another connection, so the port need not keep its name for that, and a
     * {@link #close} withdraws even what was to stay. It may say so on only one of its connections.
     */
    void leave();

    /** Says, before the first request, that no closed connection is to withdraw a request that is saved for this session. */
    default void stay() {}

    /** Says whose token the session has, before the first request. Its saved requests end with that token. */
    default void authorize(Bearer bearer) {}

    /**
     * For a stream whose name nobody will resume, in place of {@link #stay}. A {@link #close} may be a proxy's doing, so no step then
     * relies on the absence of its requests for a lease. They are withdrawn all the same, since a dead client would get items.
     */
    default void awaitAfterClose() {}

    /** Fails the session unless that operation is settled, as {@link #done} would, but drops no outcome. */
    default void requireSettled(long seq) {}

    /** Says, before the first take, that its client confirms the retries of jobs that it gets. */
    default void confirmRetries() {}

    /** Says, before the first take, that nobody will come back under this name. No log then keeps items for it. */
    default void markThrowaway() {}

    /** At a log's port, makes the name a subscriber as a take would. The log notes the partitions, and tells them to later sessions. */
    default void subscribe(List<Integer> partitions) {}

    /** The client may send a request at any time, also while a redirect is on its way there. */
    default void beginStream() {}

    /** The stream may soon be redirected, since this leader is about to hand over. */
    default void expectRedirect() {}

    /** This is a stream, and its client has sent the first of the requests that it had when it opened, or has said that it had none. */
    default void checkIn() {}

    /**
     * The client's connection has closed. Its operations are withdrawn, except saved ones that {@link #stay}, and the caller hears
     * nothing more.
     */
    void close();

    /**
     * The way to the client has broken: a forwarding server died, the connection fell silent, or this server is
     * stopping. Saved requests stay, under their timeout or lease, and the others stop waiting. The caller hears nothing
     * more.
     */
    void detach();
}
