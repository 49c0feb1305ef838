package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.End;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link Stock}, or a run of a buffer's items, to an end of the next deployment.
 *
 * @param end numbered through the new part's fragments in order, or {@link #NO_END}
 * @param skip so many of the buffer's oldest items go elsewhere. A writing half may still let go of its oldest, so there it
 *     is the number of the first item that goes here, as {@link Stock#front} counts.
 * @param count of the buffer's items that go here
 * @param total in the first move to a buffer, the items of all the moves to it; in later ones, {@link #LATER}
 * @param letter a dead letter of this stock, whose item follows those
 */
public record Move(
        End.Kind kind,
        String name,
        int end,
        long skip,
        long count,
        long total,
        @Nullable Letter letter) {
    /**
     * A dead letter that goes back.
     *
     * @param number as {@link Admin#page} counts
     * @param sealed empty until the server of its shard has read it, since an export reads no disk
     */
    public record Letter(long number, ByteString sealed) {}

    /** For a port that the new deployment lacks. Its stock is kept, and a later deployment can have it. */
    public static final int NO_END = -1;

    /** As the end: the new part's {@linkplain #history history}. */
    public static final int INTO_HISTORY = -2;

    public static final long LATER = -1;

    /** As the total: the end is a cell, and the letter becomes its content. */
    public static final long INTO_CELL = -2;

    public Move(End.Kind kind, String name, int end, long skip, long count, long total) {
        this(kind, name, end, skip, count, total, null);
    }

    public Move with(Letter read) {
        return new Move(kind, name, end, skip, count, total, read);
    }

    /** Sends a history to a deployment that keeps steps so long, or with 0 records none. */
    public static Move history(long keepMillis) {
        return new Move(End.Kind.TAKE, Stock.HISTORY, INTO_HISTORY, 0, 0, keepMillis);
    }

    public static Move whole(Stock stock, int end) {
        return new Move(stock.kind(), stock.name(), end, 0, stock.items(), stock.items());
    }
}
