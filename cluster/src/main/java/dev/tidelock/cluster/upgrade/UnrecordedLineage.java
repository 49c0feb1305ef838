package dev.tidelock.cluster.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.compiler.compare.EditKind;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Works out a {@link Lineage} for a connector of release 0.1 or 0.2, which kept none. A change may have handed it anything that it
 * holds, and may have removed the port that put it. So what is not plainly one of its own tokens counts as an acknowledged item.
 */
final class UnrecordedLineage {
    private final Definition definition;
    private final Succession unchanged;

    UnrecordedLineage(Definition definition) {
        this.definition = definition;
        unchanged =
                new Succession(definition.connector(), definition.plan(), definition.connector(), definition.plan());
    }

    static Lineage withoutDefinition(Layout layout) {
        return Lineage.of(List.copyOf(layout.tokenBuffers()), Map.of(), List.of(), null);
    }

    /** An item may look just like a token. Only a put port that is gone can have left one, and such a port keeps its clients' marks. */
    static Layout doubtingTokens(Layout layout, List<Stock> stocks) {
        boolean lostWriter = stocks.stream()
                .anyMatch(stock -> stock.kind() == End.Kind.PUT && !layout.hasPort(stock.name(), Operation.PUT));
        return lostWriter
                ? layout.withLineage(requireNonNull(layout.lineage()).alsoStranded(layout.tokenBuffers()))
                : layout;
    }

    /**
     * Of the buffers that no put can reach, those with a value of which there are more than the connector starts with.
     *
     * @param stocks of a connector that stands still
     */
    Set<String> withItems(Layout layout, List<Found> stocks, Function<Found, List<String>> items) {
        Set<String> unreached = layout.tokenBuffers();
        Multiset<String> tokens = HashMultiset.create();
        Maps.filterKeys(definition.buffers(), unreached::contains)
                .values()
                .forEach(buffer -> buffer.initial().forEach(token -> tokens.add(token.toString())));
        Set<String> withItems = new TreeSet<>();
        Map<String, List<String>> contents = new HashMap<>();
        for (Found found : stocks) {
            Stock stock = found.stock();
            if (stock.kind() == End.Kind.POP && stock.items() > 0 && unreached.contains(stock.name())) {
                List<String> values = stock.items() > tokens.size() ? List.of() : items.apply(found);
                contents.put(stock.name(), values);
                if (values.size() < stock.items()) {
                    withItems.add(stock.name());
                }
            }
        }
        Multiset<String> held = HashMultiset.create();
        contents.values().forEach(held::addAll);
        // The tokens may be among the values that were not read.
        boolean unread = !withItems.isEmpty();
        contents.forEach((buffer, values) -> {
            if (unread || values.stream().anyMatch(value -> held.count(value) > tokens.count(value))) {
                withItems.add(buffer);
            }
        });
        return withItems;
    }

    Lineage assumed(Set<String> withItems, List<Stock> stocks) {
        Set<String> stranded = new TreeSet<>(Succession.unfed(definition.connector(), definition.plan()));
        stranded.addAll(withItems);
        stranded.addAll(unchanged.stranded(holder -> holder.hasSlotIn(withItems)));
        Map<String, Long> cells = stocks.stream()
                .filter(stock -> stock.kind() == End.Kind.CELL)
                .collect(Collectors.toMap(Stock::name, Stock::front));
        Map<String, Long> inherited = new TreeMap<>();
        for (Match match : unchanged.matches()) {
            if (match.mayHoldItems(stranded)) {
                inherited.put(
                        match.before().name(),
                        cells.getOrDefault(match.before().slots().getFirst().name(), 0L));
            }
        }
        return Lineage.of(List.copyOf(stranded), Map.of(EditKind.OTHER, inherited), List.of(), null);
    }
}
