package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import dev.tidelock.compiler.compare.Hops.Entrance;
import dev.tidelock.compiler.compare.Succession.Position;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds each old holder's {@link Position} against the <i>edit</i>: the {@link Hops} that differ between two connectors.
 * An item that has passed none of the edit ends as in the new connector, and one that has none ahead as in the old. The
 * {@link Pairing} is not trusted, since a poor one only makes the edit larger.
 */
final class EditZone {
    private final Holders old;
    private final Holders next;
    private final Pairing pairing;
    private final FlowGraph graph;
    private final Map<Integer, Long> oldStations;
    private final Map<Integer, Long> newStations;
    private final Set<Long> known;

    /** The stations whose own rules or times are part of the edit. */
    private final Set<Integer> rewritten = new HashSet<>();

    private final BitSet behind = new BitSet();
    private final BitSet anyBehind = new BitSet();
    private final BitSet ahead = new BitSet();
    private final BitSet anyAhead = new BitSet();
    private final BitSet readersOfEdit = new BitSet();
    private final BitSet aheadOfPartners = new BitSet();

    EditZone(Holders old, Holders next, Pairing pairing) {
        this.old = old;
        this.next = next;
        this.pairing = pairing;
        graph = old.graph;
        oldStations = old.stations(Hashes.of("old"));
        newStations = next.stations(Hashes.of("new"));
        known = new HashSet<>(oldStations.values());
        pairStations();
        findRetimed();
        findReadersOfEdit();
        Hops before = new Hops(old, oldStations, new BitSet());
        Hops after = new Hops(next, newStations, new BitSet());
        locate(before, new Hops(next, newStations, onlyForNewReaders()), behind, ahead);
        locate(before, after, anyBehind, anyAhead);
        findMeetings(before, before.editedEntrances(after));
    }

    private void locate(Hops before, Hops after, BitSet past, BitSet coming) {
        List<Integer> exits = before.editedExits(after);
        BitSet leadingToEdit = graph.reach(concat(exits, neighbours(rewritten, Direction.UP)), Direction.UP);
        coming.or(leadingToEdit);
        rewritten.forEach(leadingToEdit::set);
        past.or(passed(before, after, exits));
        past.or(copies(before, leadingToEdit));
    }

    /** Whether later items of the holder's writers can reach one of its readers without passing it. */
    boolean canBePassed(Profile profile, Profile heir, boolean meetsTokens) {
        Set<Long> upstream = graph.reach(List.of(profile.vertex()), Direction.UP).stream()
                .mapToObj(oldStations::get)
                .collect(Collectors.toSet());
        return hasWayRound(heir, upstream::contains, meetsTokens);
    }

    /** Likewise for the writers that the old connector lacks, which an earlier one may have had. */
    boolean canBePassedByNewWriter(Profile heir) {
        return hasWayRound(heir, Predicate.not(known::contains), false);
    }

    private boolean hasWayRound(Profile heir, Predicate<Long> fromStation, boolean meetsTokens) {
        List<Integer> writers = next.putPorts.stream()
                .filter(port -> fromStation.test(newStations.get(port)))
                .toList();
        BitSet downstream = next.graph.reach(List.of(heir.vertex()), Direction.DOWN);
        // What must be combined with its items cannot pass them.
        BitSet round = next.graph.reach(
                writers,
                Direction.DOWN,
                vertex -> vertex != heir.vertex() && !(downstream.get(vertex) && next.combiners.get(vertex)));
        round.and(downstream);
        BitSet merged =
                next.graph.reach(round.stream().boxed().toList(), Direction.DOWN, vertex -> vertex != heir.vertex());
        downstream.andNot(merged);
        // Tokens keep lanes in turn only if they are met before the lanes merge.
        return merged.intersects(readersOfEdit) && !(meetsTokens && downstream.intersects(next.combiners));
    }

    /** The take ports of the new connector to which the ways are not as they were. */
    private void findReadersOfEdit() {
        long[] before = new Ways(graph).digests(Direction.UP, graph::label);
        long[] after = new Ways(next.graph).digests(Direction.UP, next.graph::label);
        next.readers.forEach((name, port) -> {
            Integer former = old.readers.get(name);
            readersOfEdit.set(port, former == null || before[former] != after[port]);
        });
    }

    Position of(Profile profile, Profile heir) {
        int vertex = profile.vertex();
        if (!oldStations.getOrDefault(vertex, 0L).equals(newStations.get(heir.vertex()))) {
            return Position.WITHIN;
        }
        // A cell lies inside its channel, between the rules that fill it and those that read it.
        boolean own = rewritten.contains(vertex);
        // Later items of a writer that goes round it now could overtake its own.
        boolean bypassed = profile.puts().without(heir.puts()).findAny().isPresent();
        return new Position(
                behind.get(vertex) || (own && !profile.treatment().sameWayIn(heir.treatment())),
                ahead.get(vertex) || bypassed || (own && !profile.treatment().sameWayOut(heir.treatment())),
                aheadOfPartners.get(vertex),
                anyBehind.get(vertex),
                anyAhead.get(vertex));
    }

    private BitSet onlyForNewReaders() {
        Set<Integer> added = next.readers.values().stream()
                .filter(port -> !known.contains(newStations.get(port)))
                .collect(Collectors.toSet());
        BitSet branches = next.graph.reach(added, Direction.UP);
        List<Integer> others = IntStream.range(0, next.graph.size())
                .filter(vertex -> !branches.get(vertex) || known.contains(newStations.get(vertex)))
                .boxed()
                .toList();
        branches.andNot(next.graph.reach(others, Direction.UP));
        return branches;
    }

    private void pairStations() {
        BitSet paired = new BitSet();
        BitSet heirs = new BitSet();
        for (Profile profile : old.profiles) {
            Profile heir = pairing.partner(profile);
            if (heir != null && !paired.get(profile.vertex()) && !heirs.get(heir.vertex())) {
                paired.set(profile.vertex());
                heirs.set(heir.vertex());
                newStations.put(heir.vertex(), oldStations.get(profile.vertex()));
                if (profile.holder().kind() == End.Kind.CELL
                        && graph.label(profile.vertex()) != next.graph.label(heir.vertex())) {
                    rewritten.add(profile.vertex());
                }
            }
        }
    }

    /** New times lie at their buffer's exit, since they are meant for its items too, unless they may be another buffer's. */
    private void findRetimed() {
        List<Profile> all = concat(old.profiles, next.profiles);
        Map<String, Long> sorts = all.stream().collect(Collectors.groupingBy(Profile::sort, Collectors.counting()));
        Map<Long, Long> ways = all.stream().collect(Collectors.groupingBy(EditZone::service, Collectors.counting()));
        List<Integer> retimed = new ArrayList<>();
        for (Profile profile : old.profiles) {
            Profile heir = pairing.partner(profile);
            if (heir == null || keepsTimes(profile)) {
                continue;
            }
            boolean named = !profile.mainName().isEmpty() && profile.mainName().equals(heir.mainName());
            boolean alone = sorts.getOrDefault(profile.sort(), 0L) == 2
                    || (service(profile) == service(heir) && ways.getOrDefault(service(heir), 0L) == 2);
            retimed.add(profile.vertex());
            if (!named && !alone) {
                behind.set(profile.vertex());
                rewritten.add(profile.vertex());
            }
        }
        ahead.or(graph.reach(retimed, Direction.UP));
        behind.or(graph.reach(neighbours(retimed, Direction.DOWN), Direction.DOWN));
    }

    private static long service(Profile profile) {
        return Hashes.of(Hashes.of(profile.sort()), Hashes.of(profile.puts().digest, profile.takes().digest));
    }

    private boolean keepsTimes(Profile profile) {
        Profile partner = pairing.partner(profile);
        return partner != null && partner.times().equals(profile.times());
    }

    /** Where an item can be that has made an edited hop. A new writer's hop is not one that it can have made. */
    private BitSet passed(Hops before, Hops after, List<Integer> exits) {
        Set<Long> entered = new HashSet<>(before.enteredOtherwise(after));
        entered.addAll(after.enteredOtherwise(before));
        BitSet beyondExits = graph.reach(neighbours(exits, Direction.DOWN), Direction.DOWN);
        List<Integer> starts = beyondExits.stream()
                .filter(vertex -> entered.contains(oldStations.get(vertex)))
                .boxed()
                .toList();
        return graph.reach(concat(starts, neighbours(rewritten, Direction.DOWN)), Direction.DOWN);
    }

    /** Where an item can be while a copy of it has gone through the edit by another branch. */
    private BitSet copies(Hops before, BitSet leadingToEdit) {
        List<Integer> starts = new ArrayList<>();
        before.forks().forEach(fork -> {
            List<Integer> branches = neighbours(List.of(fork), Direction.DOWN);
            starts.addAll(besideAnother(branches, leadingToEdit::get));
        });
        return graph.reach(starts, Direction.DOWN);
    }

    /** An item has the edit ahead of it too if it will meet one that comes through another part of the edit. */
    private void findMeetings(Hops before, List<Entrance> edited) {
        Map<Integer, Set<Integer>> editedInputs = new HashMap<>();
        edited.forEach(entrance -> editedInputs
                .computeIfAbsent(entrance.station(), _ -> new HashSet<>())
                .add(entrance.node()));
        int[] origins = new Ways(graph).sole(Direction.UP, vertex -> {
            int count = editedInputs.getOrDefault(vertex, Set.of()).size();
            return count > 1 ? Ways.SEVERAL : count == 1 || rewritten.contains(vertex) ? vertex : Ways.NONE;
        });
        List<Integer> mixing = new ArrayList<>();
        List<Integer> waiting = new ArrayList<>();
        before.meetings().forEach(meeting -> {
            List<Integer> inputs = neighbours(List.of(meeting), Direction.UP);
            Set<Integer> direct = editedInputs.getOrDefault(meeting, Set.of());
            Predicate<Integer> reached = input -> origins[input] != Ways.NONE || direct.contains(input);
            long count = inputs.stream().filter(reached).count();
            if (count > 1 && origins[meeting] == Ways.SEVERAL) {
                mixing.add(meeting);
            }
            aheadOfPartners.set(meeting, count > 0);
            waiting.addAll(besideAnother(inputs, reached));
        });
        ahead.or(graph.reach(mixing, Direction.UP));
        aheadOfPartners.or(graph.reach(waiting, Direction.UP));
    }

    /** Those of the vertices for which another of them is chosen. */
    private static List<Integer> besideAnother(List<Integer> vertices, Predicate<Integer> chosen) {
        long count = vertices.stream().filter(chosen).count();
        return vertices.stream()
                .filter(vertex -> count > (chosen.test(vertex) ? 1 : 0))
                .toList();
    }

    private List<Integer> neighbours(Collection<Integer> vertices, Direction direction) {
        return vertices.stream()
                .flatMap(vertex -> graph.edges(vertex, direction).stream())
                .map(Edge::to)
                .toList();
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
