package dev.tidelock.engine.commit;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.model.Cut;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ways from the ports of a fragment to its cuts, where it has only syncs, filters and transformers. They may branch and rejoin. */
final class WaysOut {
    /** @param channel null for a sync */
    private record Hop(@Nullable Pipeline channel, int to) {
        /** Null if the channel drops the item, or fails on it. */
        @Nullable
        Value pass(Value item, Patience patience) {
            if (channel == null) {
                return item;
            }
            Pipeline.Verdict verdict = channel.judge(item, patience);
            return verdict.refusal() == null ? verdict.result() : null;
        }
    }

    private record Flow(int node, Value item) {}

    private final ListMultimap<Integer, Hop> hops = ArrayListMultimap.create();
    private final BitSet exits = new BitSet();
    private final boolean hasFilter;

    WaysOut(Fragment fragment) {
        fragment.cuts().stream().filter(Cut::outgoing).forEach(cut -> exits.set(cut.node()));
        for (Fragment.Atom atom : fragment.atoms()) {
            hops.put(
                    atom.inputs().getFirst(),
                    new Hop(Pipeline.of(atom.primitive(), null), atom.outputs().getFirst()));
        }
        hasFilter = hops.values().stream().anyMatch(hop -> hop.channel != null && hop.channel.hasFilter());
    }

    /** Whether it is sure that an item at that node has no step within the fragment. Not if that takes too long to tell. */
    boolean mustCross(int node, Value item, Patience patience) {
        try {
            return !hasFilter || reachesCut(new Flow(node, item), patience);
        } catch (Patience.RanOut _) {
            return false;
        }
    }

    private boolean reachesCut(Flow start, Patience patience) {
        BitSet seen = new BitSet();
        for (Deque<Flow> front = new ArrayDeque<>(List.of(start)); !front.isEmpty(); ) {
            Flow flow = front.pop();
            if (exits.get(flow.node)) {
                return true;
            }
            seen.set(flow.node);
            for (Hop hop : hops.get(flow.node)) {
                Value passed = seen.get(hop.to) ? null : hop.pass(flow.item, patience);
                if (passed != null) {
                    front.push(new Flow(hop.to, passed));
                }
            }
        }
        return false;
    }
}
