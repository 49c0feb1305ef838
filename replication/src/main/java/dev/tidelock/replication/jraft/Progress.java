package dev.tidelock.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tidelock.replication.GroupStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How far each follower has got, from its replies to the leader. No commit depends on it. */
final class Progress {
    private final long freshNanos;
    private final Map<String, Follower> followers = new HashMap<>();
    private long committedIndex;

    private static final class Follower {
        long acknowledgedIndex;
        boolean current;
        long currentAtNanos;
        long heardAtNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
    }

    /** What to remember of a request until its reply comes, without holding on to its records. */
    record Sent(long lastIndex, long committedIndex) {
        static Sent of(AppendEntriesRequest request) {
            return new Sent(request.getPrevLogIndex() + request.getEntriesCount(), request.getCommittedIndex());
        }
    }

    /** A follower counts as caught up for {@code freshNanos} after it has shown that it is. */
    Progress(long freshNanos) {
        this.freshNanos = freshNanos;
    }

    void heardFrom(String serverId) {
        heardFrom(serverId, 0);
    }

    /** Its silence counts only once {@code excusedNanos} have passed. */
    synchronized void heardFrom(String serverId, long excusedNanos) {
        followers.computeIfAbsent(serverId, _ -> new Follower()).heardAtNanos = System.nanoTime() + excusedNanos;
    }

    /** How long ago it was last true that a majority, counting this copy, had been heard from since. */
    synchronized long majoritySilentNanos(String self, Members members) {
        return Math.max(majoritySilentNanos(self, members.current()), majoritySilentNanos(self, members.outgoing()));
    }

    private long majoritySilentNanos(String self, List<String> members) {
        long now = System.nanoTime();
        return members.stream()
                .mapToLong(id -> id.equals(self) ? 0 : now - followers.getOrDefault(id, new Follower()).heardAtNanos)
                .sorted()
                .skip(members.size() / 2)
                .findFirst()
                .orElse(0);
    }

    synchronized void replied(String serverId, Sent request, boolean accepted) {
        committedIndex = Math.max(committedIndex, request.committedIndex());
        Follower follower = followers.computeIfAbsent(serverId, _ -> new Follower());
        if (!accepted) {
            follower.current = false;
            return;
        }
        // A follower that has refused something may have come back with less than it had.
        follower.acknowledgedIndex =
                follower.current ? Math.max(follower.acknowledgedIndex, request.lastIndex()) : request.lastIndex();
        if (request.lastIndex() >= request.committedIndex()) {
            follower.current = true;
            follower.currentAtNanos = System.nanoTime();
        }
    }

    synchronized GroupStatus.Copy of(String serverId) {
        Follower follower = followers.getOrDefault(serverId, new Follower());
        return new GroupStatus.Copy(
                serverId,
                Math.max(0, committedIndex - follower.acknowledgedIndex),
                follower.current && System.nanoTime() - follower.currentAtNanos < freshNanos);
    }
}
