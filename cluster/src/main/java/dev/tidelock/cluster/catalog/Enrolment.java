package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;

/**
 * A server's row in the catalog.
 *
 * @param recordFormat the latest version of a shard's records that it reads; 0 from release 0.1, which reads version 1
 */
public record Enrolment(Server server, State state, int recordFormat) {
    /** Only an active server is given copies. */
    public enum State {
        ACTIVE,
        /** Silent, or without a usable disk, for so long that its copies are made again elsewhere until that ends. */
        AWAY,
        DRAINING,
        REMOVED
    }

    public Enrolment in(State next) {
        return new Enrolment(server, next, recordFormat);
    }
}
