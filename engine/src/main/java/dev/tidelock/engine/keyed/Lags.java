package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.LogStore;
import dev.tidelock.model.LogItems;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How far a log's subscribers are behind. A library takes items ahead, so those count until they are acknowledged. */
final class Lags {
    /** Of one subscriber. */
    record Lag(Effect.Subscribe cursor, long untaken, long unacknowledged) {
        long items() {
            return untaken + unacknowledged;
        }
    }

    Function<String, @Nullable Ledger> ledgers = _ -> null;

    private final Table table;
    private final LogStore store;
    private final Items items;

    Lags(Table table) {
        this.table = table;
        this.store = requireNonNull(table.store.log);
        this.items = table.queues.getFirst().items;
    }

    /** Those that hold the oldest item come first, since writers may wait for them. Throwaways come last. */
    List<Lag> slowest(int most) {
        return store.cursors().stream()
                .map(this::of)
                .collect(Comparators.least(
                        most,
                        Comparator.comparing((Lag each) -> !each.cursor.holds())
                                .thenComparing(each -> each.untaken == 0 || each.cursor.offset() > items.start())
                                .thenComparingLong(each -> -each.items())
                                .thenComparing(each -> each.cursor.client())));
    }

    Optional<Lag> ofLaggard() {
        return slowest(1).stream().filter(lag -> lag.cursor.holds()).findAny();
    }

    /** How long ago the first of those items came. If that is on disk and the log has dropped it, this is only a lower bound. */
    long millis(Lag lag) {
        if (lag.items() == 0) {
            return 0;
        }
        long first = lag.cursor.offset() - lag.unacknowledged;
        Ledger ledger = ledgers.apply(lag.cursor.client());
        long cameMillis;
        if (lag.unacknowledged > 0
                && requireNonNull(ledger).find(ledger.done() + 1) instanceof Effect.Use take
                && take.value() != null
                && LogItems.isOne(take.value())) {
            cameMillis = LogItems.epochMillis(take.value());
        } else if (first < items.start()) {
            cameMillis = store.droppedMillis();
        } else if (items.unloadedAt(first) == null) {
            cameMillis = LogItems.epochMillis(items.at(first));
        } else {
            cameMillis = items.epochMillisAt(first).orElse(store.newestMillis());
        }
        return cameMillis == LogStore.NEVER ? 0 : Math.max(0, table.part.timeOfDay.peek() - cameMillis);
    }

    private Lag of(Effect.Subscribe cursor) {
        Ledger ledger = ledgers.apply(cursor.client());
        return new Lag(cursor, items.end() - cursor.offset(), ledger == null ? 0 : ledger.keptItems());
    }
}
