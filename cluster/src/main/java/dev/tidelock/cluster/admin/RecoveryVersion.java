package dev.tidelock.cluster.admin;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.copy.CopyReport;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The version that a confirmed {@code recover} names, so that a late copy cannot act in a later outage. The catalog may have no
 * leader to keep one. So it is a digest of the shards' rows and terms, which a recovery or an election changes.
 */
final class RecoveryVersion {
    private RecoveryVersion() {}

    static void require(AdminCall call, List<Integer> shards, Catalog catalog, Census census) {
        Hasher digest = Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(catalog.clusterId());
        for (int shard : shards) {
            long term = census.copies(shard).values().stream()
                    .mapToLong(CopyReport::term)
                    .max()
                    .orElse(0);
            digest.putInt(shard).putLong(catalog.shards().stamp(shard)).putLong(term);
        }
        String present = digest.hash().toString();
        if (!call.ifVersion().equals(present)) {
            String subject = shards.stream().map(Shard::label).collect(Collectors.joining(", "));
            throw new StaleVersionException(subject, call.ifVersion(), present);
        }
    }
}
