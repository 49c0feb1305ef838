package dev.tidelock.engine.buffer;

import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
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
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ways that items can take through one part. It finds the buffers and cells <i>on a backlog's way</i>: those that have or get items of
 * a long buffer, and lead to a long one. Where a way leaves the part, it goes by the other parts' {@link Mark}s.
 */
final class Routes {
    private enum Mark {
        /** Its items can become dead letters that have outgrown the limit. */
        BEFORE_LETTERS,
        AFTER_BACKLOG,
        AFTER_JOIN,
        BEFORE_BACKLOG
    }

    /** @param marks for the other parts */
    record Found(Set<String> holders, List<String> marks) {
        static final Found NONE = new Found(Set.of(), List.of());
    }

    private static final class Place {
        final List<Place> next = new ArrayList<>(1);
        final List<Place> previous = new ArrayList<>(1);
        final Set<Mark> marks = EnumSet.noneOf(Mark.class);

        void leadTo(Place other) {
            next.add(other);
            other.previous.add(this);
        }
    }

    /** A buffer or a cell. */
    private record Holder(Place entrance, Place exit) {}

    private final List<Place> places = new ArrayList<>();
    private final Map<String, Holder> holders = new LinkedHashMap<>();
    private final Set<Place> exits = new HashSet<>();
    private final Set<String> joins = new HashSet<>();

    /** By a name that the other part has too. */
    private final Map<String, Place> shared = new LinkedHashMap<>();

    private Routes(Part part) {
        for (Buffer buffer : part.buffers()) {
            if (buffer.writerShard() != buffer.readerShard()) {
                shared.put("into " + buffer.name(), holder(buffer.name()).entrance);
                shared.put("out of " + buffer.name(), holder(buffer.name()).exit);
            }
            if (buffer.keyed() instanceof Primitive.Join) {
                joins.add(buffer.name());
            }
        }
        part.fragments().forEach(this::add);
    }

    /** The part's buffers of dead letters. */
    static Set<String> deadLetters(Part part) {
        Set<String> names = new HashSet<>();
        for (Fragment fragment : part.fragments()) {
            boolean isOutlet = fragment.ends().stream()
                    .anyMatch(end -> end.kind() == End.Kind.TAKE && end.name().equals(Connector.DEAD_LETTER));
            fragment.ends().stream()
                    .filter(end -> isOutlet || (end.kind() == End.Kind.PUSH && end.node() == End.NO_NODE))
                    .forEach(end -> names.add(Buffer.nameAt(end.name())));
        }
        return Set.copyOf(names);
    }

    /**
     * @param wereLong holders whose items count as a backlog, though they have passed most of them on
     * @param overgrown buffers of dead letters that are to get no more from new items
     */
    static Found find(
            Part part, Set<String> areLong, Set<String> wereLong, Set<String> overgrown, List<String> othersMarks) {
        return areLong.isEmpty() && othersMarks.isEmpty()
                ? Found.NONE
                : new Routes(part).find(areLong, wereLong, overgrown, new HashSet<>(othersMarks));
    }

    private Found find(Set<String> areLong, Set<String> wereLong, Set<String> overgrown, Set<String> heard) {
        spread(
                Mark.BEFORE_LETTERS,
                entrances(overgrown.stream()),
                heard,
                place -> exits.contains(place) ? Stream.empty() : place.previous.stream());
        Set<Place> longJoins =
                entrances(areLong.stream().filter(joins::contains)).collect(Collectors.toSet());
        spread(Mark.AFTER_JOIN, longJoins.stream(), heard, place -> place.next.stream());
        // A buffer that sheds letters stays short, so it is closed for them.
        Set<String> shedding = holdersWith(Set.of(Mark.BEFORE_LETTERS));
        spread(
                Mark.AFTER_BACKLOG,
                entrances(Stream.of(areLong, wereLong, shedding).flatMap(Set::stream)),
                heard,
                place -> place.next.stream());
        // The ways into a long join stay open for partners.
        spread(
                Mark.BEFORE_BACKLOG,
                entrances(Stream.concat(areLong.stream(), shedding.stream())),
                heard,
                place -> place.previous.stream()
                        .filter(earlier -> !longJoins.contains(place) || earlier.marks.contains(Mark.AFTER_JOIN)));
        Set<String> found = holdersWith(Set.of(Mark.AFTER_BACKLOG, Mark.BEFORE_BACKLOG));
        found.addAll(shedding);
        List<String> marks = new ArrayList<>();
        shared.forEach((name, place) -> place.marks.forEach(mark -> marks.add(text(mark, name))));
        return new Found(found, marks);
    }

    private Stream<Place> entrances(Stream<String> names) {
        return names.map(name -> holder(name).entrance);
    }

    private Set<String> holdersWith(Set<Mark> marks) {
        return holders.keySet().stream()
                .filter(name -> holder(name).exit.marks.containsAll(marks))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private void spread(Mark mark, Stream<Place> from, Set<String> heard, Function<Place, Stream<Place>> onward) {
        Deque<Place> open = from.collect(Collectors.toCollection(ArrayDeque::new));
        shared.forEach((name, place) -> {
            if (heard.contains(text(mark, name))) {
                open.add(place);
            }
        });
        for (Place place = open.poll(); place != null; place = open.poll()) {
            if (place.marks.add(mark)) {
                onward.apply(place).forEach(open::add);
            }
        }
    }

    private static String text(Mark mark, String place) {
        return mark + " " + place;
    }

    private void add(Fragment fragment) {
        List<Place> nodes =
                Stream.generate(this::newPlace).limit(fragment.nodes().size()).toList();
        Place failures = newPlace();
        for (End end : fragment.ends()) {
            String name = Buffer.nameAt(end.name());
            if (end.kind() == End.Kind.PUSH) {
                (end.node() == End.NO_NODE ? failures : nodes.get(end.node())).leadTo(holder(name).entrance);
            } else if (end.kind() == End.Kind.POP) {
                holder(name).exit.leadTo(nodes.get(end.node()));
            }
        }
        for (Cut cut : fragment.cuts()) {
            Place wire = newPlace();
            shared.put("wire " + fragment.region() + "." + cut.wire(), wire);
            if (cut.outgoing()) {
                nodes.get(cut.node()).leadTo(wire);
            } else {
                wire.leadTo(nodes.get(cut.node()));
            }
        }
        for (Fragment.Atom atom : fragment.atoms()) {
            Place channel = newPlace();
            atom.inputs().forEach(node -> nodes.get(node).leadTo(channel));
            if (atom.primitive() instanceof Primitive.Rules rules) {
                List<Holder> cells = atom.cells().stream()
                        .map(end ->
                                holder(Buffer.nameAt(fragment.ends().get(end).name())))
                        .toList();
                cells.forEach(cell -> cell.exit.leadTo(channel));
                List<Place> inputs = atom.inputs().stream().map(nodes::get).toList();
                List<Place> outputs = atom.outputs().stream().map(nodes::get).toList();
                rules.rules().forEach(rule -> add(rule, inputs, outputs, cells));
            } else if (!takesResults(atom.primitive())) {
                atom.outputs().forEach(node -> channel.leadTo(nodes.get(node)));
            }
            if (mayFail(atom.primitive())) {
                channel.leadTo(failures);
            }
        }
    }

    private static void add(Rule rule, List<Place> inputs, List<Place> outputs, List<Holder> cells) {
        for (Rule.Assignment output : rule.outputs()) {
            sources(output.term(), rule, inputs, cells).forEach(source -> source.leadTo(outputs.get(output.target())));
        }
        for (Rule.Assignment update : rule.updates()) {
            sources(update.term(), rule, inputs, cells)
                    .forEach(source -> source.leadTo(cells.get(update.target()).entrance));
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

    /** A result ends work, so its way stays open. */
    private static boolean takesResults(Primitive channel) {
        return channel instanceof Primitive.InletCheck(Primitive.Jobs _, int input) && input == Primitive.Jobs.RESULT;
    }

    private static boolean mayFail(Primitive channel) {
        return switch (channel) {
            case Primitive.Filter _, Primitive.Transformer _, Primitive.Rules _, Primitive.InletCheck _ -> true;
            default -> false;
        };
    }

    private Holder holder(String name) {
        return holders.computeIfAbsent(name, _ -> {
            Holder holder = new Holder(newPlace(), newPlace());
            holder.entrance.leadTo(holder.exit);
            exits.add(holder.exit);
            return holder;
        });
    }

    private Place newPlace() {
        places.add(new Place());
        return places.getLast();
    }
}
