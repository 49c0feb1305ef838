package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.tidelock.replication.storage.VoteFile;

/** Presents an open {@link VoteFile} to the library. */
record VoteAdapter(VoteFile file, Gate gate, Health health) implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public long getTerm() {
        return file.term();
    }

    @Override
    public PeerId getVotedFor() {
        return file.votedFor().isEmpty() ? PeerId.emptyPeer() : Members.peer(file.votedFor());
    }

    @Override
    public boolean setTerm(long term) {
        return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return setTermAndVotedFor(getTerm(), candidate);
    }

    /**
     * A node whose log names no other member elects itself as it starts, though its disk may be old. Reporting that
     * vote as not saved makes it step down again.
     */
    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
        String vote = candidate.isEmpty() ? "" : Members.serverId(candidate.getEndpoint());
        return health.attempt(() -> file.save(term, vote)) && (vote.isEmpty() || gate.isOpen());
    }

    @Override
    public void shutdown() {}
}
