package dev.tidelock.engine.port;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.SharedTakes;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.OutcomeFormat;
import dev.tidelock.engine.store.SealedItems;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a part's kept outcomes to chunks: for {@link KeptOutcomes} while it runs, and all of them once it has ended. As with a
 * buffer, the leader writes a chunk first and then logs it. An item that several clients have taken is written once.
 *
 * @param allowed whether the part may be changed now
 */
public record Sealing(LivePart part, BooleanSupplier allowed) {
    /** Fewer bytes of outcomes are not worth a file, and take little more of the heap than their client does. */
    private static final long LEAST_BYTES = 2 << 10;

    /** A smaller item takes about as much as the note of where it lies. */
    private static final int LEAST_SHARED_BYTES = 128;

    private static final int SHARING_LEVEL = 4;
    private static final long MOST_WRITING_BYTES = 8 << 20;
    private static final long RETRY_MILLIS = 100;

    /** Seals one ledger after another, and then runs {@code finished}. */
    public void sealAll(Runnable finished) {
        Queue<Ledger> ledgers = new ArrayDeque<>();
        part.store.ends().forEach(end -> ledgers.addAll(end.ledgersInHeap()));
        if (!ledgers.isEmpty()) {
            // A new leader has no host yet.
            part.context.timers.after(0, () -> sealEach(ledgers, finished));
        }
    }

    boolean isWorthAFile(Ledger ledger) {
        return ledger.heapBytes()
                >= Math.min(LEAST_BYTES, part.context.host.chunks().chunkBytes());
    }

    /** All clients of the part count as one buffer. The disk's allowance follows late, so only a little may be on its way there. */
    boolean hasRoom() {
        return part.sealingBytes < MOST_WRITING_BYTES
                && !part.backlog.isTooMuchForDisk(part.store.keptChunks().diskBytes() + part.sealingBytes + 1);
    }

    /** Tries to seal the oldest loose outcomes. That comes to nothing if a write fails, or the client says done meanwhile. */
    void sealOldest(Ledger ledger, Runnable tried) {
        new Attempt(ledger, tried).begin();
    }

    private void sealEach(Queue<Ledger> ledgers, Runnable finished) {
        while (!ledgers.isEmpty() && !isWorthAFile(ledgers.element())) {
            ledgers.remove();
        }
        if (allowed.getAsBoolean() && ledgers.isEmpty()) {
            finished.run();
        } else if (allowed.getAsBoolean() && hasRoom()) {
            sealOldest(ledgers.element(), () -> sealEach(ledgers, finished));
        } else if (allowed.getAsBoolean()) {
            part.context.timers.afterMillis(RETRY_MILLIS).accept(() -> sealEach(ledgers, finished));
        }
    }

    /** Writes the shared items that lie in no chunk yet, and then the outcomes, which refer to all shared ones. */
    private final class Attempt {
        private final Ledger ledger;
        private final Runnable tried;
        private final ChunkIo io = part.context.disk();
        private final long firstSeq;
        private final List<Effect> outcomes;

        /** By the places of their outcomes. */
        private final SortedMap<Integer, Value> shared = new TreeMap<>();

        private final IdentityHashMap<Value, ChunkIo.Place> places = new IdentityHashMap<>();
        private final List<Value> newItems = new ArrayList<>();
        private SharedTakes.@Nullable Batch batch;
        private @Nullable Chunk newChunk;
        private long writingBytes;

        Attempt(Ledger ledger, Runnable tried) {
            this.ledger = ledger;
            this.tried = tried;
            firstSeq = ledger.firstLooseSeq();
            outcomes = ledger.oldestLoose(io.chunkBytes());
        }

        void begin() {
            if (part.context.host.level() >= SHARING_LEVEL && hasSeveralReaders()) {
                findShared();
            }
            if (shared.values().stream().anyMatch(item -> part.sharedTakes().await(item, tried))) {
                return;
            }
            Set<Value> seen = Sets.newIdentityHashSet();
            for (Value item : shared.values()) {
                ChunkIo.Place place = part.sharedTakes().placeOf(item);
                if (place != null) {
                    places.put(item, place);
                } else if (seen.add(item)) {
                    newItems.add(item);
                }
            }
            if (newItems.isEmpty()) {
                writeOutcomes();
                return;
            }
            batch = part.sharedTakes().begin(newItems);
            write(newItems, chunk -> {
                newChunk = chunk;
                for (int index = 0; index < newItems.size(); index++) {
                    places.put(newItems.get(index), new ChunkIo.Place(chunk, index));
                }
                writeOutcomes();
            });
        }

        private boolean hasSeveralReaders() {
            return part.store.ends().stream()
                            .filter(end -> end.end().kind() == End.Kind.TAKE)
                            .flatMap(end -> end.ledgersInHeap().stream().limit(2))
                            .limit(2)
                            .count()
                    > 1;
        }

        private void findShared() {
            int place = 0;
            for (Effect outcome : outcomes) {
                if (outcome instanceof Effect.Use(int _, int _, long _, long fingerprint, Value item, String refusal)
                        && item != null
                        && refusal == null
                        && fingerprint == 0
                        && item.isShared()
                        && item.size() >= LEAST_SHARED_BYTES) {
                    shared.put(place, item);
                }
                place++;
            }
        }

        private void writeOutcomes() {
            if (shared.isEmpty()) {
                write(
                        OutcomeFormat.pack(outcomes),
                        chunk -> log(new Effect.SealOutcomes(ledger.end(), ledger.lane(), outcomes.size(), chunk)));
                return;
            }
            List<SealedItems> references = new ArrayList<>();
            shared.forEach((outcome, item) -> SealedItems.add(references, outcome, requireNonNull(places.get(item))));
            write(
                    OutcomeFormat.pack(SealedItems.referTo(references, outcomes)),
                    chunk -> log(new Effect.SealShared(
                            ledger.end(), ledger.lane(), outcomes.size(), chunk, references, newChunk)));
        }

        private void write(List<Value> items, Consumer<Chunk> written) {
            setWriting(items.stream().mapToLong(Value::size).sum());
            io.write(items, written, () -> {
                setWriting(0);
                part.context.timers.afterMillis(RETRY_MILLIS).accept(this::end);
            });
        }

        private void setWriting(long bytes) {
            part.sealingBytes += bytes - writingBytes;
            writingBytes = bytes;
        }

        private void log(Effect seal) {
            setWriting(0);
            boolean areListed = places.values().stream()
                    .map(ChunkIo.Place::chunk)
                    .allMatch(chunk ->
                            chunk.equals(newChunk) || part.store.keptChunks().has(chunk));
            if (allowed.getAsBoolean() && ledger.firstLooseSeq() == firstSeq && areListed) {
                part.write(seal);
                part.context.count(Counter.OUTCOME_CHUNKS_SEALED);
            }
            end();
        }

        private void end() {
            tried.run();
            if (batch != null) {
                batch.end(newChunk);
            }
        }
    }
}
