package dev.tidelock.engine;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Carries the contents of ends from one deployment of a connector to the next. */
final class Holdings {
    private record Key(End.Kind kind, String name) {}

    private Holdings() {}

    static List<Holding> export(PartStore part) {
        List<Holding> holdings = new ArrayList<>();
        RecordWriter record = new RecordWriter();
        for (EndStore stored : part.ends()) {
            End end = stored.end();
            boolean exported = end.kind().port()
                    ? !stored.ledgers().isEmpty()
                    : end.kind() != End.Kind.PUSH && part.stage() != Stage.DISCARDED;
            if (exported) {
                stored.describe(-stored.items().size(), record::write);
                holdings.add(new Holding(end.kind(), end.name(), stored.undelivered(), record.finish()));
            }
        }
        part.orphans().forEach(kept -> holdings.add(new Holding(kept.kind(), kept.name(), kept.items(), kept.state())));
        return holdings;
    }

    /** Fills a new part's ends from the holdings, or else as the connector says that they start. */
    static void fill(PartStore part, List<Holding> holdings, Consumer<Effect> out) {
        Map<Key, Holding> unplaced = new LinkedHashMap<>();
        holdings.forEach(holding -> unplaced.put(new Key(holding.kind(), holding.name()), holding));
        Map<String, List<Value>> initialItems = new HashMap<>();
        part.part().buffers().forEach(buffer -> initialItems.put(buffer.name(), buffer.initial()));
        for (EndStore stored : part.ends()) {
            End end = stored.end();
            Holding holding = unplaced.remove(new Key(end.kind(), end.name()));
            if (holding != null) {
                RecordReader.readInto(stored.index(), holding.state(), out);
            } else if (end.kind() == End.Kind.CELL) {
                out.accept(new Effect.Use(stored.index(), 0, 0, 0, end.initial(), null));
            } else if (end.kind() == End.Kind.POP) {
                List<Value> items = requireNonNull(initialItems.get(end.name()));
                out.accept(new Effect.Restart(stored.index(), -items.size()));
                items.forEach(item -> out.accept(new Effect.Append(stored.index(), item)));
            }
        }
        unplaced.values().stream()
                .filter(holding -> holding.kind().port())
                .forEach(left -> out.accept(new Effect.Orphan(left.kind(), left.name(), left.items(), left.state())));
    }

    /** Drops every item, and keeps the clients' marks and the outcomes of their puts. */
    static void discard(PartStore part, Consumer<Effect> out) {
        for (EndStore stored : part.ends()) {
            if (stored.end().kind() == End.Kind.TAKE) {
                stored.ledgers()
                        .forEach(ledger ->
                                out.accept(new Effect.Done(stored.index(), ledger.lane(), ledger.nextSeq() - 1)));
            } else if (stored.holdsValue()) {
                out.accept(new Effect.Use(stored.index(), 0, 0, 0, null, null));
            } else if (stored.items().size() > 0) {
                out.accept(new Effect.Restart(stored.index(), stored.items().end()));
            }
        }
    }
}
