package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.tidelock.engine.ChunkSink;
import java.io.IOException;

/**
 * Builds a store from a backup's {@linkplain Snapshots snapshot}, which comes in pieces of any size. Every copy of a shard
 * runs one on the same pieces, so it must be deterministic. It holds back no more than one record.
 */
public final class BackupReader {
    /** Enough for the snapshot's head, or a record's length. */
    private static final int LONGEST_PREFIX_BYTES = 6;

    /** The old cluster went on after the backup, and its step ids were seen. This share of the unused ones is left to it. */
    private static final int SKIPPED_STEPS_SHARE = 256;

    private final Store store;
    private final Spill spill;
    private final ChunkSink sink;
    private final ValueRing values = new ValueRing(0);
    private ByteString unread = ByteString.EMPTY;
    private boolean begun;
    private boolean ended;

    public BackupReader(int shard, Spill spill, ChunkSink sink) {
        this.sink = sink;
        this.store = new Store(shard);
        this.spill = spill;
    }

    public void add(ByteString piece) throws IOException {
        unread = unread.concat(piece);
        readWhileLeft(LONGEST_PREFIX_BYTES);
    }

    /** The store that takes the place of {@code replaced}. Its terms and step numbers lie beyond those of both histories. */
    public Store finish(Store replaced, long backupTerm) throws IOException {
        readWhileLeft(1);
        if (begun != ended || !unread.isEmpty()) {
            throw new IOException("the snapshot of shard " + store.shard() + " has the wrong length");
        }
        long steps = Math.max(store.stepLimit(), replaced.stepLimit());
        long skipped = begun ? ((1L << Store.STEP_NUMBER_BITS) - steps) / SKIPPED_STEPS_SHARE : 0;
        store.apply(new Effect.ReserveSteps(steps + skipped));
        store.apply(new Effect.SkipTerms(Math.max(store.skippedTerms() + backupTerm, replaced.skippedTerms() + 1)));
        store.parts().forEach(BackupReader::withdrawRequests);
        return store;
    }

    private void readWhileLeft(int leastBytes) throws IOException {
        while (!ended && unread.size() >= leastBytes) {
            CodedInputStream in = unread.substring(0, Math.min(unread.size(), LONGEST_PREFIX_BYTES))
                    .newCodedInput();
            if (!begun) {
                if (in.readUInt32() != store.shard() || in.readUInt32() != 0) {
                    throw new IOException("this is no snapshot of shard " + store.shard());
                }
                begun = true;
                unread = unread.substring(in.getTotalBytesRead());
                continue;
            }
            int length = in.readUInt32();
            int start = in.getTotalBytesRead();
            if (unread.size() - start < length) {
                return;
            }
            spill.readNext(store, unread.substring(start, start + length), values, sink);
            unread = unread.substring(start + length);
            ended = length == 0;
        }
    }

    /** Their sessions end with the old cluster, so a saved take would get items that nobody waits for. */
    private static void withdrawRequests(PartStore part) {
        for (EndStore end : part.ends()) {
            end.ledgers().stream()
                    .flatMap(ledger -> ledger.savedRequests().stream())
                    .toList()
                    .forEach(run ->
                            part.apply(new Effect.Withdraw(run.end(), run.lane(), run.firstSeq(), run.lastSeq())));
        }
    }
}
