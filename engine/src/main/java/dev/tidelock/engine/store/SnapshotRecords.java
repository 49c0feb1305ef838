package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/**
 * Parts a snapshot's effects into records, for {@link Snapshots}. Where a record ends depends on the numbers of items and
 * outcomes, and not on what came before. So the middle of a backlog gives the same records in each snapshot, however its
 * head and tail have moved, and a backup need not send them again.
 */
final class SnapshotRecords {
    private static final int MOST_BYTES = 1 << 20;

    /** Records of a long queue have 256 KiB on average. */
    private static final int USUAL_SIZE_BITS = 18;

    /** A record this large does not go on with another queue, which may change while this one does not. */
    private static final int WORTH_KEEPING_APART_BYTES = 16 << 10;

    /** Fibonacci hashing, which spreads consecutive numbers evenly. */
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final RecordWriter record = RecordWriter.forSeries();
    private final Consumer<ByteString> out;
    private long position;

    SnapshotRecords(Consumer<ByteString> out) {
        this.out = out;
    }

    void add(Effect effect) {
        switch (effect) {
            case Effect.Restart buffer -> beginQueue(buffer.index());
            case Effect.AddClient ledger -> beginQueue(ledger.done());
            default -> {}
        }
        int before = record.size();
        record.write(effect);
        boolean queued = effect instanceof Effect.Append || effect instanceof Effect.Use;
        boolean chosen =
                queued && (++position * GOLDEN_RATIO) >>> (Long.SIZE - USUAL_SIZE_BITS) < record.size() - before;
        if (chosen || record.size() > MOST_BYTES) {
            cut();
        }
    }

    void cut() {
        if (!record.isEmpty()) {
            out.accept(record.finish());
        }
    }

    private void beginQueue(long first) {
        position = first;
        if (record.size() >= WORTH_KEEPING_APART_BYTES) {
            cut();
        }
    }
}
