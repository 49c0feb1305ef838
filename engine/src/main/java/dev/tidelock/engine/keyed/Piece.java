package dev.tidelock.engine.keyed;

import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.ConnectorLimits;
import java.util.ArrayList;
import java.util.List;

/** The rows whose items are to leave by {@code cancelled} together. Their sizes alone decide that, and not what is on disk. */
final class Piece {
    /** A row's first so many items. */
    record Share(TableRow row, int count) {}

    final List<Share> shares = new ArrayList<>();

    /** Whether a row has not fitted. */
    boolean isFull;

    private long items;
    private long bytes;

    /** Returns false if it does not fit. */
    boolean add(TableRow row, int count) {
        items += count;
        bytes += row.bytesFrom(0) - row.bytesFrom(count);
        isFull = !shares.isEmpty() && (items > ConnectorLimits.PIECE_ITEMS || bytes > ConnectorLimits.PIECE_BYTES);
        return !isFull && shares.add(new Share(row, count));
    }
}
