package dev.tidelock.cluster.api;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Captures every shard's state as of one instant. The servers keep the captures while they are {@linkplain Read read}. */
public record Backup() {
    /** No chunk is larger. */
    public static final int CHUNK_BYTES = 1 << 20;

    /** The name of a chunk with this content. */
    public static String nameOf(byte[] chunk) {
        return Hashing.sha256().hashBytes(chunk).toString();
    }

    /** The catalog is among the captures, as shard 0. */
    public record Reply(String id, Formats formats, List<String> connectors, List<Capture> captures) {}

    /** What a server must be able to read in order to restore the backup, and the release that wrote it. */
    public record Formats(String release, int catalog, int records) {}

    /**
     * One shard's state.
     *
     * @param server that keeps the capture
     * @param term in which that server led
     * @param used whether anything was ever deployed on the shard
     * @param heapBytes roughly what its items and outcomes take
     */
    public record Capture(int shard, String server, long term, boolean used, long heapBytes) {}

    /**
     * Asks for a batch of a capture's chunks. Batches count from 0, and each can be read until the next is asked for.
     *
     * @param wanted the names of those whose content is to be sent
     */
    public record Read(String id, int shard, String server, long batch, Set<String> wanted) {}

    /**
     * A stretch of a capture.
     *
     * @param chunks their names, in order; none once the capture has ended
     * @param contents of the wanted ones, by name, in base64
     */
    public record Batch(List<String> chunks, Map<String, String> contents) {}
}
