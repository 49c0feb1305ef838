package dev.tidelock.compiler;

import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Fragment.Atom;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Shrinks a fragment without changing its steps: erases syncs, and folds lossy channels into the sinks after them. */
final class Simplifier {
    private static final int NONE = -1;

    private final Draft draft;
    private final DisjointSets merged;
    // By the root of each merged node.
    private final int[] writers;
    private final int[] readers;
    private final List<End> ends;

    private Simplifier(Draft draft) {
        this.draft = draft;
        merged = new DisjointSets(draft.nodes.size());
        writers = new int[draft.nodes.size()];
        readers = new int[draft.nodes.size()];
        ends = new ArrayList<>(draft.ends);
        for (Atom atom : draft.atoms) {
            atom.inputs().forEach(node -> readers[node]++);
            atom.outputs().forEach(node -> writers[node]++);
        }
        for (End end : ends) {
            if (end.node() != End.NO_NODE) {
                (end.kind().source() ? writers : readers)[end.node()]++;
            }
        }
        draft.cuts.forEach(cut -> (cut.outgoing() ? readers : writers)[cut.node()]++);
    }

    static Fragment finish(Draft draft, int rank) {
        Simplifier simplifier = new Simplifier(draft);
        List<Atom> atoms = new ArrayList<>(draft.atoms);
        atoms.removeIf(simplifier::eraseSync);
        int[] sinks = simplifier.sinksByNode();
        atoms.removeIf(atom -> simplifier.foldLossy(atom, sinks));
        return simplifier.renumber(atoms, rank);
    }

    /**
     * Two nodes act as one if the sync between them is the second's only writer or the first's only reader. The last
     * sync of a cycle stays, as a loop, so that the cycle still has no origin.
     */
    private boolean eraseSync(Atom atom) {
        if (!(atom.primitive() instanceof Primitive.Sync)) {
            return false;
        }
        int from = merged.find(atom.inputs().getFirst());
        int to = merged.find(atom.outputs().getFirst());
        if (from == to || (writers[to] > 1 && readers[from] > 1)) {
            return false;
        }
        int root = merged.join(from, to);
        writers[root] = writers[from] + writers[to] - 1;
        readers[root] = readers[from] + readers[to] - 1;
        return true;
    }

    private int[] sinksByNode() {
        int[] sinks = new int[writers.length];
        Arrays.fill(sinks, NONE);
        for (int index = 0; index < ends.size(); index++) {
            End end = ends.get(index);
            if (end.kind().sink() && end.node() != End.NO_NODE) {
                sinks[merged.find(end.node())] = index;
            }
        }
        return sinks;
    }

    private boolean foldLossy(Atom atom, int[] sinks) {
        if (!(atom.primitive() instanceof Primitive.Lossy)) {
            return false;
        }
        int to = merged.find(atom.outputs().getFirst());
        if (writers[to] != 1 || readers[to] != 1 || sinks[to] == NONE) {
            return false;
        }
        End sink = ends.get(sinks[to]);
        ends.set(sinks[to], new End(sink.kind(), sink.name(), atom.inputs().getFirst(), true, null));
        return true;
    }

    private Fragment renumber(List<Atom> atoms, int rank) {
        String[] bestNames = bestNames();
        int[] numbers = new int[writers.length];
        Arrays.fill(numbers, NONE);
        List<String> names = new ArrayList<>();
        UnaryOperator<Integer> number = node -> {
            if (node == End.NO_NODE) {
                return node;
            }
            int root = merged.find(node);
            if (numbers[root] == NONE) {
                numbers[root] = names.size();
                names.add(bestNames[root]);
            }
            return numbers[root];
        };
        List<End> newEnds = ends.stream()
                .map(end -> new End(end.kind(), end.name(), number.apply(end.node()), end.lossy(), end.initial()))
                .toList();
        List<Atom> newAtoms = atoms.stream()
                .map(atom -> new Atom(
                        atom.primitive(),
                        atom.inputs().stream().map(number).toList(),
                        atom.outputs().stream().map(number).toList(),
                        atom.cells()))
                .toList();
        List<Cut> newCuts = draft.cuts.stream()
                .map(cut -> new Cut(cut.wire(), number.apply(cut.node()), cut.outgoing(), cut.neighbour()))
                .toList();
        return new Fragment(draft.region, draft.shard, rank, List.copyOf(names), newAtoms, newEnds, newCuts);
    }

    /** A merged node is named after the first of its members that belongs to the main component, if one does. */
    private String[] bestNames() {
        String[] names = new String[writers.length];
        for (int node = 0; node < names.length; node++) {
            int root = merged.find(node);
            String name = draft.nodes.get(node);
            if (root == node || (Wiring.isMain(name) && !Wiring.isMain(names[root]))) {
                names[root] = name;
            }
        }
        return names;
    }
}
