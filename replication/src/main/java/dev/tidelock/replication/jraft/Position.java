package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.Comparator;

/** Where a log ends. A greater position is more up to date, in Raft's sense. */
record Position(long term, long index) implements Comparable<Position> {
    static final Position EMPTY = new Position(0, 0);

    private static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

    static Position ofCandidate(RequestVoteRequest request) {
        return new Position(request.getLastLogTerm(), request.getLastLogIndex());
    }

    boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
