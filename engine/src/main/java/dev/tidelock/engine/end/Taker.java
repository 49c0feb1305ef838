package dev.tidelock.engine.end;

import java.util.function.ObjLongConsumer;

/** A client that may hold a job, as the job's buffer sees it. */
public interface Taker {
    /** The job's lease has ended, so the client may be gone. Its takes get no item until it repeats them. */
    void askAgain();

    /** An output port. */
    interface Port {
        /** Tells of each take that gets an item in a single step, with that step's id. */
        void watchTakes(ObjLongConsumer<Taker> watcher);
    }
}
