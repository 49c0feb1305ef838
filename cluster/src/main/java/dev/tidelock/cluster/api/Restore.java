package dev.tidelock.cluster.api;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Fills a cluster that has no connectors from a {@link Backup}. The caller loads the backup's catalog, begins, loads the
 * shards that it is told to, stores the chunks that those lack, and finishes. Nothing is served until then.
 *
 * @param id random, and the same in all the calls of one restore
 * @param sites new names for the backup's sites
 * @param shards the backup's, without the catalog
 */
public record Restore(String id, Backup.Formats formats, Map<String, String> sites, List<Source> shards) {
    /** No piece's content is larger. */
    public static final int PIECE_BYTES = 2 << 20;

    /** A shard of the backup, and the length of its state. */
    public record Source(Backup.Capture capture, long bytes) {}

    /**
     * The cluster is ready for the states of these shards.
     *
     * @param stamp for their pieces
     */
    public record Begun(long stamp, Set<Integer> shards) {}

    /**
     * The next bytes of one shard's state. The catalog's are kept only by its present leader: if a later call does not find
     * them, load them again.
     *
     * @param term of the shard's capture
     * @param content in base64
     */
    public record Piece(String id, long stamp, int shard, long term, long offset, String content, boolean last) {}

    /** Asks which chunks of its backlog a loaded shard lacks. */
    public record Gaps(int shard) {}

    /**
     * What a shard lacks.
     *
     * @param server its leader, from which the other copies fetch
     * @param chunks the names of the next that it lacks
     * @param whole whether a majority of the copies has saved all
     */
    public record Lacking(String server, List<String> chunks, boolean whole) {}

    /** A {@linkplain Backup#BACKLOG_PIECE_BYTES piece} of a chunk for that server's copy of a shard, in base64. */
    public record Store(String server, int shard, String chunk, int offset, String content) {}

    /** The connectors run. The notes say where this cluster cannot follow their placement rules. */
    public record Reply(List<String> connectors, List<String> notes) {}

    /** Gives up a restore that was not finished, and leaves the cluster empty. */
    public record Abandon() {}

    /** Whether there was one. */
    public record Abandoned(boolean abandoned) {}
}
