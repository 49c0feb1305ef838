package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.StateNames;
import dev.tidelock.compiler.compare.EditKind;
import dev.tidelock.compiler.compare.Position;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows held items through a series of changes. A {@link Succession} takes it that they were put to the running
 * connector, and so would let two changes do what it refuses to one.
 */
final class ItemHistories {
    /** As the mark of a cell that gets a retried letter, whose fingerprint is not known. A refusal narrows it. */
    private static final long WHATEVER_IT_HOLDS = Long.MAX_VALUE;

    private final Succession succession;
    private final Function<Holder, List<Stock>> stocks;
    private final Lineage lineage;

    /** The edits of earlier changes that the items of each holder may have passed. */
    private final SetMultimap<Holder, EditKind> pasts = HashMultimap.create();

    private final Set<Holder> feedingFormerReaders;

    ItemHistories(Succession succession, Lineage lineage, Function<Holder, List<Stock>> stocks) {
        this.succession = succession;
        this.stocks = stocks;
        this.lineage = lineage;
        lineage.marks()
                .forEach((kind, marks) -> whereabouts(regrouped(marks)).forEach(holder -> pasts.put(holder, kind)));
        feedingFormerReaders = succession.heirsThatFeed(Set.copyOf(lineage.formerReaders()));
    }

    /** Why items that went to the heir could end as in no one connector, as the end of a sentence. */
    @Nullable
    String objection(Match match) {
        Holder holder = match.before();
        Position position = match.position();
        boolean editBehind = position.behind().contains(EditKind.OTHER);
        boolean earlierEdit = pasts.containsEntry(holder, EditKind.OTHER);
        if (match.sameTotal()) {
            if (match.newPort() && (editBehind || earlierEdit) && mayContainItems(holder)) {
                return "would give a new port a total that may contain items from before a change of the way to it, so the port needs a total of its own";
            }
            // A port that left a total must not come back by another way, which would be an edit in two changes.
            if (!earlierEdit || !feedingFormerReaders.contains(match.heir())) {
                return null;
            }
        }
        if (position.isPartway(Set.of())) {
            return "its items or their copies may have passed one part of the change, with another still ahead";
        }
        if (position.isPartway(pasts.get(holder))) {
            return "the change lies ahead of items that may be from before a change behind them";
        }
        if (succession.lacksPartners(match)) {
            return "would lie between a fork and its join, where its items may have no partners";
        }
        boolean passed = (editBehind && succession.canBePassed(holder, false))
                || (earlierEdit && succession.canBePassed(holder, true));
        return passed && !holder.register()
                ? "later items could go another way to the same reader, and pass them"
                : null;
    }

    /** A list, a record or a text that grows from item to item may have them as they came. */
    private boolean mayContainItems(Holder total) {
        return stocks.apply(total).stream().anyMatch(stock -> stock.items() > 0 && !stock.figure());
    }

    /**
     * The lineage of the running connector, narrowed to what its holders have now. So after a refusal it is enough that
     * those contents leave, even where nothing had told the old items from the new.
     */
    Lineage present() {
        return Lineage.of(
                        lineage.stranded(),
                        Map.copyOf(Maps.transformValues(lineage.marks(), marks -> narrow(regrouped(marks)))),
                        lineage.formerReaders(),
                        lineage.suspects())
                .with(0, lineage.renames(), lineage.tracedSince());
    }

    private Map<String, Long> narrow(Map<String, Long> marks) {
        Set<Holder> beyond = beyond(marks);
        Map<String, Long> narrowed = new TreeMap<>();
        for (Holder holder : whereabouts(marks)) {
            List<Stock> held = stocks.apply(holder);
            if (held.stream().anyMatch(stock -> (stock.kind() == End.Kind.CELL ? stock.front() : stock.items()) != 0)) {
                for (Stock stock : held) {
                    long mark = beyond.contains(holder) || held.size() > 1
                            ? WHATEVER_IT_HOLDS
                            : markOf(holder, marks).orElseThrow();
                    boolean vague = mark == WHATEVER_IT_HOLDS || (stock.span() != null && mark <= 0);
                    narrowed.merge(stock.name(), vague ? markOfAll(stock) : mark, Math::max);
                }
                narrowed.merge(
                        holder.name(),
                        requireNonNull(narrowed.get(held.getFirst().name())),
                        Math::max);
            }
        }
        return narrowed;
    }

    /** Release 0.4 marked a row of several buffers only under the row's name, which it loses as part of a longer one. */
    private Map<String, Long> regrouped(Map<String, Long> marks) {
        List<Holder> holders = succession.matches().stream().map(Match::before).toList();
        Set<String> unknown = new TreeSet<>(marks.keySet());
        holders.forEach(holder -> holder.names().forEach(unknown::remove));
        Set<String> starts = unknown.stream().map(StateNames::firstNode).collect(Collectors.toSet());
        Map<String, Long> all = new HashMap<>(marks);
        holders.stream()
                .filter(row -> row.slots().size() > 2)
                .filter(row ->
                        row.slots().stream().anyMatch(slot -> starts.contains(StateNames.firstNode(slot.name()))))
                .forEach(row -> all.put(row.name(), WHATEVER_IT_HOLDS));
        return all;
    }

    private static OptionalLong markOf(Holder holder, Map<String, Long> marks) {
        return holder.names().stream()
                .filter(marks::containsKey)
                .mapToLong(marks::get)
                .max();
    }

    private static long markOfAll(Stock stock) {
        Stock.Span span = stock.span();
        return stock.kind() == End.Kind.CELL ? stock.front() : span == null ? stock.end() : span.next();
    }

    /** For a keyed buffer, 0 stands for a number that was not known. */
    private static boolean mayHoldBelow(Stock stock, long number) {
        Stock.Span span = stock.span();
        return (span == null || number <= 0 ? stock.front() : span.oldest()) < number;
    }

    /** The mark of what a holder began the deployment with, if a cell has what it had then. */
    private long inherited(Holder holder) {
        return stocks.apply(holder).stream()
                .filter(stock -> stock.kind() == End.Kind.CELL || stock.span() != null)
                .mapToLong(ItemHistories::markOfAll)
                .sum();
    }

    /**
     * @param carried the matches whose items go to their heirs
     * @param kept those, and the empty ones
     */
    Lineage next(List<Match> carried, List<Match> kept, List<String> stranded, List<Intent.Letter> letters) {
        Table<EditKind, String, Long> marks = TreeBasedTable.create();
        Map<Holder, Long> counts = new HashMap<>();
        Map<Holder, Long> ends = new HashMap<>();
        Set<String> readers = new TreeSet<>();
        // A keyed buffer's numbers go on though it is empty.
        kept.stream()
                .filter(match -> succession.isKeyedHeir(requireNonNull(match.heir())) && inherited(match.before()) > 0)
                .forEach(match -> ends.put(requireNonNull(match.heir()), inherited(match.before())));
        for (Match match : carried) {
            Holder heir = requireNonNull(match.heir());
            counts.merge(
                    heir,
                    stocks.apply(match.before()).stream()
                            .mapToLong(Stock::items)
                            .sum(),
                    Long::sum);
            long mark = inherited(match.before());
            ends.put(heir, mark);
            Sets.union(pasts.get(match.before()), match.position().behind())
                    .forEach(kind -> heir.names().forEach(name -> marks.put(kind, name, mark)));
        }
        if (carried.stream().anyMatch(Match::sameTotal)) {
            readers.addAll(succession.lostReaders(lineage.formerReaders()));
        }
        Map<String, Holder> heirs = new HashMap<>();
        succession.matches().stream()
                .filter(match -> match.heir() != null)
                .forEach(match -> match.before().slots().forEach(slot -> heirs.put(slot.name(), match.heir())));
        for (Intent.Letter letter : letters) {
            String end = letter.origin();
            Holder heir = end == null ? null : heirs.getOrDefault(end, heirs.get(Buffer.nameAt(end)));
            if (heir != null) {
                counts.merge(heir, 1L, Long::sum);
                ends.merge(heir, 1L, (known, _) -> known == 0 ? 0 : known + 1);
                long mark = heir.kind() == End.Kind.CELL ? WHATEVER_IT_HOLDS : 0;
                letter.past().forEach(kind -> heir.names().forEach(name -> marks.put(kind, name, mark)));
            }
        }
        return Lineage.of(
                stranded,
                Maps.transformValues(marks.rowMap(), TreeMap::new),
                List.copyOf(readers),
                marks.isEmpty() ? Map.of() : suspects(marks, counts, ends));
    }

    /**
     * Where marked items can get to. In a row of queues they come first, and the items that a fifo starts with count up to 0.
     *
     * @param ends up to where they count in a delay, or 0 if that is not known
     */
    private Map<String, Lineage.Suspects> suspects(
            Table<EditKind, String, Long> marks, Map<Holder, Long> counts, Map<Holder, Long> ends) {
        SetMultimap<Holder, EditKind> reached = HashMultimap.create();
        for (EditKind kind : marks.rowKeySet()) {
            Predicate<Holder> marked = holder -> marks.contains(kind, holder.name());
            Stream.concat(counts.keySet().stream().filter(marked), succession.beyondHeirs(marked).stream())
                    .forEach(holder -> reached.put(holder, kind));
        }
        ToLongFunction<Holder> count = holder -> counts.getOrDefault(holder, holder.initial());
        Map<Holder, Long> backlogs = succession.backlogsBefore(count);
        Map<String, Lineage.Suspects> suspects = new TreeMap<>();
        reached.asMap().forEach((holder, kinds) -> {
            Long backlog = backlogs.get(holder);
            Long end = succession.isKeyedHeir(holder) ? ends.get(holder) : null;
            long own = end != null ? end : holder.slots().size() > 1 ? count.applyAsLong(holder) : 0;
            long until = backlog == null || (end != null && end == 0) ? Lineage.Suspects.FOR_EVER : backlog + own;
            holder.slots()
                    .forEach(slot ->
                            suspects.put(slot.name(), new Lineage.Suspects(Sets.immutableEnumSet(kinds), until)));
        });
        return suspects;
    }

    /** Once such an item has left its place, nothing tells it from others wherever it can have gone. */
    private Set<Holder> whereabouts(Map<String, Long> marks) {
        Set<Holder> holders = beyond(marks);
        for (Match match : succession.matches()) {
            OptionalLong mark = markOf(match.before(), marks);
            if (mark.isPresent() && mayStillHold(match.before(), mark.getAsLong())) {
                holders.add(match.before());
            }
        }
        holders.removeIf(this::hasOnlyLaterItems);
        return holders;
    }

    private boolean hasOnlyLaterItems(Holder holder) {
        long until = lineage.suspectsIn(holder.slots().getFirst().name()).until();
        return holder.kind() == End.Kind.POP
                && stocks.apply(holder).stream().limit(1).anyMatch(stock -> !mayHoldBelow(stock, until));
    }

    private Set<Holder> beyond(Map<String, Long> marks) {
        return succession.beyond(holder -> markOf(holder, marks).isPresent());
    }

    private boolean mayStillHold(Holder holder, long mark) {
        return holder.slots().size() > 1
                || mark == WHATEVER_IT_HOLDS
                || stocks.apply(holder).stream()
                        .anyMatch(stock ->
                                holder.kind() == End.Kind.CELL ? stock.front() == mark : mayHoldBelow(stock, mark));
    }
}
