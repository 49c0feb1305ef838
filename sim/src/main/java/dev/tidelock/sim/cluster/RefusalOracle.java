package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import dev.tidelock.sim.cluster.RegionReference.Supply;
import dev.tidelock.verify.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each refusal for a timeout is true. From the timeout on, it notes all that each buffer, cell and client of the region had
 * first in line. The refusal is false if the reference has a step for the request in every combination of those.
 */
final class RefusalOracle {
    private static final int MOST_COMBINATIONS = 64;

    /** A step that had a partner at the time of the verdict shows in the logs within so many round trips of the refusal. */
    private static final int ROUND_TRIPS_WATCHED = 2;

    private static final long NEVER = Long.MAX_VALUE;

    private record Lane(String port, String client) {}

    private record Region(RegionReference reference, long roundTripNanos) {}

    /** The latest arrival of a request at a leader. */
    private static final class Ask {
        final Connection connection;
        final Call call;
        final long arrivalNanos;
        final long deadlineNanos;
        long settledNanos = NEVER;

        Ask(Connection connection, Call call, long arrivalNanos, long timeoutNanos) {
            this.connection = connection;
            this.call = call;
            this.arrivalNanos = arrivalNanos;
            this.deadlineNanos = timeoutNanos == Session.NO_TIMEOUT ? NEVER : arrivalNanos + timeoutNanos;
        }
    }

    private final World world;
    private final Map<Lane, TreeMap<Long, Ask>> lanes = new LinkedHashMap<>();
    private final Set<Ask> unsettled = new LinkedHashSet<>();
    private final List<Watch> watches = new ArrayList<>();
    private final Map<List<Fragment>, Region> regions = new HashMap<>();
    private boolean started;

    RefusalOracle(World world) {
        this.world = world;
    }

    /** For a run in which all shards reach each other. A step that needs a part which is out of reach may be refused. */
    void start() {
        started = true;
    }

    void arrived(Connection connection, String port, Call call, long timeoutNanos) {
        if (!started || world.auditor.settlement(call.client(), call.seq()) != null) {
            return;
        }
        Lane lane = new Lane(port, call.client());
        Ask ask = new Ask(connection, call, world.clock.nanos(), timeoutNanos);
        unsettled.remove(lanes.computeIfAbsent(lane, _ -> new TreeMap<>()).put(call.seq(), ask));
        unsettled.add(ask);
        if (ask.deadlineNanos != NEVER) {
            world.clock.at(ask.deadlineNanos, () -> timeOut(lane, ask));
        }
    }

    /** To be called after each commit. */
    void review() {
        for (Ask ask : List.copyOf(unsettled)) {
            if (world.auditor.settlement(ask.call.client(), ask.call.seq()) != null) {
                ask.settledNanos = world.clock.nanos();
                unsettled.remove(ask);
            }
        }
        watches.removeIf(watch -> !unsettled.contains(watch.ask) && !watch.isRefused());
        showWatches(Watch::look);
    }

    /** To be called after each effect, since an item, a place or a content can come and go within one record. */
    void noteSupplies() {
        showWatches(Watch::noteSupplies);
    }

    private void showWatches(BiConsumer<Watch, ProgressOracle.State> look) {
        if (!watches.isEmpty()) {
            List<ProgressOracle.State> states = states();
            watches.forEach(watch -> look.accept(watch, states.get(watch.group)));
        }
    }

    private List<ProgressOracle.State> states() {
        return new ProgressOracle(world, world.shards.keySet()).groups();
    }

    private void timeOut(Lane lane, Ask ask) {
        if (!unsettled.contains(ask)) {
            return;
        }
        List<ProgressOracle.State> states = states();
        for (int group = 0; group < states.size(); group++) {
            if (portIn(states.get(group), lane) >= 0) {
                watches.add(new Watch(lane, ask, group, states.get(group)));
            }
        }
    }

    private static int portIn(ProgressOracle.State state, Lane lane) {
        return IntStream.range(0, state.ends.size())
                .filter(index -> state.ends.get(index).end().kind().port()
                        && state.ends.get(index).end().name().equals(lane.port()))
                .findFirst()
                .orElse(-1);
    }

    /** A request that has timed out. */
    private final class Watch {
        final Ask ask;
        final int group;
        private final Lane lane;
        private final ProgressOracle.State first;

        /** By end of a buffer or cell. Empty stands for nothing, and for what came after the timeout. */
        private final Map<Integer, Set<Optional<Supply>>> seen = new TreeMap<>();

        /** Likewise for each item of a bag or pool, by its end and number. */
        private final Table<Integer, Long, Set<Optional<Supply>>> racked = TreeBasedTable.create();

        private final Map<Integer, Long> limits = new HashMap<>();
        private final Map<Integer, Long> firstPositions = new HashMap<>();
        private final Set<Integer> usedBuffers = new HashSet<>();
        private boolean hasBusyCell;
        private boolean hasLooked;
        private boolean isEnding;

        Watch(Lane lane, Ask ask, int group, ProgressOracle.State state) {
            this.lane = lane;
            this.ask = ask;
            this.group = group;
            this.first = state;
            look(state);
        }

        boolean isRefused() {
            Auditor.Settlement outcome = world.auditor.settlement(ask.call.client(), ask.call.seq());
            return ask.settledNanos != NEVER && outcome != null && Ledger.TIMEOUT.equals(outcome.refusal());
        }

        void noteSupplies(ProgressOracle.State state) {
            for (int end = 0; end < state.ends.size(); end++) {
                End definition = state.ends.get(end).end();
                if (definition.kind() == End.Kind.CELL) {
                    note(end, state.cell(end) != null, state.cell(end));
                } else if (definition.isRack()) {
                    noteRack(state, end);
                } else if (isBuffer(definition)) {
                    state.heads(end).forEach(head -> note(head.end(), true, head.value()));
                }
            }
        }

        private void noteRack(ProgressOracle.State state, int end) {
            Map<Long, Value> items = ProgressOracle.racked(state.ends.get(end));
            items.forEach((number, item) -> {
                if (!racked.contains(end, number)) {
                    racked.put(end, number, new LinkedHashSet<>(hasLooked ? Set.of(Optional.empty()) : Set.of()));
                }
                requireNonNull(racked.get(end, number)).add(Optional.of(new Supply(end, item)));
            });
            racked.row(end).forEach((number, line) -> {
                if (!items.containsKey(number)) {
                    usedBuffers.add(end);
                }
                if (!items.containsKey(number) || !state.certain(end)) {
                    line.add(Optional.empty());
                }
            });
        }

        private static boolean isBuffer(End end) {
            return !end.kind().port() && end.node() != End.NO_NODE;
        }

        void look(ProgressOracle.State state) {
            noteSupplies(state);
            hasLooked = true;
            for (int end = 0; end < state.ends.size(); end++) {
                End definition = state.ends.get(end).end();
                if (definition.kind() == End.Kind.CELL) {
                    hasBusyCell |= !state.ready(end);
                } else if (isBuffer(definition) && !definition.isRack()) {
                    lookAtBuffer(state, end);
                }
            }
            if (!isEnding && isRefused() && (regions.containsKey(first.fragments) || allHaveLeaders())) {
                isEnding = true;
                Region region = regions.computeIfAbsent(
                        first.fragments,
                        fragments ->
                                new Region(new RegionReference(fragments), RoundTrips.longestNanos(world, fragments)));
                world.clock.after(ROUND_TRIPS_WATCHED * region.roundTripNanos(), () -> judge(region));
            }
        }

        private boolean allHaveLeaders() {
            return world.shards.values().stream()
                    .allMatch(shard -> shard.leader().isPresent());
        }

        private void lookAtBuffer(ProgressOracle.State state, int end) {
            if (state.position(end) > firstPositions.computeIfAbsent(end, state::position)) {
                usedBuffers.add(end);
            }
            long limit = limits.merge(end, state.limit(end), Math::min);
            if (!state.certain(end) || state.position(end) >= limit) {
                note(end, false, null);
            }
            if (state.ends.get(end).end().kind() == End.Kind.PUSH && world.limiter.mayHoldWritersBack()) {
                note(end, false, null);
                line(end).add(Optional.of(new Supply(end, null, true)));
            }
        }

        private void note(int end, boolean isThere, @Nullable Value value) {
            line(end).add(isThere ? Optional.of(new Supply(end, value)) : Optional.empty());
        }

        private Set<Optional<Supply>> line(int end) {
            return seen.computeIfAbsent(end, _ -> new LinkedHashSet<>());
        }

        private void judge(Region region) {
            if (!watches.remove(this)) {
                return;
            }
            // Another shard cannot know of a request before its offer has come.
            long knownNanos = ask.deadlineNanos - (first.fragments.size() == 1 ? 0 : region.roundTripNanos());
            List<Set<Optional<Supply>>> lines = new ArrayList<>(seen.values());
            lines.addAll(racked.values());
            lanes.forEach((other, asks) -> {
                int end = portIn(first, other);
                if (end >= 0 && !other.equals(lane)) {
                    lines.add(firstInLine(end, asks, knownNanos));
                }
            });
            if (!region.reference().hasRivals()) {
                lines.removeIf(
                        line -> line.contains(Optional.empty()) && line.stream().noneMatch(this::isContent));
            }
            double combinations = lines.stream().mapToDouble(Set::size).reduce(1, (a, b) -> a * b);
            if (hasBusyCell
                    || combinations > MOST_COMBINATIONS
                    || !region.reference().canAnswer()) {
                world.count("refusal is not checked");
                return;
            }
            world.count("refusal is checked");
            Set<Integer> used = usedEnds(knownNanos);
            Supply request = new Supply(portIn(first, lane), ask.call.value());
            checkState(
                    !Sets.cartesianProduct(lines).stream()
                            .map(choice ->
                                    choice.stream().flatMap(Optional::stream).collect(Collectors.toSet()))
                            .allMatch(others -> region.reference().serves(request, others, used)),
                    "%s#%s, which timed out at %s ms, was refused by %s ms, though it had a step among %s",
                    lane,
                    ask.call.seq(),
                    ask.deadlineNanos / Clock.MILLISECOND,
                    ask.settledNanos / Clock.MILLISECOND,
                    lines.stream()
                            .filter(line -> !line.contains(Optional.empty()))
                            .map(line -> first.ends
                                    .get(line.iterator().next().orElseThrow().end())
                                    .end())
                            .map(end -> end.kind() + " " + end.name())
                            .toList());
        }

        private Set<Integer> usedEnds(long sinceNanos) {
            Set<Integer> used = new HashSet<>(usedBuffers);
            lanes.forEach((other, asks) -> {
                if (asks.values().stream()
                        .filter(each -> each.settledNanos >= sinceNanos)
                        .map(each -> world.auditor.settlement(each.call.client(), each.call.seq()))
                        .anyMatch(outcome -> outcome != null && outcome.refusal() == null)) {
                    used.add(portIn(first, other));
                }
            });
            return used;
        }

        private boolean isContent(Optional<Supply> supply) {
            return supply.isPresent()
                    && first.ends.get(supply.get().end()).end().kind() == End.Kind.CELL;
        }

        /** The line was never empty if its requests had all come by that time, none gave up, and one is still unsettled. */
        private Set<Optional<Supply>> firstInLine(int end, Map<Long, Ask> asks, long sinceNanos) {
            Set<Optional<Supply>> line = new LinkedHashSet<>();
            for (Ask other : asks.values()) {
                if (other.settledNanos < sinceNanos) {
                    continue;
                }
                line.add(Optional.of(new Supply(end, other.call.value())));
                long seq = other.call.seq();
                if (other.arrivalNanos >= sinceNanos
                        || Math.min(other.deadlineNanos, other.connection.lostNanos()) <= ask.settledNanos
                        || (seq > 1 && world.auditor.settlement(other.call.client(), seq - 1) == null)) {
                    line.add(Optional.empty());
                }
                if (other.settledNanos == NEVER) {
                    return line;
                }
            }
            line.add(Optional.empty());
            return line;
        }
    }
}
