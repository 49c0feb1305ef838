package dev.tidelock.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.Reference;
import dev.tidelock.verify.reference.Request;
import dev.tidelock.verify.reference.State;
import dev.tidelock.verify.reference.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reference semantics of one deployed region, in which each end of a buffer is a port. Ends are numbered through the fragments. */
final class RegionReference {
    /** The reference's cost is exponential. */
    private static final int MOST_PARTS = 16;

    /** An item, a cell's content, or, with no value, a place. A closed one is in no step, and its buffer is no reason either. */
    record Supply(int end, @Nullable Value value, boolean isClosed) {
        Supply(int end, @Nullable Value value) {
            this(end, value, false);
        }
    }

    private record Question(Supply request, Set<Supply> others, Set<Integer> usedEnds) {}

    private final List<String> nodes = new ArrayList<>();
    private final List<Connector.Port> ports = new ArrayList<>();
    private final List<Connector.Channel> channels = new ArrayList<>();
    private final Map<Integer, State.Cell> cells = new HashMap<>();
    private final Map<Question, Boolean> answers = new HashMap<>();
    private final Reference reference;
    private boolean hasChecks;

    RegionReference(List<Fragment> fragments) {
        Map<Integer, Integer> firstHalves = new HashMap<>();
        int firstEnd = 0;
        for (Fragment fragment : fragments) {
            int firstNode = nodes.size();
            fragment.nodes().forEach(_ -> addNode());
            for (Fragment.Atom atom : fragment.atoms()) {
                addAtom(atom, firstNode, firstEnd);
            }
            for (End end : fragment.ends()) {
                addEnd(end, firstNode, firstEnd++);
            }
            for (Cut cut : fragment.cuts()) {
                int node = firstNode + cut.node();
                Integer other = firstHalves.putIfAbsent(cut.wire(), node);
                if (other != null) {
                    addChannel(new Primitive.Sync(), cut.outgoing() ? node : other, cut.outgoing() ? other : node);
                }
            }
        }
        reference = new Reference(new Connector(nodes, ports, channels));
    }

    /** Not if the region is large, or if a check may fail on a value that is nobody's item. */
    boolean canAnswer() {
        return !(hasChecks && count(Primitive.SyncSpout.class) + count(Primitive.Rules.class) > 0)
                && ports.size() + channels.size() - count(Primitive.Sync.class) <= MOST_PARTS;
    }

    /** Whether a request can rule out the only steps of another. */
    boolean hasRivals() {
        return count(Primitive.Lossy.class) + count(Primitive.PriorityMerger.class) > 0;
    }

    /**
     * Whether an allowed step serves the request, if the region has only that and the others.
     *
     * @param usedEnds those at which steps took place about then
     */
    boolean serves(Supply request, Set<Supply> others, Set<Integer> usedEnds) {
        return answers.computeIfAbsent(new Question(request, others, usedEnds), _ -> {
            Request asked = new Request("" + request.end(), "asked", request.value());
            List<Request> pending = new ArrayList<>(List.of(asked));
            Map<State.Cell, Value> contents = new HashMap<>();
            List<Request> closed = new ArrayList<>();
            for (Supply other : others) {
                if (cells.containsKey(other.end())) {
                    contents.put(cells.get(other.end()), requireNonNull(other.value()));
                } else {
                    pending.add(new Request("" + other.end(), "" + pending.size(), other.value()));
                    if (other.isClosed()) {
                        closed.add(pending.getLast());
                    }
                }
            }
            State state = new State(Map.of(), contents);
            List<Step> steps = reference.steps(state, pending);
            // The reference also joins unrelated firings. One that may fire alone must, so if it has, it was no
            // partner.
            List<Map<Request, Value>> firedAlone = steps.stream()
                    .filter(Step::connected)
                    .map(Step::served)
                    .filter(served -> !served.isEmpty() && !served.containsKey(asked))
                    .filter(served -> served.keySet().stream()
                            .allMatch(other -> usedEnds.contains(Integer.valueOf(other.port()))))
                    .toList();
            return steps.stream()
                    .filter(step -> step.parts().stream().noneMatch(firedAlone::contains))
                    .anyMatch(step ->
                            step.served().containsKey(asked) && closed.stream().noneMatch(step.served()::containsKey));
        });
    }

    private long count(Class<? extends Primitive> kind) {
        return channels.stream()
                .filter(channel -> kind.isInstance(channel.primitive()))
                .count();
    }

    private int addNode() {
        nodes.add("n" + nodes.size());
        return nodes.size() - 1;
    }

    private void addChannel(Primitive primitive, int from, int to) {
        channels.add(new Connector.Channel(primitive, List.of(from), List.of(to), ""));
    }

    /** An item that fails a keyed buffer's check is refused or set aside, so it does not stay as a partner. */
    private void addAtom(Fragment.Atom atom, int firstNode, int firstEnd) {
        for (int cell = 0; cell < atom.cells().size(); cell++) {
            cells.put(firstEnd + atom.cells().get(cell), new State.Cell(channels.size(), cell));
        }
        boolean isCheck =
                atom.primitive() instanceof Primitive.InletCheck || atom.primitive() instanceof Primitive.ResultCheck;
        hasChecks |= isCheck;
        channels.add(new Connector.Channel(
                isCheck ? new Primitive.Sync() : atom.primitive(),
                atom.inputs().stream().map(node -> firstNode + node).toList(),
                atom.outputs().stream().map(node -> firstNode + node).toList(),
                ""));
    }

    private void addEnd(End end, int firstNode, int number) {
        if (end.node() != End.NO_NODE) {
            int node = end.lossy() || end.stamps() ? addNode() : firstNode + end.node();
            if (end.stamps()) {
                addChannel(new Primitive.Stamp(), node, firstNode + end.node());
            }
            if (end.lossy()) {
                addChannel(new Primitive.Lossy(), firstNode + end.node(), node);
            }
            ports.add(new Connector.Port("" + number, node, end.kind().source() ? Operation.PUT : Operation.TAKE));
        }
    }
}
