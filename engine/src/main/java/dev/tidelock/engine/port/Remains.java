package dev.tidelock.engine.port;

import dev.tidelock.engine.Opening;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What a part keeps of one client at a port that no longer runs: the outcomes for {@code done < seq < nextSeq}. */
record Remains(Operation operation, long generation, long done, long nextSeq, LongFunction<Effect.Use> outcomes) {
    static @Nullable Remains find(PartStore part, String port, Operation operation, String client) {
        End.Kind kind = operation == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE;
        for (EndStore stored : part.ends()) {
            End end = stored.end();
            for (Ledger ledger : end.kind() == kind && end.name().equals(port) ? stored.ledgers() : List.<Ledger>of()) {
                if (ledger.client().equals(client)) {
                    return new Remains(
                            operation,
                            stored.generations().of(ledger.lane()),
                            ledger.done(),
                            ledger.nextSeq(),
                            ledger::outcome);
                }
            }
        }
        for (Effect.Orphan orphan : part.orphans()) {
            Reader reader = new Reader(client);
            if (orphan.kind() == kind && orphan.name().equals(port)) {
                RecordReader.readInto(0, orphan.state(), reader);
            }
            if (reader.added != null) {
                long first = reader.added.done() + 1;
                List<Effect.Use> kept = reader.outcomes;
                return new Remains(
                        operation,
                        reader.generation,
                        first - 1,
                        first + kept.size(),
                        seq -> kept.get((int) (seq - first)));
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
        private final List<Effect.Use> outcomes = new ArrayList<>();
        private Effect.@Nullable AddClient added;
        private long generation = Opening.FIRST_GENERATION;

        Reader(String client) {
            this.client = client;
        }

        @Override
        public void accept(Effect effect) {
            if (effect instanceof Effect.AddClient add && add.name().equals(client)) {
                added = add;
            } else if (effect instanceof Effect.Use use && added != null && use.lane() == added.lane()) {
                outcomes.add(use);
            } else if (effect instanceof Effect.Generation known && added != null && known.lane() == added.lane()) {
                generation = known.generation();
            }
        }
    }
}
