package dev.tidelock.engine.end;

import org.jspecify.annotations.Nullable;

/**
 * A buffer that has other items for each client of its take port, as a log and a mailbox have. It settles those takes
 * itself, with no search, since the port is all that its region has.
 */
public interface Dispenser {
    /** What is left for a client that has been served. */
    enum Supply {
        /** It is to be served again, after the others. */
        MORE,
        /** An item may be on its way from the disk, so no take is refused. The client will be woken. */
        COMING,
        /** Nothing, until the client is woken. */
        NONE
    }

    /** The client has takes waiting, and the part runs. One call should give no more than one run of items. */
    Supply serve(Taker taker);

    /** Null unless its clients have cursors. */
    default @Nullable Cursors cursors() {
        return null;
    }

    /** That client has gone without settling anything, and the port has let go of its name. */
    default void noteUnused(String client) {}

    /** That client has been erased with all its outcomes. */
    default void forget(String client) {}
}
