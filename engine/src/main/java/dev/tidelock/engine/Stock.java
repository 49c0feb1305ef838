package dev.tidelock.engine;

import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How much one port, buffer or cell holds.
 *
 * @param kind {@code POP} for a buffer, and {@code PUSH} for the writing half of a split one, if that has any items
 * @param items acknowledged items that would be lost with it: a buffer's content, a port's kept takes, or a
 *     cell's content unless that is its initial one
 * @param bytes about what it takes of the heap, if it shares no value with another
 * @param front for a buffer, its reader's number for the oldest item, which is negative if the deployment began with it; for a
 *     cell, a fingerprint of its content, which is 0 only if it is empty
 * @param figure whether a cell's content, or a buffer's oldest item, is known to be a {@link Value#isFigure figure}
 * @param diskBytes what it has in chunks
 * @param span null unless it is a keyed buffer that can tell
 * @param stakes what else would be lost with it
 */
public record Stock(
        End.Kind kind,
        String name,
        long items,
        long bytes,
        long front,
        boolean figure,
        long diskBytes,
        @Nullable Span span,
        List<Stake> stakes) {
    /** The name of a part's history, which goes from one deployment to the next beside the outcomes of its ports. No port has a colon. */
    public static final String HISTORY = ":history";

    /** The numbers that a keyed buffer's contents may have, from {@code oldest} to before {@code next}. A change carries them over. */
    public record Span(long oldest, long next) {}

    public Stock {
        // Release 0.6.0 sends none.
        stakes = Objects.requireNonNullElse(stakes, List.of());
    }

    public Stock(End.Kind kind, String name, long items, long bytes, long front, boolean figure, long diskBytes) {
        this(kind, name, items, bytes, front, figure, diskBytes, null, List.of());
    }

    public Stock(End.Kind kind, String name, long items, long bytes, long front) {
        this(kind, name, items, bytes, front, false, 0);
    }

    public Stock with(List<Stake> found) {
        return new Stock(kind, name, items, bytes, front, figure, diskBytes, span, found);
    }

    public boolean has(Stake.Kind wanted) {
        return stakes.stream().anyMatch(stake -> stake.kind() == wanted);
    }

    public boolean isHistory() {
        return name.equals(HISTORY);
    }

    /** The number that a buffer's next item gets. */
    public long end() {
        return front + items;
    }

    /** Of a writing half: those items that the reading half lacks. That has an item before this one lets it go. */
    public Stock beyond(Stock reader) {
        long left = Math.clamp(end() - reader.end(), 0, items);
        return new Stock(kind, name, left, bytes, end() - left, figure && left == items, diskBytes);
    }
}
