package dev.tidelock.engine.port;

import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.OutcomeFormat;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Moves a part's kept outcomes to chunks: for {@link KeptOutcomes} while it runs, and all of them once it has ended. As with a
 * buffer, the leader writes a chunk first and then logs it.
 *
 * @param allowed whether the part may be changed now
 */
public record Sealing(LivePart part, BooleanSupplier allowed) {
    /** Fewer bytes of outcomes are not worth a file, and take little more of the heap than their client does. */
    private static final long LEAST_BYTES = 2 << 10;

    private static final long RETRY_MILLIS = 100;

    /** Seals one ledger after another, and then runs {@code finished}. */
    public void sealAll(Runnable finished) {
        Queue<Ledger> ledgers = new ArrayDeque<>();
        part.store.ends().forEach(end -> ledgers.addAll(end.ledgers()));
        if (!ledgers.isEmpty()) {
            // A new leader has no host yet.
            part.context.timers.after(0, () -> sealEach(ledgers, finished));
        }
    }

    boolean isWorthAFile(Ledger ledger) {
        return ledger.heapBytes()
                >= Math.min(LEAST_BYTES, part.context.host.chunks().chunkBytes());
    }

    /** Tries to seal the oldest loose outcomes. That comes to nothing if the write fails, or the client says done meanwhile. */
    void sealOldest(Ledger ledger, Runnable tried) {
        ChunkIo io = part.context.disk();
        List<Effect> outcomes = ledger.oldestLoose(io.chunkBytes());
        long firstSeq = ledger.firstLooseSeq();
        io.write(
                OutcomeFormat.pack(outcomes),
                chunk -> {
                    if (allowed.getAsBoolean() && ledger.firstLooseSeq() == firstSeq) {
                        part.write(new Effect.SealOutcomes(ledger.end(), ledger.lane(), outcomes.size(), chunk));
                        part.context.count(Counter.OUTCOME_CHUNKS_SEALED);
                    }
                    tried.run();
                },
                () -> part.context.timers.afterMillis(RETRY_MILLIS).accept(tried));
    }

    private void sealEach(Queue<Ledger> ledgers, Runnable finished) {
        while (!ledgers.isEmpty() && !isWorthAFile(ledgers.element())) {
            ledgers.remove();
        }
        if (allowed.getAsBoolean() && ledgers.isEmpty()) {
            finished.run();
        } else if (allowed.getAsBoolean()) {
            sealOldest(ledgers.element(), () -> sealEach(ledgers, finished));
        }
    }
}
