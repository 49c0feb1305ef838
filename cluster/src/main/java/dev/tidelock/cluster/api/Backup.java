package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.hash.Hashing;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.replication.Chunks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Captures every shard's state as of one instant. The servers keep the captures while they are {@linkplain Read read}. */
public record Backup() {
    /** No chunk of a state is larger. */
    public static final int CHUNK_BYTES = 1 << 20;

    /** Nor is one of a backlog, which grows to 4 MiB before its last item. That may be a join's largest group, with its key. */
    public static final int BACKLOG_CHUNK_BYTES = 2 * ConnectorLimits.COMBINED_BYTES;

    /** Those are fetched and stored in pieces of this size. The last is shorter, and may be empty. */
    public static final int BACKLOG_PIECE_BYTES = Chunks.PIECE_BYTES;

    /** So many names fit one {@link Read}. */
    public static final int MOST_WANTED = 512;

    /** A later backup may end a capture that has not been read for so long. It is half of the time for which a cut is tried. */
    public static final Duration UNREAD_AFTER = Duration.ofSeconds(5);

    /** The name of a chunk with this content. */
    public static String nameOf(byte[] chunk) {
        return Hashing.sha256().hashBytes(chunk).toString();
    }

    /** The catalog is among the captures, as shard 0. */
    public record Reply(String id, Formats formats, List<String> connectors, List<Capture> captures) {}

    /**
     * What a server must be able to read in order to restore the backup, and the release that wrote it.
     *
     * @param records their version, and one more for each level after the first. Release 0.4.0 would overlook another field.
     */
    public record Formats(String release, int catalog, int records) {
        public boolean exceed(Formats readable) {
            return catalog > readable.catalog || records > readable.records;
        }
    }

    /**
     * One shard's state.
     *
     * @param server that keeps the capture
     * @param term in which that server led
     * @param used whether anything was ever deployed on the shard
     * @param heapBytes roughly what its items and outcomes take
     * @param serverHeapBytes the whole heap of that server; null in backups of the first level of formats
     */
    public record Capture(
            int shard,
            String server,
            long term,
            boolean used,
            long heapBytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long serverHeapBytes) {}

    /**
     * Asks for a batch of a capture's chunks. Batches count from 0, and each can be read until the next is asked for.
     *
     * @param wanted the names of those whose content is to be sent
     */
    public record Read(String id, int shard, String server, long batch, Set<String> wanted) {}

    /**
     * A stretch of a capture.
     *
     * @param chunks their names, in order
     * @param contents of the wanted ones, by name, in base64
     * @param backlog the names of chunks that the state lists. They can be {@linkplain Fetch fetched} while the capture is kept.
     */
    public record Batch(List<String> chunks, Map<String, String> contents, List<String> backlog) {
        public boolean endsCapture() {
            return chunks.isEmpty() && backlog.isEmpty();
        }
    }

    /** Asks for a piece of a chunk of a shard's backlog. */
    public record Fetch(int shard, String chunk, int offset) {}

    /** Says that a backup is whole in its folder, and how long ago it was cut. Only the metrics use that. */
    public record Done(long ageMs) {}

    /** Its content, in base64. */
    public record Fetched(String content) {}
}
