package dev.tidelock.engine.keyed;

import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Seek;
import dev.tidelock.engine.end.Cursors;
import dev.tidelock.engine.part.TimeOfDay;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.LogStore;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the offset that a seek means. For a time it halves each stretch of the log in which the times do not go back. */
final class LogSearch implements Cursors.Search {
    private final Items items;
    private final LogStore store;
    private final LogReader reader;
    private final TimeOfDay timeOfDay;
    private final Seek seek;

    /** Where the stretch begins that is being searched. */
    private long from;

    // Its items below the one came before the time, and those from the other on did not.
    private long low;
    private long high = Long.MAX_VALUE;
    private long highMillis;

    LogSearch(Items items, LogStore store, LogReader reader, TimeOfDay timeOfDay, Seek seek) {
        this.timeOfDay = timeOfDay;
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
        boolean mayBeGone = items.start() > 0 && seek.number() <= store.droppedMillis();
        if (!mayBeGone || isMisdated(store.droppedMillis())) {
            Cursors.Found found = findFirst(again);
            // If the dropped items' dates say nothing, only a kept one from before the time shows that none is missed.
            if (found == null || !mayBeGone || found.offset() > items.start()) {
                return found;
            }
        }
        return gone("some items since " + TimesOfDay.format(seek.number()) + " are");
    }

    private Cursors.@Nullable Found findFirst(Runnable again) {
        while (true) {
            low = Math.max(low, items.start());
            from = Math.max(from, items.start());
            Map.Entry<Long, Long> restart = store.restartAfter(from);
            long end = restart == null ? items.end() : restart.getKey();
            if (restart == null && seek.number() > store.newestMillis()) {
                return new Cursors.Found(end);
            }
            if (!halve(end, again)) {
                return null;
            }
            if (restart == null || (low < end && !isMisdatedAndEarlier(restart.getValue()))) {
                return new Cursors.Found(low);
            }
            from = end;
            high = Long.MAX_VALUE;
            low = end;
        }
    }

    /** Returns false if it must wait for the disk. */
    private boolean halve(long end, Runnable again) {
        while (low < Math.min(high, end)) {
            long middle = (low + Math.min(high, end)) >>> 1;
            Value item = reader.at(middle, again);
            if (item == null) {
                return false;
            } else if (LogItems.epochMillis(item) < seek.number()) {
                low = middle + 1;
            } else {
                high = middle;
                highMillis = LogItems.epochMillis(item);
            }
        }
        return true;
    }

    /** Whether the item that was found has a date that is yet to come, and in truth came before the time that is sought. */
    private boolean isMisdatedAndEarlier(long restartMillis) {
        return isMisdated(highMillis) && restartMillis < seek.number();
    }

    /** A subscriber that asks for a time which is yet to come may know better than this clock. */
    private boolean isMisdated(long epochMillis) {
        return timeOfDay.isFarAhead(epochMillis) && !timeOfDay.isFarAhead(seek.number());
    }

    private Cursors.Finding gone(String what) {
        return new Cursors.Refused(Problem.GONE, what + " no longer kept", items.start());
    }
}
