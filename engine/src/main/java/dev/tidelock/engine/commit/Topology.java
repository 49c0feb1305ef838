package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that the commit protocol has to do with the negotiation. A wrong answer here costs only progress. */
public interface Topology {
    /** The fragment at that shard, if it is in this one's sight. */
    @Nullable
    Piece piece(int shard);

    /** Shards from this one to that fragment, if it is in sight, or a mesh has a detour to it. */
    @Nullable
    List<Integer> routeTo(int shard);

    /** Shards from the root of the region's tree to this one. */
    List<Integer> path();

    /** The coordinator's last round has been acknowledged. */
    void noteSettled();

    /** Whether one of this fragment's ends has been lent to a fragment that outranks that coordinator. */
    boolean isRevoked(LiveEnd end, int coordinator);
}
