package dev.tidelock.compiler.place;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment.Atom;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells the {@link Ranking} and the {@link Assembler} whether a fragment is its region's <i>centre</i>: whether it takes part in
 * every step that crosses a cut. It may say no in doubt.
 */
final class Centres {
    private sealed interface Vertex {}

    private record Node(int shard, int index) implements Vertex {}

    private record Wire(int number) implements Vertex {}

    /** The ways of items outside the fragment. */
    private final ListMultimap<Vertex, Vertex> next = ArrayListMultimap.create();

    private final List<Vertex> sources = new ArrayList<>();

    /** Where a sink or a filter may be the end of an item. */
    private final Set<Vertex> stops = new HashSet<>();

    private final Set<Vertex> entrances = new HashSet<>();

    private Centres() {}

    static boolean isCentre(Draft centre, Collection<Draft> region) {
        List<Draft> others =
                region.stream().filter(draft -> !draft.equals(centre)).toList();
        if (!others.stream().allMatch(Centres::onlyCarriesItems)) {
            return false;
        }
        Centres ways = new Centres();
        others.forEach(draft -> ways.add(draft, centre.shard));
        List<Vertex> crossed =
                ways.reach(ways.sources).filter(Wire.class::isInstance).toList();
        return ways.reach(crossed).noneMatch(ways::mayEndAt);
    }

    /** Whether no item there depends on another, or on an absence. */
    private static boolean onlyCarriesItems(Draft draft) {
        return draft.ends.stream().noneMatch(End::lossy)
                && draft.atoms.stream()
                        .map(Atom::primitive)
                        .allMatch(channel -> AtomPlaces.isPipe(channel) || channel instanceof Primitive.Router);
    }

    private void add(Draft draft, int centre) {
        for (End end : draft.ends) {
            (end.kind().source() ? sources : stops).add(new Node(draft.shard, end.node()));
        }
        for (Atom atom : draft.atoms) {
            Node input = new Node(draft.shard, atom.inputs().getFirst());
            atom.outputs().forEach(output -> next.put(input, new Node(draft.shard, output)));
            if (atom.primitive() instanceof Primitive.Filter) {
                stops.add(input);
            }
        }
        for (Cut cut : draft.cuts) {
            Node node = new Node(draft.shard, cut.node());
            if (!cut.outgoing()) {
                next.put(new Wire(cut.wire()), node);
            } else if (cut.neighbour() == centre) {
                entrances.add(node);
            } else {
                next.put(node, new Wire(cut.wire()));
            }
        }
    }

    private Stream<Vertex> reach(List<Vertex> starts) {
        return Streams.stream(Traverser.<Vertex>forGraph(next::get).breadthFirst(starts));
    }

    /** A node with no reader discards. */
    private boolean mayEndAt(Vertex vertex) {
        return stops.contains(vertex) || !(next.containsKey(vertex) || entrances.contains(vertex));
    }
}
