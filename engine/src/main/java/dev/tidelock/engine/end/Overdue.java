package dev.tidelock.engine.end;

import java.util.concurrent.TimeUnit;

/** A lane's first request, which is still there though its timeout has passed, and which no round holds. */
public interface Overdue {
    /** How long past its timeout a request stays at a port that a higher fragment has reserved. */
    long RESERVED_STAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    void refuse();

    /** It gets its last call at the end of the turn, and is refused if that does not serve it. */
    void endStay();
}
