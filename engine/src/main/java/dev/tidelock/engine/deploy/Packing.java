package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Equivalence;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.Shipment;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Packs a shipment. A record has each value once, however many ends get it. So the ends advance side by side: one that comes to a
 * shared value waits for the others that have it, and they all get it in the same record. So do a port's clients.
 */
final class Packing implements Shipment {
    private final List<Iterable<Effect>> runs;
    private final Deque<PeekingIterator<Effect>> movable = new ArrayDeque<>();

    /** What follows the clients' outcomes at each port. It waits until all else has been packed. */
    private final Deque<PeekingIterator<Effect>> deferred = new ArrayDeque<>();

    private final Map<Equivalence.Wrapper<Value>, List<PeekingIterator<Effect>>> waiting = new LinkedHashMap<>();
    private final IdentityHashMap<Value, Integer> usesLeft = new IdentityHashMap<>();
    private final RecordWriter record = new RecordWriter();
    private boolean counted;

    /** Each run has the effects for one end, whose order is kept. */
    Packing(List<Iterable<Effect>> runs) {
        this.runs = runs;
        runs.stream()
                .map(run -> Iterators.peekingIterator(run.iterator()))
                .filter(PeekingIterator::hasNext)
                .forEach(movable::add);
    }

    @Override
    public boolean hasMore() {
        return !movable.isEmpty() || !waiting.isEmpty() || !deferred.isEmpty();
    }

    @Override
    public ByteString next(int bytes) {
        if (!counted) {
            counted = true;
            for (int left = movable.size(); left > 0; left--) {
                partClients(movable.remove());
            }
            if (movable.size() > 1) {
                countUses();
            }
        }
        while (hasMore() && (record.isEmpty() || record.size() < bytes)) {
            if (movable.isEmpty() && waiting.isEmpty()) {
                movable.add(deferred.remove());
            } else if (movable.isEmpty()) {
                // The ends have their values in different orders, so this one may be sent again later.
                release(waiting.keySet().iterator().next());
            } else {
                advance(movable.remove());
            }
        }
        return record.finish();
    }

    /** Gives each client at the start of the run, with its outcomes, a run of its own. */
    private void partClients(PeekingIterator<Effect> run) {
        Deque<PeekingIterator<Effect>> rest = run.peek() instanceof Effect.AddClient ? deferred : movable;
        while (run.hasNext() && run.peek() instanceof Effect.AddClient) {
            List<Effect> client = new ArrayList<>(1);
            do {
                client.add(requireNonNull(run.next()));
            } while (run.hasNext() && isOutcome(requireNonNull(run.peek())));
            movable.add(Iterators.peekingIterator(client.iterator()));
        }
        if (run.hasNext()) {
            rest.add(run);
        }
    }

    private static boolean isOutcome(Effect effect) {
        return effect instanceof Effect.Use
                || effect instanceof Effect.TakeSealed
                || effect instanceof Effect.AppendOutcomes;
    }

    private void countUses() {
        for (Iterable<Effect> run : runs) {
            for (Effect effect : run) {
                Value value = value(effect);
                if (value != null && value.isShared()) {
                    usesLeft.merge(value, 1, Integer::sum);
                }
            }
        }
    }

    private void advance(PeekingIterator<Effect> run) {
        Value value = value(requireNonNull(run.peek()));
        int uses = value == null ? 0 : usesLeft.getOrDefault(value, 0);
        if (value == null || uses <= 1) {
            write(run);
            return;
        }
        List<PeekingIterator<Effect>> others = waiting.computeIfAbsent(key(value), _ -> new ArrayList<>());
        others.add(run);
        if (others.size() == uses) {
            release(key(value));
        }
    }

    private void release(Equivalence.Wrapper<Value> value) {
        List<PeekingIterator<Effect>> users = requireNonNull(waiting.remove(value));
        usesLeft.merge(value.get(), -users.size(), Integer::sum);
        users.forEach(this::write);
    }

    private void write(PeekingIterator<Effect> run) {
        Effect effect = requireNonNull(run.next());
        record.write(effect);
        if (effect instanceof Effect.OpenQueue) {
            // A target of release 0.6.0 throws if a record leaves a queue empty.
            record.write(requireNonNull(run.next()));
        }
        if (run.hasNext()) {
            movable.add(run);
        }
    }

    private static Equivalence.Wrapper<Value> key(Value value) {
        return Equivalence.identity().wrap(value);
    }

    private static @Nullable Value value(Effect effect) {
        return switch (effect) {
            case Effect.Append append -> append.value();
            case Effect.Use use -> use.value();
            default -> null;
        };
    }
}
