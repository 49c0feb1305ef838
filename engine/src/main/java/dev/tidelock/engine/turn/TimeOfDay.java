package dev.tidelock.engine.turn;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Turns {@linkplain Context#ticket tickets} into times that another leader can read, and back. Only the order of service rests
 * on it. It never lags a time that it has read, so saved requests keep their order however wrong the servers' clocks are.
 */
public final class TimeOfDay {
    private static final long UNSET = Long.MIN_VALUE;

    private record Reading(long time, LongConsumer reader) {}

    private final Context context;
    private final List<Reading> readings = new ArrayList<>(0);
    private long offset = UNSET;

    TimeOfDay(Context context) {
        this.context = context;
    }

    public long of(long ticket) {
        return ticket + offset();
    }

    /** Gives the reader the ticket of a saved time as the next turn begins. The latest are read first. */
    public void read(long time, LongConsumer reader) {
        if (readings.isEmpty()) {
            context.timers.after(0, this::readAll);
        }
        readings.add(new Reading(time, reader));
    }

    private void readAll() {
        readings.sort(Comparator.comparingLong(Reading::time).reversed());
        offset = Math.max(offset(), readings.getFirst().time() + 1 - context.ticket());
        readings.forEach(reading -> reading.reader().accept(reading.time() - offset));
        readings.clear();
    }

    private long offset() {
        if (offset == UNSET) {
            offset = context.host.timeOfDayNanos() - context.ticket();
        }
        return offset;
    }
}
