package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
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
    private final Reunions oldReunions;
    private final Reunions newReunions;

    /** The stations whose own rules, times or initial items are part of the edit. */
    private final Set<Integer> rewritten = new HashSet<>();

    private final Map<EditKind, BitSet> behind = new EnumMap<>(EditKind.class);
    private final Map<EditKind, BitSet> ahead = new EnumMap<>(EditKind.class);
    private final Map<EditKind, BitSet> beforePartners = new EnumMap<>(EditKind.class);
    private final BitSet readersOfEdit = new BitSet();

    /** Of all the edit but the readers that come and go. */
    private final Spread core;

    /** The same without the new writers too. Up to the change, it is as if they had been there, and had put nothing. */
    private final Spread past;

    EditZone(Holders old, Holders next, Pairing pairing) {
        this.old = old;
        this.next = next;
        this.pairing = pairing;
        graph = old.graph;
        oldStations = old.stations(Hashes.of("old"));
        newStations = next.stations(Hashes.of("new"));
        known = new HashSet<>(oldStations.values());
        Set<Long> writers = Reunions.writersThatCount(old, next);
        oldReunions = new Reunions(old, writers);
        newReunions = new Reunions(next, writers);
        pairStations();
        findRetimed();
        findReadersOfEdit();
        BitSet lost = onlyForOwnReaders(old, oldStations, new HashSet<>(newStations.values()));
        BitSet gained = onlyForOwnReaders(next, newStations, known);
        Hops written = new Hops(old, oldStations, lost, graph::label);
        core = new Spread(written, new Hops(next, newStations, gained, next.graph::label), rewritten);
        BitSet idle = onlyFromNewWriters();
        boolean sameWriters = idle.isEmpty();
        idle.or(gained);
        past = sameWriters
                ? core
                : new Spread(written, new Hops(next, newStations, idle, next.graph::label), rewritten);
        add(behind, EditKind.OTHER, past.behind);
        noteAhead(core, EditKind.FORM);
        if (core.ahead.isEmpty() && core.beforePartners.isEmpty() && lost.isEmpty() && gained.isEmpty()) {
            return;
        }
        Hops before = new Hops(old, oldStations, lost, old::routingLabel);
        Hops after = new Hops(next, newStations, gained, next::routingLabel);
        noteAhead(new Spread(before, after, rewritten), EditKind.OTHER);
        if (!gained.isEmpty()) {
            note(
                    new Spread(before, new Hops(next, newStations, new BitSet(), next::routingLabel), Set.of()),
                    canStopOthers(next, newStations, gained) ? EditKind.NEW_CHECK : EditKind.NEW_READER,
                    EditKind.NEW_READER);
        }
        if (!lost.isEmpty()) {
            boolean alone = old.readers.values().stream().filter(lost::get).count() == 1;
            EditKind check = alone ? EditKind.LOST_CHECK : EditKind.OTHER;
            note(
                    new Spread(new Hops(old, oldStations, new BitSet(), old::routingLabel), after, Set.of()),
                    EditKind.LOST_READER,
                    canStopOthers(old, oldStations, lost) ? check : EditKind.LOST_READER);
        }
    }

    private void note(Spread spread, EditKind ifBehind, EditKind ifAhead) {
        add(behind, ifBehind, spread.behind);
        noteAhead(spread, ifAhead);
    }

    private void noteAhead(Spread spread, EditKind ifAhead) {
        add(ahead, ifAhead, spread.ahead);
        add(beforePartners, ifAhead, spread.beforePartners);
    }

    private static void add(Map<EditKind, BitSet> side, EditKind kind, BitSet vertices) {
        side.computeIfAbsent(kind, _ -> new BitSet()).or(vertices);
    }

    /** Whether later items of the holder's writers can reach one of its readers without passing it. */
    boolean canBePassed(Profile profile, Profile heir, boolean meetsTokens) {
        Set<Long> upstream = graph.reach(List.of(profile.vertex()), Direction.UP).stream()
                .mapToObj(oldStations::get)
                .collect(Collectors.toSet());
        return hasWayRound(heir, upstream::contains, meetsTokens);
    }

    boolean lacksPartners(Profile profile, Profile heir) {
        return newReunions.differ(heir, oldReunions, profile);
    }

    /** As {@link #canBePassed}, for the writers that the old connector lacks, which an earlier one may have had. */
    boolean canBePassedByNewWriter(Profile heir) {
        return hasWayRound(heir, Predicate.not(known::contains), false);
    }

    private boolean hasWayRound(Profile heir, Predicate<Long> fromStation, boolean meetsTokens) {
        List<Integer> writers = next.putPorts.stream()
                .filter(port -> fromStation.test(newStations.get(port)))
                .toList();
        BitSet downstream = next.graph.reach(List.of(heir.vertex()), Direction.DOWN);
        // What must be combined with its items cannot pass them.
        BitSet barred = (BitSet) downstream.clone();
        barred.and(next.combiners);
        barred.set(heir.vertex());
        BitSet merged = mergedWith(writers, barred, downstream, heir);
        // Tokens keep lanes in turn only if each lane meets them before the lanes merge.
        if (meetsTokens && barred.stream().filter(next.combiners::get).anyMatch(vertex -> !merged.get(vertex))) {
            BitSet inTurn = next.graph.reach(
                    next.combiners.stream().boxed().toList(),
                    Direction.UP,
                    vertex -> next.graph.label(vertex) == FlowGraph.PLAIN && !downstream.get(vertex));
            inTurn.andNot(next.graph.reach(List.of(heir.vertex()), Direction.UP));
            barred.or(inTurn);
            return mergedWith(writers, barred, downstream, heir).intersects(readersOfEdit);
        }
        return merged.intersects(readersOfEdit);
    }

    /** Where the heir's items can be among those that the writers send round the barred vertices. */
    private BitSet mergedWith(List<Integer> writers, BitSet barred, BitSet downstream, Profile heir) {
        BitSet round = next.graph.reach(writers, Direction.DOWN, vertex -> !barred.get(vertex));
        round.and(downstream);
        return next.graph.reach(round.stream().boxed().toList(), Direction.DOWN, vertex -> vertex != heir.vertex());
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
        if (!oldStations.getOrDefault(vertex, 0L).equals(newStations.get(heir.vertex()))
                || (profile.keyed() != null && rewritten.contains(vertex))) {
            return Position.WITHIN;
        }
        Set<EditKind> passed = kinds(behind, vertex);
        Set<EditKind> coming = kinds(ahead, vertex);
        // A cell lies inside its channel, between the rules that fill it and those that read it.
        if (!profile.isFilledLike(heir)) {
            passed.add(EditKind.OTHER);
        }
        // Later items of a writer that goes round it now could overtake its own.
        if (!profile.isReadLike(heir)
                || profile.puts().without(heir.puts()).findAny().isPresent()) {
            coming.add(EditKind.OTHER);
        }
        return new Position(passed, coming, kinds(beforePartners, vertex));
    }

    boolean isLeftOtherwise(Profile profile) {
        return past.isLeftOtherwise(profile.vertex());
    }

    /** Whether it is a total that means the same as before at each port that stays. Other ports may come and go. */
    boolean keepsTotal(Profile profile, Profile heir) {
        return profile.total()
                && heir.total()
                && profile.isReadLike(heir)
                && graph.edges(profile.vertex(), Direction.DOWN).stream()
                        .noneMatch(output -> profile.givesTo(output.role()) && core.isAhead(profile.vertex(), output));
    }

    private static Set<EditKind> kinds(Map<EditKind, BitSet> side, int vertex) {
        Set<EditKind> kinds = EnumSet.noneOf(EditKind.class);
        side.forEach((kind, vertices) -> {
            if (vertices.get(vertex)) {
                kinds.add(kind);
            }
        });
        return kinds;
    }

    /** The branches that lead only to take ports which the other connector, with those stations, lacks. */
    private static BitSet onlyForOwnReaders(Holders holders, Map<Integer, Long> stations, Set<Long> shared) {
        Set<Integer> own = holders.readers.values().stream()
                .filter(port -> !shared.contains(stations.get(port)))
                .collect(Collectors.toSet());
        BitSet branches = holders.graph.reach(own, Direction.UP);
        List<Integer> others = IntStream.range(0, holders.graph.size())
                .filter(vertex -> !branches.get(vertex) || shared.contains(stations.get(vertex)))
                .boxed()
                .toList();
        branches.andNot(holders.graph.reach(others, Direction.UP));
        return branches;
    }

    /** What nothing feeds but put ports which the old connector lacks. */
    private BitSet onlyFromNewWriters() {
        BitSet branches = next.graph.reach(
                next.putPorts.stream()
                        .filter(port -> !known.contains(newStations.get(port)))
                        .toList(),
                Direction.DOWN);
        List<Integer> others = IntStream.range(0, next.graph.size())
                .filter(vertex ->
                        !branches.get(vertex) || known.contains(newStations.get(vertex)) || next.mayGiveUnfed(vertex))
                .boxed()
                .toList();
        branches.andNot(next.graph.reach(others, Direction.DOWN));
        return branches;
    }

    /** Whether an expression on those branches can fail in a step that serves the rest of the connector too. */
    private static boolean canStopOthers(Holders holders, Map<Integer, Long> stations, BitSet branches) {
        List<Integer> checks =
                branches.stream().filter(holders.fallible::get).boxed().toList();
        BitSet inStep = holders.graph.reach(
                checks, Direction.UP, vertex -> !branches.get(vertex) || !stations.containsKey(vertex));
        inStep.andNot(branches);
        return !inStep.isEmpty();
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
                if (isRewritten(profile, heir)) {
                    rewritten.add(profile.vertex());
                }
            }
        }
    }

    /** A fifo that starts with more or fewer items shifts all that are put through it, and so gives them other partners. */
    private boolean isRewritten(Profile profile, Profile heir) {
        if (profile.holder().kind() == End.Kind.CELL) {
            return graph.label(profile.vertex()) != next.graph.label(heir.vertex());
        }
        return profile.holder().initial() != heir.holder().initial()
                && profile.circuit() == Succession.NO_CIRCUIT
                && !(old.countsOnly(profile) && next.countsOnly(heir));
    }

    /** New times lie at their buffer's exit, since they are meant for its items too, unless they may be another buffer's. */
    private void findRetimed() {
        List<Profile> all =
                Stream.concat(old.profiles.stream(), next.profiles.stream()).toList();
        Map<String, Long> sorts = all.stream().collect(Collectors.groupingBy(Profile::sort, Collectors.counting()));
        Map<Long, Long> ways = all.stream().collect(Collectors.groupingBy(EditZone::service, Collectors.counting()));
        Map<Boolean, Long> waits = old.profiles.stream()
                .filter(profile -> profile.keyed() != null)
                .collect(Collectors.partitioningBy(Profile::countsTries, Collectors.counting()));
        Map<EditKind, List<Integer>> retimed = new EnumMap<>(EditKind.class);
        for (Profile profile : old.profiles) {
            Profile heir = pairing.partner(profile);
            if (heir == null || heir.times().equals(profile.times())) {
                continue;
            }
            boolean named = !profile.mainName().isEmpty() && profile.mainName().equals(heir.mainName());
            boolean alone = sorts.getOrDefault(profile.sort(), 0L) == 2
                    || (service(profile) == service(heir) && ways.getOrDefault(service(heir), 0L) == 2);
            if (!named && !alone) {
                rewritten.add(profile.vertex());
            }
            if (heir.limit() != profile.limit()) {
                // With no second wait, none can have been lengthened in its place.
                EditKind shorter =
                        waits.getOrDefault(profile.countsTries(), 0L) > 1 ? EditKind.SHORTER_WAIT : EditKind.FORM;
                retimed.computeIfAbsent(
                                heir.limit() > profile.limit() ? EditKind.LONGER_WAIT : shorter, _ -> new ArrayList<>())
                        .add(profile.vertex());
            }
        }
        retimed.forEach((kind, buffers) -> {
            if (kind == EditKind.LONGER_WAIT) {
                add(behind, kind, graph.beyond(buffers, Direction.DOWN));
            } else {
                add(ahead, kind, graph.reach(buffers, Direction.UP));
                // A join's shorter time may be over because of a wait that its items have had as it was.
                BitSet beforeJoins =
                        graph.beyond(buffers.stream().filter(old.pairers::get).toList(), Direction.UP);
                List<Integer> overlong = buffers.stream()
                        .filter(buffer -> buffers.size() > 1 && beforeJoins.get(buffer))
                        .toList();
                add(behind, kind, graph.reach(overlong, Direction.DOWN));
            }
        });
    }

    private static long service(Profile profile) {
        return Hashes.of(Hashes.of(profile.sort()), Hashes.of(profile.puts().digest, profile.takes().digest));
    }
}
