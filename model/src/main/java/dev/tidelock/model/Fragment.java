package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What one shard runs of one synchronous region: its own channels, and the wires that were cut.
 *
 * @param region numbers the region within its deployment
 * @param rank unique among the region's fragments; of those that reach each other, the lowest is their tree's root
 * @param nodes each node's name, by the index that atoms, ends and cuts use
 * @param relaysOnly whether it has several neighbours and yet decides no step across a cut, since rank 0 takes part in them all
 */
public record Fragment(
        int region,
        int shard,
        int rank,
        List<String> nodes,
        List<Atom> atoms,
        List<End> ends,
        List<Cut> cuts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean relaysOnly) {
    public Fragment(
            int region, int shard, int rank, List<String> nodes, List<Atom> atoms, List<End> ends, List<Cut> cuts) {
        this(region, shard, rank, nodes, atoms, ends, cuts, false);
    }

    Fragment relabelled(IntUnaryOperator shards) {
        List<Cut> rewired = cuts.stream()
                .map(cut -> new Cut(cut.wire(), cut.node(), cut.outgoing(), shards.applyAsInt(cut.neighbour())))
                .toList();
        return new Fragment(region, shards.applyAsInt(shard), rank, nodes, atoms, ends, rewired, relaysOnly);
    }

    /**
     * A channel other than a fifo.
     *
     * @param cells for each cell of a rule-based automaton, its index in {@link Fragment#ends}
     */
    public record Atom(Primitive primitive, List<Integer> inputs, List<Integer> outputs, List<Integer> cells) {}
}
