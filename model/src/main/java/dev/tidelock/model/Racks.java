package dev.tidelock.model;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Connector.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The bags and pools of a connector, which choose their items one after another. */
public final class Racks {
    private final List<Channel> channels;

    /** By node, the synchronous channels that write it. */
    private final Map<Integer, List<Channel>> writers = new HashMap<>();

    private final Map<Integer, Channel> readers = new HashMap<>();
    private final Map<Integer, Integer> poolsByOutput = new HashMap<>();
    private final int[] turns;
    private final BitSet begun = new BitSet();
    private int lastTurn;

    private Racks(Connector connector) {
        channels = connector.channels();
        turns = new int[channels.size()];
    }

    public static boolean isRack(Primitive primitive) {
        return primitive instanceof Primitive.Keyed keyed && keyed.isRack();
    }

    /**
     * By channel, the place of a rack in the order of choosing, from 1, and otherwise 0. Bags come first, and then pools, each as they were
     * declared. A pool whose item can ask another comes before that one.
     *
     * @throws IllegalArgumentException if a pool's item can come to that pool's {@code ask}, or unchanged to its {@code add}, in the same step
     */
    public static int[] turns(Connector connector) {
        Racks racks = new Racks(connector);
        if (connector.channels().stream().anyMatch(channel -> isRack(channel.primitive()))) {
            racks.index();
            racks.poolsByOutput.values().stream().sorted().forEach(racks::numberAfterItsAskers);
            racks.poolsByOutput.values().stream().sorted().forEach(racks::requireNoReturn);
        }
        return racks.turns;
    }

    /** One for each pool whose item can come back to it, changed, in the step that gives it. That works only if it gets a new id. */
    public static List<String> warnings(Connector connector) {
        Racks racks = new Racks(connector);
        if (connector.channels().stream().anyMatch(channel -> channel.primitive() instanceof Primitive.Pool)) {
            racks.index();
        }
        return racks.poolsByOutput.values().stream()
                .sorted()
                .filter(pool -> racks.feeders(racks.add(pool)).anyMatch(pool::equals))
                .map(
                        pool -> racks.channels.get(pool).origin()
                                + ": what this pool gives can reach its add in the same step, while it still holds that id; unless it gets a new id on the way, put a fifo between them")
                .distinct()
                .toList();
    }

    /** An item that comes back as it is would still be held, and so count as a duplicate of itself. */
    private void requireNoReturn(int pool) {
        if (upstream(add(pool), Racks::leavesUnchanged).containsAll(picker(pool).outputs())) {
            throw new IllegalArgumentException(channels.get(pool).origin()
                    + ": what a pool gives cannot lead to its own add without a buffer between them, such as a fifo");
        }
    }

    private static boolean leavesUnchanged(Channel channel) {
        return switch (channel.primitive()) {
            case Primitive.Sync _,
                    Primitive.Lossy _,
                    Primitive.Filter _,
                    Primitive.Router _,
                    Primitive.PriorityMerger _ -> true;
            default -> false;
        };
    }

    private int add(int pool) {
        return channels.get(pool).inputs().get(Primitive.Pool.ADD);
    }

    private Channel picker(int pool) {
        return requireNonNull(readers.get(channels.get(pool).outputs().getFirst()));
    }

    /** It also numbers the bags. */
    private void index() {
        for (int index = 0; index < channels.size(); index++) {
            Channel channel = channels.get(index);
            if (channel.primitive() instanceof Primitive.Pool) {
                poolsByOutput.put(channel.outputs().getFirst(), index);
            } else if (isRack(channel.primitive())) {
                turns[index] = ++lastTurn;
            } else if (!(channel.primitive() instanceof Primitive.Keyed
                    || channel.primitive() instanceof Primitive.Fifo)) {
                channel.inputs().forEach(node -> readers.put(node, channel));
                channel.outputs()
                        .forEach(node -> writers.computeIfAbsent(node, _ -> new ArrayList<>())
                                .add(channel));
            }
        }
    }

    private void numberAfterItsAskers(int pool) {
        Deque<Integer> path = new ArrayDeque<>(List.of(pool));
        while (turns[pool] == 0) {
            int last = path.element();
            begun.set(last);
            OptionalInt asker = askers(last).filter(other -> turns[other] == 0).min();
            if (asker.isEmpty()) {
                turns[path.pop()] = ++lastTurn;
            } else if (begun.get(asker.getAsInt())) {
                throw new IllegalArgumentException(channels.get(last).origin()
                        + ": what a pool gives cannot lead to its own ask without a buffer between them");
            } else {
                path.push(asker.getAsInt());
            }
        }
    }

    /** The pools whose items can get to this one's {@code ask} within a step. */
    private IntStream askers(int pool) {
        return feeders(picker(pool).inputs().get(Primitive.Pool.ASK));
    }

    /** The pools whose items can get to that node within a step. */
    private IntStream feeders(int node) {
        return upstream(node, _ -> true).stream()
                .filter(poolsByOutput::containsKey)
                .mapToInt(poolsByOutput::get);
    }

    /** The nodes whose items can get to that one within a step, through such channels. */
    private Set<Integer> upstream(int node, Predicate<Channel> passes) {
        Set<Integer> reached = new HashSet<>(Set.of(node));
        Deque<Integer> open = new ArrayDeque<>(reached);
        while (!open.isEmpty()) {
            for (Channel writer : writers.getOrDefault(open.remove(), List.of())) {
                if (passes.test(writer)) {
                    writer.inputs().stream().filter(reached::add).forEach(open::add);
                }
            }
        }
        return reached;
    }
}
