package dev.tidelock.cluster.catalog;

import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a change puts the items of a connector's buffers and cells. It is decided once, while they stand still, and logged before
 * any new part is filled. So all parts follow one decision, whichever leader or release gives their orders. Ports need none, since
 * they keep their names.
 *
 * @param held the old buffers and cells that held anything
 * @param heirs the new ones that get anything, and the buffers that start with items of their own
 */
public record Heirs(List<Holding> held, List<Heir> heirs) {
    public static final Heirs NONE = new Heirs(List.of(), List.of());

    /** As in {@link Stock}, but a cell's initial content counts as an item. */
    public record Holding(End.Kind kind, String name, long items, long front) {
        /** Of those stocks that are not a port's, and not empty. */
        public static List<Holding> among(List<Stock> stocks) {
            return stocks.stream()
                    .filter(stock -> !stock.kind().port())
                    .map(stock -> new Holding(stock.kind(), stock.name(), contents(stock), stock.front()))
                    .filter(holding -> holding.items > 0)
                    .toList();
        }
    }

    /**
     * A new buffer or cell.
     *
     * @param items how many it holds once it is filled
     * @param shares oldest first. With none, it starts as the connector says.
     * @param purpose whom it serves, as the end of a sentence. Null unless it gets items that an operator would ask for.
     */
    public record Heir(
            End.Kind kind,
            String name,
            long items,
            List<Share> shares,
            @Nullable String purpose) {}

    /** {@code count} items of an old buffer or cell, after its {@code skip} oldest; or else one of its dead letters, opened. */
    public record Share(
            String from, long skip, long count, @Nullable Letter letter) {
        public Share(String from, long skip, long count) {
            this(from, skip, count, null);
        }

        public long items() {
            return letter == null ? count : 1;
        }
    }

    /** A dead letter, and the end by which it comes into a keyed buffer. */
    public record Letter(long number, @Nullable Entrance entrance) {}

    /** One of a keyed buffer's ends. */
    public record Entrance(End.Kind kind, String name) {}

    /** Whether the old parts, which have these stocks, are as they were when this was decided. */
    public boolean describe(List<Stock> stocks) {
        Set<String> names = stocks.stream()
                .filter(stock -> !stock.kind().port())
                .map(Stock::name)
                .collect(Collectors.toSet());
        return Set.copyOf(held).equals(Set.copyOf(Holding.among(stocks)))
                && heirs.stream().flatMap(heir -> heir.shares.stream()).allMatch(share -> names.contains(share.from));
    }

    /** In words, how some stocks of the new parts differ from what they are to be. */
    public List<String> mismatches(List<Stock> stocks) {
        Map<String, Heir> byName = new HashMap<>();
        heirs.forEach(heir -> byName.put(heir.name, heir));
        Map<String, Long> fronts = new HashMap<>();
        held.forEach(holding -> fronts.put(holding.name, holding.front));
        Map<String, String> mismatches = new TreeMap<>();
        for (Stock stock : stocks) {
            Heir heir = byName.get(stock.name());
            if (stock.kind().port() || (heir == null && stock.kind() == End.Kind.CELL)) {
                continue;
            }
            long due = heir == null ? 0 : heir.items;
            if (contents(stock) != due) {
                mismatches.put(stock.name(), "%s has %d in place of %d".formatted(stock.name(), contents(stock), due));
            } else if (heir != null && stock.kind() == End.Kind.CELL) {
                Share last = heir.shares.getLast();
                if (last.letter == null && stock.front() != fronts.getOrDefault(last.from, 0L)) {
                    mismatches.put(stock.name(), stock.name() + " has another item than " + last.from + " had");
                }
            }
        }
        return new ArrayList<>(mismatches.values());
    }

    private static long contents(Stock stock) {
        return stock.kind() != End.Kind.CELL ? stock.items() : stock.front() == 0 ? 0 : 1;
    }
}
