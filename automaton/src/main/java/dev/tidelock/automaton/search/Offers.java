package dev.tidelock.automaton.search;

import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.automaton.match.Wish;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the items that a {@link Flow} may try at each source. A port's are its clients'. Those of a rack are looked up as they are wanted, oldest first, and at
 * a pool they are only those that fit the item which has come to ask.
 */
final class Offers {
    /** The numbers that an item of a rack may have. */
    record Range(long least, long most) {
        static final Range ALL = new Range(Rack.START + 1, Long.MAX_VALUE);
    }

    /** What has been found in one rack. */
    private final class Lookup {
        final Rack rack;
        final @Nullable Wish wish;
        final Range range;
        final List<Rack.Held> found = new ArrayList<>(1);
        Fit.@Nullable Mark mark;
        Rack.@Nullable Held last;
        boolean isOver;
        int tested;

        /** No item up to this number is to be given. */
        long passed;

        @Nullable
        ExpressionException failure;

        Lookup(int source, Rack rack, @Nullable Wish wish) {
            this.rack = rack;
            this.wish = wish;
            range = ranges == null ? Range.ALL : ranges.getOrDefault(source, Range.ALL);
            passed = range.least() - 1;
            if (wish != null && wish.ofPool() && !isGuess() && misfits == null) {
                passed = Math.max(passed, rack.lastKnownMisfit(wish.asking()));
            }
            try {
                mark = wish == null || isGuess() ? null : wish.fit().markAsking(wish.asking(), flow.effort);
            } catch (ExpressionException e) {
                failure = e;
                isOver = true;
            }
        }

        /** Any item may fit one that is not known. */
        boolean isGuess() {
            return wish != null && View.unknown(wish.asking());
        }

        Rack.@Nullable Held get(int source, int choice) {
            while (choice >= found.size() && !isOver) {
                flow.effort.spend(1);
                long above = last == null ? passed : last.number;
                Rack.Held next = mark != null
                        ? rack.first(mark, above)
                        : skipsSleepers && !circuit.isPool(source) ? rack.firstAwake(above) : rack.after(last);
                last = next;
                isOver = next == null || next.number > range.most();
                if (next != null && !isOver && fits(next)) {
                    found.add(next);
                }
            }
            return choice < found.size() ? found.get(choice) : null;
        }

        boolean fits(Rack.Held held) {
            tested++;
            try {
                return wish == null || wish.fit().holds(wish.asking(), held.item, flow.effort);
            } catch (ExpressionException e) {
                failure = e;
                return false;
            }
        }
    }

    /** Whether it leaves out the items that sleep. */
    boolean skipsSleepers;

    /** If not null, only these sources give anything. */
    @Nullable
    Map<Integer, Range> ranges;

    /** Hears of each pool in which nothing has fitted. */
    @Nullable
    Misfits misfits;

    private final Flow flow;
    private final Circuit circuit;
    private final Colouring colouring;

    /** By source. Empty in a region without racks. */
    private final @Nullable Lookup[] lookups;

    private final IntList lookedUp = new IntList();

    Offers(Flow flow) {
        this.flow = flow;
        circuit = flow.circuit;
        colouring = flow.colouring;
        lookups = new Lookup[circuit.hasRacks ? circuit.ends : 0];
    }

    void reset() {
        while (!lookedUp.isEmpty()) {
            lookups[lookedUp.removeLast()] = null;
        }
        ranges = null;
    }

    /** The source is about to be tried. Returns what a rule that has fired already demands of its item, if anything. */
    @Nullable
    Wish begin(int source) {
        Wish wish = circuit.hasFits && circuit.kind[source] == Kind.SOURCE
                ? flow.rules.wishAt(circuit.firstNode(source))
                : null;
        if (circuit.isPool(source)) {
            lookUp(source, wish);
        }
        return wish == null || View.unknown(wish.asking()) ? null : wish;
    }

    /** Null past the last. */
    @Nullable
    Value item(int source, int choice) {
        if (ranges != null && !ranges.containsKey(source)) {
            return null;
        }
        Lookup lookup = lookup(source);
        if (lookup == null) {
            return skipsSleepers && choice >= flow.view.awake(source) ? null : flow.view.item(source, choice);
        }
        if (lookup.isGuess()) {
            return choice == 0 ? View.UNKNOWN : null;
        }
        Rack.Held held = lookup.get(source, choice);
        if (misfits != null && lookup.wish != null && lookup.found.isEmpty()) {
            misfits.add(source, lookup.rack, lookup.wish, lookup.failure, flow.effort);
        }
        return held == null ? null : held.item;
    }

    /** For a source that has no further item. See {@link Stuck.Lack#misfits}. */
    int misfits(int source, @Nullable Wish wish) {
        Lookup lookup = wish != null && wish.ofPool() && circuit.isPool(source) ? lookups[source] : null;
        return lookup != null
                        && ranges == null
                        && lookup.isOver
                        && lookup.found.isEmpty()
                        && Objects.equals(wish, lookup.wish)
                ? lookup.tested
                : Stuck.Lack.SOME_FIT;
    }

    /** What a source that has fired gives, if it is a rack. */
    Rack.@Nullable Held held(int source) {
        Lookup lookup = circuit.isRack(source) ? lookups[source] : null;
        int choice = colouring.mode[source];
        return lookup == null || choice >= lookup.found.size() ? null : lookup.found.get(choice);
    }

    /** Whether the pool gives its item since that fits this very one. */
    @SuppressWarnings("ReferenceEquality")
    boolean isFoundFor(int pool, Value asking) {
        Lookup lookup = circuit.isRack(pool) ? lookups[pool] : null;
        return lookup != null && lookup.wish != null && lookup.wish.asking() == asking && flow.base == null;
    }

    private @Nullable Lookup lookup(int source) {
        if (!circuit.isRack(source)) {
            return null;
        }
        if (lookups[source] == null) {
            lookUp(source, null);
        }
        return lookups[source];
    }

    private void lookUp(int source, @Nullable Wish wish) {
        Rack rack = flow.view.rack(source);
        if (rack != null) {
            if (lookups[source] == null) {
                lookedUp.add(source);
            }
            lookups[source] = new Lookup(source, rack, wish);
        }
    }
}
