package dev.tidelock.engine.deploy;

import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the items in the buffers and cells of a connector that is frozen but not drained, each of them once. */
public final class Remains {
    private Remains() {}

    /** What each cell and each end of a buffer would hold if the part finished its rounds. Bytes are not counted. */
    public static List<Stock> of(PartStore part, Verdicts verdicts) {
        Map<Integer, List<Effect.Use>> pending = new HashMap<>();
        verdicts.unapplied(part)
                .forEach(held -> pending.computeIfAbsent(held.use().end(), _ -> new ArrayList<>())
                        .add(held.use()));
        return part.ends().stream()
                .filter(stored -> !stored.end().kind().port() && !stored.isBehindFace())
                .map(stored -> stored.keyed() != null
                        ? after(stored.keyed(), pending)
                        : after(stored, pending.getOrDefault(stored.index(), List.of())))
                .toList();
    }

    /** An item that is on its way into a join counts as a group of its own. */
    private static Stock after(KeyedStore keyed, Map<Integer, List<Effect.Use>> pending) {
        long held = keyed.held();
        for (int end = 0; end < keyed.outer.size(); end++) {
            int uses = keyed.definition.counts(end)
                    ? pending.getOrDefault(keyed.outer.get(end).index(), List.of())
                            .size()
                    : 0;
            held += end < keyed.inputs() ? uses : -uses;
        }
        return new Stock(End.Kind.POP, keyed.buffer.name(), held, 0, -held);
    }

    private static Stock after(EndStore stored, List<Effect.Use> uses) {
        End end = stored.end();
        if (end.kind() == End.Kind.CELL) {
            Value content = uses.isEmpty() ? stored.content() : uses.getLast().value();
            return new Stock(end.kind(), end.name(), content == null || content.equals(end.initial()) ? 0 : 1, 0, 0);
        }
        long pushed = end.kind() == End.Kind.PUSH ? uses.size() : 0;
        long popped = uses.size() - pushed;
        return new Stock(
                end.kind(),
                end.name(),
                stored.items().size() + pushed - popped,
                0,
                stored.items().start() + stored.credit().offset() + popped);
    }

    /**
     * A stock for each buffer and cell, with the items that only a buffer's writing end has.
     *
     * @param all what {@link #of} gave for all parts
     */
    public static List<Stock> total(List<Stock> all) {
        Map<String, Stock> writers = new HashMap<>();
        all.stream().filter(stock -> stock.kind() == End.Kind.PUSH).forEach(stock -> writers.put(stock.name(), stock));
        List<Stock> total = new ArrayList<>();
        for (Stock stock : all) {
            if (stock.kind() == End.Kind.CELL) {
                total.add(stock);
            } else if (stock.kind() == End.Kind.POP) {
                Stock writer = writers.remove(stock.name());
                total.add(buffer(
                        stock,
                        stock.items()
                                + (writer == null ? 0 : writer.beyond(stock).items())));
            }
        }
        writers.values().forEach(writer -> total.add(buffer(writer, writer.items())));
        return total;
    }

    private static Stock buffer(Stock half, long items) {
        return new Stock(End.Kind.POP, half.name(), Math.max(0, items), 0, half.front());
    }
}
