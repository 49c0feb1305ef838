package dev.tidelock.client;

import java.util.concurrent.CompletableFuture;

/** What writers and readers have in common. Both are safe to use from any thread. */
public abstract sealed class PortSession implements AutoCloseable permits PortWriter, PortReader {
    final Session session;

    PortSession(Session session) {
        this.session = session;
    }

    public String port() {
        return session.port;
    }

    public String client() {
        return session.options.client();
    }

    /** The number that the next operation will get. */
    public long nextSeq() {
        return session.nextSeq();
    }

    /** Tells the session's cluster from every other. */
    public String clusterId() {
        return session.atOpen().getCluster();
    }

    /** The client's {@code done} when the session opened. */
    public long doneAtOpen() {
        return session.atOpen().getDone();
    }

    /** The client's first unused {@code seq} when the session opened. Outcomes were kept between the two. */
    public long nextSeqAtOpen() {
        return session.atOpen().getNextSeq();
    }

    /** How many operations have not settled. */
    public int outstanding() {
        return session.unsettled();
    }

    /** How many more operations fit the window now. A call that does not fit waits, for at most its timeout. */
    public int room() {
        return session.room();
    }

    /** Whether it still takes calls, which it does not once it is closing or has failed. */
    public boolean isOpen() {
        return session.isOpen();
    }

    /** Has the operations that are still waiting refused. Any that wins the race completes as usual. */
    public void cancel() {
        session.cancel();
    }

    /**
     * Says {@code done} up to {@code seq}, even for outcomes that this session has not heard or was to keep. Their items
     * are gone for good. The session ends with {@code CONFLICT} if one of those operations has not settled.
     */
    public void releaseThrough(long seq) {
        session.releaseThrough(seq);
    }

    /**
     * Completes with true once every operation so far is saved or settled, so that no {@code lossy} or priority can pass it
     * over. At a port that saves no requests it completes with false at once.
     */
    public CompletableFuture<Boolean> receipt() {
        return Futures.offLoop(session.receipt(), Futures.POOL);
    }

    /** Completes once the cluster has saved {@code done} for all that has been acknowledged so far. */
    public CompletableFuture<Void> saveDone() {
        return Futures.offLoop(session.saveDone(), Futures.POOL);
    }

    /**
     * Cancels what is still waiting, reports the outcomes, and saves {@code done} or erases a throwaway name. It gives
     * up after five seconds. A named writer cancels nothing, so that no number is used up. Puts that
     * still wait after a second fail as {@code CLOSED}.
     *
     * @throws TidelockException if a durable name's {@code done} may not be saved, so that its items may come again
     */
    @Override
    public void close() {
        Futures.await(session.close());
    }

    public CompletableFuture<Void> closeAsync() {
        return Futures.offLoop(session.close(), Futures.POOL);
    }
}
