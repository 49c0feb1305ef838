package dev.tidelock.verify.search;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Failures;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the search needs to know of a connector's structure. An <em>origin</em> is where a value can start in a step: a
 * put port, the reading half of a buffer, a spout or an automaton. It is named by its first writing wire.
 */
final class Layout {
    /** One synchronous region. */
    static final class Region {
        final List<Integer> origins = new ArrayList<>();
        final List<Integer> popped = new ArrayList<>();
        final List<Integer> pushed = new ArrayList<>();
        /** The wires by which buffers give items. */
        final List<Integer> outlets = new ArrayList<>();
        /** The automata that have cells. */
        final Set<Integer> withCells = new TreeSet<>();
        /** The wires by which buffers give items that meet an expression. */
        final List<Integer> fallible = new ArrayList<>();

        /** The automata whose cells' contents meet an expression. */
        final Set<Integer> fallibleAutomata = new TreeSet<>();
        /** The channels that evaluate those expressions. */
        final BitSet cellReaders = new BitSet();

        int mergers;
        boolean lossy;
        boolean automata;
        boolean racks;
        /** Whether its possible next moves are known before its neighbours have made theirs, and cannot harm them. */
        boolean foreseeable;

        /** Whether a move may be ruled out because of what else could have happened. */
        boolean contextual() {
            return lossy || mergers > 0;
        }

        boolean keepsWires() {
            return contextual() || racks;
        }

        boolean stateless() {
            return !automata && popped.isEmpty() && pushed.isEmpty();
        }
    }

    final Wiring wiring;
    final List<Region> regions = new ArrayList<>();
    private final Map<Integer, int[]> originsAbove = new HashMap<>();

    Layout(Wiring wiring) {
        this.wiring = wiring;
        IntStream.range(0, wiring.regionCount()).forEach(_ -> regions.add(new Region()));
        for (int wire = 0; wire < wiring.wireCount(); wire++) {
            survey(wire);
        }
        BitSet onOrBehindCycles = new BitSet();
        onOrBehindCycles.set(0, wiring.nodeCount());
        wiring.inFlowOrder(onOrBehindCycles, _ -> true).forEach(onOrBehindCycles::clear);
        regions.forEach(region -> region.foreseeable = foreseeable(region, onOrBehindCycles));
    }

    private void survey(int wire) {
        Region region = regions.get(regionOf(wire));
        int channel = wiring.wire(wire).channel();
        if (originOf(wire) == wire) {
            region.origins.add(wire);
        }
        if (channel == Wiring.NONE) {
            return;
        }
        switch (wiring.primitive(channel)) {
            case Primitive.Fifo _, Primitive.Keyed _
            when wiring.wire(wire).writes() -> {
                region.popped.add(channel);
                region.outlets.add(wire);
                region.racks |= wiring.turn(wiring.wire(wire)) > 0;
                if (Failures.canFailFrom(wiring, wiring.node(wire))) {
                    region.fallible.add(wire);
                }
            }
            case Primitive.Fifo _, Primitive.Keyed _ -> region.pushed.add(channel);
            case Primitive.Lossy _ -> region.lossy = true;
            case Primitive.PriorityMerger _ ->
                region.mergers += wiring.wire(wire).writes() ? 1 : 0;
            case Primitive.Rules automaton -> {
                region.automata = true;
                if (!automaton.cells().isEmpty()) {
                    region.withCells.add(channel);
                    Failures.fallibleInOrBehind(wiring, channel).forEach(reader -> {
                        region.fallibleAutomata.add(channel);
                        region.cellReaders.set(reader);
                    });
                }
            }
            default -> {}
        }
    }

    private boolean foreseeable(Region region, BitSet onOrBehindCycles) {
        boolean onlyPuts =
                region.origins.stream().allMatch(wire -> wiring.wire(wire).channel() == Wiring.NONE);
        // An item that circles would be moved for ever.
        boolean oneBuffer = region.origins.size() == 1
                && region.popped.size() == 1
                && !onOrBehindCycles.get(wiring.node(region.origins.getFirst()));
        boolean fillMatters = (region.contextual() && !region.stateless())
                || region.popped.stream()
                        .anyMatch(buffer -> regions.get(writerOf(buffer)).contextual())
                || region.pushed.stream()
                        .anyMatch(buffer -> regions.get(readerOf(buffer)).contextual());
        boolean orderMatters = Stream.concat(region.popped.stream(), region.pushed.stream())
                .map(wiring::primitive)
                .anyMatch(Values::regroups);
        return (onlyPuts || oneBuffer) && !fillMatters && !orderMatters;
    }

    int regionOf(int wire) {
        return wiring.region(wiring.node(wire));
    }

    /** The region that pushes into a buffer. */
    int writerOf(int buffer) {
        return regionOf(wiring.inputs(buffer)[0]);
    }

    /** The region that pops a buffer. */
    int readerOf(int buffer) {
        return regionOf(wiring.outputs(buffer)[0]);
    }

    /** The origin to which a wire belongs, or {@link Wiring#NONE}. */
    int originOf(int wire) {
        int channel = wiring.wire(wire).channel();
        if (!wiring.wire(wire).writes()) {
            return Wiring.NONE;
        }
        if (channel == Wiring.NONE) {
            return wire;
        }
        return switch (wiring.primitive(channel)) {
            case Primitive.Fifo _, Primitive.SyncSpout _, Primitive.Rules _ -> wiring.outputs(channel)[0];
            case Primitive.Keyed _ -> wire;
            default -> Wiring.NONE;
        };
    }

    /** The origins from which an item can reach a node within one step. */
    int[] originsAbove(int node) {
        return originsAbove.computeIfAbsent(
                node,
                _ -> wiring.upstream(node, channel -> !wiring.isBuffer(channel)).stream()
                        .flatMap(above -> Arrays.stream(wiring.writers(above)))
                        .map(this::originOf)
                        .filter(origin -> origin != Wiring.NONE)
                        .distinct()
                        .toArray());
    }
}
