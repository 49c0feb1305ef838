package dev.tidelock.engine.keyed;

import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.LogStore;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** Finds the offset that a seek means. For a time it halves the log, whose items are in the order of their times. */
final class LogSearch implements Cursors.Search {
    private final Items items;
    private final LogStore store;
    private final LogReader reader;
    private final Seek seek;

    // The items below the one came before the time, and those from the other on did not.
    private long low;
    private long high = Long.MAX_VALUE;

    LogSearch(Items items, LogStore store, LogReader reader, Seek seek) {
        this.items = items;
        this.store = store;
        this.reader = reader;
        this.seek = seek;
    }

    @Override
    public Cursors.@Nullable Finding proceed(Runnable again) {
        return switch (seek.to()) {
            case OLDEST -> new Cursors.Found(items.start());
            case NEWEST -> new Cursors.Found(items.end());
            case OFFSET -> findOffset();
            case TIME -> findTime(again);
        };
    }

    private Cursors.Finding findOffset() {
        if (seek.number() > items.end()) {
            return new Cursors.Refused(
                    Problem.CONFLICT,
                    "offset " + seek.number() + " is yet to come; the next is " + items.end(),
                    items.start());
        }
        return seek.number() < items.start()
                ? gone("offset " + seek.number() + " is")
                : new Cursors.Found(seek.number());
    }

    private Cursors.@Nullable Finding findTime(Runnable again) {
        if (items.start() > 0 && seek.number() <= store.droppedMillis()) {
            return gone("some items since " + TimesOfDay.format(seek.number()) + " are");
        }
        if (seek.number() > store.newestMillis()) {
            return new Cursors.Found(items.end());
        }
        low = Math.max(low, items.start());
        high = Math.min(high, items.end());
        while (low < high) {
            long middle = (low + high) >>> 1;
            Value item = reader.at(middle, again);
            if (item == null) {
                return null;
            } else if (LogItems.epochMillis(item) < seek.number()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return new Cursors.Found(low);
    }

    private Cursors.Finding gone(String what) {
        return new Cursors.Refused(Problem.GONE, what + " no longer kept", items.start());
    }
}
