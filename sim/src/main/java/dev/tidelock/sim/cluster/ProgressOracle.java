package dev.tidelock.sim.cluster;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Automaton;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Stamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks, with a view that no shard has, for a step that is enabled within shards that reach each other. It reads saved
 * state and what clients are waiting for, and counts whatever a round in doubt or a pledge holds as unavailable.
 */
final class ProgressOracle {
    /** A client's first request, a buffer's first item or place, or a cell's content. */
    record Head(
            int end, String client, long position, @Nullable Value value) {}

    private final World world;
    private final Map<Integer, PartStore> parts = new TreeMap<>();
    private final Set<String> inDoubt = new HashSet<>();

    /** By port, the clients that rounds in doubt use. The port serves its others, but is no reason. */
    private final SetMultimap<String, String> clientsInDoubt = HashMultimap.create();

    ProgressOracle(World world, Set<Integer> side) {
        this(world, side, true);
    }

    /** @param heedsDoubt false if every round can end, so that what rounds hold is only delayed */
    ProgressOracle(World world, Set<Integer> side, boolean heedsDoubt) {
        this.world = world;
        for (int shard : side) {
            world.auditor
                    .saved(shard, world.operator.deployment())
                    .ifPresent(part -> parts.put(part.part().shard(), part));
        }
        if (heedsDoubt) {
            findDoubts();
        }
    }

    private void findDoubts() {
        for (PartStore part : parts.values()) {
            part.pledges()
                    .forEach(pledge ->
                            inDoubt.add(part.ends().get(pledge.end()).end().name()));
            for (Effect.Prepare share : part.prepared()) {
                for (Effect.SavedHold held : share.holds()) {
                    EndStore stored = part.ends().get(held.use().end());
                    if (stored.end().kind().port() && !held.reason()) {
                        clientsInDoubt.put(
                                stored.end().name(),
                                stored.ledger(held.use().lane()).client());
                    } else {
                        inDoubt.add(stored.end().name());
                        if (stored.keyed() != null) {
                            inDoubt.addAll(stored.keyed().buffer.endNames());
                        }
                    }
                }
            }
        }
    }

    boolean hasRoundInDoubt() {
        return !inDoubt.isEmpty() || !clientsInDoubt.isEmpty();
    }

    /** The ends of each enabled step that is found, one for each group. */
    List<List<End>> enabledSteps() {
        List<List<End>> enabled = new ArrayList<>();
        for (State state : groups()) {
            Step step = new Step();
            if (Automaton.of(state.fragments, state).next(step) && !state.passesOverInDoubt(step)) {
                enabled.add(IntStream.range(0, step.uses())
                        .mapToObj(use -> state.ends.get(step.end(use)).end())
                        .toList());
            }
        }
        return enabled;
    }

    /** Each connected group of a region's fragments. */
    List<State> groups() {
        List<State> groups = new ArrayList<>();
        Set<Fragment> seen = Sets.newIdentityHashSet();
        for (PartStore part : parts.values()) {
            for (Fragment fragment : part.part().fragments()) {
                if (seen.add(fragment)) {
                    groups.add(new State(connectedTo(fragment, seen)));
                }
            }
        }
        return groups;
    }

    private List<Fragment> connectedTo(Fragment first, Set<Fragment> seen) {
        List<Fragment> group = new ArrayList<>(List.of(first));
        for (int next = 0; next < group.size(); next++) {
            for (Cut cut : group.get(next).cuts()) {
                PartStore neighbour = parts.get(cut.neighbour());
                if (neighbour != null) {
                    neighbour.part().fragments().stream()
                            .filter(fragment -> fragment.region() == first.region() && seen.add(fragment))
                            .forEach(group::add);
                }
            }
        }
        return group;
    }

    private Optional<EndStore> stored(int shard, End.Kind kind, String name) {
        return Optional.ofNullable(parts.get(shard)).stream()
                .flatMap(part -> part.ends().stream())
                .filter(stored ->
                        stored.end().kind() == kind && stored.end().name().equals(name))
                .findFirst();
    }

    private Buffer buffer(End end) {
        return parts.values().stream()
                .flatMap(part -> part.part().buffers().stream())
                .filter(buffer -> buffer.name().equals(end.name()))
                .findFirst()
                .orElseThrow();
    }

    /** A join's room depends on the item, and the answers to jobs need none. */
    private boolean hasRoom(EndStore push) {
        KeyedStore keyed = push.keyed();
        if (keyed != null) {
            return keyed.definition instanceof Primitive.Join
                    || keyed.outer.indexOf(push) > 0
                    || keyed.heldInPlaces() < keyed.buffer.capacity();
        }
        Buffer buffer = buffer(push.end());
        return stored(buffer.readerShard(), End.Kind.POP, buffer.name())
                .filter(pop -> push.items().end() - pop.items().start() < buffer.capacity())
                .isPresent();
    }

    /** Items that a reachable writing half has saved are as good as here. */
    private @Nullable Value head(EndStore pop) {
        if (pop.end().isRack()) {
            return racked(pop).values().stream().findFirst().orElse(null);
        }
        if (pop.keyed() != null && pop.items().size() == 0) {
            return null;
        }
        return withHead(pop)
                .map(end -> world.chunks.item(end.items(), pop.items().start()))
                .orElse(null);
    }

    /** The items of a bag or pool, by their numbers. */
    static SortedMap<Long, Value> racked(EndStore pop) {
        SortedMap<Long, Value> items = new TreeMap<>();
        Objects.requireNonNull(pop.keyed()).rows().stream().forEach(row -> items.put(row.id, row.heapItems.getFirst()));
        return items;
    }

    private Optional<EndStore> withHead(EndStore pop) {
        return pop.items().size() > 0
                ? Optional.of(pop)
                : stored(
                                buffer(pop.end()).writerShard(),
                                End.Kind.PUSH,
                                pop.end().name())
                        .filter(push -> push.items().end() > pop.items().start());
    }

    final class State implements Ends {
        final List<Fragment> fragments;
        final List<EndStore> ends = new ArrayList<>();

        State(List<Fragment> fragments) {
            this.fragments = fragments;
            for (Fragment fragment : fragments) {
                fragment.ends()
                        .forEach(end -> ends.add(
                                stored(fragment.shard(), end.kind(), end.name()).orElseThrow()));
            }
        }

        @Override
        public boolean ready(int index) {
            EndStore stored = ends.get(index);
            return !inDoubt.contains(stored.end().name())
                    && ((stored.end().lossy() && certain(index))
                            || switch (stored.end().kind()) {
                                case PUT, TAKE -> !waiting(stored).isEmpty() && !mayBeLimited(index);
                                case PUSH -> hasRoom(stored) && !mayBeLimited(index);
                                case POP -> head(stored) != null;
                                case CELL -> true;
                            });
        }

        /** An item needs no place if an open group of its key lacks its input. */
        @Override
        public int groupRoom(int index, Value item) {
            KeyedStore join = Objects.requireNonNull(ends.get(index).keyed());
            if (join.definition instanceof Primitive.Pool pool) {
                String id = new Keys(pool.key()).of(item);
                return join.rows().stream().anyMatch(row -> row.key.equals(id)) ? DUPLICATE : AMPLE;
            }
            String key = new Keys(((Primitive.Join) join.definition).key()).of(item);
            int input = join.outer.indexOf(ends.get(index));
            long lacking = join.rows().stream()
                    .filter(group ->
                            group.timeNanos >= 0 && group.key.equals(key) && !Longs.contains(group.marks(), input))
                    .count();
            return lacking > ends.get(index).items().size()
                    ? AMPLE
                    : (int) Math.max(0, join.buffer.capacity() - join.held());
        }

        @Override
        public @Nullable Rack rack(int index) {
            EndStore stored = ends.get(index);
            if (!stored.end().isRack()) {
                return null;
            }
            Rack rack = new Rack(Objects.requireNonNull(stored.keyed()).definition);
            racked(stored).forEach(rack::add);
            return rack;
        }

        @Override
        public boolean drops(int index) {
            return ends.get(index).end().kind().port()
                    ? waiting(ends.get(index)).isEmpty()
                    : !hasRoom(ends.get(index));
        }

        /** Whether it is a writing half, and lacks a place that the other half, which is out of reach or in doubt, may have. */
        private boolean lacksWord(int index) {
            EndStore stored = ends.get(index);
            End end = stored.end();
            if (end.kind() != End.Kind.PUSH || end.node() == End.NO_NODE || stored.keyed() != null) {
                return false;
            }
            Buffer buffer = buffer(end);
            return buffer.writerShard() != buffer.readerShard()
                    && (inDoubt.contains(end.name()) || !parts.containsKey(buffer.readerShard()))
                    && !hasRoom(stored);
        }

        boolean passesOverInDoubt(Step step) {
            return IntStream.range(0, ends.size()).anyMatch(this::lacksWord)
                    && IntStream.range(0, step.uses()).map(step::end).anyMatch(end -> {
                        Rack.Held pick = step.pick(end);
                        return pick != null
                                && pick.number != racked(ends.get(end)).firstKey();
                    });
        }

        @Override
        public boolean certain(int index) {
            if (lacksWord(index)) {
                return false;
            }
            String name = ends.get(index).end().name();
            return !inDoubt.contains(name) && !clientsInDoubt.containsKey(name) && !mayBeLimited(index);
        }

        /** Which buffers stay open at a limit is left to {@code TinyLimitsTest}. */
        boolean mayBeLimited(int index) {
            return world.limiter.concerns(ends.get(index).end()) && world.limiter.isReached();
        }

        @Override
        public long since(int index) {
            return ends.get(index).end().kind().port() ? 0 : 1;
        }

        @Override
        public @Nullable Value item(int index, int choice) {
            EndStore stored = ends.get(index);
            if (stored.end().kind() == End.Kind.POP) {
                return choice == 0 ? head(stored) : null;
            }
            List<Value> items = waiting(stored);
            return choice < items.size() ? items.get(choice) : null;
        }

        @Override
        public @Nullable Value cell(int index) {
            return ends.get(index).content();
        }

        /** The number of a buffer's first item, or of its first free place. */
        long position(int index) {
            EndStore stored = ends.get(index);
            return stored.end().kind().source()
                    ? stored.items().start()
                    : stored.items().end();
        }

        /** By the committed steps, the buffer has the items, or the places for any items, below this number. */
        long limit(int index) {
            EndStore stored = ends.get(index);
            KeyedStore keyed = stored.keyed();
            boolean reads = stored.end().kind().source();
            if (keyed != null) {
                return stored.items().end()
                        + (reads ? 0 : (keyed.buffer.capacity() - keyed.heldInPlaces()) / keyed.inputs());
            }
            Buffer buffer = buffer(stored.end());
            int shard = reads ? buffer.writerShard() : buffer.readerShard();
            EndStore other = stored(shard, reads ? End.Kind.PUSH : End.Kind.POP, buffer.name())
                    .orElseThrow();
            return (reads ? other.items().end() : other.items().start() + buffer.capacity())
                    + world.auditor.unappliedUses(Objects.requireNonNull(parts.get(shard)), other);
        }

        /** How long a read of the end's first item has taken so far. */
        long readingNanos(int index) {
            EndStore pop = ends.get(index);
            return pop.end().kind() == End.Kind.POP && !pop.end().isRack() && head(pop) != null
                    ? world.disk.readingNanos(
                            withHead(pop).orElseThrow().items(), pop.items().start())
                    : 0;
        }

        /** What is first in each of an end's lanes. */
        List<Head> heads(int index) {
            EndStore stored = ends.get(index);
            if (!ready(index)) {
                return List.of();
            }
            if (stored.end().lossy()) {
                return List.of(new Head(index, "", 0, null));
            }
            return switch (stored.end().kind()) {
                case PUT, TAKE -> {
                    Map<String, Long> nextSeqs = new HashMap<>();
                    stored.ledgers().forEach(ledger -> nextSeqs.put(ledger.client(), ledger.nextSeq()));
                    yield waitingClients(stored).entrySet().stream()
                            .map(first -> new Head(
                                    index, first.getKey(), nextSeqs.getOrDefault(first.getKey(), 1L), first.getValue()))
                            .filter(this::hasBeenSent)
                            .toList();
                }
                case PUSH -> List.of(new Head(index, "", stored.items().end(), null));
                case POP -> List.of(new Head(index, "", stored.items().start(), head(stored)));
                case CELL -> List.of(new Head(index, "", 0, stored.content()));
            };
        }

        /** A client may be waiting only to hear the outcome of the request before. */
        private boolean hasBeenSent(Head request) {
            return world.clients.stream()
                    .noneMatch(client -> client.name().equals(request.client())
                            && client.isWaiting()
                            && client.firstWaitingSeq() != request.position());
        }

        private List<Value> waiting(EndStore port) {
            return List.copyOf(waitingClients(port).values());
        }

        /** The first item of each client that waits, or has a saved request. A take's is JSON null. */
        private Map<String, Value> waitingClients(EndStore port) {
            Map<String, Value> first = new LinkedHashMap<>();
            for (Client client : world.clients) {
                if (client.port.name().equals(port.end().name()) && client.isWaiting()) {
                    first.put(client.name(), client.firstWaitingItem());
                }
            }
            for (Ledger ledger : port.ledgers()) {
                Effect.Terms saved = ledger.savedTerms(ledger.nextSeq());
                if (saved != null) {
                    first.put(ledger.client(), Objects.requireNonNullElse(saved.value(), Value.NULL));
                }
            }
            if (port.end().stamps()) {
                first.replaceAll((client, item) -> Stamps.of(client, 1, Stamps.SOME_TIME, item));
            }
            first.keySet().removeAll(clientsInDoubt.get(port.end().name()));
            return first;
        }
    }
}
