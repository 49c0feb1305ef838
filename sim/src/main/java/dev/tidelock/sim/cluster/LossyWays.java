package dev.tidelock.sim.cluster;

import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells the take ports that a lossy's item reaches through nothing but syncs, filters and transformers. */
final class LossyWays {
    private record Place(int region, int shard) {}

    private record Node(Place place, int index) {}

    private final Map<Place, Fragment> fragments = new HashMap<>();

    void add(Part part) {
        part.fragments().forEach(fragment -> fragments.put(new Place(fragment.region(), fragment.shard()), fragment));
    }

    boolean leadTo(End take) {
        return take.lossy()
                || fragments.values().stream()
                        .filter(fragment -> fragment.ends().contains(take))
                        .anyMatch(fragment -> leadTo(fragment, take.node(), new HashSet<>()));
    }

    private boolean leadTo(Fragment fragment, int node, Set<Node> seen) {
        if (!seen.add(new Node(new Place(fragment.region(), fragment.shard()), node))) {
            return false;
        }
        return fragment.atoms().stream()
                        .filter(atom -> atom.outputs().contains(node))
                        .anyMatch(atom -> switch (atom.primitive()) {
                            case Primitive.Lossy _ -> true;
                            case Primitive.Sync _, Primitive.Filter _, Primitive.Transformer _ ->
                                leadTo(fragment, atom.inputs().getFirst(), seen);
                            default -> false;
                        })
                || fragment.cuts().stream()
                        .filter(cut -> !cut.outgoing() && cut.node() == node)
                        .anyMatch(cut -> leadTo(fragment.region(), cut, seen));
    }

    /** A fragment whose shard has yet to save it may hold a lossy. */
    private boolean leadTo(int region, Cut cut, Set<Node> seen) {
        Fragment other = fragments.get(new Place(region, cut.neighbour()));
        return other == null
                || other.cuts().stream()
                        .filter(half -> half.wire() == cut.wire())
                        .anyMatch(half -> leadTo(other, half.node(), seen));
    }
}
