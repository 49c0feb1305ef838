package dev.tidelock.engine.keyed;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.model.JsonParsers;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Counts the items in the groups that wait at a join's {@code late}, which may be on disk. With two inputs, each has one. */
final class LateItems {
    /** From this level of formats on, the count is saved. */
    private static final int LEVEL = 3;

    private static final JsonParsers PARSERS = JsonParsers.ofMadeItems(Integer.MAX_VALUE);

    private final Table table;
    private final Queue late;
    private long further;

    LateItems(Table table, Queue late) {
        this.table = table;
        this.late = late;
        further = table.store.furtherLateItems();
    }

    /** @param change 1 if the group has come, and -1 if it has left */
    void count(Value group, int change) {
        if (table.inputs > 2) {
            further += change * Math.max(0L, itemsOf(group) - 1L);
        }
    }

    void save() {
        further = late.items.size() == 0 ? 0 : Math.max(0, further);
        if (further != table.store.furtherLateItems() && table.part.context.host.level() >= LEVEL) {
            table.part.write(new Effect.LateItems(table.store.face().index(), further));
        }
    }

    private static int itemsOf(Value group) {
        try (JsonParser parser = PARSERS.of(group.bytes().toByteArray())) {
            while (parser.nextToken() != JsonToken.START_ARRAY) {
                // A key is a string or a number, so the first array is that of the items.
            }
            int items = 0;
            for (JsonToken token; (token = parser.nextToken()) != JsonToken.END_ARRAY; parser.skipChildren()) {
                items += token == JsonToken.VALUE_NULL ? 0 : 1;
            }
            return items;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
