package dev.tidelock.verify.search;

import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.HashMap;
import java.util.Map;

/** The items of one connector. */
public final class Items {
    private final Map<Value, Item> items = new HashMap<>();
    private final Map<Long, Item.Ledger> ledgers = new HashMap<>();

    public Item of(Value value) {
        return items.computeIfAbsent(
                value, _ -> new Item(value, ledgers.computeIfAbsent(Values.key(value), _ -> new Item.Ledger())));
    }
}
