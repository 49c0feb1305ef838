package dev.tidelock.cluster.control;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.Succession;
import dev.tidelock.compiler.Succession.Holder;
import dev.tidelock.compiler.Succession.Match;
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
final class Pasts {
    private final Succession succession;
    private final Function<Holder, List<Stock>> stocks;
    private final List<String> formerReaders;
    private final Set<Holder> cameOtherwise;
    private final Set<Holder> wentElsewhere;
    private final Set<Holder> feedingFormerReaders;

    Pasts(Succession succession, Lineage lineage, Function<Holder, List<Stock>> stocks) {
        this.succession = succession;
        this.stocks = stocks;
        formerReaders = lineage.formerReaders();
        cameOtherwise = whereabouts(lineage.cameOtherwise());
        wentElsewhere = whereabouts(lineage.wentElsewhere());
        feedingFormerReaders = succession.heirsThatFeed(Set.copyOf(formerReaders));
    }

    /** Like {@link Match#objection}, for the items of earlier connectors too. */
    @Nullable
    String objection(Match match) {
        if (match.objection() != null || match.sameWayOut()) {
            return match.objection();
        }
        if (cameOtherwise.contains(match.before())) {
            return "the way from it changes, while it may hold items from before a change of the way to it";
        }
        return wentElsewhere.contains(match.before()) && feedingFormerReaders.contains(match.heir())
                ? "would serve a reader that may have had the same items before an earlier change"
                : null;
    }

    /** @param carried the matches whose items go to their heirs */
    Lineage next(List<Match> carried, List<String> stranded) {
        Set<String> readers = new TreeSet<>(succession.readersThatLoseWriters());
        boolean readersLeave = !readers.isEmpty();
        if (carried.stream().map(Match::before).anyMatch(wentElsewhere::contains)) {
            readers.addAll(formerReaders);
        }
        Map<String, Long> served = marks(carried, match -> readersLeave || wentElsewhere.contains(match.before()));
        return new Lineage(
                stranded,
                marks(carried, match -> !match.sameWayIn() || cameOtherwise.contains(match.before())),
                served,
                served.isEmpty() ? List.of() : List.copyOf(readers));
    }

    private Map<String, Long> marks(List<Match> carried, Predicate<Match> chosen) {
        Map<String, Long> marks = new TreeMap<>();
        for (Match match : carried.stream().filter(chosen).toList()) {
            marks.put(
                    requireNonNull(match.heir()).name(),
                    match.before().kind() == End.Kind.CELL
                            ? stocks.apply(match.before()).getFirst().front()
                            : 0);
        }
        return marks;
    }

    /** Once such an item has left its place, nothing tells it from others wherever it can have gone. */
    private Set<Holder> whereabouts(Map<String, Long> marks) {
        Set<Holder> holders = succession.beyond(holder -> marks.containsKey(holder.name()));
        for (Match match : succession.matches()) {
            Long mark = marks.get(match.before().name());
            if (mark != null && mayStillHold(match.before(), mark)) {
                holders.add(match.before());
            }
        }
        return holders;
    }

    private boolean mayStillHold(Holder holder, long mark) {
        return holder.slots().size() > 1
                || stocks.apply(holder).stream()
                        .anyMatch(stock -> holder.kind() == End.Kind.CELL ? stock.front() == mark : stock.front() < 0);
    }
}
