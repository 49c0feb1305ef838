package dev.tidelock.cluster.control;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows held items through a series of changes. A {@link Succession} takes it that they were put to the running
 * connector, and so would let two changes do what it refuses to one.
 */
final class ItemHistories {
    /** As a mark, where retried letters have no known number or fingerprint. A refusal narrows it. */
    private static final long WHATEVER_IT_HOLDS = Long.MAX_VALUE;

    private final Succession succession;
    private final Function<Holder, List<Stock>> stocks;
    private final Lineage lineage;

    private final Set<Holder> cameOtherwise;
    private final Set<Holder> metFewer;
    private final Set<Holder> wentElsewhere;
    private final Set<Holder> feedingFormerReaders;

    ItemHistories(Succession succession, Lineage lineage, Function<Holder, List<Stock>> stocks) {
        this.succession = succession;
        this.stocks = stocks;
        this.lineage = lineage;

        cameOtherwise = whereabouts(lineage.cameOtherwise());
        metFewer = whereabouts(lineage.metFewer());
        wentElsewhere = whereabouts(lineage.wentElsewhere());
        feedingFormerReaders = succession.heirsThatFeed(Set.copyOf(lineage.formerReaders()));
    }

    /** Like {@link Match#objection}, for the items of earlier connectors too. */
    @Nullable
    String objection(Match match) {
        String objection = objectionToRoutes(match);
        if (objection != null || match.sameTotal()) {
            return objection;
        }
        Holder holder = match.before();
        Succession.Position position = match.position();
        if (position.isPartway()) {
            return "its items or their copies may have passed one part of the change, with another still ahead";
        }
        boolean pastChange = cameOtherwise.contains(holder) || metFewer.contains(holder);
        boolean pastEdit = pastChange && wentElsewhere.contains(holder);
        if ((pastChange && position.isPartwayAfterChange()) || (pastEdit && position.anyAhead())) {
            return "the change lies ahead of items that may be from before a change behind them";
        }
        boolean passed = (position.editBehind() && succession.canBePassed(holder, false))
                || (pastEdit && succession.canBePassed(holder, true));
        return passed && !holder.register()
                ? "later items could go another way to the same reader, and pass them"
                : null;
    }

    /** The holders that items from behind an earlier edit, other than a new reader, can have been in during this deployment. */
    Set<Holder> everCameOtherwise() {
        Map<String, Long> marks = new TreeMap<>(lineage.cameOtherwise());
        marks.putAll(Maps.filterKeys(lineage.metFewer(), lineage.wentElsewhere()::containsKey));
        Set<Holder> holders = beyond(marks);
        succession.matches().stream()
                .map(Match::before)
                .filter(holder -> marks.containsKey(holder.name()))
                .forEach(holders::add);
        return holders;
    }

    private @Nullable String objectionToRoutes(Match match) {

        boolean slips = match.easierWayOut() && metFewer.contains(match.before());
        if (match.objection() != null || (match.sameWayOut() && !slips)) {
            return match.objection();
        }
        boolean came = cameOtherwise.contains(match.before()) || slips;
        boolean returns = wentElsewhere.contains(match.before()) && feedingFormerReaders.contains(match.heir());
        if (match.sameTotal() && match.newPort() && (came || !match.sameWayIn()) && mayContainItems(match.before())) {
            return "would give a new port a total that may contain items from before a change of the way to it, so the port needs a total of its own";
        }
        // A port that left a total must not come back by another way, which would be an edit in two changes.
        if (match.sameTotal() && !(came && returns)) {
            return null;
        }
        if (came) {
            return "the way from it changes, while it may hold items from before a change of the way to it";
        }
        return returns ? "would serve a reader that may have had the same items before an earlier change" : null;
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
        return new Lineage(
                lineage.stranded(),
                narrow(lineage.cameOtherwise()),
                narrow(lineage.metFewer()),
                narrow(lineage.wentElsewhere()),
                lineage.formerReaders());
    }

    private Map<String, Long> narrow(Map<String, Long> marks) {
        Set<Holder> beyond = beyond(marks);
        Map<String, Long> narrowed = new TreeMap<>();
        for (Holder holder : whereabouts(marks)) {
            List<Stock> held = stocks.apply(holder);
            if (held.stream().anyMatch(stock -> (stock.kind() == End.Kind.CELL ? stock.front() : stock.items()) != 0)) {
                Stock first = held.getFirst();
                long all = first.kind() == End.Kind.CELL ? first.front() : first.front() + first.items();
                long mark = marks.getOrDefault(holder.name(), all);
                narrowed.put(holder.name(), beyond.contains(holder) || mark == WHATEVER_IT_HOLDS ? all : mark);
            }
        }
        return narrowed;
    }

    /** The mark of what a holder began the deployment with, if a cell has what it had then. */
    private static long inherited(Holder holder, Function<Holder, List<Stock>> stocks) {
        return holder.kind() == End.Kind.CELL
                ? stocks.apply(holder).stream().mapToLong(Stock::front).sum()
                : 0;
    }

    /** @param carried the matches whose items go to their heirs */
    Lineage next(List<Match> carried, List<String> stranded, Set<String> lettersOrigins) {
        Set<String> readers = new TreeSet<>(succession.readersThatLoseWriters());
        boolean readersLeave = !readers.isEmpty();
        if (carried.stream().map(Match::before).anyMatch(wentElsewhere::contains)) {
            readers.addAll(lineage.formerReaders());
        }
        Map<String, Long> pastEdits =
                marks(carried, match -> !match.sameWayIn() || cameOtherwise.contains(match.before()));

        Set<String> returning = Set.copyOf(Sets.intersection(lettersOrigins, lineage.withLettersPastEdits()));
        Set<Holder> suspects = everCameOtherwise();
        for (Match match : succession.matches()) {
            Holder holder = match.before();
            Holder heir = match.heir();
            if (heir != null && holder.hasSlotIn(suspects.contains(holder) ? lettersOrigins : returning)) {
                pastEdits.put(heir.name(), WHATEVER_IT_HOLDS);
            }
        }
        Map<String, Long> served = marks(
                carried,
                match -> readersLeave || match.position().editBehind() || wentElsewhere.contains(match.before()));
        return new Lineage(
                stranded,
                pastEdits,
                marks(
                        carried,
                        match -> match.harderWayIn()
                                || (match.position().anyBehind() && !match.sameTotal())
                                || metFewer.contains(match.before())),
                served,
                served.isEmpty() ? List.of() : List.copyOf(readers));
    }

    private Map<String, Long> marks(List<Match> carried, Predicate<Match> chosen) {
        Map<String, Long> marks = new TreeMap<>();
        for (Match match : carried.stream().filter(chosen).toList()) {
            marks.put(requireNonNull(match.heir()).name(), inherited(match.before(), stocks));
        }
        return marks;
    }

    /** Once such an item has left its place, nothing tells it from others wherever it can have gone. */
    private Set<Holder> whereabouts(Map<String, Long> marks) {
        Set<Holder> holders = beyond(marks);
        for (Match match : succession.matches()) {
            Long mark = marks.get(match.before().name());
            if (mark != null && mayStillHold(match.before(), mark)) {
                holders.add(match.before());
            }
        }
        return holders;
    }

    private Set<Holder> beyond(Map<String, Long> marks) {
        return succession.beyond(holder -> marks.containsKey(holder.name()));
    }

    private boolean mayStillHold(Holder holder, long mark) {
        return holder.slots().size() > 1
                || mark == WHATEVER_IT_HOLDS
                || stocks.apply(holder).stream()
                        .anyMatch(
                                stock -> holder.kind() == End.Kind.CELL ? stock.front() == mark : stock.front() < mark);
    }
}
