package dev.tidelock.cluster.shard.chunk;

import dev.tidelock.replication.Group;
import dev.tidelock.replication.StateMachine;

/** A copy of a shard on this server, as far as its chunks go. */
public interface ChunkHolder {
    int shard();

    Group group();

    /** It lists the chunks that are in use. */
    StateMachine machine();

    CopyChunks chunks();

    ChunkRepair repair();

    /** Whether its engine runs. */
    boolean leads();
}
