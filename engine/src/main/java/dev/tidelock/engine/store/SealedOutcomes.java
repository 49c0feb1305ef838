package dev.tidelock.engine.store;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The oldest outcomes of one {@link Ledger}, in chunks that follow each other without a gap. */
final class SealedOutcomes {
    /** A chunk's name, with its share of the entry that has it. */
    private static final int LISTING_BYTES = 200;

    private final int end;
    private final int lane;
    private final NavigableMap<Long, OutcomeChunk> byLastSeq = new TreeMap<>();
    private final KeptChunks keptChunks;
    private long done;
    private long heapBytes;
    private long items;

    SealedOutcomes(int end, int lane, long done, KeptChunks keptChunks) {
        this.keptChunks = keptChunks;
        this.end = end;
        this.lane = lane;
        this.done = done;
    }

    long done() {
        return done;
    }

    long heapBytes() {
        return heapBytes;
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
        outcomes.chunks().forEach(keptChunks::add);
        heapBytes += heapBytes(outcomes);
        items += outcomes.itemsFrom(0);
    }

    void forgetThrough(long seq) {
        done = Math.max(done, seq);
        while (!byLastSeq.isEmpty() && byLastSeq.firstKey() <= seq) {
            OutcomeChunk gone = byLastSeq.pollFirstEntry().getValue();
            gone.chunks().forEach(keptChunks::remove);
            heapBytes -= heapBytes(gone);
            items -= gone.itemsFrom(0);
        }
    }

    /** Its chunks count no more. A session that is ending may still read it. */
    void unlist() {
        byLastSeq.values().forEach(outcomes -> outcomes.chunks().forEach(keptChunks::remove));
    }

    private static long heapBytes(OutcomeChunk outcomes) {
        return LISTING_BYTES * (1L + outcomes.sources().size());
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
