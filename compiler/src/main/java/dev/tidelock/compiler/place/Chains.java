package dev.tidelock.compiler.place;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.tidelock.compiler.Wiring;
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
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Fuses fifos that follow each other with nothing but plain nodes and syncs between them. The fused buffer behaves as
 * the chain does when each hidden move is made as soon as it can be.
 */
public final class Chains {
    /**
     * One or more fifos as one buffer.
     *
     * @param initial oldest first
     * @param inner the nodes between the fifos, which no fragment has
     */
    public record Chain(int from, int to, int capacity, List<Value> initial, List<Integer> inner) {}

    /** The way from the fifo {@code before}, through {@code nodes}, to the next {@code fifo}. */
    private record Link(int before, int fifo, List<Integer> nodes) {}

    private final Wiring wiring;
    private final Supplier<RegionNeeds> needs;
    private final List<Chain> chains = new ArrayList<>();
    private final BitSet innerNodes = new BitSet();

    Chains(Wiring wiring, int[] pins) {
        this(wiring, link -> keepsPins(wiring, link, pins));
    }

    private Chains(Wiring wiring, Predicate<Link> fusible) {
        this.wiring = wiring;
        needs = Suppliers.memoize(() -> new RegionNeeds(wiring));
        int[] fifos = IntStream.range(0, wiring.connector.channels().size())
                .filter(channel -> Wiring.isFifo(wiring.channel(channel)))
                .toArray();
        Map<Integer, Link> links = new HashMap<>();
        BitSet followers = new BitSet();
        for (int fifo : fifos) {
            linkAfter(fifo).filter(fusible).ifPresent(link -> {
                links.put(fifo, link);
                followers.set(link.fifo());
            });
        }
        BitSet done = new BitSet();
        Arrays.stream(fifos).filter(fifo -> !followers.get(fifo)).forEach(fifo -> fuse(fifo, links, done));
        // Left over are closed rings, and what did not fit the largest capacity.
        Arrays.stream(fifos).forEach(fifo -> fuse(fifo, links, done));
    }

    /** The chains of a plan that was made earlier, given the nodes at which its buffers begin. */
    public static Chains beginningAt(Wiring wiring, IntPredicate beginsBuffer) {
        return new Chains(wiring, link -> !beginsBuffer.test(link.nodes().getLast()));
    }

    public List<Chain> all() {
        return chains;
    }

    /**
     * The chains that only placement or the largest capacity keeps apart, each list from its writer to its reader. Every
     * placement has the same lines, in the same order, closed rings aside.
     */
    public List<List<Chain>> lines() {
        Map<Integer, Chain> byFirstNode = new HashMap<>();
        chains.forEach(chain -> byFirstNode.put(chain.from(), chain));
        IdentityHashMap<Chain, Chain> next = new IdentityHashMap<>();
        Set<Chain> followers = Sets.newIdentityHashSet();
        for (Chain chain : chains) {
            List<Integer> way = wayToFifo(chain.to());
            if (!way.isEmpty()) {
                next.put(chain, byFirstNode.get(way.getLast()));
                followers.add(next.get(chain));
            }
        }
        List<List<Chain>> lines = new ArrayList<>();
        Set<Chain> done = Sets.newIdentityHashSet();
        for (Chain first : Iterables.concat(Iterables.filter(chains, chain -> !followers.contains(chain)), chains)) {
            List<Chain> line = new ArrayList<>(1);
            for (Chain chain = first; chain != null && done.add(chain); chain = next.get(chain)) {
                line.add(chain);
            }
            if (!line.isEmpty()) {
                lines.add(line);
            }
        }
        return lines;
    }

    boolean isInner(int node) {
        return innerNodes.get(node);
    }

    /** A split buffer's halves lag behind each other, and a stale "full" or "empty" must never serve as a reason. */
    boolean maySplit(Chain chain) {
        return needs().allowsSplit(chain.from(), chain.to());
    }

    RegionNeeds needs() {
        return needs.get();
    }

    private static boolean keepsPins(Wiring wiring, Link link, int[] pins) {
        int before = pins[wiring.channel(link.before()).inputs().getFirst()];
        int after = pins[wiring.channel(link.fifo()).outputs().getFirst()];
        return link.nodes().stream()
                .allMatch(inner -> pins[inner] == Planner.NOWHERE || (pins[inner] == before && pins[inner] == after));
    }

    private Optional<Link> linkAfter(int fifo) {
        List<Integer> way = wayToFifo(wiring.channel(fifo).outputs().getFirst());
        return way.isEmpty() ? Optional.empty() : Optional.of(new Link(fifo, wiring.soleReader(way.getLast()), way));
    }

    /** The plain nodes, joined by syncs, that lead from this one to a fifo. Empty if anything else comes first. */
    private List<Integer> wayToFifo(int start) {
        List<Integer> nodes = new ArrayList<>();
        for (int node = start; wiring.isPlain(node); ) {
            nodes.add(node);
            Channel reader = wiring.channel(wiring.soleReader(node));
            if (Wiring.isFifo(reader)) {
                return nodes;
            }
            if (!(reader.primitive() instanceof Primitive.Sync)) {
                break;
            }
            node = reader.outputs().getFirst();
        }
        return List.of();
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
