package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Value;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Items become rows after their steps, in the order of the inlet. So no younger one can be found before an older one. */
final class Bag extends Racked {
    Bag(Table table) {
        super(table);
    }

    @Override
    Rack.Held held(TableRow row) {
        return requireNonNull(lane.rack().numbered(row.id));
    }

    @Override
    public void absorb() {
        long next = inlet.items.start();
        for (Value item; next < inlet.items.end() && (item = inlet.nearFront(next)) != null; next++) {
            store(next, "", item);
        }
        inlet.dropBefore(next);
    }

    @Override
    public boolean takesRuns(int input) {
        return true;
    }

    @Override
    public boolean hasMore(int end) {
        return end > 0 && inlet.items.size() > 0;
    }

    @Override
    public long hiddenAgeMillis() {
        TableRow oldest = table.store.rows().ceiling(0);
        return oldest == null ? 0 : TimeUnit.NANOSECONDS.toMillis(table.nowNanos() - oldest.timeNanos);
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        if (key == null) {
            list(table.store.rows().stream(), listing);
            listing.scan(inlet, inlet.items.start(), _ -> true, item -> item);
        }
    }
}
