package dev.tidelock.cluster;

import dev.tidelock.engine.KeptTakes;
import dev.tidelock.engine.Tenant;

/** This server's copy of a shard, as far as serving clients goes. Any thread may call it. */
public interface LocalCopy {
    /** How far the log has been applied here. */
    long position();

    /** On the leader: lets the followers know what is committed, without waiting for the next record or heartbeat. */
    void announceCommits();

    /**
     * On a follower: passes on a reader's completed takes as their records are applied.
     *
     * @return what stops that
     */
    Runnable feed(Reader reader, Sink sink);

    /**
     * Whose takes to pass on.
     *
     * @param position nothing is read before the log is applied so far, since the name may have been another's then
     */
    record Reader(String connector, String port, String client, Tenant tenant, long firstSeq, long position) {}

    /** Called by one thread at a time, mostly the one that applies records. */
    interface Sink extends KeptTakes.Sink {
        /** Follows the takes of each record. If it lacked room for some, it runs {@code askAgain} once it has room. That does not block. */
        void flush(Runnable askAgain);

        /** This copy can give no more: it leads, has been given a snapshot, or does not have the reader. */
        void ended();
    }
}
