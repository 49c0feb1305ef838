package dev.tidelock.cluster.shard.chunk;

import java.util.List;

/** The copies that have started on this server, and the disk that they share. */
public interface ChunkHolders {
    List<? extends ChunkHolder> all();

    /** Throws that the shard is unavailable here, if it is. */
    ChunkHolder require(int shard);

    /** As {@link #require}, for one that {@linkplain ChunkHolder#leads leads}. */
    ChunkHolder requireLeader(int shard);

    boolean hasRoomToFetch();
}
