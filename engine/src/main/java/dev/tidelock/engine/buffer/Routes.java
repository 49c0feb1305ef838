package dev.tidelock.engine.buffer;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tidelock.engine.buffer.Ways.Place;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Part;
import dev.tidelock.model.Primitive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the buffers and cells of one part that are <i>on a backlog's way</i>: those that have or get items of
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

    private final Ways ways;
    private final Set<String> joins;
    private final SetMultimap<Place, Mark> marks = HashMultimap.create();

    private Routes(Part part) {
        ways = new Ways(part);
        joins = part.buffers().stream()
                .filter(buffer -> buffer.keyed() instanceof Primitive.Join)
                .map(Buffer::name)
                .collect(Collectors.toSet());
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
                place -> ways.exits.contains(place) ? Stream.empty() : place.previous.stream());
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
                        .filter(earlier ->
                                !longJoins.contains(place) || marks.containsEntry(earlier, Mark.AFTER_JOIN)));
        Set<String> found = holdersWith(Set.of(Mark.AFTER_BACKLOG, Mark.BEFORE_BACKLOG));
        found.addAll(shedding);
        List<String> told = new ArrayList<>();
        ways.shared.forEach(
                (name, place) -> marks.get(place).stream().sorted().forEach(mark -> told.add(text(mark, name))));
        return new Found(found, told);
    }

    private Stream<Place> entrances(Stream<String> names) {
        return names.map(name -> ways.holder(name).entrance());
    }

    private Set<String> holdersWith(Set<Mark> wanted) {
        return ways.holders.keySet().stream()
                .filter(name -> marks.get(ways.holder(name).exit()).containsAll(wanted))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private void spread(Mark mark, Stream<Place> from, Set<String> heard, Function<Place, Stream<Place>> onward) {
        Deque<Place> open = from.collect(Collectors.toCollection(ArrayDeque::new));
        ways.shared.forEach((name, place) -> {
            if (heard.contains(text(mark, name))) {
                open.add(place);
            }
        });
        for (Place place = open.poll(); place != null; place = open.poll()) {
            if (marks.put(place, mark)) {
                onward.apply(place).forEach(open::add);
            }
        }
    }

    private static String text(Mark mark, String place) {
        return mark + " " + place;
    }
}
