package dev.tidelock.engine.keyed;

import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Value;
import java.util.List;

/** A kind that {@link Cancelling} can take a key's items from. It keeps to the table's {@link CancelOrder}. */
interface Cancellable extends Kind {
    /**
     * Adds the key's rows, oldest first, until the piece is full. Returns false if it must wait, as for items that came before the cancel.
     * The buffer is then run again.
     */
    boolean gather(String key, Piece piece);

    /** Whether a cancel must wait for the rounds that are under way. */
    default boolean holdsOffCancels() {
        return false;
    }

    /** Drops the oldest row of its key. Returns the items that the piece has of it, in the order in which they leave. */
    List<Value> cancel(TableRow row, List<Value> items);
}
