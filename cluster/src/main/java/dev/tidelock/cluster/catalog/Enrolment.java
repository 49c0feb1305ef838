package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;

/** A server's row in the catalog. */
public record Enrolment(Server server, State state) {
    /** Only an active server is given copies. */
    public enum State {
        ACTIVE,
        /** Silent for so long that its copies are made again elsewhere. It is active again once it is heard. */
        AWAY,
        DRAINING,
        REMOVED
    }

    public Enrolment in(State next) {
        return new Enrolment(server, next);
    }
}
