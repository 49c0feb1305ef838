package dev.tidelock.compiler.place;

import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment.Atom;
import java.util.ArrayList;
import java.util.List;

/** A fragment while it is filled. */
final class Draft {
    final int region;
    final int shard;
    final List<String> nodes = new ArrayList<>();
    final List<Atom> atoms = new ArrayList<>();
    final List<End> ends = new ArrayList<>();
    final List<Cut> cuts = new ArrayList<>();

    /** See {@link dev.tidelock.model.Need#OWN_DECISIONS}. */
    boolean decidesAtBuffer;

    Draft(int region, int shard) {
        this.region = region;
        this.shard = shard;
    }

    int addNode(String name) {
        nodes.add(name);
        return nodes.size() - 1;
    }

    void addEnd(End.Kind kind, String name, int node) {
        ends.add(new End(kind, name, node, false, null));
    }

    boolean hasSeveralNeighbours() {
        return cuts.stream().anyMatch(cut -> cut.neighbour() != cuts.getFirst().neighbour());
    }

    long count(End.Kind kind) {
        return ends.stream().filter(end -> end.kind() == kind).count();
    }
}
