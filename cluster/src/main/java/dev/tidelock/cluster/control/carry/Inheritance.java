package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The verdict on a change: the {@link Heirs} of all that the running deployment holds, or what would be lost on the way. */
public final class Inheritance {
    /** The outcomes of a port that is gone are kept in one record, and share no values with other ports. */
    private static final long MAX_BYTES_OF_GONE_PORTS = 64L << 20;

    private final Map<Layouts.EndName, Stock> unassigned = new LinkedHashMap<>();
    private final Allotment allotment;
    private final List<String> losses = new ArrayList<>();
    private final List<String> restarts = new ArrayList<>();
    private Set<String> contestedNames = Set.of();
    private Lineage lineage = Lineage.NONE;
    private @Nullable Lineage present;
    private long dropped;

    /** See {@link Comparison}. */
    public Inheritance(List<Found> found, Layout layout, @Nullable Definition before, Definition after) {
        this(found, layout, new Comparison(before, after));
    }

    public Inheritance(List<Found> found, Layout layout, Comparison comparison) {
        Definition after = comparison.after;
        List<Stock> stocks = Found.stocks(found);
        stocks.forEach(stock -> unassigned.put(Layouts.EndName.of(stock), stock));
        allotment = new Allotment(stocks, after);
        if (comparison.succession == null) {
            drop(after.intent().drop());
            lineage = lineage.with(dropped, List.of(), null);
        } else {
            bequeath(comparison.succession, layout, after.intent());
        }
        List<Stock> left = List.copyOf(unassigned.values());
        List<Stock> withItems = new Losses(left, layout).items();
        left.stream()
                .filter(stock -> withItems.contains(stock) || Losses.needsHeir(stock))
                .forEach(stock -> losses.add((stock.items() > 0 ? Difference.holds(stock) : Losses.inWords(stock))
                        + ", and the running connector's definition is lost [--drop '" + stock.name() + "']"));
        judgePorts(layout, comparison.newEnds);
    }

    /** They are whole only if there are no {@link #losses}. */
    public Heirs heirs() {
        return allotment.heirs();
    }

    /** In words; empty if the change is safe. */
    public List<String> losses() {
        return losses;
    }

    /** In words, what is dropped, or goes back to the tokens with which the new connector starts. */
    List<String> restarts() {
        return restarts;
    }

    /** For {@link Layout#lineage} of the new deployment. */
    public Lineage lineage() {
        return lineage;
    }

    /** The old deployment's layout if the change is refused, with what has been learnt of its items. They must be frozen. */
    public Layout refused(Layout running) {
        return present == null ? running : running.withLineage(present);
    }

    /**
     * The names in an operator's flags for which release 0.5.0 might pick other heirs. Its rules are these, but it takes the name
     * of a buffer for the whole row of fifos that has it.
     */
    public Set<String> contestedNames() {
        return contestedNames;
    }

    private void bequeath(Succession succession, Layout layout, Intent intent) {
        Lineage past = requireNonNull(layout.lineage());
        var flags = new Flags(intent, succession);
        List<Intent.Letter> letters = intent instanceof Intent.Release release ? release.letters() : List.of();
        drop(intent.drop());
        CarryOver carryOver = new CarryOver(succession, this::stocks, past, flags, letters);
        losses.addAll(carryOver.losses);
        restarts.addAll(carryOver.restarts);
        present = carryOver.present;
        Set<Match> carried = Set.copyOf(carryOver.carried);
        for (Match match : carryOver.kept) {
            Holder heir = requireNonNull(match.heir());
            boolean withItems = carried.contains(match);
            allotment
                    .hand(stocks(match.before()), heir, withItems ? flags.namedHeirs : Map.of())
                    .filter(_ -> withItems)
                    .ifPresent(stock -> losses.add(Difference.holds(stock)
                            + ", and --keep leaves no room for that in " + Difference.called(heir)
                            + " behind the older items"));
            if (withItems) {
                heir.slots().forEach(slot -> allotment.notePurpose(slot, succession.purpose(match, slot)));
            }
        }
        contestedNames = flags.contested();
        for (Match match : succession.matches()) {
            stocks(match.before()).forEach(stock -> unassigned.remove(Layouts.EndName.of(stock)));
        }
        List<Lineage.Rename> renames = new ArrayList<>();
        if (allotment.hasLetters()) {
            renames.addAll(past.renames());
            carryOver.waysBack(layout.id(), restarts::add).ifPresent(renames::add);
        }
        for (Intent.Letter letter : letters) {
            if (letter.deployment() == layout.id() && allotment.release(letter)) {
                dropped++;
            }
        }
        lineage = carryOver.lineage.with(dropped, renames, Objects.requireNonNullElse(past.tracedSince(), layout.id()));
    }

    /** Such a buffer counts as empty, and such a cell starts afresh. Their items go with the old part. */
    private void drop(List<String> names) {
        for (Stock stock : List.copyOf(unassigned.values())) {
            if (stock.kind().port()
                    || (stock.items() == 0 && !Losses.needsHeir(stock))
                    || !names.contains(stock.name())) {
                continue;
            }
            dropped += stock.items();
            if (stock.items() > 0) {
                restarts.add(Difference.holds(stock) + ", which will be dropped");
            }
            if (stock.kind() == End.Kind.CELL) {
                unassigned.remove(Layouts.EndName.of(stock));
            } else {
                unassigned.put(Layouts.EndName.of(stock), new Stock(stock.kind(), stock.name(), 0, 0, stock.end()));
            }
        }
    }

    private void judgePorts(Layout layout, Set<Layouts.EndName> ends) {
        long goneBytes = 0;
        for (Stock stock : unassigned.values()) {
            if (stock.kind().port() && !stock.isHistory() && !ends.contains(Layouts.EndName.of(stock))) {
                goneBytes += stock.bytes();
                if (stock.items() > 0 && layout.hasPort(stock.name(), Layouts.operation(stock.kind()))) {
                    losses.add("port " + stock.name() + " would go, but keeps " + Difference.items(stock.items())
                            + " for clients that have not said done");
                }
            }
        }
        if (goneBytes > MAX_BYTES_OF_GONE_PORTS) {
            losses.add("ports that are not in the new connector keep " + (goneBytes >> 20) + " MiB for clients that"
                    + " have not said done, and the limit is " + (MAX_BYTES_OF_GONE_PORTS >> 20) + " MiB");
        }
    }

    private List<Stock> stocks(Holder holder) {
        return holder.slots().stream()
                .map(slot -> unassigned.get(new Layouts.EndName(holder.kind(), slot.name())))
                .filter(Objects::nonNull)
                .toList();
    }
}
