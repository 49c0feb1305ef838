package dev.tidelock.engine.port;

import dev.tidelock.engine.Opening;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a part keeps of one client at a port that no longer runs. */
record Remains(Operation operation, long generation, Ledger ledger) {
    static @Nullable Remains find(PartStore part, String port, Operation operation, String client) {
        End.Kind kind = operation == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE;
        for (EndStore stored : part.ends()) {
            End end = stored.end();
            for (Ledger ledger : end.kind() == kind && end.name().equals(port) ? stored.ledgers() : List.<Ledger>of()) {
                if (ledger.client().equals(client)) {
                    return new Remains(operation, stored.generations().of(ledger.lane()), ledger);
                }
            }
        }
        for (Effect.Orphan orphan : part.orphans()) {
            Reader reader = new Reader(client);
            if (orphan.kind() == kind && orphan.name().equals(port)) {
                RecordReader.readInto(0, orphan.state(), reader);
            }
            if (reader.ledger != null) {
                return new Remains(operation, reader.generation, reader.ledger);
            }
        }
        return null;
    }

    /** Whether the stream is of a session that another has replaced, and so must not get that one's items. */
    boolean supersedes(Opening opening) {
        return opening.kind().isStream() && !Generations.continues(opening, generation);
    }

    /** Picks one client's effects from those that describe a port. */
    private static final class Reader implements Consumer<Effect> {
        private final String client;
        private @Nullable Ledger ledger;
        private long generation = Opening.FIRST_GENERATION;

        Reader(String client) {
            this.client = client;
        }

        @Override
        public void accept(Effect effect) {
            if (ledger == null) {
                ledger = effect instanceof Effect.AddClient add && add.name().equals(client) ? new Ledger(add) : null;
                return;
            }
            switch (effect) {
                case Effect.Use use when use.lane() == ledger.lane() -> ledger.settle(use);
                case Effect.TakeSealed take when take.lane() == ledger.lane() -> ledger.settle(take);
                case Effect.AppendOutcomes run when run.lane() == ledger.lane() -> ledger.settle(run);
                case Effect.Generation known when known.lane() == ledger.lane() -> generation = known.generation();
                default -> {}
            }
        }
    }
}
