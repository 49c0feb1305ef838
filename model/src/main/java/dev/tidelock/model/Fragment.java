package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one shard runs of one synchronous region: its own channels, and the wires that were cut.
 *
 * @param region numbers the region within its deployment
 * @param rank unique among the region's fragments; of those that reach each other, the lowest is their tree's root
 * @param nodes each node's name, by the index that atoms, ends and cuts use
 * @param relaysOnly whether it has several neighbours and yet decides no step across a cut, since rank 0 takes part in them all
 * @param neighbourhood null unless its region is a mesh, which keeps no tree
 */
public record Fragment(
        int region,
        int shard,
        int rank,
        List<String> nodes,
        List<Atom> atoms,
        List<End> ends,
        List<Cut> cuts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean relaysOnly,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Neighbourhood neighbourhood) {
    public Fragment(
            int region, int shard, int rank, List<String> nodes, List<Atom> atoms, List<End> ends, List<Cut> cuts) {
        this(region, shard, rank, nodes, atoms, ends, cuts, false, null);
    }

    /** The same fragment in a mesh, or in a tree if that is null. */
    public Fragment in(@Nullable Neighbourhood mesh) {
        return new Fragment(region, shard, rank, nodes, atoms, ends, cuts, relaysOnly && mesh == null, mesh);
    }

    Fragment relabelled(IntUnaryOperator shards) {
        List<Cut> rewired = cuts.stream()
                .map(cut -> new Cut(cut.wire(), cut.node(), cut.outgoing(), shards.applyAsInt(cut.neighbour())))
                .toList();
        return new Fragment(
                region,
                shards.applyAsInt(shard),
                rank,
                nodes,
                atoms,
                ends,
                rewired,
                relaysOnly,
                neighbourhood == null ? null : neighbourhood.relabelled(shards));
    }

    /**
     * A channel other than a fifo.
     *
     * @param cells for each cell of a rule-based automaton, its index in {@link Fragment#ends}
     */
    public record Atom(Primitive primitive, List<Integer> inputs, List<Integer> outputs, List<Integer> cells) {}
}
