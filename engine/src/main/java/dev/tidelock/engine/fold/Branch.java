package dev.tidelock.engine.fold;

import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * All that lies behind one cut wire of a fragment, if that is a tree with only ports at its leaves. Items either merge towards the
 * wire, through filters and transformers, or spread from it, through replicators and routers. Other wires that merge into the wire's
 * node, or branch off there, are no part of it.
 *
 * @param nodes the wire's node first, and each other after the one through which it reaches the wire
 */
record Branch(Cut cut, List<Node> nodes) {
    /** A node, with what reads and writes it. */
    static final class Node {
        final int index;
        final List<Integer> ends = new ArrayList<>(1);
        final List<Fragment.Atom> readers = new ArrayList<>(1);
        final List<Fragment.Atom> writers = new ArrayList<>(1);
        int outgoingCuts;
        int incomingCuts;

        Node(int index) {
            this.index = index;
        }
    }

    static List<Branch> in(Fragment fragment, Predicate<End> mayHide) {
        List<Node> nodes =
                IntStream.range(0, fragment.nodes().size()).mapToObj(Node::new).toList();
        for (int end = 0; end < fragment.ends().size(); end++) {
            int node = fragment.ends().get(end).node();
            if (node != End.NO_NODE) {
                nodes.get(node).ends.add(end);
            }
        }
        for (Fragment.Atom atom : fragment.atoms()) {
            atom.inputs().forEach(node -> nodes.get(node).readers.add(atom));
            atom.outputs().forEach(node -> nodes.get(node).writers.add(atom));
        }
        for (Cut cut : fragment.cuts()) {
            if (cut.outgoing()) {
                nodes.get(cut.node()).outgoingCuts++;
            } else {
                nodes.get(cut.node()).incomingCuts++;
            }
        }
        return fragment.cuts().stream()
                .flatMap(cut -> behind(cut, nodes).stream())
                .filter(branch -> branch.ends().stream()
                        .map(fragment.ends()::get)
                        .allMatch(end -> end.kind() == branch.kind() && mayHide.test(end)))
                .toList();
    }

    End.Kind kind() {
        return cut.outgoing() ? End.Kind.PUT : End.Kind.TAKE;
    }

    List<Integer> ends() {
        return nodes.stream().flatMap(node -> node.ends.stream()).sorted().toList();
    }

    /** Whether one end says less than its rules do. */
    boolean isWorthFolding() {
        return nodes.size() > 1 || nodes.getFirst().ends.size() > 1;
    }

    private static Optional<Branch> behind(Cut cut, List<Node> all) {
        boolean merges = cut.outgoing();
        List<Node> found = new ArrayList<>(List.of(all.get(cut.node())));
        for (int place = 0; place < found.size(); place++) {
            Node node = found.get(place);
            List<Fragment.Atom> nearer = merges ? node.readers : node.writers;
            List<Fragment.Atom> further = merges ? node.writers : node.readers;
            int nearerCuts = merges ? node.outgoingCuts : node.incomingCuts;
            int furtherCuts = merges ? node.incomingCuts : node.outgoingCuts;
            if (nearer.size() + nearerCuts != 1
                    || (furtherCuts > 0 && place > 0)
                    || (further.isEmpty() && node.ends.isEmpty())) {
                return Optional.empty();
            }
            for (Fragment.Atom atom : further) {
                Primitive channel = atom.primitive();
                boolean fits = merges ? Pipeline.admits(channel) : channel instanceof Primitive.Router;
                if (!fits && !(channel instanceof Primitive.Sync)) {
                    return Optional.empty();
                }
                (merges ? atom.inputs() : atom.outputs()).forEach(next -> found.add(all.get(next)));
            }
        }
        return Optional.of(new Branch(cut, found));
    }
}
