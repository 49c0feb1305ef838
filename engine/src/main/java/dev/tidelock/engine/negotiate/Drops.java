package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.end.Allowance;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the items that a fragment's own filters will drop out of its {@link Offers}, at sources that no fold hides. Such an item keeps its
 * place in its lane, and is offered as {@linkplain Value#withheld withheld}, so whoever holds the source can still decide its step.
 */
final class Drops {
    /** On the ways from one source. */
    private static final int MOST_NODES = 256;

    private final Region region;
    private final Consumer<Lane> report;
    private final Allowance allowance;

    /** For each source with a filter on every way: those ways, each up to its last filter. */
    private final Map<LiveEnd, List<Pipeline>> ways = new HashMap<>(0);

    private final Set<Lane> deferred = new LinkedHashSet<>(0);
    private final Chore nextTurn;
    private boolean judgedInTurn;
    private long turnNanos;

    Drops(Region region, Consumer<Lane> report) {
        this.report = report;
        this.region = region;
        this.allowance = new Allowance(region.context);
        this.nextTurn = new Chore(work -> region.context.timers.after(0, work), this::resume);
        Wiring wiring = new Wiring(region.own.fragment);
        // Whoever decides a step records its put.
        boolean isRecorded = region.part.store.part().settings().history() != null;
        for (LiveEnd end : region.own.ends) {
            if (end.kind().source() && end.fold == null && !end.definition.stamps() && !isRecorded) {
                List<Pipeline> found = wiring.filteredWays(end.definition.node());
                if (!found.isEmpty()) {
                    ways.put(end, found);
                }
            }
        }
    }

    /** What to offer for the lane's item. Null if this turn has no time to tell, and then the lane is reported again. */
    @Nullable
    Value toOffer(Lane lane, long index) {
        Value item = lane.item(index);
        List<Pipeline> all = ways.isEmpty() ? null : ways.get(lane.end);
        if (all == null) {
            return item;
        }
        boolean first = !judgedInTurn || turnNanos != region.context.nowNanos;
        if (first) {
            judgedInTurn = true;
            turnNanos = region.context.nowNanos;
            var _ = allowance.renew(0);
        }
        try {
            if (!allowance.runsOut(0) || first) {
                return isDropped(item, all) ? withhold(item) : item;
            }
        } catch (Patience.RanOut _) {
            if (first) {
                return item;
            }
        }
        deferred.add(lane);
        nextTurn.schedule();
        return null;
    }

    /** The lane's first free item that is not withheld. Those before it will go without any partner. */
    static @Nullable Value firstKept(Lane lane) {
        for (long index = lane.cursor; index < lane.limit(); index++) {
            if (!lane.item(index).isWithheld()) {
                return lane.item(index);
            }
        }
        return null;
    }

    private boolean isDropped(Value item, List<Pipeline> all) {
        return all.stream().allMatch(way -> way.judge(item, allowance).equals(Pipeline.Verdict.DROPPED));
    }

    private Value withhold(Value item) {
        region.context.count(Counter.WITHHELD_ITEMS);
        return Value.withheld(item.fingerprint());
    }

    private void resume() {
        judgedInTurn = false;
        deferred.stream().filter(lane -> lane.limit() > lane.position()).forEach(report);
        deferred.clear();
    }

    private static final class Wiring {
        private final ListMultimap<Integer, Fragment.Atom> readers = ArrayListMultimap.create();

        /** The nodes from which an item reaches a sink, a cut wire, or a channel that involves others. */
        private final BitSet exits = new BitSet();

        private final Set<Integer> seen = new HashSet<>();
        private boolean isTree;

        Wiring(Fragment fragment) {
            fragment.cuts().stream().filter(cut -> cut.outgoing()).forEach(cut -> exits.set(cut.node()));
            fragment.ends().stream()
                    .filter(end -> end.kind().sink() && end.node() >= 0)
                    .forEach(end -> exits.set(end.node()));
            for (Fragment.Atom atom : fragment.atoms()) {
                if (Pipeline.admits(atom.primitive()) || atom.primitive() instanceof Primitive.Router) {
                    readers.put(atom.inputs().getFirst(), atom);
                } else {
                    atom.inputs().forEach(exits::set);
                }
            }
        }

        /** None if a way has no filter. Nor if ways rejoin, since an item that passes on two of them has no step. */
        List<Pipeline> filteredWays(int source) {
            seen.clear();
            isTree = true;
            List<Pipeline> found = from(source);
            return isTree ? found : List.of();
        }

        private List<Pipeline> from(int node) {
            if (exits.get(node) || seen.size() >= MOST_NODES) {
                return List.of();
            }
            if (!seen.add(node)) {
                isTree = false;
                return List.of();
            }
            List<Pipeline> found = new ArrayList<>();
            for (Fragment.Atom atom : readers.get(node)) {
                for (int output : atom.outputs()) {
                    List<@Nullable Pipeline> rests = new ArrayList<>(from(output));
                    if (rests.isEmpty() && !(atom.primitive() instanceof Primitive.Filter)) {
                        return List.of();
                    }
                    if (rests.isEmpty()) {
                        rests.add(null);
                    }
                    rests.forEach(rest -> found.add(requireNonNull(Pipeline.of(atom.primitive(), rest))));
                }
            }
            return found;
        }
    }
}
