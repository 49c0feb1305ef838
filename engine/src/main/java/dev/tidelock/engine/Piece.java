package dev.tidelock.engine;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A fragment as one leader sees it: its own, or a mirror of one in its subtree, kept up by offers. */
final class Piece {
    private static final long FIRST_VOTE_GUESS_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long FIRST_VOTE_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(260);

    final Fragment fragment;

    /** Shards from the leader that sees it to the fragment, both included. */
    final List<Integer> route;

    final List<LiveEnd> ends = new ArrayList<>();

    /** Whether the parent has been sent its sketch. */
    boolean offered;

    /** Rounds that it is late to vote on. It is left out of new steps meanwhile. */
    int overdueRounds;

    long usualVoteNanos = FIRST_VOTE_GUESS_NANOS;
    private boolean hasVoted;
    private @Nullable ByteString sketch;

    Piece(Fragment fragment, List<Integer> route, @Nullable ByteString sketch) {
        this.fragment = fragment;
        this.route = route;
        this.sketch = sketch;
    }

    int shard() {
        return fragment.shard();
    }

    boolean isOwn() {
        return route.size() == 1;
    }

    ByteString sketch() {
        if (sketch == null) {
            sketch = Json.write(fragment);
        }
        return sketch;
    }

    /** How long its vote may take beyond the decider's patience. The first runs cold code, and is given longer. */
    long voteAllowanceNanos() {
        return hasVoted ? 2 * usualVoteNanos : FIRST_VOTE_ALLOWANCE_NANOS;
    }

    void noteVote(long tookNanos) {
        hasVoted = true;
        usualVoteNanos += (tookNanos - usualVoteNanos) / 8;
    }
}
