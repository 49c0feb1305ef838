package dev.tidelock.engine;

import dev.tidelock.model.Value;

/** One reader's completed takes, as far as a copy has applied them. It belongs to the thread of its {@link ShardState}. */
public interface KeptTakes {
    /** What {@link #read} returns at an item that lies in a chunk. Only a leader reads those. */
    long ON_DISK = -1;

    /** False once the client has been erased, or its part removed. */
    boolean exists();

    boolean isFor(Tenant reader);

    /**
     * Passes on the completed takes from {@code seq}, in order, while the sink has room. Refusals, and takes that the
     * client has said it is done with, are passed over. Returns the seq to go on from.
     */
    long read(long seq, Sink sink);

    /** Receives completed takes. */
    interface Sink {
        boolean hasRoom();

        void completed(long seq, long step, boolean negotiated, Value value);
    }
}
