package dev.tidelock.automaton.search;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.automaton.cel.InletCheck;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.MergedNodes;
import dev.tidelock.model.Primitive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins fragments at their cut wires, erases every sync whose two nodes can be made one, and joins routers that feed each other. */
final class Wiring {
    static final Object BORDER = new Object();

    private static final List<String> VALUE = List.of(Expressions.ITEM);

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Atom(
            Kind kind,
            int[] inputs,
            int[] outputs,
            @Nullable Object behaviour) {
        boolean isRouter() {
            return kind == Kind.ROUTER;
        }
    }

    private record Half(Cut cut, int node) {}

    final List<End> ends = new ArrayList<>();
    final List<Cut> openCuts = new ArrayList<>();
    final List<String> nodeNames = new ArrayList<>();
    /** In the order of {@link Circuit}, and over nodes that have yet to be {@link #merged}. */
    final List<Atom> atoms = new ArrayList<>();

    private final MergedNodes nodes;

    /** @param keepsBorder whether the first fragment's cut wires stay, as syncs with the behaviour {@link #BORDER} */
    Wiring(List<Fragment> fragments, boolean keepsBorder) {
        List<Atom> channels = new ArrayList<>();
        Map<Integer, Half> unmatched = new LinkedHashMap<>();
        for (Fragment fragment : fragments) {
            int firstNode = nodeNames.size();
            int firstEnd = ends.size();
            nodeNames.addAll(fragment.nodes());
            ends.addAll(fragment.ends());
            fragment.ends().forEach(end -> atoms.add(terminal(end, firstNode)));
            fragment.atoms().forEach(atom -> channels.add(channel(atom, firstNode, firstEnd)));
            for (Cut cut : fragment.cuts()) {
                int node = firstNode + cut.node();
                Half other = unmatched.remove(cut.wire());
                if (other == null) {
                    unmatched.put(cut.wire(), new Half(cut, node));
                } else {
                    boolean border = keepsBorder
                            && cut.neighbour() == fragments.getFirst().shard();
                    channels.add(cut.outgoing() ? sync(node, other.node(), border) : sync(other.node(), node, border));
                }
            }
        }
        for (Half half : unmatched.values()) {
            openCuts.add(half.cut());
            atoms.add(terminal(half.cut().outgoing(), half.node()));
        }
        nodes = new MergedNodes(nodeNames.size());
        addWithoutSyncs(channels);
        joinRouters();
    }

    /** The node that stands for this one. */
    int merged(int node) {
        return nodes.root(node);
    }

    private void addWithoutSyncs(List<Atom> channels) {
        for (Atom atom : Iterables.concat(atoms, channels)) {
            Arrays.stream(atom.inputs()).forEach(nodes::addReader);
            Arrays.stream(atom.outputs()).forEach(nodes::addWriter);
        }
        for (Atom atom : channels) {
            if (atom.kind() != Kind.SYNC
                    || BORDER.equals(atom.behaviour())
                    || !nodes.eraseSync(atom.inputs()[0], atom.outputs()[0])) {
                atoms.add(atom);
            }
        }
    }

    /** One router keeps all its outputs in order of age, whereas {@link Outlets} looks only so far along a chain. */
    private void joinRouters() {
        List<Atom> routers = atoms.stream().filter(Atom::isRouter).toList();
        BitSet links = new BitSet();
        routers.stream()
                .flatMapToInt(router -> Arrays.stream(router.outputs()))
                .filter(nodes::hasOneReaderAndOneWriter)
                .map(this::merged)
                .forEach(links::set);
        Map<Integer, Atom> fed = new HashMap<>();
        routers.stream().filter(router -> links.get(input(router))).forEach(router -> fed.put(input(router), router));
        atoms.replaceAll(atom -> atom.isRouter() && !links.get(input(atom)) ? absorb(atom, fed) : atom);
        atoms.removeIf(atom -> atom.isRouter() && links.get(input(atom)) && !fed.containsKey(input(atom)));
    }

    /** Takes the routers behind this one out of {@code fed}, which has them by their input. */
    private Atom absorb(Atom router, Map<Integer, Atom> fed) {
        IntList outputs = new IntList();
        Deque<Integer> pending = new ArrayDeque<>(Ints.asList(router.outputs()));
        while (!pending.isEmpty()) {
            int node = pending.pop();
            Atom next = fed.remove(merged(node));
            if (next == null) {
                outputs.add(node);
            } else {
                Ints.asList(next.outputs()).reversed().forEach(pending::push);
            }
        }
        return new Atom(Kind.ROUTER, router.inputs(), outputs.toArray(), null);
    }

    private int input(Atom router) {
        return merged(router.inputs()[0]);
    }

    private static Atom sync(int from, int to, boolean border) {
        return new Atom(Kind.SYNC, new int[] {from}, new int[] {to}, border ? BORDER : null);
    }

    private static Atom terminal(End end, int firstNode) {
        return end.node() == End.NO_NODE
                ? new Atom(end.kind() == End.Kind.CELL ? Kind.CELL : Kind.SINK, IntList.NONE, IntList.NONE, null)
                : terminal(end.kind().sink(), firstNode + end.node());
    }

    private static Atom terminal(boolean sink, int node) {
        return sink
                ? new Atom(Kind.SINK, new int[] {node}, IntList.NONE, null)
                : new Atom(Kind.SOURCE, IntList.NONE, new int[] {node}, null);
    }

    private static Atom channel(Fragment.Atom atom, int firstNode, int firstEnd) {
        int[] in = shifted(atom.inputs(), firstNode);
        int[] out = shifted(atom.outputs(), firstNode);
        return switch (atom.primitive()) {
            case Primitive.Sync _, Primitive.Stamp _ -> new Atom(Kind.SYNC, in, out, null);
            case Primitive.SyncDrain _ -> new Atom(Kind.SYNC_DRAIN, in, out, null);
            case Primitive.AsyncDrain _ -> new Atom(Kind.ASYNC_DRAIN, in, out, null);
            case Primitive.SyncSpout _ -> new Atom(Kind.SPOUT, in, out, null);
            case Primitive.Lossy _ -> new Atom(Kind.LOSSY, in, out, null);
            case Primitive.Router _ -> new Atom(Kind.ROUTER, in, out, null);
            case Primitive.PriorityMerger _ -> new Atom(Kind.PRIORITY_MERGER, in, out, null);
            case Primitive.Filter(String text) -> new Atom(Kind.FILTER, in, out, Expressions.compile(text, VALUE));
            case Primitive.Transformer(String text) ->
                new Atom(Kind.TRANSFORMER, in, out, Expressions.compile(text, VALUE));
            case Primitive.Rules rules ->
                new Atom(
                        Kind.RULES,
                        in,
                        out,
                        new RuleTable(rules, in.length, out.length, shifted(atom.cells(), firstEnd)));
            case Primitive.InletCheck check ->
                new Atom(Kind.TRANSFORMER, in, out, Expression.checking(new InletCheck(check)));
            case Primitive.ResultCheck _ -> new Atom(Kind.TRANSFORMER, in, out, Expression.checkingResult());
            case Primitive.Fifo _, Primitive.Keyed _ ->
                throw new IllegalArgumentException("a buffer has ends, and is no atom");
        };
    }

    private static int[] shifted(List<Integer> indexes, int offset) {
        int[] shifted = Ints.toArray(indexes);
        Arrays.setAll(shifted, index -> shifted[index] + offset);
        return shifted;
    }
}
