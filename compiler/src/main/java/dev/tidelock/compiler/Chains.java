package dev.tidelock.compiler;

import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Fuses fifos that follow each other with nothing but plain nodes and syncs between them. The fused buffer behaves as
 * the chain does when each hidden move is made as soon as it can be.
 */
final class Chains {
    /**
     * One or more fifos as one buffer.
     *
     * @param initial oldest first
     * @param inner the nodes between the fifos, which no fragment has
     */
    record Chain(int from, int to, int capacity, List<Value> initial, List<Integer> inner) {}

    private record Link(int fifo, List<Integer> nodes) {}

    private final Wiring wiring;
    private final int[] pins;
    private final List<Chain> chains = new ArrayList<>();
    private final BitSet innerNodes = new BitSet();

    Chains(Wiring wiring, int[] pins) {
        this.wiring = wiring;
        this.pins = pins;
        int[] fifos = IntStream.range(0, wiring.connector.channels().size())
                .filter(channel -> Wiring.isFifo(wiring.channel(channel)))
                .toArray();
        Map<Integer, Link> links = new HashMap<>();
        BitSet followers = new BitSet();
        for (int fifo : fifos) {
            linkAfter(wiring.channel(fifo)).ifPresent(link -> {
                links.put(fifo, link);
                followers.set(link.fifo());
            });
        }
        BitSet done = new BitSet();
        Arrays.stream(fifos).filter(fifo -> !followers.get(fifo)).forEach(fifo -> fuse(fifo, links, done));
        // Left over are closed rings, and what did not fit the largest capacity.
        Arrays.stream(fifos).forEach(fifo -> fuse(fifo, links, done));
    }

    List<Chain> all() {
        return chains;
    }

    boolean isInner(int node) {
        return innerNodes.get(node);
    }

    /** A split buffer's halves lag behind each other, and a stale "full" or "empty" must never serve as a reason. */
    boolean maySplit(Chain chain) {
        return !wiring.needsReasons(chain.from()) && !wiring.needsReasons(chain.to());
    }

    private Optional<Link> linkAfter(Channel fifo) {
        List<Integer> nodes = new ArrayList<>();
        for (int node = fifo.outputs().getFirst(); wiring.isPlain(node); ) {
            nodes.add(node);
            Channel reader = wiring.channel(wiring.soleReader(node));
            if (Wiring.isFifo(reader)) {
                int before = pins[fifo.inputs().getFirst()];
                int after = pins[reader.outputs().getFirst()];
                boolean keepsPins = nodes.stream()
                        .allMatch(inner ->
                                pins[inner] == Planner.NOWHERE || (pins[inner] == before && pins[inner] == after));
                return keepsPins ? Optional.of(new Link(wiring.soleReader(node), nodes)) : Optional.empty();
            }
            if (!(reader.primitive() instanceof Primitive.Sync)) {
                break;
            }
            node = reader.outputs().getFirst();
        }
        return Optional.empty();
    }

    private void fuse(int first, Map<Integer, Link> links, BitSet done) {
        if (done.get(first)) {
            return;
        }
        Deque<Value> initial = new ArrayDeque<>();
        List<Integer> inner = new ArrayList<>();
        int capacity = 0;
        int last = first;
        while (true) {
            done.set(last);
            capacity += fifo(last).capacity();
            fifo(last).initial().reversed().forEach(initial::addFirst);
            Link link = links.get(last);
            if (link == null
                    || done.get(link.fifo())
                    || capacity + fifo(link.fifo()).capacity() > ConnectorLimits.FIFO_PLACES) {
                break;
            }
            inner.addAll(link.nodes());
            last = link.fifo();
        }
        inner.forEach(innerNodes::set);
        chains.add(new Chain(
                wiring.channel(first).inputs().getFirst(),
                wiring.channel(last).outputs().getFirst(),
                capacity,
                List.copyOf(initial),
                inner));
    }

    private Primitive.Fifo fifo(int channel) {
        return (Primitive.Fifo) wiring.channel(channel).primitive();
    }
}
