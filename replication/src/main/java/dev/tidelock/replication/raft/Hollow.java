package dev.tidelock.replication.raft;

import dev.tidelock.replication.raft.Message.Offer;

/**
 * Lets a copy on which a majority depends take its leader's snapshot before the chunks that it lists, and so acknowledge records
 * while it fetches them. Until it has them it is <i>hollow</i>, also after a restart: it neither votes nor leads, and counts as a
 * bad disk.
 *
 * <p>Its log may be the second place of items that it would get back only as chunks. So it gives that up only if a majority of whole
 * copies has saved all that the snapshot covers. It lacks the snapshot's last entry, so either it is not among them, or it is the one
 * bad disk, as an empty copy is.
 *
 * <p>Those may have the items only in their logs, and not know that they have committed. If the leader fails and this copy's log is
 * the longest, nobody can be elected to tell them. So this copy does, and they then have the chunks that it needs.
 */
public final class Hollow {
    private final Raft raft;
    private boolean lacksChunks;
    private boolean awaited;
    private boolean catchingUp;

    /** A majority of copies that were not hollow has saved the log through this committed entry. */
    private long wholeIndex;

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

    /** Whether no commit that this copy knows of rests on a hollow one. After a restart it cannot tell until it has a leader. */
    boolean areCommitsWhole() {
        return wholeIndex >= raft.log.commitIndex();
    }

    void noteWhole(long committedIndex) {
        wholeIndex = Math.max(wholeIndex, committedIndex);
    }

    /** For a snapshot that the log does not lead up to. */
    void consider(Offer offer) {
        awaited = offer.awaited();
        boolean early =
                awaited && (offer.whole() || raft.log.last().equals(Position.EMPTY)) && raft.host.hasNoEarlierRelease();
        // No log follows a draft before the base. The latest is followed by the least, and is the one that the offer
        // speaks for.
        raft.host.dropDraftBefore(early ? offer.snapshot().index() : offer.baseIndex());
        if (early && !lacksChunks) {
            raft.host.earlyInstall(offer.snapshot().index()).ifPresent(install -> {
                lacksChunks = true;
                catchingUp = true;
                raft.writes.issue(new Write.Hollow(true));
                raft.writes.afterSaved(install);
            });
        }
    }

    /** While it has no leader. */
    void tellCommitted() {
        if (lacksChunks) {
            var committed = new Message.Committed(raft.log.snapshot(), raft.history());
            raft.others().forEach(server -> raft.host.send(server, committed));
        }
    }

    /** Two logs of one history that have the same entry agree up to it. */
    void hear(Message.Committed committed) {
        if (raft.gate.isOpen()
                && raft.leader() == null
                && !raft.gate.isGivenUp(committed.history())
                && !committed.history().isForkOf(raft.history())
                && raft.log.matches(committed.snapshot())) {
            raft.log.commitTo(committed.snapshot().index());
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
