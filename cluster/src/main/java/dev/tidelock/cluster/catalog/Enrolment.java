package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;
import java.util.Objects;

/**
 * A server's row in the catalog.
 *
 * @param version the release that it last ran
 */
public record Enrolment(Server server, State state, String version) {
    /** Its rows have no version. */
    private static final String FIRST_RELEASE = "0.1.0";

    public Enrolment {
        version = Objects.requireNonNullElse(version, FIRST_RELEASE);
    }

    /** Only an active server is given copies. */
    public enum State {
        ACTIVE,
        /** Silent, or without a usable disk, for so long that its copies are made again elsewhere until that ends. */
        AWAY,
        DRAINING,
        REMOVED
    }

    public Enrolment in(State next) {
        return new Enrolment(server, next, version);
    }

    public Enrolment at(Server next) {
        return new Enrolment(next, state, version);
    }
}
