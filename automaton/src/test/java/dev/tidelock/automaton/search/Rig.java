package dev.tidelock.automaton.search;

import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One fragment built by hand, and the requests at its ends. An end is named like its node. */
final class Rig implements Ends {
    private record Request(Value item, long since) {}

    final Step step = new Step();
    final Set<String> unstable = new HashSet<>();

    /** How often the automaton has asked whether an end is ready. */
    long looks;

    private final Map<String, Integer> nodeNumbers = new HashMap<>();
    private final Map<String, Integer> endNumbers = new HashMap<>();
    private final List<String> nodes = new ArrayList<>();
    private final List<Fragment.Atom> atoms = new ArrayList<>();
    private final List<End> ends = new ArrayList<>();
    private final List<Cut> cuts = new ArrayList<>();
    private final List<List<Request>> requests = new ArrayList<>();
    private final Map<Integer, @Nullable Value> cells = new HashMap<>();
    private final Set<Integer> uncertain = new HashSet<>();
    private @Nullable Automaton automaton;
    private long clock;

    /** Adds a channel. Names are separated by spaces. */
    Rig add(Primitive primitive, String inputs, String outputs) {
        List<Integer> cellEnds = new ArrayList<>();
        if (primitive instanceof Primitive.Rules rules) {
            for (Primitive.Cell cell : rules.cells()) {
                cellEnds.add(ends.size());
                cells.put(ends.size(), cell.initial());
                addEnd(new End(End.Kind.CELL, cell.name(), End.NO_NODE, false, cell.initial()));
            }
        }
        atoms.add(new Fragment.Atom(primitive, nodes(inputs), nodes(outputs), cellEnds));
        return this;
    }

    Rig ends(End.Kind kind, String names) {
        nodes(names).forEach(node -> addEnd(new End(kind, nodes.get(node), node, false, null)));
        return this;
    }

    Rig ports(String puts, String takes) {
        return ends(End.Kind.PUT, puts).ends(End.Kind.TAKE, takes);
    }

    Rig addEnd(End end) {
        endNumbers.put(end.name(), ends.size());
        ends.add(end);
        requests.add(new ArrayList<>());
        return this;
    }

    Rig cut(String node, boolean outgoing, int neighbour) {
        cuts.add(new Cut(cuts.size(), nodes(node).getFirst(), outgoing, neighbour));
        return this;
    }

    Fragment fragment() {
        return new Fragment(0, 0, 0, nodes, atoms, ends, cuts);
    }

    Automaton automaton() {
        if (automaton == null) {
            automaton = Automaton.of(List.of(fragment()), this);
        }
        return automaton;
    }

    int end(String name) {
        return endNumbers.getOrDefault(name, -1);
    }

    /** Each request at a source counts as one from a client of its own. */
    Rig request(int end, Value item) {
        requests.get(end).add(new Request(item, ++clock));
        automaton().wake(end);
        return this;
    }

    Rig put(String name, String json) {
        return request(end(name), Value.json(json));
    }

    /** Adds a request at each end. A source's item is its name. */
    Rig request(String names) {
        words(names).forEach(name -> put(name, '"' + name + '"'));
        return this;
    }

    Rig withdraw(String name) {
        requests.get(end(name)).removeFirst();
        return this;
    }

    Rig setCertain(String name, boolean certain) {
        if (certain) {
            uncertain.remove(end(name));
        } else {
            uncertain.add(end(name));
        }
        automaton().wake(end(name));
        return this;
    }

    boolean advance() {
        if (!automaton().next(step)) {
            return false;
        }
        for (int use = 0; use < step.uses(); use++) {
            if (ends.get(step.end(use)).kind() == End.Kind.CELL) {
                cells.put(step.end(use), step.value(use));
            } else {
                requests.get(step.end(use)).remove(step.choice(use));
            }
        }
        return true;
    }

    /** Fires a step and tells it: sources by name, sinks and cells with their values, and then the reasons. */
    String fire() {
        if (!advance()) {
            return "idle";
        }
        Set<String> uses = new TreeSet<>();
        for (int use = 0; use < step.uses(); use++) {
            End end = ends.get(step.end(use));
            uses.add(end.name() + (end.kind().source() ? "" : "=" + step.value(use)));
        }
        Set<String> reasons = new TreeSet<>();
        for (int i = 0; i < step.reasons(); i++) {
            reasons.add(ends.get(step.reason(i)).name());
        }
        return (String.join(" ", uses) + (reasons.isEmpty() ? "" : " because " + String.join(" ", reasons)))
                .replace("\"", "");
    }

    List<String> explain(String name) {
        return automaton().explain(end(name)).stream()
                .map(obstacle -> switch (obstacle.kind()) {
                    case END -> ends.get(obstacle.end()).name();
                    case UNSEEN -> "shard " + obstacle.shard();
                    case STRUCTURE -> obstacle.detail();
                })
                .toList();
    }

    @Override
    public boolean ready(int end) {
        looks++;
        return ends.get(end).kind() == End.Kind.CELL || !requests.get(end).isEmpty();
    }

    @Override
    public boolean drops(int end) {
        return requests.get(end).isEmpty();
    }

    @Override
    public boolean unstable(int end) {
        return unstable.contains(ends.get(end).name());
    }

    @Override
    public boolean certain(int end) {
        return uncertain.isEmpty() || !uncertain.contains(end);
    }

    @Override
    public long since(int end) {
        return requests.get(end).isEmpty() ? 0 : requests.get(end).getFirst().since();
    }

    @Override
    public long since(int end, int choice) {
        return requests.get(end).get(choice).since();
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        return choice < requests.get(end).size() ? requests.get(end).get(choice).item() : null;
    }

    @Override
    public @Nullable Value cell(int end) {
        return cells.get(end);
    }

    private List<Integer> nodes(String names) {
        return words(names).stream()
                .map(name -> nodeNumbers.computeIfAbsent(name, _ -> {
                    nodes.add(name);
                    return nodes.size() - 1;
                }))
                .toList();
    }

    private static List<String> words(String names) {
        return Arrays.stream(names.split(" ")).filter(name -> !name.isEmpty()).toList();
    }
}
