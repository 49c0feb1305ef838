package dev.tidelock.verify;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Filters;
import dev.tidelock.verify.meaning.Filters.Verdict;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Works out a {@link Route} by following an item through the graph. Every bound errs on the side of allowing more. */
final class RouteFinder {
    private final Wiring wiring;
    private final Filters.Shape shape;
    private final int start;
    /** Nodes at which the item may no longer be what was put. */
    private final BitSet altered = new BitSet();
    /** Nodes on or behind a cycle or an automaton, which the item may reach any number of times. */
    private final BitSet wild = new BitSet();

    private final BitSet reached;
    /** The reached nodes that are not wild, sources first. */
    private final List<Integer> order;

    private final BitSet buffers = new BitSet();
    private final BitSet deadLetterBuffers = new BitSet();
    private boolean drains = true;

    private RouteFinder(Wiring wiring, int start, Filters.Shape shape) {
        this.wiring = wiring;
        this.shape = shape;
        this.start = start;
        wiring.downstream(start, _ -> true).stream().forEach(this::markAltered);
        reached = wiring.downstream(start, this::mayPass);
        List<Integer> acyclic = wiring.inFlowOrder(reached, this::mayPass);
        wild.or(reached);
        acyclic.forEach(wild::clear);
        for (int node : acyclic) {
            wiring.successors(node, channel -> wild.get(node) || isAutomaton(channel)).stream()
                    .filter(reached::get)
                    .forEach(wild::set);
        }
        order = acyclic.stream().filter(node -> !wild.get(node)).toList();
    }

    static Route find(Wiring wiring, int node, Filters.Shape shape) {
        return new RouteFinder(wiring, node, shape).route();
    }

    private void markAltered(int node) {
        for (int next : wiring.successors(node, channel -> isAutomaton(channel) || isTransformer(channel))) {
            if (!altered.get(next)) {
                altered.or(wiring.downstream(next, _ -> true));
            }
        }
    }

    /** A join or jobs counts as one, since what leaves it cannot be told from one item. */
    private boolean isAutomaton(int channel) {
        return wiring.primitive(channel) instanceof Primitive.Rules || Values.regroups(wiring.primitive(channel));
    }

    private boolean isTransformer(int channel) {
        return wiring.primitive(channel) instanceof Primitive.Transformer
                || wiring.primitive(channel) instanceof Primitive.Stamp;
    }

    /** Any channel but a filter passes. */
    private Verdict verdict(int channel) {
        if (!(wiring.primitive(channel) instanceof Primitive.Filter)) {
            return Verdict.PASS;
        }
        return altered.get(wiring.node(wiring.inputs(channel)[0])) ? Verdict.OPEN : shape.verdict(channel);
    }

    private boolean mayPass(int channel) {
        return verdict(channel) != Verdict.DROP;
    }

    private Route route() {
        for (int node : reached.stream().toArray()) {
            for (int reader : wiring.readers(node)) {
                if (wiring.isBuffer(wiring.wire(reader).channel())) {
                    inspectExit(wiring.wire(reader).channel());
                }
            }
        }
        drains &= wild.isEmpty();
        Map<Integer, Long> lanes = lanes();
        Map<Integer, Route.Arrival> arrivals = new TreeMap<>();
        List<Route.Share> shares = new ArrayList<>();
        for (BitSet ports : portGroups()) {
            Route.Share share = share(ports);
            if (ports.cardinality() == 1) {
                int port = ports.nextSetBit(0);
                long lane = lanes.getOrDefault(wiring.portNode(port), Route.MIXED);
                arrivals.put(port, new Route.Arrival(lane, share.most(), share.altered()));
                shares.add(share);
            } else if (share.least() > 0 || share.most() == 1) {
                shares.add(share);
            }
        }
        return new Route(arrivals, shares, buffers, drains);
    }

    /** Looks at the step that takes the item out of a buffer: whether it can be held up, and whether it can fail. */
    private void inspectExit(int buffer) {
        buffers.set(buffer);
        // Its items may not be due yet.
        drains &= !(wiring.primitive(buffer) instanceof Primitive.Keyed);
        Set<Integer> seen = new LinkedHashSet<>();
        ArrayDeque<Integer> open = new ArrayDeque<>(
                Arrays.stream(wiring.outputs(buffer)).mapToObj(wiring::node).toList());
        while (!open.isEmpty()) {
            int node = open.remove();
            if (!seen.add(node)) {
                // Two copies that meet in one step can block each other.
                drains = false;
                continue;
            }
            for (int reader : wiring.readers(node)) {
                int channel = wiring.wire(reader).channel();
                if (channel == Wiring.NONE) {
                    continue;
                }
                drains &= switch (wiring.primitive(channel)) {
                    case Primitive.SyncDrain _, Primitive.AsyncDrain _, Primitive.PriorityMerger _ -> false;
                    case Primitive.Rules _ -> false;
                    case Primitive.Router _ -> wiring.outputs(channel).length > 0;
                    default -> true;
                };
                Verdict verdict = verdict(channel);
                if (verdict == Verdict.OPEN
                        || verdict == Verdict.FAIL
                        || isTransformer(channel)
                        || isAutomaton(channel)) {
                    deadLetterBuffers.set(buffer);
                }
            }
            open.addAll(wiring.successors(node, channel -> !wiring.isBuffer(channel) && mayPass(channel)));
        }
    }

    /** By node, for those that are not wild. */
    private Map<Integer, Long> lanes() {
        Map<Integer, Long> lanes = new HashMap<>(Map.of(start, Route.DIRECT));
        for (int node : order) {
            long lane = lanes.getOrDefault(node, Route.MIXED);
            for (int reader : wiring.readers(node)) {
                int channel = wiring.wire(reader).channel();
                if (channel != Wiring.NONE && mayPass(channel)) {
                    long onward = lane != Route.MIXED && wiring.isBuffer(channel) ? Values.mix(lane, channel) : lane;
                    for (int output : wiring.outputs(channel)) {
                        lanes.merge(wiring.node(output), onward, Route::meet);
                    }
                }
            }
        }
        wild.stream().forEach(lanes::remove);
        return lanes;
    }

    /** The sets of ports that are worth counting together: each alone, all, and those between which routers choose. */
    private Set<BitSet> portGroups() {
        Map<Integer, List<BitSet>> groupsAt = new HashMap<>();
        for (int node : order.reversed()) {
            Set<BitSet> groups = new LinkedHashSet<>();
            for (int reader : wiring.readers(node)) {
                int channel = wiring.wire(reader).channel();
                if (channel == Wiring.NONE) {
                    groups.add(only(wiring.wire(reader).index()));
                } else if (mayPass(channel)) {
                    groups.addAll(eitherOutput(channel, groupsAt));
                }
            }
            groupsAt.put(node, List.copyOf(groups));
        }
        Set<BitSet> groups = new LinkedHashSet<>();
        BitSet all = new BitSet();
        for (int port = 0; port < wiring.portCount(); port++) {
            if (!wiring.isPut(port) && reached.get(wiring.portNode(port))) {
                groups.add(only(port));
                all.set(port);
            }
        }
        groups.addAll(groupsAt.getOrDefault(start, List.of()));
        if (!all.isEmpty()) {
            groups.add(all);
        }
        return groups;
    }

    /** Unites the first groups of all outputs, then the second ones, and so on. */
    private List<BitSet> eitherOutput(int channel, Map<Integer, List<BitSet>> groupsAt) {
        List<List<BitSet>> branches = new ArrayList<>();
        for (int output : wiring.outputs(channel)) {
            branches.add(groupsAt.getOrDefault(wiring.node(output), List.of()));
        }
        branches.removeIf(List::isEmpty);
        List<BitSet> united = new ArrayList<>();
        for (int index = 0; index < branches.stream().mapToInt(List::size).max().orElse(0); index++) {
            BitSet union = new BitSet();
            for (List<BitSet> branch : branches) {
                union.or(branch.get(Math.min(index, branch.size() - 1)));
            }
            united.add(union);
        }
        return united;
    }

    private static BitSet only(int port) {
        BitSet set = new BitSet();
        set.set(port);
        return set;
    }

    private Route.Share share(BitSet ports) {
        long[] least = new long[wiring.nodeCount()];
        long[] most = new long[wiring.nodeCount()];
        for (int node : order.reversed()) {
            for (int reader : wiring.readers(node)) {
                int channel = wiring.wire(reader).channel();
                if (channel == Wiring.NONE && ports.get(wiring.wire(reader).index())) {
                    least[node]++;
                    most[node]++;
                } else if (channel != Wiring.NONE && mayPass(channel)) {
                    // Only a router has several outputs here, and it uses one.
                    long fewest = mayDrop(channel) ? 0 : Route.MANY;
                    long greatest = 0;
                    for (int output : wiring.outputs(channel)) {
                        fewest = Math.min(fewest, least[wiring.node(output)]);
                        greatest = Math.max(greatest, most[wiring.node(output)]);
                    }
                    least[node] = Math.min(Route.MANY, least[node] + fewest);
                    most[node] = Math.min(Route.MANY, most[node] + greatest);
                }
            }
        }
        boolean anyWild = ports.stream().anyMatch(port -> wild.get(wiring.portNode(port)));
        boolean anyAltered = ports.stream().anyMatch(port -> altered.get(wiring.portNode(port)));
        return new Route.Share(ports, least[start], anyWild ? Route.MANY : most[start], anyAltered);
    }

    private boolean mayDrop(int channel) {
        return wiring.outputs(channel).length == 0
                || wiring.primitive(channel) instanceof Primitive.Lossy
                || verdict(channel) != Verdict.PASS
                || deadLetterBuffers.get(channel);
    }
}
