package dev.tidelock.replication.raft;

import dev.tidelock.replication.raft.Message.Offer;

/**
 * Lets a copy on which a majority depends take its leader's snapshot before the chunks that it lists, and so acknowledge records
 * while it fetches them. Until it has them it is <i>hollow</i>, also after a restart: it neither votes nor leads, and counts as a
 * bad disk.
 *
 * <p>Its log may be the second place of items that it would get back only as chunks, and another copy may have those only in a log
 * that nobody would be elected to apply. So a majority of the others must have saved each chunk that it lacks. An empty copy needs
 * no such proof, since it is the one bad disk.
 */
public final class Hollow {
    private final Raft raft;
    private boolean lacksChunks;
    private boolean awaited;
    private boolean catchingUp;

    Hollow(Raft raft, boolean stored) {
        this.raft = raft;
        lacksChunks = stored;
    }

    public boolean lacksChunks() {
        return lacksChunks;
    }

    /** Whether its group can commit nothing, or elect nobody, without the chunks that it is fetching. */
    public boolean isAwaited() {
        return lacksChunks || awaited;
    }

    /** For a snapshot that the log does not lead up to. */
    void consider(Offer offer) {
        awaited = offer.awaited();
        boolean empty = raft.log.last().equals(Position.EMPTY);
        // No log follows a draft before the base. The latest is followed by the least, but may lack the proof.
        raft.host.dropDraftBefore(awaited && empty ? offer.snapshot().index() : offer.baseIndex());
        if (awaited && !lacksChunks && raft.host.hasNoEarlierRelease()) {
            raft.host.earlyInstall(!empty).ifPresent(install -> {
                lacksChunks = true;
                catchingUp = true;
                raft.writes.issue(new Write.Hollow(true));
                raft.writes.afterSaved(install);
            });
        }
    }

    /** Whether clients wait for its log to reach the leader's. Applying records and fetching chunks would only delay that. */
    public boolean isCatchingUp() {
        return catchingUp && lacksChunks && raft.leader() != null;
    }

    /** @param behind whether the leader has committed more than it has sent */
    void noteStreaming(boolean behind) {
        awaited = false;
        catchingUp &= behind;
    }

    /** The chunks are saved, or an operator has given up those that no survivor has. */
    public void fill() {
        if (lacksChunks) {
            lacksChunks = false;
            raft.writes.issue(new Write.Hollow(false));
            raft.noteIfComplete();
        }
    }
}
