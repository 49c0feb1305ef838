package dev.tidelock.engine.buffer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ways that items can take through one part, as a directed graph. */
public final class Ways {
    /** A way that goes on in a neighbour, which knows it by the same name. */
    public record Crossing(String name, int neighbour) {}

    /** What happens to an item between two places. Ends are numbered as in the part's store. */
    sealed interface Passage {
        Passage AS_IT_IS = new Plain(Handling.PASSES);

        record Plain(Handling handling) implements Passage {}

        record Through(Primitive channel) implements Passage {}

        /** It waits among the items of that end. */
        record Queue(int end) implements Passage {}

        /** It waits in that cell. */
        record Cell(int end) implements Passage {}

        /** It waits inside that keyed buffer. */
        record Table(String buffer, Handling handling) implements Passage {}
    }

    record Hop(Passage passage, Place to) {}

    public static final class Place {
        final List<Place> next = new ArrayList<>(1);
        final List<Place> previous = new ArrayList<>(1);

        /** As {@link #next}, without the ways of dead letters. */
        final List<Hop> hops = new ArrayList<>(1);

        private final List<String> takePorts = new ArrayList<>(0);
        private final List<Crossing> crossings = new ArrayList<>(0);

        /** At a node whose region has dead letters. It leads nowhere, and its crossings go to the region's other fragments. */
        private @Nullable Place letters;

        public @Nullable Place letters() {
            return letters;
        }

        public List<String> takePorts() {
            return takePorts;
        }

        public List<Crossing> crossings() {
            return crossings;
        }

        void leadTo(Place other) {
            next.add(other);
            other.previous.add(this);
        }

        private void leadTo(Place other, Passage passage) {
            leadTo(other);
            hops.add(new Hop(passage, other));
        }
    }

    /** A buffer or a cell. */
    record Holder(Place entrance, Place exit) {}

    final Map<String, Holder> holders = new LinkedHashMap<>();
    final Set<Place> exits = new HashSet<>();

    /** By a name that the other part has too. */
    final Map<String, Place> shared = new LinkedHashMap<>();

    /** The node that each reading end of a buffer gives to. */
    private final Map<String, Place> behindEnds = new HashMap<>();

    private final Set<Place> failing = new HashSet<>();
    private final List<Integer> letterEnds = new ArrayList<>(0);
    private final Map<String, Integer> cellEnds = new HashMap<>(0);
    private final Map<String, Buffer> buffers;
    private int ends;

    public Ways(Part part) {
        buffers = Maps.uniqueIndex(part.buffers(), Buffer::name);
        for (Buffer buffer : part.buffers()) {
            if (buffer.writerShard() != buffer.readerShard()) {
                Holder halves = holder(buffer.name());
                shared.put("into " + buffer.name(), halves.entrance);
                shared.put("out of " + buffer.name(), halves.exit);
                if (buffer.writerShard() == part.shard()) {
                    halves.entrance.crossings.add(new Crossing("into " + buffer.name(), buffer.readerShard()));
                }
            }
        }
        part.fragments().forEach(this::add);
    }

    /** Where the items of a buffer's reading end go. */
    public Place behind(String end) {
        return requireNonNull(behindEnds.get(end));
    }

    public Place shared(String name) {
        return requireNonNull(shared.get(name));
    }

    /** Whether it is the way out of a buffer or a cell. */
    public boolean isExit(Place place) {
        return exits.contains(place);
    }

    /** The numbers of the ends that take dead letters. */
    public List<Integer> letterEnds() {
        return letterEnds;
    }

    /** Adds the places that an item can get to from there, other than as a dead letter, and returns those that are new. */
    public List<Place> follow(Place from, Set<Place> reached) {
        List<Place> found = new ArrayList<>();
        Deque<Place> open = new ArrayDeque<>(List.of(from));
        for (Place place = open.poll(); place != null; place = open.poll()) {
            if (!failing.contains(place) && reached.add(place)) {
                found.add(place);
                open.addAll(place.next);
            }
        }
        return found;
    }

    private void add(Fragment fragment) {
        List<Place> nodes =
                Stream.generate(Place::new).limit(fragment.nodes().size()).toList();
        Place failures = new Place();
        failing.add(failures);
        for (End end : fragment.ends()) {
            String name = Buffer.nameAt(end.name());
            int index = ends++;
            if (end.kind() == End.Kind.PUSH && end.node() == End.NO_NODE) {
                failures.leadTo(holder(name).entrance);
                letterEnds.add(index);
                addLetters(fragment, nodes);
            } else if (end.kind() == End.Kind.CELL) {
                cellEnds.put(name, index);
            } else if (end.kind() == End.Kind.PUSH) {
                before(end, nodes).leadTo(holder(name).entrance, enter(requireNonNull(buffers.get(name)), index));
            } else if (end.kind() == End.Kind.POP) {
                holder(name).exit.leadTo(nodes.get(end.node()), new Passage.Queue(index));
                behindEnds.put(end.name(), nodes.get(end.node()));
            } else if (end.kind() == End.Kind.TAKE) {
                before(end, nodes).takePorts.add(end.name());
            }
        }
        for (Cut cut : fragment.cuts()) {
            Place wire = new Place();
            String name = "wire " + fragment.region() + "." + cut.wire();
            shared.put(name, wire);
            if (cut.outgoing()) {
                wire.crossings.add(new Crossing(name, cut.neighbour()));
                nodes.get(cut.node()).leadTo(wire, Passage.AS_IT_IS);
            } else {
                wire.leadTo(nodes.get(cut.node()), Passage.AS_IT_IS);
            }
        }
        for (Fragment.Atom atom : fragment.atoms()) {
            Place channel = new Place();
            atom.inputs().forEach(node -> nodes.get(node).leadTo(channel, new Passage.Through(atom.primitive())));
            if (atom.primitive() instanceof Primitive.Rules rules) {
                List<Holder> cells = atom.cells().stream()
                        .map(end ->
                                holder(Buffer.nameAt(fragment.ends().get(end).name())))
                        .toList();
                cells.forEach(cell -> cell.exit.leadTo(channel));
                List<Place> inputs = atom.inputs().stream().map(nodes::get).toList();
                List<Place> outputs = atom.outputs().stream().map(nodes::get).toList();
                Handling handling = Handling.of(rules);
                rules.rules().forEach(rule -> add(rule, handling, inputs, outputs, cells));
            } else if (!takesResults(atom.primitive())) {
                atom.outputs().forEach(node -> channel.leadTo(nodes.get(node), Passage.AS_IT_IS));
            }
            if (mayFail(atom.primitive())) {
                channel.leadTo(failures);
            }
        }
    }

    /** The place from which a sink gets its items. A {@code lossy} may be part of the end. */
    private static Place before(End sink, List<Place> nodes) {
        if (!sink.lossy()) {
            return nodes.get(sink.node());
        }
        Place behindLossy = new Place();
        nodes.get(sink.node()).leadTo(behindLossy, new Passage.Plain(Handling.LOSES));
        return behindLossy;
    }

    /** Any fragment of a region may take the letter that one of its steps makes. */
    private void addLetters(Fragment fragment, List<Place> nodes) {
        Place letters = new Place();
        String name = "letters " + fragment.region();
        shared.put(name, letters);
        fragment.cuts().forEach(cut -> letters.crossings.add(new Crossing(name, cut.neighbour())));
        nodes.forEach(node -> node.letters = letters);
    }

    /** What lies behind a buffer's writing end. A fifo that is not split has one queue, which its reading end stands for. A log's is its table. */
    private static Passage enter(Buffer buffer, int end) {
        boolean hasInlet = buffer.keyed() == null
                ? buffer.writerShard() != buffer.readerShard()
                : !(buffer.keyed() instanceof Primitive.Log);
        return hasInlet ? new Passage.Queue(end) : Passage.AS_IT_IS;
    }

    private static void add(Rule rule, Handling handling, List<Place> inputs, List<Place> outputs, List<Holder> cells) {
        for (Rule.Assignment output : rule.outputs()) {
            sources(output.term(), rule, inputs, cells)
                    .forEach(source -> source.leadTo(
                            outputs.get(output.target()), new Passage.Plain(handling.giving(output.term()))));
        }
        for (Rule.Assignment update : rule.updates()) {
            sources(update.term(), rule, inputs, cells)
                    .forEach(source -> source.leadTo(
                            cells.get(update.target()).entrance, new Passage.Plain(handling.giving(update.term()))));
        }
    }

    /** What a term is made from, so not a token that only opens a gate. A constant stands for the items that its rule takes. */
    private static Stream<Place> sources(Term term, Rule rule, List<Place> inputs, List<Holder> cells) {
        return switch (term) {
            case Term.Input(int index) -> Stream.of(inputs.get(index));
            case Term.Memory(int cell) -> Stream.of(cells.get(cell).exit);
            case Term.Cel cel -> cel.arguments().stream().flatMap(argument -> sources(argument, rule, inputs, cells));
            case Term.Constant _ -> rule.inputs().stream().map(inputs::get);
            case Term.Empty _ -> Stream.empty();
        };
    }

    /** A result or a cancel ends work, so its way stays open. */
    private static boolean takesResults(Primitive channel) {
        return channel instanceof Primitive.InletCheck(Primitive.Keyed buffer, int input)
                && (buffer.isCancel(input) || (buffer instanceof Primitive.Jobs && input == Primitive.Jobs.RESULT));
    }

    private static boolean mayFail(Primitive channel) {
        return switch (channel) {
            case Primitive.Filter _, Primitive.Transformer _, Primitive.Rules _, Primitive.InletCheck _ -> true;
            default -> false;
        };
    }

    Holder holder(String name) {
        return holders.computeIfAbsent(name, _ -> {
            Holder holder = new Holder(new Place(), new Place());
            holder.entrance.leadTo(holder.exit, inside(name));
            exits.add(holder.exit);
            return holder;
        });
    }

    private Passage inside(String holder) {
        Buffer buffer = buffers.get(holder);
        if (buffer == null) {
            return new Passage.Cell(requireNonNull(cellEnds.get(holder)));
        }
        return buffer.keyed() == null ? Passage.AS_IT_IS : new Passage.Table(holder, Handling.of(buffer.keyed()));
    }
}
