package dev.tidelock.engine.end;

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

    /** Whether the port must keep that name, though it has settled nothing. */
    default boolean keeps(String client) {
        return false;
    }

    /** The port has erased that name. */
    default void forget(String client) {}
}
