package dev.tidelock.compiler.place;

import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Fragment.Atom;
import dev.tidelock.model.MergedNodes;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Shrinks a fragment without changing its steps: erases syncs, and folds lossy channels into the sinks after them. */
final class Simplifier {
    private static final int NONE = -1;

    private final Draft draft;
    private final MergedNodes merged;
    private final List<End> ends;

    private Simplifier(Draft draft) {
        this.draft = draft;
        merged = new MergedNodes(draft.nodes.size());
        ends = new ArrayList<>(draft.ends);
        for (Atom atom : draft.atoms) {
            atom.inputs().forEach(merged::addReader);
            atom.outputs().forEach(merged::addWriter);
        }
        for (End end : ends) {
            if (end.node() != End.NO_NODE) {
                count(end.node(), end.kind().source());
            }
        }
        draft.cuts.forEach(cut -> count(cut.node(), !cut.outgoing()));
    }

    static Fragment finish(Draft draft, int rank, boolean relaysOnly) {
        Simplifier simplifier = new Simplifier(draft);
        List<Atom> atoms = new ArrayList<>(draft.atoms);
        atoms.removeIf(simplifier::eraseSync);
        int[] sinks = simplifier.sinksByNode();
        atoms.removeIf(atom -> simplifier.foldLossy(atom, sinks));
        return simplifier.renumber(atoms, rank, relaysOnly);
    }

    private void count(int node, boolean writes) {
        if (writes) {
            merged.addWriter(node);
        } else {
            merged.addReader(node);
        }
    }

    private boolean eraseSync(Atom atom) {
        return atom.primitive() instanceof Primitive.Sync
                && merged.eraseSync(atom.inputs().getFirst(), atom.outputs().getFirst());
    }

    private int[] sinksByNode() {
        int[] sinks = new int[draft.nodes.size()];
        Arrays.fill(sinks, NONE);
        for (int index = 0; index < ends.size(); index++) {
            End end = ends.get(index);
            if (end.kind().sink() && end.node() != End.NO_NODE) {
                sinks[merged.root(end.node())] = index;
            }
        }
        return sinks;
    }

    private boolean foldLossy(Atom atom, int[] sinks) {
        if (!(atom.primitive() instanceof Primitive.Lossy)) {
            return false;
        }
        int to = merged.root(atom.outputs().getFirst());
        if (!merged.hasOneReaderAndOneWriter(to) || sinks[to] == NONE) {
            return false;
        }
        End sink = ends.get(sinks[to]);
        ends.set(sinks[to], new End(sink.kind(), sink.name(), atom.inputs().getFirst(), true, null));
        return true;
    }

    private Fragment renumber(List<Atom> atoms, int rank, boolean relaysOnly) {
        String[] bestNames = bestNames();
        int[] numbers = new int[draft.nodes.size()];
        Arrays.fill(numbers, NONE);
        List<String> names = new ArrayList<>();
        UnaryOperator<Integer> number = node -> {
            if (node == End.NO_NODE) {
                return node;
            }
            int root = merged.root(node);
            if (numbers[root] == NONE) {
                numbers[root] = names.size();
                names.add(bestNames[root]);
            }
            return numbers[root];
        };
        List<End> newEnds =
                ends.stream().map(end -> end.at(number.apply(end.node()))).toList();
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
        return new Fragment(
                draft.region, draft.shard, rank, List.copyOf(names), newAtoms, newEnds, newCuts, relaysOnly, null);
    }

    /** A merged node is named after the first of its members that belongs to the main component, if one does. */
    private String[] bestNames() {
        String[] names = new String[draft.nodes.size()];
        for (int node = 0; node < names.length; node++) {
            int root = merged.root(node);
            String name = draft.nodes.get(node);
            if (names[root] == null || (Wiring.isMain(name) && !Wiring.isMain(names[root]))) {
                names[root] = name;
            }
        }
        return names;
    }
}
