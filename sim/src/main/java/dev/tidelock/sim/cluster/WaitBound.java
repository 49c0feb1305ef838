package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Prospects;
import dev.tidelock.engine.end.VoteTiming;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.sim.cluster.ProgressOracle.Head;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the shards of one side to the bound of promise 5, by looking at a {@link ProgressOracle} again and again. Within the bound,
 * a request that has a step all the while must be served, or lose a partner to another step. After it, it may lose none to a step
 * of younger requests. A connector's patience adds one wait. No engine can deliver an item sooner than its disk does, so a request's
 * clock stands still while a stalled disk owes an item that it needs.
 */
final class WaitBound {
    /** For the way to a client and back, and for turns. */
    private static final long SLACK_NANOS = 3 * Clock.MILLISECOND;

    /** A request that has timed out waits on while it has a step, and so behind older ones. */
    private static final int VERDICT_BOUNDS = 2;

    /**
     * A client's requests in a row that have timed out, of which none has been refused.
     *
     * @param timelyNanos when the first in line last had a step without latecomers
     */
    private record Backlog(long firstSeq, long beganNanos, long timelyNanos) {}

    private final World world;
    private final Set<Integer> side;
    private final List<Group> groups = new ArrayList<>();

    WaitBound(World world, Set<Integer> side) {
        this.world = world;
        this.side = side;
    }

    void check() {
        List<ProgressOracle.State> states = new ProgressOracle(world, side, isCutOff()).groups();
        states.removeIf(state -> state.fragments.size() == 1);
        if (groups.isEmpty()) {
            states.forEach(state -> groups.add(new Group(state)));
            List<Group> coupled =
                    groups.stream().filter(group -> group.mayAwaitBuffer).toList();
            long sumNanos = coupled.stream().mapToLong(Group::longestBoundNanos).sum();
            coupled.forEach(group -> Arrays.fill(group.boundsNanos, sumNanos));
        }
        for (int index = 0; index < states.size(); index++) {
            groups.get(index).check(states.get(index));
        }
    }

    /** The two ends of such a buffer take turns, so the bounds of their regions add up. */
    private boolean isBufferThatMayBeAReason(End end) {
        List<Fragment> all = world.operator.plan().parts().stream()
                .flatMap(part -> part.fragments().stream())
                .toList();
        return (end.kind() == End.Kind.PUSH || end.kind() == End.Kind.POP)
                && all.stream()
                        .filter(fragment -> fragment.ends().stream()
                                .anyMatch(twin -> twin.name().equals(end.name())))
                        .flatMap(twins -> all.stream().filter(other -> other.region() == twins.region()))
                        .anyMatch(WaitBound::needsReasons);
    }

    private static boolean needsReasons(Fragment fragment) {
        return fragment.ends().stream().anyMatch(End::lossy)
                || fragment.atoms().stream()
                        .map(Fragment.Atom::primitive)
                        .anyMatch(channel ->
                                channel instanceof Primitive.Lossy || channel instanceof Primitive.PriorityMerger);
    }

    private boolean isCutOff() {
        return side.size() < world.shards.size();
    }

    private final class Group {
        private final List<End> ends;
        private final Prospects prospects;

        // By end.
        private final List<RoundTrips.Allowed> allowed;
        private final long[] boundsNanos;

        private ProgressOracle.State state;
        private final boolean mayAwaitBuffer;
        private final boolean hasPriority;

        private long lastLookNanos = world.clock.nanos();

        /** How long a request that has timed out has waited for a stalled disk since. */
        private final Map<Head, Long> stalled = new HashMap<>();

        /** By client. */
        private final Map<String, Backlog> backlogs = new HashMap<>();

        /** When each was first seen. */
        private final Map<Head, Long> heads = new LinkedHashMap<>();

        /** Since when a request has had a step, none of whose ends has been used. */
        private final Map<Head, Long> enabled = new HashMap<>();

        /** When a request was first seen to be passed, since an older one was last served. */
        private final Map<Head, Long> passed = new HashMap<>();

        /** When each head that steps have used within the bound had come, by the time of its use. */
        private final TreeMap<Long, Long> uses = new TreeMap<>();

        Group(ProgressOracle.State state) {
            this.state = state;
            ends = state.ends.stream().map(EndStore::end).toList();
            prospects = new Prospects(state.fragments);
            hasPriority = state.fragments.stream()
                    .flatMap(fragment -> fragment.atoms().stream())
                    .anyMatch(atom -> atom.primitive() instanceof Primitive.PriorityMerger);
            allowed = RoundTrips.byEnd(world, state.fragments);
            boundsNanos = allowed.stream()
                    .mapToLong(each -> each.trips() * each.tripNanos() + SLACK_NANOS + waitNanos(each))
                    .toArray();
            mayAwaitBuffer = ends.stream().anyMatch(WaitBound.this::isBufferThatMayBeAReason);
        }

        long longestBoundNanos() {
            return Arrays.stream(boundsNanos).max().orElse(0);
        }

        private long boundNanos(Head request) {
            return boundsNanos[request.end()];
        }

        private long tripNanos(Head request) {
            return allowed.get(request.end()).tripNanos();
        }

        /** Patience keeps a step back once at most. The times for two late votes come on top. */
        private long waitNanos(RoundTrips.Allowed trips) {
            long patienceNanos = world.operator.plan().settings().patienceMs() * Clock.MILLISECOND;
            VoteTiming firstVote = new VoteTiming();
            firstVote.echoed(trips.tripNanos());
            return patienceNanos == 0 ? 0 : patienceNanos + 2 * firstVote.lateNanos();
        }

        void check(ProgressOracle.State state) {
            if (mayAwaitBuffer && isCutOff()) {
                return;
            }
            this.state = state;
            long nowNanos = world.clock.nanos();
            Set<Head> present = new LinkedHashSet<>();
            IntStream.range(0, ends.size()).forEach(end -> present.addAll(state.heads(end)));
            List<Head> used = heads.keySet().stream()
                    .filter(head -> !present.contains(head) && isUsed(head))
                    .toList();
            used.forEach(head -> uses.merge(nowNanos, seenNanos(head), Math::min));
            uses.headMap(nowNanos - longestBoundNanos()).clear();
            passed.keySet()
                    .removeIf(request -> !present.contains(request)
                            || used.stream()
                                    .anyMatch(head -> seenNanos(head) <= seenNanos(request) + boundNanos(request)));
            heads.keySet().retainAll(present);
            enabled.keySet().retainAll(present);
            stalled.keySet().retainAll(present);
            present.forEach(head -> heads.putIfAbsent(head, nowNanos));
            present.stream().filter(this::isRequest).forEach(request -> checkServed(request, present, used));
            if (!hasPriority) {
                used.stream()
                        .filter(head -> !isRefused(head) && !isSetAside(head, used))
                        .forEach(this::checkNobodyPassed);
            }
            lastLookNanos = nowNanos;
        }

        private long seenNanos(Head head) {
            return requireNonNull(heads.get(head));
        }

        private boolean isUsed(Head gone) {
            Auditor.Settlement outcome = world.auditor.settlement(gone.client(), gone.position());
            return !ends.get(gone.end()).kind().port()
                    || (outcome != null && !Ledger.TIMEOUT.equals(outcome.refusal()));
        }

        /** An item on which an expression fails goes to nobody. */
        private boolean isRefused(Head gone) {
            Auditor.Settlement outcome = world.auditor.settlement(gone.client(), gone.position());
            return ends.get(gone.end()).kind().port() && outcome != null && outcome.refusal() != null;
        }

        /** Nor does a buffer's item that has become a dead letter. */
        private boolean isSetAside(Head gone, List<Head> used) {
            return ends.get(gone.end()).kind() == End.Kind.POP
                    && used.stream()
                            .map(head -> ends.get(head.end()))
                            .anyMatch(end -> end.kind() == End.Kind.PUSH && end.node() == End.NO_NODE);
        }

        private boolean isRequest(Head head) {
            return ends.get(head.end()).kind().port()
                    && !ends.get(head.end()).lossy()
                    && world.auditor.settlement(head.client(), head.position()) == null;
        }

        private void checkServed(Head request, Set<Head> present, List<Head> used) {
            long nowNanos = world.clock.nanos();
            List<Head> others = present.stream()
                    .filter(head -> head.end() != request.end() || head.equals(request))
                    .toList();
            long closingNanos = Math.min(overdueNanos(request), nowNanos - seenNanos(request));
            if (awaitsDisk(request, others)) {
                enabled.computeIfPresent(request, (_, sinceNanos) -> sinceNanos + nowNanos - lastLookNanos);
                stalled.merge(request, closingNanos > 0 ? nowNanos - lastLookNanos : 0, Long::sum);
            }
            checkState(
                    isCutOff()
                            || closingNanos - stalled.getOrDefault(request, 0L) <= VERDICT_BOUNDS * boundNanos(request),
                    "%s has had no verdict for %s times %s",
                    name(request),
                    VERDICT_BOUNDS,
                    limit(request));
            checkBacklog(request, others);
            if (step(request.end(), others, state::certain, step -> isInTime(step, others))
                            .isEmpty()
                    || used.stream()
                            .anyMatch(head -> head.end() == request.end() || sharesStep(request, head, others))) {
                enabled.remove(request);
                return;
            }
            long waitedNanos = nowNanos - enabled.computeIfAbsent(request, _ -> nowNanos);
            checkState(waitedNanos <= boundNanos(request), "%s has had a step for %s", name(request), limit(request));
        }

        /** Latecomers may serve each of a client's requests in its turn, and so keep all those behind it from their verdicts. */
        private void checkBacklog(Head request, List<Head> others) {
            long nowNanos = world.clock.nanos();
            Backlog known = backlogs.remove(request.client());
            if (isCutOff() || overdueNanos(request) <= 0) {
                return;
            }
            Backlog backlog = known != null && areAllServed(request.client(), known.firstSeq(), request.position())
                    ? known
                    : new Backlog(request.position(), nowNanos, nowNanos);
            long lateNanos = Math.max(backlog.beganNanos(), nowNanos - overdueNanos(request)) + tripNanos(request);
            List<Head> timely = others.stream()
                    .filter(head -> head.equals(request) || sentNanos(head) <= lateNanos)
                    .toList();
            if (awaitsDisk(request, others)
                    || step(request.end(), timely, _ -> true, _ -> true).isPresent()) {
                backlog = new Backlog(backlog.firstSeq(), backlog.beganNanos(), nowNanos);
            }
            backlogs.put(request.client(), backlog);
            checkState(
                    Math.min(overdueNanos(request), nowNanos - backlog.timelyNanos())
                            <= VERDICT_BOUNDS * boundNanos(request),
                    "latecomers have kept %s and those before it from a verdict for %s times %s",
                    name(request),
                    VERDICT_BOUNDS,
                    limit(request));
        }

        private boolean areAllServed(String client, long firstSeq, long limitSeq) {
            return LongStream.range(firstSeq, limitSeq)
                    .mapToObj(seq -> world.auditor.settlement(client, seq))
                    .allMatch(outcome -> outcome != null && outcome.refusal() == null);
        }

        private long sentNanos(Head head) {
            return world.clients.stream()
                    .filter(client -> client.name().equals(head.client()))
                    .mapToLong(client -> client.sentNanos(head.position()))
                    .findAny()
                    .orElse(Long.MIN_VALUE);
        }

        /** Whether it has no step without a stalled item, and that item may be its partner, or is all that may rule its step out. */
        private boolean awaitsDisk(Head request, List<Head> among) {
            IntPredicate isStalled = end -> state.readingNanos(end) > tripNanos(request);
            List<Head> loaded =
                    among.stream().filter(head -> !isStalled.test(head.end())).toList();
            IntPredicate certain = isStalled.negate().and(state::certain);
            return loaded.size() < among.size()
                    && step(request.end(), loaded, certain, step -> isInTime(step, loaded))
                            .isEmpty()
                    && prospects
                            .given(new Among(state, loaded, state::certain), isStalled, Patience.ENDLESS)
                            .step(request.end(), _ -> true)
                            .isPresent();
        }

        /** A request that has timed out may have had its verdict, unless all its partners were there in time. */
        private boolean isInTime(Prospects.Candidate step, List<Head> among) {
            return step.ends().stream()
                            .filter(end -> among.stream()
                                    .filter(head -> head.end() == end)
                                    .allMatch(head -> overdueNanos(head) > 0))
                            .count()
                    <= 1;
        }

        private long overdueNanos(Head head) {
            return world.clients.stream()
                    .filter(client -> client.name().equals(head.client()))
                    .mapToLong(client -> world.clock.nanos() - client.deadlineNanos(head.position()))
                    .max()
                    .orElse(0);
        }

        private boolean sharesStep(Head request, Head used, List<Head> others) {
            List<Head> then = Stream.concat(Stream.of(used), others.stream()).toList();
            return step(request.end(), then, _ -> true, step -> step.ends().contains(used.end()))
                    .isPresent();
        }

        /** Only partners that have not moved within the bound count, since those were surely there together. */
        private void checkNobodyPassed(Head used) {
            long oldestServedNanos = Collections.min(uses.values());
            List<Head> old = heads.keySet().stream()
                    .filter(head -> head.end() != used.end() && seenNanos(head) < oldestServedNanos - boundNanos(head))
                    .toList();
            List<Head> then = Stream.concat(Stream.of(used), old.stream()).toList();
            for (Head request : old) {
                if (isRequest(request)
                        && step(
                                        request.end(),
                                        then,
                                        _ -> false,
                                        step -> step.ends().contains(used.end()))
                                .isPresent()) {
                    // The first may have gone to an older request, whose shard has yet to save that.
                    long passedNanos = world.clock.nanos() - passed.computeIfAbsent(request, _ -> world.clock.nanos());
                    checkState(
                            passedNanos <= tripNanos(request),
                            "%s went to younger requests than %s, after %s",
                            name(used),
                            name(request),
                            limit(request));
                }
            }
        }

        private Optional<Prospects.Candidate> step(
                int end, List<Head> among, IntPredicate certain, Predicate<Prospects.Candidate> wanted) {
            return prospects
                    .given(new Among(state, among, certain), _ -> false, Patience.ENDLESS)
                    .step(end, wanted);
        }

        private String name(Head head) {
            return "%s %s %s#%d"
                    .formatted(
                            ends.get(head.end()).kind(), ends.get(head.end()).name(), head.client(), head.position());
        }

        private String limit(Head request) {
            return "%d round trips of %d ms, at %d ms"
                    .formatted(
                            allowed.get(request.end()).trips(),
                            tripNanos(request) / Clock.MILLISECOND,
                            world.clock.nanos() / Clock.MILLISECOND);
        }
    }

    /** Ends that have only these heads. */
    private record Among(ProgressOracle.State state, List<Head> heads, IntPredicate certainEnds) implements Ends {
        @Override
        public boolean ready(int end) {
            return heads.stream().anyMatch(head -> head.end() == end);
        }

        @Override
        public int groupRoom(int end, Value item) {
            return state.groupRoom(end, item);
        }

        @Override
        public boolean drops(int end) {
            return false;
        }

        @Override
        public boolean certain(int end) {
            return certainEnds.test(end);
        }

        @Override
        public long since(int end) {
            return 0;
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            return heads.stream()
                    .filter(head -> head.end() == end)
                    .skip(choice)
                    .findFirst()
                    .map(Head::value)
                    .orElse(null);
        }

        @Override
        public @Nullable Value cell(int end) {
            return item(end, 0);
        }
    }
}
