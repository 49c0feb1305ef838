package dev.tidelock.engine.store;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The oldest outcomes of one {@link Ledger}, in chunks that follow each other without a gap. */
final class SealedOutcomes {
    private final int end;
    private final int lane;
    private final NavigableMap<Long, OutcomeChunk> byLastSeq = new TreeMap<>();
    private long done;
    private long bytes;
    private long items;

    SealedOutcomes(int end, int lane, long done) {
        this.end = end;
        this.lane = lane;
        this.done = done;
    }

    long done() {
        return done;
    }

    /** Of its own chunks, without those that they refer to. */
    long bytes() {
        return bytes;
    }

    /** How many of them are completed takes. */
    long items() {
        OutcomeChunk first = byLastSeq.firstEntry().getValue();
        return items - first.itemsFrom(0) + first.itemsFrom(from(done + 1).skip());
    }

    boolean isEmpty() {
        return byLastSeq.isEmpty();
    }

    void add(long lastSeq, OutcomeChunk outcomes) {
        byLastSeq.put(lastSeq, outcomes);
        bytes += outcomes.chunk().itemBytes();
        items += outcomes.itemsFrom(0);
    }

    void forgetThrough(long seq) {
        done = Math.max(done, seq);
        while (!byLastSeq.isEmpty() && byLastSeq.firstKey() <= seq) {
            OutcomeChunk gone = byLastSeq.pollFirstEntry().getValue();
            bytes -= gone.chunk().itemBytes();
            items -= gone.itemsFrom(0);
        }
    }

    /** This outcome, and the later ones of its chunk. */
    Effect.AppendOutcomes from(long seq) {
        return describe(byLastSeq.ceilingEntry(seq), seq);
    }

    List<Effect.AppendOutcomes> describe() {
        return byLastSeq.entrySet().stream()
                .map(entry -> describe(entry, done + 1))
                .toList();
    }

    private Effect.AppendOutcomes describe(Map.Entry<Long, OutcomeChunk> entry, long fromSeq) {
        long firstSeq = entry.getKey() + 1 - entry.getValue().count();
        return new Effect.AppendOutcomes(end, lane, entry.getValue(), (int) Math.max(0, fromSeq - firstSeq));
    }
}
