package dev.tidelock.engine.shard;

import dev.tidelock.engine.KeptTakes;
import dev.tidelock.engine.Tenant;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.Store;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** Reads one ledger in one generation, so it never passes on to a later session, client or part of the same name. */
record LedgerTakes(Store store, PartStore part, EndStore port, Ledger ledger, long generation) implements KeptTakes {
    static @Nullable KeptTakes find(Store store, String connector, String port, String client) {
        return store.partsOf(connector)
                .filter(part -> part.stage() == Stage.RUNNING)
                .flatMap(part -> part.ends().stream()
                        .filter(end -> end.end().kind() == End.Kind.TAKE
                                && end.end().name().equals(port))
                        .flatMap(end -> end.ledgersInHeap().stream()
                                .filter(ledger -> ledger.client().equals(client))
                                .map(ledger -> new LedgerTakes(
                                        store,
                                        part,
                                        end,
                                        ledger,
                                        end.generations().of(ledger.lane())))))
                .findFirst()
                .orElse(null);
    }

    @Override
    public boolean exists() {
        long deployment = part.part().deployment();
        return store.hasPart(deployment)
                && store.part(deployment).equals(part)
                && port.holds(ledger)
                && port.generations().of(ledger.lane()) == generation;
    }

    @Override
    public boolean isFor(Tenant reader) {
        Effect.Tenancy tenancy = port.generations().tenancy(ledger.lane());
        return tenancy == null || tenancy.admits(reader, 0);
    }

    @Override
    public long read(long seq, Sink sink) {
        long next = Math.max(seq, ledger.done() + 1);
        for (; next < ledger.nextSeq() && sink.hasRoom(); next++) {
            if (!(ledger.find(next) instanceof Effect.Use outcome)) {
                return ON_DISK;
            }
            Value value = outcome.value();
            if (outcome.refusal() == null && value != null) {
                sink.completed(next, outcome.step(), Journal.isNegotiated(outcome.step()), value);
            }
        }
        return next;
    }
}
