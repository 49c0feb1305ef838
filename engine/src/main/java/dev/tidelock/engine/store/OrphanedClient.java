package dev.tidelock.engine.store;

import dev.tidelock.engine.Opening;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What an {@link Effect.Orphan} keeps of one client. */
public final class OrphanedClient {
    public final Ledger ledger;

    private long generation = Opening.FIRST_GENERATION;
    private long pins;
    private Effect.@Nullable Tenancy tenancy;

    private OrphanedClient(Effect.AddClient add) {
        ledger = new Ledger(add);
    }

    /** Those whose names pass the test. */
    public static Collection<OrphanedClient> in(Effect.Orphan orphan, Predicate<String> wanted) {
        Map<Integer, OrphanedClient> byLane = new LinkedHashMap<>();
        RecordReader.readInto(0, orphan.state(), effect -> {
            switch (effect) {
                case Effect.AddClient add
                when wanted.test(add.name()) -> byLane.put(add.lane(), new OrphanedClient(add));
                case Effect.Use use -> at(byLane, use.lane()).ifPresent(client -> client.ledger.settle(use));
                case Effect.TakeSealed take -> at(byLane, take.lane()).ifPresent(client -> client.ledger.settle(take));
                case Effect.AppendOutcomes run -> at(byLane, run.lane()).ifPresent(client -> client.ledger.settle(run));
                case Effect.Generation known -> at(byLane, known.lane()).ifPresent(client -> client.enter(known));
                case Effect.Tenancy known -> at(byLane, known.lane()).ifPresent(client -> client.tenancy = known);
                default -> {}
            }
        });
        return byLane.values();
    }

    public Effect.@Nullable Tenancy tenancy() {
        return tenancy;
    }

    public long generation() {
        return generation;
    }

    public boolean wasResumed() {
        return StoredGenerations.isOfResume(generation, pins);
    }

    private static Optional<OrphanedClient> at(Map<Integer, OrphanedClient> byLane, int lane) {
        return Optional.ofNullable(byLane.get(lane));
    }

    private void enter(Effect.Generation known) {
        generation = known.generation();
        pins = known.pins();
    }
}
