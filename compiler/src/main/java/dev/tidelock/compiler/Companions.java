package dev.tidelock.compiler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.Traverser;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Which nodes are sure to flow in each step in which another does. It may miss some, and names none wrongly. */
public final class Companions {
    private final ListMultimap<Integer, Integer> brings = ArrayListMultimap.create();

    public Companions(Wiring wiring) {
        for (Channel channel : wiring.connector.channels()) {
            List<Integer> ends = Wiring.ends(channel);
            for (int end = 0; end < ends.size(); end++) {
                // A node gives to all its readers, but takes from any one writer.
                if (end < channel.inputs().size() || wiring.hasOneWriter(ends.get(end))) {
                    brings.putAll(ends.get(end), flowingWith(channel, end));
                }
            }
        }
    }

    /** With the node itself. */
    public BitSet of(int node) {
        BitSet companions = new BitSet();
        Traverser.<Integer>forGraph(brings::get).breadthFirst(node).forEach(companions::set);
        return companions;
    }

    private static List<Integer> flowingWith(Channel channel, int end) {
        boolean input = end < channel.inputs().size();
        return switch (channel.primitive()) {
            case Primitive.Sync _,
                    Primitive.Stamp _,
                    Primitive.Transformer _,
                    Primitive.SyncDrain _,
                    Primitive.SyncSpout _,
                    Primitive.InletCheck _,
                    Primitive.ResultCheck _ -> Wiring.ends(channel);
            case Primitive.Lossy _, Primitive.Filter _, Primitive.Router _ -> input ? List.of() : channel.inputs();
            case Primitive.PriorityMerger _ -> input ? channel.outputs() : List.of();
            case Primitive.AsyncDrain _, Primitive.Fifo _, Primitive.Keyed _ -> List.of();
            case Primitive.Rules automaton -> inAllRulesWith(channel, automaton, end);
        };
    }

    private static List<Integer> inAllRulesWith(Channel channel, Primitive.Rules automaton, int end) {
        int inputs = channel.inputs().size();
        return automaton.rules().stream()
                .map(rule -> Stream.concat(
                                rule.inputs().stream(),
                                rule.outputs().stream()
                                        .map(Rule.Assignment::target)
                                        .map(output -> inputs + output))
                        .toList())
                .filter(ends -> ends.contains(end))
                .reduce((common, ends) -> {
                    List<Integer> both = new ArrayList<>(common);
                    both.retainAll(ends);
                    return both;
                })
                .orElse(List.of())
                .stream()
                .map(each -> each < inputs
                        ? channel.inputs().get(each)
                        : channel.outputs().get(each - inputs))
                .toList();
    }
}
