package dev.tidelock.engine.end;

/** A lane's first request, which is still there though its timeout has passed, and which no round holds. */
public interface Overdue {
    void refuse();

    /** It gets its last call at the end of the turn, and is refused if that does not serve it. */
    void endStay();
}
