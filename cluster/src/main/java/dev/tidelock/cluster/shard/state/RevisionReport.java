package dev.tidelock.cluster.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.KnownRevisions;
import java.nio.ByteBuffer;

/**
 * A copy's {@link KnownRevisions}, and the latest version of the catalog that its log has heard of. A restore brings back earlier
 * states under the same ids, so what a copy knew before it shows no rollback.
 */
public final class RevisionReport {
    private final KnownRevisions known;
    private long loadedStamp;
    private long version;

    RevisionReport(KnownRevisions known, ShardFacts facts) {
        this.known = known;
        loadedStamp = facts.loadedStamp();
        version = facts.orders().values().stream().reduce(loadedStamp, Math::max);
    }

    /** Reads the next record that the copy has saved and not applied. */
    public void add(ByteBuffer record) {
        byte kind = record.get();
        switch (kind) {
            case ShardFormat.ENGINE_RECORD -> known.add(UnsafeByteOperations.unsafeWrap(record));
            case ShardFormat.OLD_FACT_RECORD, ShardFormat.FACT_RECORD -> {
                if (ShardFormat.readFact(kind, record) instanceof ShardFact.Order order) {
                    version = Math.max(version, order.version());
                }
            }
            case ShardFormat.LOAD_RECORD -> {
                long stamp = Load.Piece.read(record).stamp();
                if (stamp > loadedStamp) {
                    loadedStamp = stamp;
                    known.clear();
                }
            }
            default -> {}
        }
    }

    public ByteString encode() {
        return known.encode(version);
    }
}
